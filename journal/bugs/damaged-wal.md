# Damaged WAL on one member lost commits or blocked elections

**Found by** the model tester for the core, in three forms.

| Symptom | Cause | Fix | Test in `failover::damaged_files` |
|---|---|---|---|
| A standby with a damaged, unreplayed record won an election, and lacked 200 of 200 payments. | Positions rank by the flushed LSN, and idle replay counted as complete. | A position is reported only if no complete record lies between the replayed and the flushed LSN. After 10 s without one, the server restarts and is not trusted. | `standby_with_a_damaged_unreplayed_record_is_not_elected` |
| A crashed primary that lost the end of its WAL was trusted with pages newer than its WAL. A retry was replayed from a row that no other member had. | A primary's control file has no minimum recovery point, and `pg_rewind` misses pages whose WAL is gone. | The agent records the flushed LSN every 250 ms. Data whose replay ends before it is damaged. | `former_primary_that_lost_the_end_of_its_wal_is_rebuilt` |
| After a power loss, one damaged checkpoint record blocked the election. | A server that cannot start has no vote. | If `pg_waldump` fails on the WAL that consistency needs, the data is damaged, and the member [votes without its server](23-truncated-table-file.md#wrong-findings-of-damage). | `member_with_a_damaged_checkpoint_record_blocks_no_election` |

Ranking by the replayed LSN alone is not enough: the damaged standby may be the only one that acknowledged the last commits.

The record misses a loss of only the last 250 ms. So the agent also takes the highest page LSN of each file of a crashed primary, which it now
[reads anyway](23-truncated-table-file.md), and stores it before the first replay. Data whose replay ends before it is damaged
(`damaged_pages::crashed_primary_with_a_page_that_is_newer_than_its_wal_is_rebuilt`). The first version counted every file, but an index build or
table rewrite writes pages before it flushes their WAL. The model tester of that fix showed that an intact primary then used up the one damaged disk that an
election tolerates, and lost 20 of 20 rows beside one old disk. The agent now asks the catalog, after replay, whether the file is in use
(`pages_of_an_index_build_that_a_crash_has_interrupted_are_no_damage`). The record costs a primary four small syncs a second.

The model tester of the repair found that this check skipped all WAL with a later timeline, so a damaged first segment of a new one blocked an election. It now reads that segment if the
checkpoint is in it (`member_with_a_damaged_first_segment_of_a_new_timeline_blocks_no_election`). The 10 s were first counted as 200 probes, which took 113 s on a saturated machine.
If the fork is in a later segment, it reads the old timeline up to that segment and the new one from there (`new_primary_with_a_truncated_first_segment_blocks_no_election`).
After two failovers without a checkpoint, damage on the timeline between those two still blocked the election until the member was emptied. The check now follows the history through every
timeline (`wal_gaps::missing_segment_of_an_intermediate_timeline_blocks_no_election`). It runs only if the server fails or its recovery stalls, and its finding gives up no WAL.

The model tester for the clients found a regression of that check. If the record at the redo LSN crossed into the fork's segment, the old timeline's range had no complete record, and `pg_waldump`'s
error counted as damage. After a power loss and a start of over 5 s, both intact survivors waited for the operator. A range whose first record is incomplete is now skipped
(`timeline_whose_first_record_ends_in_the_next_ones_segment_is_not_read`). Ignoring that error instead would miss a damaged first record.

A member whose server fails for an unknown reason [votes by its WAL files](51-member-never-rebuilds.md).

## Open: a gap in the longest WAL needs the operator

The model tester of the repair noticed that an election waits if the member with the most WAL has a damaged record that neither peer has replayed, where an earlier release
let it vote as an empty one (`retained_wal::known_issue_gap_in_unacknowledged_wal_blocks_the_election`). Two executions leave the same three disks, with both peers ending before the gap:

1. Both standbys stopped there. No later commit was acknowledged, so an election would lose nothing.
2. One standby went on and acknowledged later commits, and then returned with an old disk.

The primary's WAL does not record acknowledgements, and a record of its own could miss the last ones. So any rule that elects in the first execution also does in the second, and loses those
commits (`member_whose_replay_ends_before_its_last_record_blocks_the_election` counts them after the operator has emptied the member). While the election waits, the newer
disk can return and nothing is lost (`commits_beyond_a_gap_survive_if_the_newer_disk_returns_while_the_election_waits`).

The second execution has two damaged disks, so the guarantee for one does not need this wait. It was kept, because a mistake in the repair's own copying looks like a gap too, and two such
mistakes had lost commits beside one old disk. It does not cover every pair of damaged disks: a gap in the last two segments hides the records after it, and the member votes with the WAL before it.

## WAL that is damaged before it is sent

This lead loses commits with one damaged byte on one disk. A WAL sender reads the primary's files, and a standby flushes and acknowledges
without verifying. With both standbys behind, all three members got the same unreadable record, and every commit after it was lost in the next election.

Members now use `synchronous_commit = remote_apply`, so a standby has verified a commit and all WAL before it.
Rebuilding the standbys from the primary's pages would leave a window in which the primary's crash loses the same commits.
`commit_whose_wal_is_damaged_before_it_is_sent_is_not_acknowledged_and_lost` shows it. Its first version damaged the WAL's last page, which
the primary writes again from memory.

**Cost:** a commit also waits for one standby's replay, so it is delayed when both replay a burst of WAL. With `pgbench` inserting 10 rows per commit
on four shared cores, three alternating runs gave 2,116, 1,954 and 2,032 commits a second from 8 clients, against 2,509, 2,211 and 2,100. One client had
1.9 to 2.3 ms against 1.9 to 2.1. The manual's figures for three members are from before this change.

## Regressions of these fixes

The model tester of the election found both.

- A primary that crashed in an index build kept the unused file and followed its successor, which gave the same number to a new table. Replay kept the old pages,
  and that member's promotion corrupted the table on all three. Such a member still votes and may lead, but copies any other primary, also after it has led. As the primary it first skips those numbers, for the sake of its copies. Removing the file was rejected: if WAL was
  really lost, the successor's WAL can commit it.
- With `remote_apply`, a client that stopped reading from the only standby blocked every commit, because its backend ignores the cancellation for a recovery
  conflict. The agent now terminates such a backend after 1 s (`outages::client_that_stops_reading_from_the_only_standby_blocks_no_commit`).
- That fix ended every backend whose client was not reading, also when replay was only slow or another backend conflicted, as the model tester of the last
  fixes showed. The agent now acts only while the startup process's title shows a conflict, and ends the holders of the lock, or else the oldest snapshot.
  Ending one each second let 20 such clients stop commits for 22 s, so the number now doubles every 0.25 s. The first version also used `pg_blocking_pids`, which does not know the startup process.
  PostgreSQL does not say who conflicts with a buffer pin or in which database, so with several blocked clients an older, unrelated one can still go first
  (`replay_stalls::stalled_replay_ends_no_reader_without_a_conflict`).
- With `remote_apply`, a paused replay on the only standby was believed to stop commits. The first test of a fix passed without it: Patroni resumes any pause within a second, and always has.
  Commits stop only while Patroni hangs or has no etcd, so the agent now does the same after 1 s (`replay_stalls::paused_replay_of_the_only_standby_is_resumed_without_patroni`).
