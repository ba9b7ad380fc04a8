# Lost versions committed, and numbers were used again after a restore

**Found by** the model testers for the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| Nodes that kept running committed requests of a version that the backup lacked. | Grants refused only revoked versions. | A version ID from before the restore that the catalog lacks counts as revoked. |
| Two images were both version 2, and an export of the event log missed events. | Both numbers were the maximum plus one. | They continue from the clock, like [generations](25-generations-after-a-restore.md). A `restore` event marks the gap. |
| With a WAL archive, `accept_restore` failed and the procedure went on. | `up` was ready during recovery. | It waits until the server accepts writes, and calls the procedure itself on a base backup. |
| Members ignored an archive's settings, or never elected a primary after its replay. | They start as standbys, with their own configuration and a term from their local WAL. | They refuse `recovery.signal`, and never use `restore_command`. |

An archive of a replicated database lacks the history files of skipped terms, and PostgreSQL's search for the latest timeline ends at the first gap.
Archiving the placeholders was rejected: one can collide with the real file of a primary that failed at once, and that blocks all archiving.
The first fix told the operator to name the timeline, and whoever did not lost 286 of 376 archived payments without an error.

Now `accept-data-loss` runs the recovery itself, and `up` passes the timeline to its single server. Both find it by calling `restore_command` for
each history file, until 1,024 in a row are absent. That also works for archives of 0.1.0. `restore_command` cannot list an archive, so the search needs
some bound. Two other silent endings are refused before the data changes: a `restore_command` that finds nothing, and segments that a failed primary never archived.
Data from a plain server is refused if its `restore_command` leads to a later timeline. A plain server whose settings were on its command line leaves no such evidence.

The tester of this fix found that `up` checked only a member's backup, and paused for good at a recovery target. It now checks every archive, promotes at the target, and
removes the target at its next start. A segment that was missing elsewhere still lost 97 of 552 payments. Finding it beforehand would fetch the archive twice, so the next 64 segments
are probed after the recovery. [That check was later replaced](recovery-ends-before-its-archive.md).

`postgres --single` would need no polling, but makes no restartpoints, and so keeps the whole archive in `pg_wal`. The recovery runs with `archive_mode` off, or
a recovery to an early target would archive a timeline that outranks the real one.

The archive names objects that the backup's store lacks. The current store alone now fits any recovery target of the last day, because
[files outlast their rows, as objects or as tombstones](26-published-images-deleted.md). `status` names the functions that an older store lacks.

## Tests

`ledger::restored_counters`, `system::database_directory`, `failover::archive` and `failover::unrecognized_data`. `ledger::lost_history` now publishes the version that its workers use.

## Cost

Version numbers have eight digits after a restore. A deploy that runs across a restore fails. A recovery of a member's backup calls `restore_command` about 1,000 more times.
