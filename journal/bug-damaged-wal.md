# Damaged WAL on one member lost commits or blocked elections

**Found by** the model tester for the core, in three forms.

| Symptom | Cause | Fix | Test in `failover::damaged_files` |
|---|---|---|---|
| A standby with a damaged, unreplayed record won an election, and lacked 200 of 200 payments. | Positions rank by the flushed LSN, and idle replay counted as complete. | A position is reported only if no complete record lies between the replayed and the flushed LSN. After 10 s without one, the server restarts and is not trusted. | `standby_with_a_damaged_unreplayed_record_is_not_elected` |
| A crashed primary that lost the end of its WAL was trusted with pages newer than its WAL. A retry was replayed from a row that no other member had. | A primary's control file has no minimum recovery point, and `pg_rewind` misses pages whose WAL is gone. | The agent records the flushed LSN every 250 ms. Data whose replay ends before it is damaged. | `former_primary_that_lost_the_end_of_its_wal_is_rebuilt` |
| After a power loss, one damaged checkpoint record blocked the election. | A server that cannot start has no vote. | If `pg_waldump` fails on the WAL that consistency needs, the data is damaged, and the member votes as an empty one. | `member_with_a_damaged_checkpoint_record_votes_as_an_empty_one` |

Ranking by the replayed LSN alone is not enough: the damaged standby may be the only one that acknowledged the last commits.

The record misses a loss of only the last 250 ms. So the agent also takes the highest page LSN of a crashed primary, which it now
[reads anyway](bug-23-truncated-table-file.md), and stores it before the first replay. Data whose replay ends before it is damaged
(`damaged_pages::crashed_primary_with_a_page_that_is_newer_than_its_wal_is_rebuilt`). An index build writes pages before it flushes their WAL,
so a primary that crashes during one can be copied needlessly. The record costs a primary four small syncs a second.

A member whose server fails for an unknown reason still has no vote, and now says so. Its disk may be intact and hold the only current
copy beside an old disk, so treating it as empty could lose commits.
