# `ON COMMIT` was ignored, and a row limit ran the whole statement

**Found by** the model testers for the connectors and for the clients.

| Symptom | Cause | Fix |
|---|---|---|
| With `ON COMMIT DELETE ROWS`, 20 payouts became 50. A closed connection's temporary table took another one's inserts. | A released savepoint runs no such action. | No catalog has the action, so it is read from the statement that has created the table, or from the functions that it has called. It is applied before the statement after its owner's `COMMIT`. |
| `fetchval` paid out 10 rows instead of 1. | Every portal ran to completion. | A query that calls a function or locks gets a portal on the backend. Others are still buffered, so another connection's rollback cannot close them. |
| A cursor saw rows written after it was opened, and survived `ROLLBACK TO`. | It ran at its first Execute. | It runs or is bound before any other statement. |
| A cancelled insert committed under the answer "declined". | Cancel requests were dropped. | The statement is rolled back when it ends, and fails with 57014. |
| Another connection's rollback discarded a `NOTIFY`. | It takes no lock, so it did not count as a write. | It counts, by its text or by the source of a called function. |
| XX000 became a function error. | Some invalid input causes it too, so it did not abort the invocation. | As after a deadlock, the handler sees it, and its error is retried. |
| `BEGIN; INSERT; COMMIT; SELEC` kept the insert, and `SAVEPOINT s; SELEC` the savepoint. | Statements were parsed one by one. | The server parses such a script first. |
| `BEGIN READ ONLY` in a block was ignored, and `SET TRANSACTION` survived `ROLLBACK TO`. | Savepoints did not keep the mode. | They do. |

The first version had no owners, and applied the source of every function to every temporary table. A model tester showed that any other connection's `COMMIT` or close then
dropped a staged payout. New tables are now found by OID after each statement that can create one.

The model tester for the clients got a doubled payout from a definition with a partly computed name, an `EXECUTE` in a `DO` block, a block comment or a quoted `pg_temp`. The first fix read all four (`sql::hidden_effects`).
The model tester for SQL showed that a table then got the action of another definition with the same prefix, or in the same `DO` block, and lost its rows. A prefix now counts only if all matching definitions agree, and the part for `DO` blocks is undone.
Those actions are missed again, and a second connection never becomes an owner of a table with a computed name. Each has a `known_issue_*` test. That tester also found that `--` in a literal hides the action, that a block comment with an
apostrophe is read as code, and that two wholly computed names share one action. Those three have no test, and no fix was tried.
A `;` in a literal still ends a definition early: in dynamic SQL the pattern cannot tell which quotes are inside it. Temporary views and sequences have no owner, so they outlive their connection. Both have a `known_issue_*` test, and no fix was tried.

Another connection's rollback can still close a declared cursor, which then fails with 34000. A block's end closes its declared cursors, which a released savepoint had left open.

`txid_current()` and `now()` are the same in all blocks, and no fix is possible:

1. The SQL of an invocation must commit atomically with its response, and a later block must see an earlier one. PostgreSQL shows uncommitted rows only to their own transaction, even if it is prepared. So the blocks are one transaction.
2. The server sets both values once for each transaction. No command or setting changes them, and a savepoint has neither.
3. They cannot be replaced. A default, a view and a standard function body call them by OID, and `CURRENT_TIMESTAMP` and `'now'` are no calls. Replacing only those in a statement's text would make them differ from a default within one block.
4. Their use cannot be observed, and refusing by the sources would refuse every handler that writes two rows with `DEFAULT now()`.

For the same reason, a row's `xmin` is not `pg_current_xact_id()`, as after a `SAVEPOINT` on a server. `sql::known_issues` has the test.

A cancel request that arrived as its statement ended failed the next one. It now applies only to the input that had arrived before it.

The model tester for the clients also found a deadlock on the lock of a committed block, which a server would have released, and which the handler answered with "failed". Such an invocation is now aborted and retried
(`sql::overlap::deadlock_on_the_lock_of_a_committed_block_is_not_answered_by_the_handler`).

**Tests.** `sql::comparison::programs_have_the_results_of_a_server`, `sql::session_state`, `sql::overlap` and `sql::operations`.

**Cost.** `SqlStatement` has four new fields. An older ledger node ignores them and runs the whole statement, as before.
