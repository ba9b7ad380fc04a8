# A recovery ended before its archive, or was refused at its end

**Found by** the model testers of the fixes for [restores from a WAL archive](27-numbers-after-a-restore.md).

| Symptom | Cause | Fix |
|---|---|---|
| An archive that only lagged at a failover was refused. | PostgreSQL archives a history file before older segments, and the check took that file for later WAL. | Only WAL after the end of the recovery refuses it. |
| After `up` had restored from an archive, a restore of a later base backup ran the old `restore_command`, and failed without it. | `up` kept the setting. | It removes the setting once the check has passed, and from a base backup without `recovery.signal`. |
| A damaged segment ended the recovery without an error. | The check looked only for a missing file. | It looks for a later page in which a record starts. `pg_waldump` then tells an archive that has grown since the recovery from one that is unreadable there. |
| So did a gap of over 64 segments, or over 1,024 skipped timelines. | `restore_command` cannot list an archive. | A directory that the command names is listed, and each name is then fetched through the command. Probes at growing distances cover most long gaps of other archives. |
| A read error of 1 s ended the recovery, and 80 of 100 payments were paid again. Refused data also passed once the missing segment was supplied. | After the recovery, both look like an archive that has grown, as it does under a trial restore. | A binary search records the archive's end before the recovery, and a refusal records the later WAL that it has found. The data must reach that LSN. |
| The tester of that fix started the outage during the search, and also lost a last segment of one page. | A failed probe ended the search, and a recovery can end exactly at a page's LSN. | The search runs twice, with the fetch of a known file after each. The recorded LSN is past the segment's start, unless its first record can be incomplete: the next tester got a false refusal for a crashed server's last segment. |
| One failed call for the newest history file selected an earlier timeline. | The file counted as absent. | The next 32 timelines are probed a second time, and a listed file that cannot be fetched refuses the restore. |
| So did a history file that was lost, or for which every call failed. | The same. | Before the recovery, the archive's last segment and its successor are probed on those 32 timelines, and so is the newest listed segment of a later timeline. One without a history file refuses the restore. |
| With a copy of `pg_wal` that the database account could not read, a restore lost 20 of 21 payments. | Its segments counted as absent. | A listed segment after the last fetched one refuses the restore if it cannot be fetched (`unreadable_last_segment_is_refused_before_the_recovery`). The manual copies with `cp -a`. A directory that `up` cannot list either stays undetected. |
| Damage within the archive's last page ended the recovery without an error. | No later page showed more WAL. | A later record with a valid checksum does too. A segment that the server has completed ends with such a record. |
| After `max_connections` was raised, `up` paused its recovery for good, and a restored member exited at each start. | A hot standby needs its primary's limits, and a member's value is fixed. | `up` recovers with `hot_standby` off, and `accept-data-loss` with the members' value. |

A later file alone is no evidence: operators copy the last segments from `pg_wal`, where one ends in an incomplete record and the next have recycled pages.

**Tests.** `failover::archive_end`.

**Cost.** About 125 calls of `restore_command` after a recovery, instead of 65, and before it 64 and two for each doubling of the archive's length.
`up` accepts no connection during a recovery, unless `recovery_target_action` is set.

## What remains

- **An archive that cannot be listed.** Its only operation fetches one name of 2^96, so no finite search excludes a later file. Probing every name up to a
  larger bound costs a call for each, which is about a second for a bucket. Requiring a recovery target would prove the end, but nobody knows the last archived
  LSN after the loss of the database. `known_issue_long_gap_before_one_segment_is_undetected_without_a_listing` and
  `known_issue_timeline_beyond_the_search_is_undetected_without_a_listing` show it.
- **Damage with no valid record after it** has the same bytes as a segment that was copied before its end, which must be accepted
  (`last_segment_that_was_copied_before_its_end_is_restored`, and `known_issue_damage_with_no_valid_record_after_it_is_undetected`).
- **Failures with a status of at most 125 for a timeline's history file and for its segments** hide it, if the archive cannot be listed. By PostgreSQL's contract, that status says that
  the file is absent, so every answer equals that of an archive without the timeline (`known_issue_failures_for_every_file_of_a_timeline_hide_it_without_a_listing`).
  The history file alone is enough there if the timeline is over 32 after the last known one, or if its segments end before that one's.
