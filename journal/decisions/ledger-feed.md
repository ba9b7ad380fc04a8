# The ledger feed

## Problem

A consumer that followed `ledger_entries` by `committed_at` missed 26 of 16,000 entries, because a transaction takes its time before it becomes visible.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A counter in the commit | It serializes a function's commits through the replication wait. |
| Logical decoding | Slots do not survive a failover in PostgreSQL 15. |
| A relay that compares `pg_snapshot`s | A prototype delivered all 16,000 across a failover. Transaction IDs mean nothing after a logical restore, and the relay adds a hop. |
| The commit appends one row for each batch, and the next reader gives it positions | Chosen. It needs no relay, clock or transaction ID. |

The positions commit asynchronously, and the read's replication barrier follows on the same connection. Each batch also draws a random ID that the cursor
carries, because a restore gives the same positions to other entries.

The row copies the entries' original text. References would need a search of `ledger_entries` by time, and the `jsonb` text of a batch can exceed 1 GB.
The commit reads the enabled feeds in the statement that reads the expired hosts. `enable` takes the lock of a rotation once, to wait for commits that read them earlier.
