# The archive recovery of a stopped copy skipped its checks

**Found by** the model tester for the operator's tools.

**Symptom.** With `recovery.signal` in a copy of a stopped data directory, `up` accepted an archive with a gap, and lost 20 of 30 payments without an error.

**Cause.** `up` recognizes a restore by `backup_label`, which only a base backup has, and checks the end of a recovery only after a restore.

**Open.** Commit f496350 counted every archive recovery as a restore. `up` then refused the archive, but named a damaged segment where the test expected a missing one.
That difference is unexplained, and no intact archive was tried, so the commit and its test are reverted.
