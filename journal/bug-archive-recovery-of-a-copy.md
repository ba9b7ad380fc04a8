# The archive recovery of a stopped copy skipped its checks

**Found by** the model tester for the operator's tools.

**Symptom.** With `recovery.signal` in a copy of a stopped data directory, `up` accepted an archive with a gap, and lost 20 of 30 payments without an error.

**Cause.** `up` recognized a restore by `backup_label`, which only a base backup has, and checks the end of a recovery only after a restore.

**Fix.** Every archive recovery counts as a restore, so `up` also runs `accept_restore` after it.

**Test.** `recovery_of_a_stopped_copy_that_ends_at_a_missing_segment_is_refused`.
