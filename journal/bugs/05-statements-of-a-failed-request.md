# A failed request's statements committed with the next request

**Found by** the model tester for the connectors.

**Symptom.** A tokio-postgres handler pipelined a debit and 20 credits, and returned at the debit's error. In 100 of 100
declined transfers, credits committed with the worker's next request. An asyncpg timeout did the same.

**Cause.** A statement joined the invocation that was current when the endpoint got to it. SQL and the handler's result
arrive on different sockets, and nothing ordered them.

**Fix.** `membership.rs` counts each connection's input. An invocation excludes the bytes that had arrived when it began.
When the handler returns, each connection stays in the invocation until it has no unread input, by the kernel's answer.
Only then does the transaction end. A guest that no longer reads cannot block this, because the output is buffered within the
worker's memory budget.

A driver can also hold statements in its own queue, where the host cannot see them. So a worker is terminated if one
of its statements ended after the handler had returned. Terminating it for any unread input was rejected: sqlx sends a
`ROLLBACK` or a ping in the background after most requests. Closing only the connection was rejected too, since a handler with
one client would fail every later request.

**Test.** `sql::boundaries::pipelined_statements_share_the_outcome_of_the_invocation_that_sent_them`.

**Cost.** Two system calls for each open connection and invocation, and a resume after a handler that abandons a statement.
