# The agent's sync hid a write error from PostgreSQL

**Found by** the model tester for the core. A standby's disk failed writes for 10 s just after a restartpoint. It stayed trusted, was promoted, and lacked 600 of 600 payments.

## Cause

The agent syncs the files whose [sizes it records](23-truncated-table-file.md). Linux reports a writeback error to no descriptor that is opened after another has received it.
The agent logged the error, and PostgreSQL's next checkpoint succeeded instead of stopping the server, so no replay repeated the lost writes.

## Fix

A failed sync stops the server without a checkpoint, as PostgreSQL would. The agent keeps the redo LSN from before the sync, in memory and, if the disk takes it, in a file.
If the control file has another one at the next start, replay would skip the lost writes, and the data is damaged.

| Option | Verdict |
|---|---|
| No sync | After a power loss a file could be shorter than its record, on all three members. |
| `syncfs`, which leaves each file's error in place | Flushes the whole filesystem at each checkpoint, and commits wait behind that. |
| Every failed sync is damage | A short fault of storage that the members share would leave none to copy. |

A checkpoint still goes unnoticed if it completes between the sync and the stop, and the agent also ends before the file is written or the data replaced.

**Test:** `failover::write_errors::failed_sync_stops_the_server_and_is_damage_only_after_a_checkpoint`. The tester's script used a block device that fails writes.
