# Three failures of SQL functions

**Found by** the model tester for the connectors.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An index on an append-only table suspended its function. | The lock monitor asked only for privileges, which an owner can revoke from itself. | An owner may lock its tables. | `sql::operations::migration_has_the_time_zone_of_invocations_and_may_lock_an_append_only_table` |
| An open block that had only read failed all later requests. | One flag covered all connections and all savepoints. | Each block is judged by its own statements and savepoint. | `sql::session_state::open_block_that_has_only_read_continues_in_the_next_invocation` |
| With a paused ledger node, a row lock lasted 11.4 s of a 7.5 s deadline. | The server's timeouts restart with each statement. | Each request ends by shortening them to the remaining time, and starts so after a pause. | `sql::operations::timeouts_of_the_server_end_with_the_deadline` |

An error restores the timeouts of its savepoint, and nothing can be set in the failed state. So the host sends the rollback at once. A ledger node that is paused
during the failing statement or before that rollback can still keep locks for up to one more timeout, which
`known_issue_lock_outlives_the_deadline_after_an_error_in_a_savepoint` shows. Nothing is lost: that transaction cannot commit, and other executions wait or are retried.

The session cannot prevent it, because every way to change a setting is undone with the savepoint. These options were rejected without a trial:

| Option | Reason |
|---|---|
| Send the rollback together with the statements | The protocol has no conditional statement, so it would undo successful ones too. |
| Set a short timeout before each savepoint, which an error then restores | A node that is merely busy would lose valid transactions after each handled error. |
| Let other nodes terminate expired backends | They do not know the deadline, and a step of the server's clock would make them end valid transactions. |

**A failed attempt with `transaction_timeout`**, which PostgreSQL 17 has and which does not restart with each statement. On 17.10, a transaction set it to 2 s, took a lock, and failed a statement in a savepoint.
It still held the lock after 3 s, and its session was alive after 4 s, so the timer does not survive the error that it was meant for. It would also have hidden a function's own, shorter value:
500 ms ended a transaction by itself, but not after 7.5 s had been set. No option is left to try.

**Cost.** One more statement in each request to a backend, and one more round trip after an error.
