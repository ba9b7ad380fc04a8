# One function's large responses starved the others

**Found** on the reference cluster: beside 100 retrying clients with 6 MB responses, a third of other functions' first attempts failed, and their p99 was 12.9 s.

**Cause.** All commits shared one queue, one connection and the ledger's batches, in arrival order. A slow large commit was also hedged to the other ledger node, and all of them filled the primary's link to its standbys.

**Fix.** Hosts and ledger nodes bound each function's bytes in flight. Large commits have their own connections, take turns, and leave a pause for small ones.

These figures are from an earlier build of the same rules, and were not measured again:

| Step | Others' p99 | The large function |
|---|---|---|
| None | 21 s | |
| Byte shares, and connections of their own with a hedge only after 3 s | 0.9 to 3.2 s | |
| A pause of twice the duration after each | 0.08 to 0.2 s | On one machine, 2 commits a second instead of 13 |
| **The pause only while several other batches commit, and no start in the last quarter of the deadline** | 0.13 to 0.26 s | 6 a second on one machine |

Shares alone failed because one commit from each ledger node kept the replication link full. A queue in arrival order then gave each large commit its turn just before its deadline.

**Tests.** `ledger::fairness`, with the control `skip_commit_shares`, and `transport::byte_shares`.

**Cost.** Large commits are slower, and take 3 s to leave a paused ledger node.

**Commits with SQL and replays** had no share at first. A transaction whose commit has over 256 KiB now takes its turn with the large commits. It keeps the turn for at most 1 s
and the pause, because a function's trigger can make it wait. Shared lookups defer each response above 256 KiB. The gateway fetches those one to a call on other connections, and the
ledger reads them in other batches. Such a replay costs a second lookup. Tests: `shared_lookup_leaves_a_large_response_to_a_separate_one` and `large_transaction_waits_for_its_turn`.

One run of each on a development build, with one database, four shared cores and 24 clients of a SQL function with 6 MB responses:

| Load for 15 s | Another function's p50 and maximum, before | After | Large responses, before and after |
|---|---|---|---|
| New requests | 183 and 820 ms | 15 and 110 ms | 148 and 80 |
| Replays of one request | 52 and 130 ms | 37 and 100 ms | 3,037 and 4,316 |

**What remains.** Nothing else is acknowledged during the replication of one 6 MB commit, because WAL is one stream. A host's SQL calls to one ledger node share a stream too.
