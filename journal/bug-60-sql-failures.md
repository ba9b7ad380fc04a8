# Three failures of SQL functions

**Found by** the model tester for the connectors.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An index on an append-only table suspended its function. | The lock monitor asked only for privileges, which an owner can revoke from itself. | An owner may lock its tables. | `sql::operations::migration_has_the_time_zone_of_invocations_and_may_lock_an_append_only_table` |
| An open block that had only read failed all later requests. | One flag covered all connections and all savepoints. | Each block is judged by its own statements and savepoint. | `sql::session_state::open_block_that_has_only_read_continues_in_the_next_invocation` |
| With a paused ledger node, a row lock lasted 11.4 s of a 7.5 s deadline. | The server's timeouts restart with each statement. | Each request ends by shortening them to the remaining time, and starts so after a pause. | `sql::operations::timeouts_of_the_server_end_with_the_deadline` |

An error restores the timeouts of its savepoint, and nothing can be set in the failed state. So the host sends the rollback at once. A ledger node that is paused
between those two requests can still keep locks for up to one more timeout.

**Cost.** One more statement in each request to a backend, and one more round trip after an error.
