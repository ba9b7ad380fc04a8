# A second fault during a rewind stops commits (open)

**Found by** the history checker's runs on separate machines. If the new primary fails before the former one has caught up, commits stop for
11 to 34 s, or until it returns. After a power loss on all members, the election waits 19 to 39 s for the slowest replay. A primary that runs
15% of the time is never replaced. Nothing is lost in any of them.

The first two follow from the quorum: two trusted members, or all three. A restarted member may have an old disk, so only the failed member can
show that no acknowledged commit is missing. Trusting a restarted member loses commits in the simulation (`commits_are_lost_when_restarted_members_are_trusted`).
So the outage was kept. Replacing a primary that is slow but alive needs a measure of its service, which was not attempted.

**Test:** `known_issue_commits_stop_if_the_successor_fails_before_the_former_primary_has_caught_up`, which is expected to fail.
