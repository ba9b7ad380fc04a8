# A second fault during a rewind stops commits (open)

**Found by** the history checker's runs on separate machines. If the new primary fails before the former one has caught up, commits stop for
11 to 34 s, or until it returns. After a power loss on all members, the election waits 19 to 39 s for the slowest replay. A primary that runs
15% of the time is never replaced. Nothing is lost in any of them.

The first two follow from the quorum: two trusted members, or all three. A restarted member may have an old disk, so only the failed member can
show that no acknowledged commit is missing. Trusting a restarted member loses commits in the simulation (`commits_are_lost_when_restarted_members_are_trusted`).
So the outage was kept.

After a power loss, a member that still replays after 5 s now [votes by its WAL files](51-member-never-rebuilds.md). The election still waits for the replay
of a member with the most WAL, which can have the only copy of a commit (`known_issue_election_waits_for_the_replay_of_the_member_with_the_most_wal`), and commits for that of one more.

A standby now suspects a primary that has spent 60% of about the last 10 s in silences of over 0.3 s, while the other standby has not. Suspicion only starts an
election, so this cannot lose a commit. An earlier design reacted within 2.5 s and to silences of 50 ms, which needed faster statuses and risks failovers on a busy
machine. A primary whose pauses are shorter than 0.3 s is slow, and stays. `primary_is_replaced_only_if_it_alone_is_paused_for_most_of_the_time` shows both outcomes.

**Test:** `known_issue_commits_stop_if_the_successor_fails_before_the_former_primary_has_caught_up`, which is expected to fail.

Later, [votes from WAL files](../decisions/votes-from-wal-files.md) ended the waits for replay and for a connection, and their tests lost the prefix `known_issue_`.
