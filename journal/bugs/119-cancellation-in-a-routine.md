# A routine's `pg_cancel_backend` cancelled nothing

**Found by** a review of the fix for cancelled writes.

**Symptom.** A routine or a `DO` block that got a handshake's process ID returned false, and the write that it targeted committed.

**Cause.** The endpoint sees the call only in a statement's text. The server has no process with such an ID.

**Fix.** The server's warning for a missing process fails the invocation if it names such an ID. A real process ID, as of a backend that has just exited, fails nothing.

**Test.** `sql::cancellation::signal_from_a_routine_to_a_connection_commits_nothing`.

**Open.** `client_min_messages = error` hides that warning. The call then only returns false.

**Cost.** The host reads the message headers of each result once more.
