# A write in a read-only block succeeded and was dropped

**Found by** the model tester for SQL.

**Symptom.** In a hook or a GET, a routine's `NOTIFY`, `lo_from_bytea`, and an insert after `RESET transaction_read_only` succeeded without an effect.

**Cause.** PostgreSQL 15 allows those in a read-only transaction, which the runner always rolls back.

**Fix.** Each statement there fails with 25006 if its savepoint has a transaction ID, or if `trace_notify` reports a notification. Refusing by a routine's source would also have hit calls that do not notify.

**Test.** `sql::read_only`.

**Cost.** Two more statements in each such round trip, of which one reads `pg_locks`. `SHOW client_min_messages` and a lone `current_setting` of it run without the trace, and return the connection's value. Any other query reads `debug1`.

**Open.** A routine that raises `client_min_messages` itself hides its notification. A `SET` clause is undone before any check can run, and the server shows a pending notification nowhere else: `PREPARE TRANSACTION` would, but the guard's trigger fails first.
