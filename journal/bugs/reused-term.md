# A term was used twice

A restarted member took its term from the newest timeline on its disk. In an independent test, a member was promoted and wrote WAL, and all three lost power before a standby had streamed.
It returned empty, and the others elected a primary in the same term. When its old disk returned in a later restart of all, its longer WAL under that timeline ID won: 20 of 20 rows were lost,
although only one disk was ever old or empty. The simulation missed it, because a member's snapshot there is used up by the first replacement.

Each member now syncs the term to `DIR/voted-term` before it publishes a vote or acts on one. Every quorum has two members with data, so one record survives. The record has a checksum with the
database's ID, because a damaged digit would make the winner write a history file for each skipped term. The test is `term_that_no_standby_has_streamed_is_not_used_again`.
