# A repeated value of `unique_fields` was acknowledged

**Found by** model testers with functions that use common ID libraries: 600 acknowledged payments had 437 distinct IDs.

**Cause.** Only the clone check and the audit read `unique_fields`. A branch that no probe reaches was checked after the fact.

**Fix.** The commit inserts a 128-bit keyed hash of each value into one B-tree, after the request key, so that a resent commit does not collide with itself.
A rejected item stores nothing. The clock is read after those inserts, which can wait for a lock. The host ends the worker, and the gateway runs the request again.
SQL invocations reach the same procedure. The hash's key derives from the first fingerprint key, so a rotation changes no hash.

**Tests.** `ledger::unique_values`, `ledger::backfill` and `promises::unique_values`, with the controls `skip_unique_values` and `skip_backfill`.
The retry hides a rare repeat from tests of distinctness, so a host logs it as an error, which fails any system test.

## Values of release 0.1.0

Responses are encrypted, so a ledger node has to index them. A trigger queues each request that has no attempt ID, and a stored position walks
through those from before the migration. A partial index instead would read all of `requests` under the migration's lock.

The first design indexed them only in the background, and so accepted repeats until it had finished. Now a commit with values first waits until
every request that preceded it is indexed. Waiting for an empty queue would never end while old nodes commit. Concurrent commits share one such check,
which is one read once the queue is empty.

A response under a key that the ring lacks stopped the backfill, and with it every function with `unique_fields`. The backfill now loads the current ring
first, and then skips and logs such a response.

So did a publication for all tables, as the model tester for the core found: `backfill_position` had no replica identity. A test now checks every table.

A host of 0.1.0 sends no pointers, so its commits were unchecked until the last host was upgraded. A new ledger node now takes them from the version, and answers
a repeat with `Fenced`, which that host knows.

**What remains.** A commit through an old ledger node is not checked, and the database cannot check it: it gets only the response's ciphertext, with a random salt, and
never has the key. It could only refuse every such commit of a function with `unique_fields`. An old host does not try another ledger node after a result for
one item, so those functions would fail from the migration until the last ledger node's restart, and after going back to 0.1.0. The check and the commit are
separate transactions, so a new node can also miss an old node's concurrent commit. A model tester saw two such pairs, 1 and 48 ms apart. Closing that window
would only change which of the two nodes accepts the repeat. The audit reports both cases. Test: `known_issue_commit_through_a_released_node_is_not_checked`.

**No bug.** A rejected repeat renews the value's age. The rejection is final, so a delayed copy of that commit must not find the value expired. The effect is that a
repeated value is refused for longer than the retention period, and nothing promises that one becomes acceptable.

## Rejected by reasoning

| Option | Why not |
|---|---|
| 64-bit hashes | A false repeat every 9 hours at the target size |
| No entry for SDK values | It needs a search of another generation's commits, and a lock against the race. |
| A window of one hour | It needs a continuous audit as well, and still dirties a page for each value. |
| An index on the age | It doubles each commit's cost. A sweep deletes expired values instead, and keeps its position: with fixed ranges for each tick, it never reached the end of the table under load. |

## Cost

These figures are from an earlier build of the same table and hashes, on one 32-core server with 216 million values, in a closed loop. They were not measured again.

| Fields | Peak commits/s |
|---|---|
| None | 29,500 to 30,800 |
| Three from the SDK | 24,700 to 29,200 |
| Also three random ones | 7,400 to 10,300 |
| The same, with `shared_buffers` and `max_wal_size` of 24 GiB | 23,400 |

A random value costs a page image of 4.5 kB and a page write of 8 kB. The hashes of SDK values share prefixes, which saved about 6 kB of WAL for each commit.
A small table of recent values that is merged in key order reached 16,400, but gains only while it has several values for each page of the large index.

After an upgrade, functions with `unique_fields` are unavailable on new ledger nodes until the index is built. Migrations 12 and 13 add tables, and two columns to `requests`.
