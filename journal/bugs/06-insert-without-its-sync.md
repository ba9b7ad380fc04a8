# An acknowledged `INSERT ... RETURNING` was rolled back

**Found by** the model tester for the connectors.

**Symptom.** An sqlx handler took one returned row of 40 KB and responded. 46 to 100 of 3,000 requests got 200 without a row.

**Cause.** The endpoint sends a result above 16 KiB before it reads the Sync that follows the statement. If the handler's
response was handled first, the implicit block counted as left open, and was rolled back under a committing request.

**Fix.** The invocation ends only after [each connection's input is processed](05-statements-of-a-failed-request.md).
If an implicit block with a write is still open then, or a message is incomplete, a response cannot commit: the driver may have seen
the statement succeed. The client gets `Function.SqlTransactionFailed`.

The same holds if the driver closes its socket before a write's whole result is sent.

**Test.** `sql::boundaries::insert_is_acknowledged_only_with_its_sync`. Its result exceeds the socket's buffers, so the Sync is
always unread when the handler returns.
