# A missing WAL segment hid a truncated table

**Found by** the model tester for the database, as a warning: after a repair of WAL with a gap, a member logged every 2 s that it could not check its files.
The investigation showed a loss. A standby that lacked its second to last segment and had a truncated table streamed the segment again, and was trusted without the table's rows.

## Cause

The [file check](23-truncated-table-file.md) searches the WAL for the records that explain a shorter file, and resumes one segment before the last one that it has read. If that segment was
missing, it concluded that PostgreSQL had removed unread WAL, and discarded its record of sizes and page versions. The search that should confirm a finding of damage thus erased it.

A promotion can cause the same state. It recycles the previous timeline's segments beyond a gap, and one that keeps its number has a valid page address. With one such segment the checks
paused. With two in a row the search resumed beyond the real WAL and missed a `DROP TABLE`, so an intact primary counted as damaged.

## Fix

PostgreSQL removes the oldest segments first, so the record is now discarded only if no older segment exists either. The search also ignores segments at a timeline's end whose header
names an earlier timeline. The election still counts those, because too much WAL only makes it wait.

## Tests

`missing_wal_segment_hides_no_truncated_table` and `segments_of_an_abandoned_timeline_hide_no_record_of_a_drop` in `failover::wal_gaps`. The second writes such segments itself,
because the order of a directory's entries decides which keep their numbers.

## Cost and limits

A member makes a copy if the missing segment had the record that explains a shorter file. It still starts a new record if the segment at which its search resumes is gone with all older ones,
as after a pause of its agent for more than `wal_keep_size`.
