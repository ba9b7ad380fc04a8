# One SQL session for each invocation

## Problem

Release 0.2.0 let the blocks of several connections overlap inside one transaction, and inferred from SQL source
what each statement could read, write, lock or set. The endpoint grew from 2,854 to 8,125 lines, and each
review found another construct that it misread. A temporary table with `ON COMMIT DELETE ROWS` and a `;` in a
default stored its first batch twice, and the request was acknowledged.

## Options

| Option | Result |
|---|---|
| More cases, or PostgreSQL's own parser | Dynamic SQL makes effects undecidable, so the list has no end. |
| A real transaction for each connection, with two-phase commit | A later block would not see an earlier one's rows, and would wait for its locks. |
| **Blocks run one after another, and the rest is refused** | Chosen. A serial order is a legal schedule of a server, and PostgreSQL itself ends the last block. |

The [contract](../../docs/functions/sql.md#the-contract) has the rules. Between two blocks the backend runs `RESET ALL`, which ends
local settings whatever code has set them, and `finish_block`, which reads the locks and catalogs instead of a source.

## Decisions within that design

- **The first block has a savepoint too.** Without one, its `xmin` would be exact. But its error would abort the real
  transaction and release the request lock, a later `SET TRANSACTION READ ONLY` would block the runner's commit, and the guard's
  insert would hide whether the block has written. `SAVEPOINT` and `RELEASE` take 0.05 ms.
- **`SET`, Describe and a pool's reset are no blocks.** asyncpg sends `SELECT pg_advisory_unlock_all()` after each use of a connection.
  As a block, it would have made every table with a deferrable trigger unwritable.
- **A block outside an invocation keeps its backend only if it cannot yield.** One transaction for each statement would lose a
  routine's local setting. One for each block would let a hook that leaves a query uncommitted hold a backend in each of 5,000 workers.
- **Such a block cannot commit if a routine can change a session setting.** A pool's callback that sets the tenant through a routine would otherwise
  succeed during initialization, and leave every request without that value.
- **`WITH HOLD` wraps its query in a materialized CTE and scans it once.** Only sparing the cursor would evaluate its rows with a
  later block's settings, and never run the effects of rows that are not fetched.
- **A host refuses a ledger node of 0.2.0, with a retry.** That node sends `RESET ALL` before the commit, so deferred triggers would see no settings.
  A new node resets only the four settings that affect the authorization. For an old host it flushes the statistics first, which that host reads.
- **One regular expression over the schema's sources remains**, because PostgreSQL shows neither a setting's scope nor a pending notification. It can only
  cause a refusal or a wait.

## Wrong guesses

- "A row lock gives the savepoint a transaction ID." It does not if an earlier block has locked the row. A block that locked it again
  then yielded between its read and its write, and lost an update. The independent tester found this by reading. After any earlier write or row lock, a block now
  yields only if no volatile routine or locking view exists.
- "`SET CONSTRAINTS ALL DEFERRED` and then the immediate ones by name restores all modes." A constraint that is created later, or cannot be named, stays deferred. Both are refused.
- "A single block is exact by itself." A routine's `RESET` restores the backend's default, not the handshake's value. That is refused by its effect, after each statement of such a connection.
- "A block may yield unless a source shows a setting." A routine that executes its argument set a local value, which the yield lost. Any dynamic SQL now prevents yields.
- "A block that becomes read-only after a write is harmless." A server then fails its deferred checks: 13 of 20,000 random programs differed. It is refused.
- The commit guard allowed 15 rounds of nested deferred triggers. The emulation had run them before the commit, at any depth. It now allows 1,000.
- `LIKE` instead of a regular expression on parse trees, and a forced generic plan, took the scan of a small schema only from 0.93 to 0.80 ms.

## Cost

CPU time of a function's backends for each invocation, from `/proc/PID/schedstat`: one psycopg client, 200 requests in a row, one database member,
PostgreSQL 15, on a shared 32-core machine with a load average of 90. It includes the commit and its unbatched WAL sync.

| Schema | Invocation | 0.2.0 | Now |
|---|---|---|---|
| One table | One insert | 5.0 ms | 2.8 ms |
| | Three statements in one block | 5.6 ms | 3.4 ms |
| | Two blocks | 5.4 ms | 4.9 ms |
| | Six blocks | 7.9 ms | 8.8 ms |
| 150 tables, each with a view and a trigger | One insert | 10.8 ms | 2.5 ms |
| | Two blocks | 12.7 ms | 11.1 ms |

With eight clients and 1,500 requests, three alternating runs of one insert gave 3.3, 2.8 and 3.0 ms for 0.2.0, and 1.5, 1.6 and 1.8 ms now.
That misses the target of 1 ms. What remains is the fence: in the serial run, the commit procedure took 0.45 ms, the guard's insert and three rounds 0.3 ms,
the authorization 0.2 ms and the request lock 0.1 ms. The endpoint's own commands took 0.2 ms, and the backend's reset 0.1 ms.

## Outdated statements

After a migration changed a column's type, the host used to abort the invocation and reset the image's connection in later workers. asyncpg's pool does not check
connections, so it then failed in every worker. The statement now fails as on a server, and the invocation commits only if the driver has run it again.
Inside a block asyncpg does not do that. Keeping the failed worker would let its leftover work commit, so that case still needs a deploy.
