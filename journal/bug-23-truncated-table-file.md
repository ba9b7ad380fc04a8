# A member with a truncated table file overwrote the good copies

**Found by** the model tester for the database. A stopped standby's `ledger_entries` file was truncated. It was trusted and later promoted,
and its inserts replaced pages on both intact members: up to 200 of 200 payments were lost, undetected.

## Cause

Trust depended only on the WAL position. PostgreSQL takes a short file for a small table.

## Fix

The agent records the sizes of relation and commit log files after each checkpoint and at its shutdown, and compares them before each start
and at the next checkpoint. A shorter file needs a truncation or drop in the WAL since that record, which `pg_waldump` finds. A damaged member
starts no server. It copies the primary, or votes as an empty member if both peers have a position; that is the one damaged disk that an
election of all three tolerates. Its data is moved aside, not deleted.

| Option | Verdict |
|---|---|
| Compare sizes with the primary's | Under load, replay of one insert extends the file with zero pages, and the sizes agree. It also needs a primary. |
| `amcheck`, or a scan for zero pages | Reads the whole database at each restart. |
| Recorded sizes without the WAL | A vacuum's truncation just before a power loss would make all three members damaged. |

## Tests

`failover::damaged_files`: a standby, a restart of all members, a running server, and the ways in which PostgreSQL itself shortens files.

## Cost and limits

One directory scan each second, and a sync of the grown files after each checkpoint. `pg_waldump` reads the WAL of one checkpoint interval if a
file has shrunk. A member of 488863d has no record until its first start on this version. Zeroed pages inside a file are not detected, and
a file that is truncated under a running standby is not noticed before its next checkpoint or restart.
