# A burst through the SQL endpoint

## Problem

On the reference cluster, a function with one insert had a handler median of 1 s in a burst of 5,000, against 22 ms
when idle. It waited for one of 48 backends.

## Little's law

R is a network round trip, 3.5 ms there. The counts are from the code. The times assume 2 ms for the WAL flushes and
3 ms for the server's work and the rest of the handler, and were not measured on separate machines.

| An invocation with one statement | Before | After |
|---|---|---|
| The statement, from the ledger node | R | R |
| Its result to the host, and the commit request back | R | R |
| `COMMIT` and its replication | 2 R and a flush | 2 R and a flush |
| The session's reset | R | Sent with the `COMMIT` |
| **Time on a backend** | **22.5 ms** | **19 ms** |
| Backends for 5,000 a second | 113 | 95 |
| Backends that one function gets from two ledger nodes | 48 | 114 |
| Capacity | 2,100 a second | 6,000 a second |
| After the commit: a probe, and a replicated lookup | 3 R, a flush and two batch queues | None |

So the pipelined reset gives 1.18 times the capacity, and the pool's size 2.4 times. The confirmation held no backend.
Removing it saves at least 12.5 ms of each request's latency.

That capacity assumes that the primary has the CPU time for it, which [is doubtful](#the-servers-cpu-time) with 8 cores.

## Each change's gain on one machine

`sql-unnamed` and `sql-pgbouncer` on a quiet 32-core machine, three alternating runs, built without LTO. Its round trips are nearly free.

| Build | Warm p50, ms | Cold p50, ms | p99 at 2,000/s, ms | Burst p99, ms | Peak requests/s |
|---|---|---|---|---|---|
| acaf544 | 7.5, 9.0, 9.4 | 10.9, 12.6, 13.3 | 59, 80, 87 | 998, 1,366, 1,312 | 4,004, 3,168, 3,239 |
| No lookup, and the pipelined reset | 5.6, 6.2, 5.7 | 9.1, 9.1, 8.6 | 49, 71, 68 | 1,018, 1,221, 877 | 4,247, 3,246, 4,226 |
| **And up to 80 backends a node** | 6.1, 6.0, 6.9 | 9.8, 10.5, 10.3 | 84, 91, 97 | 736, 914, 688 | 4,778, 4,003, 4,875 |
| PgBouncer with 120 | 6.1, 6.9, 5.5 | 9.6, 12.0, 8.9 | 131, 166, 79 | 634, 891, 672 | 8,785, 6,038, 8,624 |

The second row's two changes were not timed apart. The reset follows the response, so the medians' gain is the lookup's.
The larger pool raises the steady load's p99, presumably because its 3 s include opening more backends.

**The peak is still 0.54 to 0.66 of PgBouncer's, and the target was 1.** The guess was that it would grow with the pool, but 2.4 times
the backends gave 1.13 to 1.23 times the rate. The server's CPU time is the likely limit.

## The pool's size

Two nodes of each kind use 120 of the server's 300 connections, and three use 180.

| Option | Result |
|---|---|
| A fixed default of 80 | Three ledger nodes would exceed `max_connections`, and could lock the runner itself out. |
| A higher `max_connections` | A standby needs at least its primary's value, which a rolling upgrade does not keep. It does nothing for an existing server. |
| **Up to 80, within the node's share of 90% of the connections** | 75 for each of two nodes. The limit never falls below the previous default of 32. |

Three nodes of each kind get 32 each, so 72 for one function, which is too few for this burst.

## Acknowledging without a lookup

The lookup had three jobs.

| Job | Now |
|---|---|
| Detect a cancelled replication wait | The server warns of it, and the guard resets `client_min_messages` after the function's last code. Any notice falls back to the lookup. |
| Write a commit marker | The guard writes it. Each backend is a writer of its own. |
| Reach a server that is known to wait for its standbys | When a backend opens, the runner's own connection must see it in `pg_stat_activity`. |

The first design overlooked the third: after a restart, an address can lead to a server that no node has checked yet.

The opposite design, an asynchronous commit and then the lookup, holds a backend for R and a flush less (68 backends), and
answers 2 R later. It would show unreplicated rows to other readers, so it was not built.

## The server's CPU time

`pgbench` replayed the endpoint's statements on PostgreSQL 15 without `fsync`, with 4 clients. These are the backends' CPU times in
three or more runs on a very busy machine, so only their proportions are reliable.

| Transaction | CPU time, µs |
|---|---|
| The insert alone | 70–140 |
| With `BEGIN`, `begin_invocation` and a savepoint | 140–210 |
| And `authorize_request` | 410–490 |
| And the `COMMIT`, with the fence | 1,060–1,330 |
| The same with named prepared statements | 780–890 |
| Unnamed, and with the reset | 1,340–1,530 |
| A new backend's login and first such transaction (two runs) | 26,000–27,000 |

The real backends of `tokenize-sql` took 2.2 to 3.1 ms for each invocation on that machine, with its ledger entries, WAL flushes and
60 backends on 4 cores. The server had 68% of the samples of the nodes and the database. So 5,000 a second can need more than 8 cores.
The largest part is `commit_batch` for a batch of one. [Batched inserts](batched-inserts.md) has the cheaper variants, and the remedy.

The replay overstates parsing, because it has literals for parameters and sends the reset as eight messages.
The guess was that the fence is planned again for each commit. `pg_stat_statements` shows at most 32 plans for 5,000 calls of
each statement in the routines. The profile is flat: the parser has 3%, and no other symbol of the server has more.

| Option | Why it was not built |
|---|---|
| Named statements, which would save up to a quarter | A function can `DEALLOCATE` one and `PREPARE` its own under that name, which would then receive the commit secret. |
| The fast-path call message for the two routines | It ends with its own ReadyForQuery, and its error does not skip the messages after it. |
| Opening backends before a burst | It would save the first burst up to 3 s of CPU time. But one request would then take 114 connections of a server that may be shared. |

## Waiting for a backend

A handler that waits holds no start permit, and the SQL stream has no limit on concurrent calls, so it delays no other
resume. It does keep its slot. A hook that waits keeps its start permit for up to 100 ms.

## Warming up writes

A transaction for each block of an initializer would hold a backend while it loads its model, because Python's drivers begin a
block with the first query. So a block gets one only when a statement fails with 25006, and that statement is repeated in it.
Its `COMMIT` fails. If it rolled back instead, an initializer that seeds a table would lose its rows without an error.
