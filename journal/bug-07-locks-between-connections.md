# Locks did not exclude the connections of one invocation

**Found by** the model tester for the connectors. The model tester for the clients added the variants without a write, and `lastval`.

**Symptom.** Four threads ran transfers under `SELECT ... FOR UPDATE`, and a total of 100,000 became 108,700. Two connections got the same row from
`SKIP LOCKED`, the same advisory lock, and each other's `lastval()`. After `close()`, a third of the reads still saw the abandoned block.

**Cause.** The connections share a backend, which never conflicts with itself. Only rollbacks were guarded. And nothing ordered the end of one
connection before another one's statement.

**Fix.** `transaction/overlap.rs` admits each statement that can lock while another block holds locks.

1. It waits while that block is active, so threads run one after another.
2. For a statement on one table, a query with the same condition reads `xmin` and `xmax` (`row_check.rs`).
3. The statement runs in a savepoint, between two snapshots of the backend's locks and table statistics (`usage.rs`). If it has touched a table of the other block in
   a way that step 2 does not cover, it is rolled back and waits.

A statement that fails beside an open block is run again after that block's rollback, and the invocation fails unless the error repeats. Before each statement, the connections
with a block or a temporary table process their pending input. `DISCARD SEQUENCES` runs when another connection can use a sequence.

| Option | Result |
|---|---|
| Always wait | A single thread with two open blocks hangs, even on separate rows. |
| Try the statement on a second backend | That one does not see the invocation's rows, and a full pool deadlocks. |
| Try it in read-only mode, to see whether it locks | `EXCEPTION WHEN OTHERS` would turn the refusal into an answer. |
| `xmax` alone | PostgreSQL leaves it unchanged when a transaction locks a row again. Treating every such row as held refused random programs on separate rows. So the other block's locking queries are evaluated again. |

A model tester then found five gaps in the first version: a function with two advisory locks, a cursor with `FOR UPDATE`, a trigger or a cascade within the table, and `lastval()` beside an open block.

The fix for cursors then repeated a fetch after its rollback, which skipped rows. Such a fetch now fails the invocation.

**Limits.** Queries still see uncommitted writes, also of a block that is then rolled back. Making them wait would hang a handler that reads through its pool inside a block, and the manual and the tests
of the last release promise that such a read prevents no rollback. A locking clause in a view is not noticed: the query's text shows a read, and locking a row again leaves no trace. `sql::known_issues` shows both. A foreign key's check waits only if its own block has locked no row explicitly. A function or a join that writes
waits for every block on its tables, so a single thread that overlaps those now gets an error.

**Tests.** `sql::overlap`, with the fault `skip_overlap_check`, and `sql::comparison`, which runs fixed and seeded programs on a plain server too.

**Cost.** A handler that overlaps blocks in one thread waits up to three times 100 ms. Each overlapping write takes two to five round trips. An explicit block that follows
a committed one reads `pg_locks` once.

**Also open**, from the model tester of the final history check. A deferred trigger waits for another connection's block only if that has a literal `FOR UPDATE`, and not for an
`UPDATE`, an advisory lock or a lock inside a function (`can_run_triggers` in `block_end.rs`). A `FETCH` from a declared cursor that calls a writing function waits for no lock.
Neither has a test yet.
