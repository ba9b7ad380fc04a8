# Lost versions committed, and numbers were used again after a restore

**Found by** the model testers for the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| Nodes that kept running committed requests of a version that the backup lacked. | Grants refused only revoked versions. | A version ID from before the restore that the catalog lacks counts as revoked. |
| Two images were both version 2, and an export of the event log missed events. | Both numbers were the maximum plus one. | They continue from the clock, like [generations](bug-25-generations-after-a-restore.md). A `restore` event marks the gap. |
| With a WAL archive, `accept_restore` failed and the procedure went on. | `up` was ready during recovery. | It waits until the server accepts writes, and calls the procedure itself on a base backup. |
| Members ignored an archive's settings, or never elected a primary after its replay. | They start as standbys, with their own configuration and a term from their local WAL. | They refuse `recovery.signal`, and never use `restore_command`. |

An archive of a replicated database lacks the history files of skipped terms, and PostgreSQL's search for the latest timeline ends at the first gap.
Archiving the placeholders was rejected: one can collide with the real file of a primary that failed at once, and that blocks all archiving.
The manual's procedure names the timeline instead.

## Tests

`ledger::restored_counters`, `system::database_directory` and `failover::unrecognized_data`. `ledger::lost_history` now publishes the version that its workers use.

## Cost

Version numbers have eight digits after a restore. A deploy that runs across a restore fails.
