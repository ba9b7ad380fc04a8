# A write that Knex had cancelled committed

**Found by** the model tester for SQL.

**Symptom.** A debit with `.timeout(400, {cancel: true})` waited for a row lock. It committed, together with the answer "declined".

**Cause.** Knex sends `SELECT pg_cancel_backend($1)` on a second connection. The handshake reported the process ID 0, and the query waited for the session until the debit's block had committed.

**Fix.** Each connection has a process ID above those of Linux, and the endpoint treats that query as a CancelRequest. Any other call of it, or of `pg_terminate_backend`, fails the invocation.
The second connection can also wait in an earlier `SET`. So a cancellation aborts the execution if its target's last statement has ended while another connection waited.

**What failed.** The first version changed the cancel key but not the ID that an image stores. A model tester showed that a host of 0.3.0 then ignored the CancelRequest of such a connection. The ID is the whole key again.

**Test.** `sql::cancellation`.

**Cost.** Connections in an image of 0.3.0 have the process ID 0, so their cancellation fails the invocation until the next deploy. A routine that calls those functions is not recognized.
