# An intact member whose server refused the agent never returned

**Found by** the model testers for the core and the database. A member needs a position to vote or to follow a primary, and gets it from a query on its server, which always starts as a standby.
Nothing was lost in any of these. The tests are in `failover::refused_connections`.

| Trigger | Cause | Result |
|---|---|---|
| A disk is replaced while functions run over 64 writes for each request. The member made five copies in 120 s. | The checkpoint's list of running transactions has overflowed, so the server accepts no connection until it replays a later one. The member waited for a position before it streamed. | Fixed. After 5 s, a direct copy of the current primary streams without a position, as rewound data does (`copy_that_accepts_no_connection_streams_until_it_does`). |
| The database's default isolation level is `serializable`. No restarted member returned. | A standby refuses every query at that level. | Fixed. The agent's sessions set their own level (`members_restart_with_a_serializable_default`). Patroni's do not, so the agent acts in its place, 5 s later. |
| All members are shut down under the first row's load, the standbys first. | Both standbys restart from such a checkpoint, and each waited for the other's vote before it voted by its WAL files. | Fixed. A member in recovery needs only a peer that has replayed its WAL (`two_standbys_that_accept_no_connection_vote_for_the_former_primary`). Both then copy the primary. |
| The primary and at least one other member crash within about 15 s of a short checkpoint under the first row's load, or of the end of a longer such transaction. | The former primary has the most WAL and no later list. | Open. `status` now gives a reason (`known_issue_power_loss_after_a_checkpoint_beside_many_subtransactions_blocks_the_election`). |
| The primary restarts while the first row's copy accepts no connection yet. | The election needs all three. The end of a member's WAL files is read only before its server starts, and not for a backup, so the copy cannot vote by it. | Open (`known_issue_new_copy_that_accepts_no_connection_blocks_the_election`). A restart of that member ended the tester's outage in 6 s. An automatic restart is left to try. Keeping the end from before the stream would lose commits, because the copy acknowledges them. |
| The primary fails while `VACUUM FULL` or `REINDEX` has a catalog's exclusive lock. | A standby keeps the replayed lock until further WAL or a promotion, and the agent's query and logins wait for it. | Open (`known_issue_failed_primarys_lock_on_a_catalog_blocks_the_election`). No primary is elected if the standbys have the lock, and the former primary does not return if it alone has. The last option below would apply too. For the second case, a copy after a timeout is left to try; it must tell the lock from a slow server. |
| `max_worker_processes` is lowered. | A standby needs at least its last primary's value. | Open (`known_issue_members_do_not_start_with_fewer_worker_processes`). Fixed values on the command line would override those that operators have raised, and stop their members instead. |

The first fix is safe because a base backup of a primary has only that primary's WAL. It applies only while the same incarnation leads, and not to a repair or a copy of a standby.
A vote by WAL files still counts only in a quorum of all three, and ranks below a peer that has that WAL, however many members cast one
(`no_commit_is_lost_when_several_members_in_recovery_vote_by_their_wal_files` in the election's simulation).

## Options for the election after a crash

None was implemented.

| Option | Verdict |
|---|---|
| The member replays its WAL on a copy of a peer | The copy starts at the last checkpoint that the peer has replayed, which is normally the same one. |
| A shutdown checkpoint in single-user mode | It writes to the old timeline. On an old disk, two members would then have different WAL under one timeline ID. The manual offers it to an operator who knows that the last primary's disk is current. With all three members blocked, it lost nothing in two runs on PostgreSQL 15; no test covers it. |
| It votes as an empty member | That loses commits beside one old disk. The operator can choose it, by emptying the directory. |
| It takes its position from the WAL files, and is promoted without a connection | Left to try. It would lead without the checks that follow replay: the flushed LSN, pages that are newer than the WAL, and orphaned files, of which the last two need the catalog. |

Later, [votes from WAL files](../decisions/votes-from-wal-files.md) ended the waits for replay and for a connection, and their tests lost the prefix `known_issue_`.
