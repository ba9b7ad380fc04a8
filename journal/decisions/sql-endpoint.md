# The fenced SQL endpoint

## Problem

A function keeps its own driver, pool and tables. Its SQL is untrusted, yet must commit together with
the request ID or not at all, over a number of database connections that does not depend on the fleet.

## Where a session lives

| Option | Result |
|---|---|
| Relay bytes to one backend for each guest connection | Rejected. An invocation's connections would be separate transactions, and 5,000 resumes would be 5,000 handshakes. |
| A pool in each host | Rejected. Hosts would hold passwords, and the bound would grow with the fleet. |
| **Sessions in the host, backends in ledger nodes** | Handshakes, health checks, `BEGIN`, `COMMIT` and savepoint commands never leave the host. Each other statement is one round trip. |

Backends use only the unnamed statement. A cache of named ones would save planning, but SQL can list and
replace them (`pg_prepared_statements`, `DEALLOCATE`, `PREPARE`), which is state that passes between
workers, and it would bring back "cached plan must not change result type". That error exists for a
reason, though: without a comparison of result types, tokio-postgres read the `real` 7.0 as the integer
1088421888 after a migration. It also rejects a row with more columns than it was told, so appended
columns are cut off.

## Refusing an early commit

| Option | Result |
|---|---|
| Parse the SQL | Kept for emulation only. `standard_conforming_strings = off` alone makes the lexer and the server disagree. |
| A holdable cursor that fails at commit | `CLOSE ALL` removes it. |
| `default_transaction_read_only` for whatever follows a `ROLLBACK` | Any role can override it. |
| **A deferred trigger on a table of the runner** | Refuses `COMMIT` and `PREPARE TRANSACTION`. But `ROLLBACK AND CHAIN; INSERT; COMMIT` discards it first. |
| **Plus a Describe of a portal after each statement** | The portal ends with the transaction, and the server skips the rest after the error. It costs no round trip. |

The secret cannot be a literal, since `pg_stat_activity` shows a role's other backends. It cannot be chosen
for each transaction either: a role can change its own password and then start a transaction of its own.

## Taking the fence last

`SELECT fence(); COMMIT` has two faults. A ledger node that is paused between the two messages holds the
slot's lock. And the function's deferred triggers and holdable cursors run after the fence, where they can
sleep or set `synchronous_commit = off`. Every role can create both in `pg_temp`.

Draining them with `SET CONSTRAINTS ALL IMMEDIATE` does not end, because a trigger can defer itself again,
and inside a definer function it would run them with the runner's rights. So the guard trigger itself takes
the fence, and queues itself again until the command counter shows that nothing was written since.

## Acknowledging

Two backends of one role can cancel each other's replication wait, so the function's connection cannot
prove durability. The ledger node looks the request up on its own connection, as for any resent commit.
That lookup writes the commit marker, and is batched. It costs a second replication wait.

With that lookup, the function's own commit could skip its replication wait. Three runs of each, with the
method of `docs/functions/sql.md` and `synchronous_commit TO off` in `guard_commit`:

| The function's commit | Warm p50 | Burst p99 | Peak requests/s |
|---|---|---|---|
| **Waits** | 9.3, 9.8, 9.5 ms | 1.1, 1.8, 1.3 s | 5,326, 3,757, 4,619 |
| Does not wait | 7.9, 6.7, 8.9 ms | 1.4, 1.3, 1.3 s | 5,092, 5,033, 5,088 |

It still waits. Otherwise other invocations and outside readers would routinely see rows that a failover can
lose, for a gain of under 2 ms at the median.

The guess was that replication limits throughput, and this shows that it does not. In a burst, the handler's
median of 125 to 192 ms is presumably the wait for one of 48 backends. Each invocation runs its own `BEGIN`,
guard, fence and session reset, where a staged commit shares one call with its batch. That cost was not
profiled, and a larger pool was not tried.

## Overlapping blocks

Savepoints are a stack, and the blocks of two connections are not. Making one wait for the other deadlocks
a handler that reads through its pool while it holds a transaction. Trusting command tags misses
`SELECT function_that_writes()`. So blocks overlap freely, and while they do, each statement runs between
two counts of the backend's transaction ID locks, which tell exactly whether it wrote. Only a rollback that
would undo another connection's write fails the invocation. A property test compares the stack with
independent connections.

## Mistakes

- psycopg's server-side cursors send Describe for a portal that `DECLARE` created, which the host did not know.
- A lost savepoint first counted as a transient failure, so the gateway retried what could only fail again.
- Two first migrations raced in `CREATE TABLE IF NOT EXISTS`.
- The first test of fairness invoked the blocked function itself to show that staged commits go on. Its
  restore hook runs SQL, so it waited for that function's own share, as it should.
- The first version stored each role's password and commit secret in plain text, and so in the WAL and in
  logged parameters. Both are now one ciphertext under the `secret` key. Deriving them from that key was
  rejected, because a rotation would then have to change passwords while nodes log in with them.
- When two attempts of one request deadlocked, the victim's client got a function error. The lookup after
  its rollback found nothing, because the other attempt commits only after that rollback. The first test of
  a true deadlock showed it. A victim whose handler fails is now retried.
- A full disk reached the handler as an ordinary statement error. Under the history checker, 23 requests
  then got a function error, which clients do not retry. A failure of the server now aborts the invocation.
  That first included XX000, but the test with malformed messages provokes it in every execution.
- A migration with `COMMIT` in it stored its history row at that point. If a later statement failed, the
  error said "rolled back", and the next run skipped the remainder. Scripts now run inside `EXECUTE`.
- Only writes kept another connection from rolling back a savepoint. An advisory lock or a table lock in it
  was released without an error.
- A worker's memory budget equalled the limit of a gRPC message, so one request with its savepoint commands
  could exceed that and end the stream of the whole host. This was found by reading, and not reproduced.

## Congestion collapse

An invocation first waited for a backend until its deadline. After a pause of the ledger nodes, each
waiter then got its backend just before `handler_timeout`. Its worker and its backend were terminated, and
its retry joined the same queue, so the backends were busy with work that could not finish.

The history checker reproduces it without a busy machine: 40 new request IDs a second, a trigger that adds
120 ms to each insert, and a pause of both ledger nodes for 15 s. One run of each, on a shared machine:

| The wait for a backend | After the pause | Requests without an answer | Terminated workers |
|---|---|---|---|
| Until the deadline | Median of 6.3 s until the load ended | 1,606 | 12,539 |
| **A quarter of the remaining time** | Back at 0.7 s within 30 s | 0 | 147 |
| The same, and no hedges | Back at 0.8 s within 30 s | 0 | Not counted |

The guess was that hedges sustain the collapse. Their budget already bounds them, and turning them off
showed no gain, so they stay on. That run's machine was far busier, and overloaded it again later.

The quarter is of the request's time, which left the same collapse to a function with a `handler_timeout`
near 2 s. The wait is now also at most half of the handler's remaining time. A unit test offers the queue
twice its capacity on a paused clock, with and without each bound.

## The runner's locks

Advisory locks have no privileges, so a function could hold the keys that order grants until its
deadline, and again in its next invocation.

| Option | Result |
|---|---|
| Revoke `pg_advisory_xact_lock` from `PUBLIC` | Needs a superuser, and functions use it. |
| Secret keys | `pg_locks` shows them. |
| Locks on tables of the runner | `PREPARE` takes a table's lock before any privilege is checked. |
| Locks on rows of the runner | Unreachable, but not sufficient: `CREATE RULE ... ON clonesafe.slots` requests the exclusive lock before it checks privileges, and grants queue behind that request. Shared row locks also starve a revocation, and each would add a WAL record to a grant. Not built. |
| **Terminate the holder, and suspend its function** | Covers both kinds, and changes no statement of a grant. |

The check reads no table and has its own connection, since a function could block either. Without the
suspension, each new invocation would delay grants for another interval of 50 ms. This bounds the delay
and does not remove it: a lock that is held between two checks is not seen, and a request for a system
catalog's lock can block the check when it misses the catalog cache.

Two privileges were added later, and neither changes a statement of a grant.

- The first row overlooked that locks with one key and with two keys are separate key spaces, with separate
  functions. The runner uses only the latter, so only those are revoked. That is done only on a server that
  clonesafe initialized, since elsewhere it would break other applications.
- The third and fourth rows overlooked that name resolution checks `USAGE` on the schema before it locks.
  The two routines that a function's role calls moved to `clonesafe_api`.

The plan was to delete the monitor then. It stays, because every role can name the catalogs, and an existing
server may keep its advisory lock functions open. Row locks would need no superuser, but an exclusive one for
each host would serialize its grants across their replication waits. That was not measured.

Other functions' table names stay visible. Revoking `pg_class` breaks `\d` and drivers' type lookups, catalogs
have no row-level security, and a database for each function could not share a transaction with the fence.

## A function that blocked the lock monitor

A function read `pg_roles` and `pg_class` in one invocation and slept. Two others then requested the exclusive locks of
`pg_authid` and `pg_class`. The check missed its cache for the function's role, queued behind the first request, hit its
`lock_timeout` and reconnected, and a login needs both catalogs. The function was never suspended, and repeated this.

| 400 cold requests of another function in 20 s, one debug run of each | Over 1 s | Slowest | Suspended |
|---|---|---|---|
| Before | 94 | 5.9 s | No |
| **The checks hold every catalog's shared lock** | 0 | 0.22 s | Yes |

| Other option | Why not |
|---|---|
| Keep the connection, and warm its caches | A function can reset every backend's caches with enough DDL in one transaction. |
| A `lock_timeout` for functions | They can change it. |
| An event trigger that refuses such commands | It needs a superuser, and a complete list of commands that lock before they check. |
| One transaction for each check | A request that arrives between two transactions blocks the next. |

A backend never waits for a lock that it holds. The price is a long transaction. It must clear its statistics snapshot
and accept invalidations before each check, and end when someone waits for it, or `CREATE INDEX CONCURRENTLY` would hang.
Suspensions commit on the pool. The first test passed without the fix: it had no superuser, and for such a runner
`pg_stat_get_activity` loads every function's role into the cache.

## A timeout after a clock jump

The history checker's short run failed once with a function error, 0.1 s after the primary's clock had jumped
forward by 9 s. PostgreSQL's timers follow the real-time clock, so the runner's `statement_timeout` expired
before the ledger node's deadline. The handler got 57014, as for a timeout of its own, and returned it.
With 100 SQL requests a second, 14 such jumps gave 6 function errors.

| Option | Result |
|---|---|
| Treat every 57014 as the server's failure | Rejected. A function could no longer catch its own timeout. |
| Do so unless the function has set `statement_timeout` | Rejected. The endpoint does not see a setting that a routine or `set_config` makes. |
| After 57014, ask the server for the transaction's age | Chosen. It costs one query, on that path only. 20 jumps then gave no function error, and 5 executions were repeated. |

## Long statements

A message of 16 MiB was lexed up to four times on a runtime thread. Text above 16 KiB now goes to a blocking
thread, of which a host uses one for every four cores, and shorter text is charged to Tokio's cooperative
budget. Yielding inside the lexer was rejected, because one literal can be the whole message.

## Work for each invocation

Counted from the code for one prepared insert, and not profiled.

| Exchange with the server | Statements |
|---|---|
| The insert | 4: `BEGIN`, `begin_invocation`, a savepoint, the insert |
| The commit | 4: the savepoint's release, `RESET ALL`, `authorize_commit`, `COMMIT` |
| The reset, after the response but before the backend is free | 8, in one message |
| The confirming lookup, on the runner's connection | A share of one batched call |

That is 3 round trips and 16 statements on the backend, each parsed and planned anew, against 1 and 1
through PgBouncer. `COMMIT` also runs the guard trigger three times, and `commit_requests` for a batch of
one. `commit_guards` gets three inserts and three deletes. Sending the reset with the commit would save
one round trip. It was not tried.
