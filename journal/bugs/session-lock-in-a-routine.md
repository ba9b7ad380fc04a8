# A routine's session lock was granted, and then released unnoticed

**Found by** the model tester for the clients.

**Symptom.** An after-restore hook called a PL/pgSQL function that allocates a node ID with `pg_try_advisory_lock`. All 8 live workers got the ID 0.

**Cause.** The endpoint refused session locks only by a statement's own text. The backend's reset released any other.

**Fix.** If any routine or view in the database, or the statement's `DO` block, calls such a function, the statement is followed by `refuse_session_locks`. `pg_locks` does not show a lock's level, so it tries to
unlock each advisory lock, which succeeds only for a session lock. The statement then fails with 0A000. A routine that releases its own lock still works.

**Test.** `sql::session_state::session_lock_that_a_routine_keeps_is_refused`.

**Cost.** In such a database, each statement reads `pg_locks`.
