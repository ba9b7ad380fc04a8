# Batched inserts

## Problem

`examples/fraud-python` stores one row through SQLAlchemy. On the twenty 8-core machines, its burst of 5,000 had a
client p99 of 2.9, 1.9 and 2.0 s, against a requirement of 500 ms. [The earlier guess](sql-burst.md) was the number of backends. Two CPU limits
came first, and removing either alone would leave the other:

| Resource | One cold request | Capacity |
|---|---|---|
| The primary, 83% busy | 2.25 ms in the function's backend, and 0.4 ms for grants and lookups | 2,100 a second |
| 96 host cores | 31 ms, half of it to fork, populate and free the address space | 3,000 a second |

The retained address space removes the second. For 5,000 a second, the first had to fall below about 0.8 ms.

## A cheaper transaction is not enough

A client replayed the endpoint's messages in turn on 30 backends of PostgreSQL 15, so each had cold caches, as under load. The figures are the
backends' CPU time, relative to the existing transaction in the same run (2.7 to 3.2 ms on a busy machine).

| Transaction | CPU time |
|---|---|
| The insert alone | 0.12–0.15 |
| With `BEGIN`, a savepoint, `COMMIT` and the session's reset, but no guard or fence | 0.23 |
| The reset as one procedure call | 0.9–1.06, which is noise |
| One guard row that is updated, instead of four that are inserted | 0.95 |
| Guard rows without an index, and scalar parameters | 0.78–0.86 |
| And a second fence for a single item | 0.67–0.84 |
| And one guard row, the reset procedure and the fast-path call message | 0.59–0.65 |
| No savepoint, or no `RESET ALL` before the commit | No gain |

The guess was that `commit_batch` dominates. Instead each statement costs about the same, whatever it does, and the profile is flat. The best row
would allow 3,300 a second, at the price of a second copy of the fence. None of them was kept. **The transaction has to be shared.**

## Sharing a transaction

A handler waits for its insert's result before it responds, and no other invocation can use the backend meanwhile. But a plain
insert has only two results: its row count, or an error. So the host predicts the first, and the whole invocation reaches the ledger node
as one message. A batch is then one exchange with the server: one guard, one parse for consecutive equal statements, one `commit_batch` and one reset.

| Hazard | Answer |
|---|---|
| The insert fails, and the handler would have caught that | The worker terminates. The gateway dispatches again, and only a first dispatch defers. |
| The handler fails because it saw a false success | The inserts also run before an error is returned. |
| The handler acts on a false success | A function with an outbound destination never defers. |
| No time remains for a second execution | Only the first quarter of the time defers, and a misprediction ends the worker at once. The first version lacked both; this was found by reading. |
| A trigger passes state between invocations, or drops a row | The batch locks each table and checks the catalog. |
| One invocation is fenced, repeated or invalid | The transaction is repeated without it, and it takes the ordinary path, which decides its answer. |
| One insert waits for a row | It leaves the batch after 100 ms. |
| Inserts often fail | A penalty, like gRPC's retry throttle, ends deferral. |
| A ledger node of the previous release | It ignores the field and commits nothing, so the host takes the ordinary path. |

| Option | Why it was not built |
|---|---|
| A savepoint for each invocation | The fence runs last, so it could undo only the last ones. |
| Learning from earlier executions which statements to defer | The first burst would wait for backend logins while it learns. |
| Deferring on an idle host too | It would save two round trips, but repeat a handler for each caught violation with no batch to gain. |
| Leading reads in transactions of their own | After a failover, a read from the deposed primary could commit on the new one. Each would also cost about a third of a whole transaction. |

## Each change's gain

The first and second burst after a deploy or a restart, on the same machines, built without LTO. CPU time is that of all roles, with the warm traffic.

| Build | Client p99, ms | `resume` p99, ms | Handler p50, ms | CPU for one cold request, ms |
|---|---|---|---|---|
| 488863d, tuned | 3,154, 2,843 | 2,400, 1,852 | 609, 877 | 75, 67 |
| Before this change, on other machines | 2,947, 1,889 | 2,154, 1,004 | 643, 633 | 69, 49 |
| Batched inserts | 1,204, 942 | 1,094, 822 | 58, 67 | 45, 39 |
| **And the retained address space** | 260, 176 | 85, 71 | 21, 19 | 21, 20 |

On one machine, the peak warm rate rose from 4,400–5,100 to 9,962 and 12,240 a second, 1.19 and 1.46 times PgBouncer's. A third run, under 359 s of steal, had 876.

Batching costs a host at most 32 KiB for each invocation, and 2 MiB of descriptions for each version.

## The first burst is not stable

The last row was one lucky sample. On other machines, with 10 to 29% steal on the worst one and a later build, three first bursts had a p99 of 996, 1,410 and
1,251 ms, with a commit median of 237 to 398 ms. The next three had 256, 236 and 188 ms. The ledger shows why:

- New backends are slow at first, so batches grew to 200 invocations, against about 15 later.
- With 5% retries, such a batch nearly always has a repeated request. Over all six bursts, 30,000 rows took 49,600 inserts.
- After four transactions the rest of a batch runs alone. Two of the three bursts had 582 and 212 such commits, and the last opened all 120 backends.
- By the code, a transaction that finds no idle backend waits for a login of its own, even if a backend becomes idle first.

The first of the three had few lone commits, and its grants and the staged commits after it were slow too. That is not explained.

One machine does not reproduce this. At 6,000 requests a second with 5% retries, on new backends, p99 was 51, 46 and 67 ms. With batches of at most 32,
and with a pool that gives a waiting transaction the next idle backend, it was 70, 35 and 51 ms.

## Other functions

Two bursts of each, without warm traffic, on the machines of the gains above. None was tuned, and five images shared the spare slots.

| Function | Idle p50, ms | Client p99, ms | Cause |
|---|---|---|---|
| LightGBM and SQLAlchemy, without a write during initialization | 52 | 381, 300 | Each worker compiles its statement. The first `resume` p99 was 286 ms. |
| scikit-learn, Django and psycopg2: a read, and an insert with `RETURNING` | 60 | 2,836, 2,408 | A transaction for each invocation |
| XGBoost, Polars and asyncpg: a read and an insert | 94 | 5,513, 4,456 | The same, with up to eight round trips in it |
| That function with only the insert | | 2,879, 2,613 | Its pool's reset query began a transaction. |

asyncpg describes each statement in every worker, and sends `SELECT pg_advisory_unlock_all()` and `UNLISTEN *` whenever a connection is returned. These
runs already shared descriptions among workers. The host now also answers the reset, which removes four of those round trips
and lets the last function batch. That was not timed again.

## The Python runtime

A worker of the example has one thread and two connections, and writes 2,000 pages. Under load, a host's 16 ms for one request are 37% in
Python, 31% in the slot's reset and the restore, 17% in the host and 4% in polling limits.

| Attempt | Page faults |
|---|---|
| As it is | 2,882 |
| Filling the free blocks of Python's allocator before the checkpoint, so that new objects are adjacent | 2,868 |
| The same for `malloc` | 2,881 |
| 60 more executions of the handler during initialization | 2,697 |

The guess was that new objects scatter over old pages. They do not, which leaves reference counts as the likely cause, so the runtime is unchanged.
No garbage collection ran in a first request.

## A candidate for the first burst

Commit c420273, on the branch `sql-first-burst`, limits a batch to 32 invocations and lets a transaction wait for an idle backend
instead of its own login. One machine does not reproduce the problem, and it was not timed on several, so it is not merged.
Its limit of four concurrent logins is shared by all functions, so logins to a silent primary could delay all of them.
