# A commit whose cost does not depend on history

## Problem

Request IDs and unique values are random keys. Once their B-trees have more pages than there are commits between two checkpoints, nearly every insert
writes a page image. With the keys of 20 million commits, the commit procedure fell from 35,000 to 3,400 a second, and wrote 20 kB of WAL for each.
Expiry deleted rows, so vacuum then read and rewrote both indexes.

## Simple alternatives

Batches of 32 commits like those of `examples/tokenize` ran on PostgreSQL 15 with 512 MB of buffers, after a checkpoint. The history is only
4 million commits, which the target reaches in seven minutes. Each figure is one run on a busy machine, for each commit.

| Schema and setting | Commits between checkpoints | WAL, B | CPU, µs |
|---|---|---|---|
| One B-tree, no history | 80,000 | 3,350 | 130 |
| No WAL compression | 40,000 | 14,980 | 198 |
| `lz4`, the default | 40,000 | 12,900 | 215 |
| `zstd` | 40,000 | 11,030 | 333 |
| `lz4`, rarer checkpoints | 200,000 | 5,920 | 193 |
| Key epochs: the mean over one whole epoch (3,330 at its start, 4,260 at its end) | 40,000 | 3,880 | See below |

Hashes do not compress. Rarer checkpoints help only while an interval has more commits than the indexes have pages, and a week at the target has 300 million pages.
[Eight time partitions](retention.md#deletes-or-partitions) divide that by eight, which changes nothing, and each further one adds a probe for every key. Small partitions therefore need a filter.

## Design

- **The epoch leads the primary key.** Commits write only the rightmost 96 MiB of the indexes. A rotation updates one row, and inserts one.
- **A commit holds `key_epochs` in `ROW SHARE` mode, and a rotation takes it in `EXCLUSIVE` mode.** So closed epochs are complete, and concurrent commits meet in one primary key.
- **Sealing** stores 6 bytes of each key's hash in checksummed pages. Ledger nodes load them into sorted segments, which they merge as an LSM tree does.
- **The procedures verify what the filter covers**, and search every other epoch. Closing an epoch draws a random ID, which identifies its keys and those of all earlier epochs.
  A restore can also undo an expiry, so the filter names its first epoch too. `crates/ledger/tests/epoch_model.rs` shows that each of eight rules is necessary.
- **Keys expire by their tick**, in the views, exactly as before. A partition holds an eighth of the retention period, or a 64th if it is large, and is dropped when its last epoch has expired.
- **There is no switch.** The old tables are epoch 0, and a node of 0.2.0 is a caller whose filter is empty. Upgrades and downgrades need no conversion.

## Options that lost

| Option | Why not |
|---|---|
| One row for each batch, and sorted runs that replace an epoch's B-tree (a prototype: 132 µs against 168, 2,510 B of WAL, 25 B of disk for each key against 120) | No view can find a request by its ID, so the manual's queries and the nodes of 0.2.0 would break. Erasing one response would rewrite a batch. |
| A hash table with 13-bit fingerprints (3.4 B for each key, 0.46% false positives) | Its size is fixed in advance, it needs a sweep, and its epoch numbers wrap. Segments take 3.7 B, with 0.015% at 42 billion keys. |
| A filter for each epoch | A week at the target has 23,000 epochs. |
| A keyed hash of the request ID | The ID is stored in plain text beside it, and a collision costs one probe. SQL can compute an unkeyed one, so sealing needs no node. |

## The cost of a call

Callgrind counted the backend's instructions, in thousands, which the machine's load does not change. There is no history.

| Call | Before | First version | Now |
|---|---|---|---|
| Commit of 2 | 1,578 | 1,686 | 1,608 |
| Commit of 32 | 12,495 | | 10,492 |
| Lookup of 2 new IDs | 247 | 386 | 292 |

Values are inserted without `ON CONFLICT`, which is only the fallback; that is the whole gain for each item. The first version paid 59 for starting a plan
through the view with the old table, and 85 for listing the epochs. Nine partitions cost nothing measurable. A procedure that only writes its marker takes 367, and no
remaining part has more than 40: the backfill check 37, the loop over deadlines 28, the trigger's condition 19, and routing to a partition 7.

Through the services, at 500 commits a second for 30 s, a commit wrote 3,591 B of WAL without history, and 3,620 B with the keys of 4.25 million commits (one run each).
None of its 105,000 keys probed a sealed epoch. Sealing takes about 7 µs for each commit, so commits with little history cost about what they did.

## What failed

- The epoch lock was advisory at first. A function's transaction takes it during its commit, so the lock monitor suspended every function with SQL. A table lock is protected by
  privileges, and its weak mode bypasses the shared lock table.
- A commit of 0.2.0 that waits for the migration resumes in the old routine, and inserts into a view. A trigger turns that into an error after which its node resends.
- A `DROP` that waits behind `pg_dump` blocks every commit, even with a lock timeout. It is now attempted only after all present holders have finished.
