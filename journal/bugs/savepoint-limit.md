# The limit on savepoints lost an acknowledged batch

**Found by** the model tester for the clients.

**Symptom.** A handler inserted each record in SQLAlchemy's `begin_nested` and skipped those with a database error. After 256 duplicates it answered "paid: 2" with 200, and nothing was stored. A server stores all three new records.

**Cause.** That driver sends no `RELEASE` after `ROLLBACK TO`, so each duplicate leaves a savepoint. The limit's error failed only the block. The handler skipped every later record, and psycopg2 raises nothing when `COMMIT` answers `ROLLBACK`.

**Fix.** The limit fails the invocation, and the manual names it. It is not raised: each open savepoint that has written holds an entry of the server's lock table, which all functions and the runner share.

**Test.** `sql::hidden_effects::savepoint_beyond_the_limit_fails_the_invocation`.

**Cost.** Such a batch gets `Function.SqlTransactionFailed`.
