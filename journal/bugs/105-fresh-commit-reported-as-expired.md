# `request` called a fresh commit expired

**Found by** the model tester for the clients. It did so for about 15% of the commands that overlapped the commit.

**Cause.** The commit and its entries were read in two snapshots.

**Fix.** One statement reads both.

**Test.** `messages::verdicts::request_report_has_a_concurrent_commit_with_its_entries`.

**Cost.** None.
