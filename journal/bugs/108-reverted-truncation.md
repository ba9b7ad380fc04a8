# A file that reverted to before its truncation brought deleted rows back

**Found by** the model tester for the database. One standby's file of a vacuumed queue reverted, and after a failover 100 of 100 payouts were paid twice.

## Cause

The page guard knew only a lower bound of each file's size. A start recorded each page beyond the map's end as current, and a running server used it.

## Fix

- A truncation records in the map the highest LSN of the pages that it removes, and the next sync of the file confirms that. At a start, a page beyond the map's end is damage if its LSN is
  at most that one and the redo LSN. A page from an index build, which no checkpoint syncs, is newer. An unconfirmed truncation is repeated by replay.
- In a running server, an initialized page beyond the table's page count is damage. A write that appends one takes the segment's lock, so that check has no race.

Syncing the file inside the truncation would need no confirmation, but would hold up a standby's replay, and so commits.

## Tests

`stopped_standby_whose_truncation_is_reverted_is_rebuilt` and `primary_returns_no_row_of_a_truncation_that_was_just_reverted` in `failover::page_guard`, and the page guard's unit tests.

## Cost

A map can end with 7 more bytes, which release 0.3.0 ignores and drops. Truncations from before the upgrade are not covered. A start reads a file that was truncated since the last checkpoint.
