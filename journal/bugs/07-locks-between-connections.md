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

Further testers found that a deferred trigger, a fetch that calls a writing function and a view with `FOR UPDATE` ignored locks, and that queries saw uncommitted writes. All four had one cause: only
a statement whose text showed a lock was measured. Now every statement that can use a table beside an open block is.

- A `COMMIT` runs its triggers at once, in a savepoint between two snapshots, and waits on a conflict.
- A fetch has the effects of its cursor's query (`cursors.rs`).
- `pg_locks` shows whether the backend has opened a view or a policy that locks. From then on, every query counts as a function that writes.
- A query of one table skips the rows with the other block's `xmin` if that has only inserted, and otherwise waits for them (`reads.rs`). No query shows a row that was deleted, or that a join or a function has read. Such a statement waits.

| Option for queries | Result |
|---|---|
| Always wait | A thread that reads other rows through its pool inside a block would hang. |
| Fail whenever the block writes a scanned table again | The seeded programs on separate rows do that. |
| Hide inserts from joins too, with a CTE that shadows the table | It loses the primary key for `GROUP BY`, and reaches no function, view or qualified name. |
| Run after 1.5 s, and compare the result around each later write and the rollback of that block | The second version did. If the block committed unchanged, the statement had seen its writes early, which no order of a server allows: its answer preceded the `COMMIT`. |
| Evaluate the query in a cursor that is older than the block | A volatile function takes a new snapshot, and the cursor lacks later commits. |
| Read on a second backend | It lacks the invocation's committed blocks. So it is used after 1.5 s, and only if its locks and statistics show no table with such writes (`standalone.rs`). |

The rollback of a block that had only read failed the invocation once another connection had written, as with every SQLAlchemy session that is closed late. Its savepoints are now released.
The first version took that from the functions' sources, and a model tester got a rolled-back debit committed through a `SECURITY DEFINER` call into a private schema. The server must now show that the savepoint has no transaction ID.
Another one showed that a committed row was skipped if an `EXCEPTION` clause had given it an ID of its own, or if a default of the open block had updated it. Such a query now waits, and the table's statistics must show no update. The first tester also found that triggers, generated columns and policies move rows out of a condition, and that asyncpg's `pg_advisory_unlock_all()` counted as a lock and ended the other tasks' waits.

A model tester showed that 24 invocations, each with a backend, waited for a second one until their timeout. One that gets none is now aborted, which frees its own. The freed backend went to a new invocation, though:
48 closed-loop clients got about 60 acknowledgements and 47 answers of 503 in 9 s, instead of 234 and none. `SqlBegin` now marks a second backend. Its waiter comes first, and the function's share keeps one permit for such waiters
until the function is idle (`permits::tests`). The same load then got 213 acknowledgements and one 503. A permanent reserve would take a backend from every function, and one beyond the share would break its bound. An older ledger node ignores the field.

The model tester for the clients showed that a write's `BEFORE` trigger, default, check or policy read another block's uncommitted debit, and declined a funded payout. A write without a subquery or a call in its text was taken to scan only for
its foreign keys. If it has scanned a table of the other block, `has_reading_code` now tells whether its target has such code, and it then waits (`sql::hidden_effects`). One thread is refused instead, also if only a foreign key of that target has caused the scan.
The first version took any volatile function in C, as of pgcrypto, and the `FROM` of `extract` for a read. A model tester so got a function error for plain inserts and locking queries. Neither counts now
(`default_that_reads_no_table_runs_beside_an_open_block`). Nor do an `IMMUTABLE` function, a subquery of an unwritten table, or a domain if the target has only built-in and enumerated types.
The model tester for SQL found two dirty reads that remain, and no fix was tried: a trigger behind a cascade (`known_issue_trigger_behind_a_cascade_reads_an_open_block`), and a deferred trigger that `SET CONSTRAINTS` has made immediate, which has no test.

**Limits.** One transaction has no snapshot with a committed block's rows and without an open one's. So one thread gets an error for a join or a function that needs both, or for a write that reads the open block's table, even on other rows. `sql::known_issues` shows it. A foreign key's check waits only if its own block has locked no row explicitly. A function or a join that writes
waits for every block on its tables, so a single thread that overlaps those now gets an error.

**Tests.** `sql::overlap`, with the fault `skip_overlap_check`, `sql::open_blocks`, and `sql::comparison`, which runs fixed and seeded programs on a plain server too.

**Cost.** A handler that overlaps blocks in one thread waits up to three times 100 ms. Each overlapping write takes two to five round trips. An explicit block that follows
a committed one reads `pg_locks` once. A query beside a block that has written takes two to four, and one on a second backend adds 1.5 s once for each invocation.

## A late read got a function error

**Found by** the model tester for histories: 13 of 64,470 attempts under faults.

**Symptom.** A read beside an open block that started in the last 0.5 s before the deadline got `Function.SqlTransactionFailed` instead of a
response or 503. A wait of 4.65 s for another transaction's row lock was enough. Nothing committed.

**Cause.** `block_statement` blamed the function whenever the deadline was near, even if the statement had not waited at all. Reading found the same mistake in four more places:

- The waits of a fetch, of a `COMMIT` and for unknown settings are fractions of the remaining time, so a late one expired at once.
- A statement's first second of waiting passed while the other block's statement waited for a lock. It then overlapped that block, whose rollback was refused.
- A second backend on another server, or with a lock timeout, made the query wait until it was refused.
- A deadlock, a lock timeout or XX000 in a deferred trigger was final if a statement followed that `COMMIT`. In the invocation's last block it was retried.

**Fix.** `transaction/waits.rs` records the last interval in which a statement was idle. A refusal is the function's fault only if each expired wait ended with such an interval. The statement's start time alone would not do:
the delay can come after it. Both paths of a deferred trigger now share one list of transient SQLSTATE classes.

**Tests.** `sql::transient_failures` and `transaction::waits`. The case of the second backend has no test.

**Cost.** A handler that always overlaps its blocks just before its deadline, or has a `handler_timeout` under about 3 s, gets 503 instead of the function error. The host logs the cause.
