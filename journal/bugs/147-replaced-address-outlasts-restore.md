# Nodes kept a replaced address after a restore

**Found by** the model tester for the operator's tools. After a restore with the backup's `replication.json`, every request got 503 once the formerly replaced member was the primary.

**Cause.** A node accepted only a list with a higher generation than its saved one, and the restored members start again from their file's.

**Fix.** The saved list names its database's last restore. A member of a later restore replaces the list with its own or with the URL's, and a member of an earlier one is ignored.

**Test.** `member_list::tests::member_of_a_later_restore_ends_the_earlier_list`.

**Cost.** After a replacement, two more queries for each new connection to a member.
