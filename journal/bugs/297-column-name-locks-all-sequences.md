# A column named `assetValue` made a migration lock all sequences

**Found by** the model tester for the operator's tools, as a regression of [the fix for `setval`](140-migrations-destroy-or-keep-data.md).

**Symptom.** A backfill of that column stopped the inserts into every other table, and was not repeated after a lock timeout.

**Cause.** `setval` was matched as a substring. The protection's own `ALTER SEQUENCE` also took the lock that counts as a use of the sequence.

**Fix.** Only whole words match. A sequence that is protected before its first use prevents no repetition, because the rollback restores it.
A `setval` for an absent table and `SET standard_conforming_strings TO DEFAULT` are accepted again.

**Test.** `script_that_reaches_no_setval_locks_no_sequence` and `script_with_setval_is_repeated_after_a_lock_timeout`. The second replaces two cases of
`migration_is_repeated_after_a_lock_timeout_only_if_it_used_no_sequence` that expected a refusal, and checks that the repeated `setval` applies once.

**Cost.** Two more subtransactions for each statement with `setval`.
