# A recovery ended before its archive, or was refused at its end

**Found by** the model testers of the fixes for [restores from a WAL archive](bug-27-numbers-after-a-restore.md).

| Symptom | Cause | Fix |
|---|---|---|
| An archive that only lagged at a failover was refused. | PostgreSQL archives a history file before older segments, and the check took that file for later WAL. | Only WAL after the end of the recovery refuses it. |
| After `up` had restored from an archive, a restore of a later base backup ran the old `restore_command`, and failed without it. | `up` kept the setting. | It removes the setting once the check has passed, and from a base backup without `recovery.signal`. |
| A damaged segment ended the recovery without an error. | The check looked only for a missing file. | It looks for a later page in which a record starts. `pg_waldump` then tells an archive that has grown since the recovery from one that is unreadable there. |
| So did a gap of over 64 segments, or over 1,024 skipped timelines. | `restore_command` cannot list an archive. | A directory that the command names is listed, and each name is then fetched through the command. Probes at growing distances cover most long gaps of other archives. |

A later file alone is no evidence: operators copy the last segments from `pg_wal`, where one ends in an incomplete record and the next have recycled pages.

**Tests.** `failover::archive_end`.

**Cost.** About 125 calls of `restore_command` after a recovery, instead of 65.

## What remains

- **An archive that cannot be listed.** Its only operation fetches one name of 2^96, so no finite search excludes a later file. Probing every name up to a
  larger bound costs a call for each, which is about a second for a bucket. Requiring a recovery target would prove the end, but nobody knows the last archived
  LSN after the loss of the database. `known_issue_long_gap_before_one_segment_is_undetected_without_a_listing` and
  `known_issue_timeline_beyond_the_search_is_undetected_without_a_listing` show it.
- **Damage with no valid page after it** has the same bytes as a segment that was copied before its end, which must be accepted
  (`last_segment_that_was_copied_before_its_end_is_restored`).
- **A `restore_command` that fails once with a status of at most 125** has reported an absent file. To the check, that archive has grown since the recovery, as it does
  under every trial restore (`archive_that_grows_after_the_recovery_is_accepted_and_then_forgotten`).
