# A routine's session lock gave four workers one ID

**Found by** a review of the journal, and shown by the model tester for SQL.

**Symptom.** Four live workers locked the lowest free node ID, and all acknowledged the ID `0-0`.

**Cause.** A session lock was refused only if another block followed. The backend's reset released any other.

**Fix.** The invocation fails if the last block's connection is open and still holds one. Outside an invocation, as in a hook, the statement itself fails.

**Test.** `sql::session_state::session_lock_that_a_routine_keeps_is_refused` and `sql::read_only`.

**Cost.** A commit reads `pg_locks` unless its connection is closed or reset, or [no code can have taken a lock](270-each-commit-reads-all-locks.md).
