# A machine fails at the peak rate

## Problem

Under 5,000 resumes and 1,000 warm requests a second, a power loss on the primary of 0.1.0 gave a p99 of 12 s and 75,929
refusals. [Removing Patroni](failover.md#a-failover-in-under-a-second) had been measured only at a low load.
[High availability](../docs/operating/high-availability.md#faults-at-the-peak-rate) has the method and the results.
Figures here are single runs on two clusters of different speed, so small differences mean nothing.

| Before these changes | Result |
|---|---|
| The primary is paused | A gap of 1.67 s; p99 2.9 s; usual after 13 s; no refusal |
| The primary runs for 15 ms of every 100 | Not replaced in 15 s; p99 6.2 s |
| Two hosts, or a lease and ledger machine, are cut off | p99 at most 82 ms |
| 100 clients get 6 MB responses | Others' p99 21 s; 10,449 refusals; a gap of 10.4 s |

**A wrong guess: the backlog after a failover needs pacing.** With deferred grants, it waits in the gateways' commit queues, and drains
in arrival order at two to three times the offered rate. Two rules were added for longer stalls, and are tested only in simulated time:
a host's queue that shrinks refuses nothing that it can serve in time, and a commit in progress is not hedged.

## The gap

After the election, a standby receives the last WAL segment from its start twice, once on each timeline. With 16 MiB segments that took
0.30, 0.67 and 0.69 s. New databases get 4 MiB. The gap after a SIGKILL went from 1.13 to 0.58 s, both with a standby's retry
interval halved to 100 ms. Writing the new history file on the standby would save one of the two transfers, but the election takes terms from those files.

Detection is unchanged. It took 0.62 and 0.88 s under this load, because delays raise the adaptive timeout.

## A throttled primary

A member counts as silent only 30 ms after its last response. Pauses of 85 ms therefore looked like a silent fraction near the
threshold of one half. Each silence now also counts the 20 ms that precede its detection. The average's memory is 1 s instead of 2 s,
and a silence counts at a third of the rate after 200 ms, so that a single stall still cannot trigger it. The replacement took 2.2 s.

## The former primary

A stopping agent announced its end first, so its standbys detached before the shutdown checkpoint, and every handover diverged.
It now checkpoints, shuts the server down and then announces. It was trusted within 2 s of its start, after a gap of 1.04 s.

After a crash it took 18 and 47 s under load. `pg_rewind` took 13 and 28 s of that, because it copies all of the new primary's `pg_wal`,
here at 40 MB/s. That grows to the 4 GB or more that a primary keeps. PostgreSQL 15 has no option to skip it, and this is not fixed.

## Large commits

| Step | Others' p99 | The large function |
|---|---|---|
| None | 21 s | |
| Byte shares, and connections of their own with a hedge only after 3 s | 0.9 to 3.2 s | |
| A pause of twice the duration after each | 0.08 to 0.2 s, and 0.8 s at first | On one machine, 2 commits a second instead of 13 |
| **The pause only while several other batches commit, and no start in the last quarter of the deadline** | 0.13 to 0.26 s | 6 a second on one machine. Beside the peak load, 100 requests did not all finish in 35 s. |

Shares alone failed because the bottleneck is the primary's link to its standbys. One commit from each ledger node kept it full, and
every small batch waited behind both. A queue in arrival order then gave each large commit its turn just before its deadline.

What remains is the replication of one 6 MB commit, during which nothing else is acknowledged. Storing a response in several transactions
would remove that, at the price of orphaned parts. Commits with SQL and replays of large responses have no share yet.

A ledger node kept 550 MiB afterwards. The client library never shrinks a connection's buffers, and mimalloc frees nothing while idle.
Shares gave 346 MiB, and reopening such connections 215. With immediate purging it was 34, but that would cost page faults in every burst,
so nodes collect every 5 s, which leaves 48 MiB.

## Tried and removed

Excluding a silent host after 80 instead of 150 ms gained nothing: the choice of the less loaded host already keeps a lost one's
requests near 1% of a second's. On a busy machine it excluded healthy hosts several times a second.

The load generator first closed the connection of a request that left a silent gateway. The handshakes then made the other gateway
look silent, and p99 reached 2.6 s. An abandoned request now keeps its connection.

## Other findings

- A backlog after a lease outage now yields when commits take 25 ms longer than the fastest, instead of at 80 ms. Recovery took 4.1 s before and 4.7 s after, so no gain is shown.
- The [minute of 503 responses for SQL](history-checker.md) was a queue for backends, while faults continued. After a stall of 14 s alone, 111 of 120 backends waited for
  the test function's four counter rows. It recovered in 9 s.
- Three pauses of one gateway, 8 s apart, count as starvation. The other gateway was killed just then, and the limit of 128 attempts is the likely cause of 6,077 refusals.
- Beside 20% duplicates, the p99 of new warm requests was 0.81, 0.95 and 0.99 times that without, in alternating trials of 8 s. Nothing was changed for it.
