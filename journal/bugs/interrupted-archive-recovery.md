# An interrupted archive recovery skipped its checks

**Found by** the model tester for backup and restore.

**Symptom.** A restore was killed during the end-of-recovery checkpoint, and then repeated. It accepted an archive with a gap, and lost 20 of 30 payments.
On a later timeline, it blamed an intact archive and advised removing `restore_command`.

**Cause.** PostgreSQL removes `recovery.signal` before that checkpoint. Its next start is a crash recovery on the old timeline, without the archive.
The checks read that timeline's history file, so they found no recovery, or an earlier one.

**Fix.** The target timeline is recorded before the recovery. Data whose checkpoint is not on a later one is refused. Resuming the recovery was rejected:
`up` restarts a killed server by itself, which then writes WAL on the old timeline.

**Cost.** The operator starts again from the base backup.

**Limit.** With the operator's own `recovery_target_action`, `up` makes this check only after its own restart, because `pg_promote` defers the checkpoint.

**Test.** `recovery_that_was_interrupted_before_its_final_checkpoint_is_refused`.
