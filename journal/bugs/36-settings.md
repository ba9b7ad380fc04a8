# Settings were lost, misreported or passed on

**Found by** the model testers for the connectors and for the clients.

**Symptom.** An unrelated `SET LOCAL` discarded a tenant from `set_config()`. Django's time zone ended with a worker's first request. With `client_encoding=LATIN1`, text
was stored corrupted. One request's `SET LOCAL TIME ZONE` dated the next ones. `SET datestyle = dmy; SET datestyle = iso` lost the first, `SET TIME ZONE DEFAULT` ignored the handshake, `SET seed`
was replayed, `application_name` was dropped, and `set_config` accepted a stricter isolation level.

**Cause.** A connection kept only the text of its `SET` commands, and replayed all of them after `RESET ALL`. The handshake reported constants, and later reports were
the backend's, which knows nothing of an emulated `COMMIT`.

**Fix.** A connection keeps names and values, which are read back from the backend in the statement's own round trip. The names come from `SET`, from the arguments of `set_config`, and from the
source of called functions, since no catalog lists custom settings. Only differences are applied. Each ReadyForQuery follows the changes of the connection's own values. A handshake with
another reported value has the server normalize it first.

Later testers found six more ways to a wrong tenant: a computed name, a trigger, `is_local` as a parameter, a standard function body, `RESET` or `SET LOCAL` in code, and a session value equal to the local one. PostgreSQL neither lists
custom settings nor shows a value's scope. So where the sources leave either open, `watch_settings` puts a recording `set_config` ahead of `pg_catalog` for that statement. Where even that is bypassed, the change counts as unknown:
`RESET ALL` keeps it from other connections and later blocks, and a connection that would need the value fails the invocation. A built-in setting counts only if `pg_settings` shows that the session has set it.

Refusing every such function was rejected, since `set_tenant(id, is_local)` on one connection is ordinary SQL. A wrapper function with a `SET` clause would show the scope, but only a superuser can name a custom setting there.

The first version observed every write once any trigger had a computed name. A model tester showed that a schema's own `round()` then replaced the built-in one, and that 150 triggers made an insert ten times slower. Only the statement's
own triggers count now, and a path with such a homonym is not changed.

A model tester then showed that a view, a policy, a default or an indirectly fired trigger still passed its value to other connections, and that a deferred trigger's session value was lost. Both came from starting at the
statement's text. `describe_setters` now starts at the other end: it lists every routine and stored expression in the database that can change a setting, and the relations that use them. Two checks follow each statement:

- The transaction holds a lock on each relation that it has used in any way, so `pg_locks` selects the code that can have run.
- Each constant name in the database is compared before and after the statement, which needs no path to the routine at all.

The host keeps that description, and each transaction verifies it by a fingerprint of the catalogs: 0.6 ms instead of 23 ms on the tests' schema. A deferred trigger that can set a session value runs at its `COMMIT`, between the same checks.

The model tester for the clients added three more: a `set_config` that matched no row made a local value the session's, a cast hid the rest of a computed name, and a routine's `RESET` cleared a value of the handshake. The first two are
now observed, and the third is refused.

That tester also showed that a cached PL/pgSQL plan kept an earlier connection's time zone, or its tenant from an `IMMUTABLE` function. Two versions discarded the plans when a hash of the relevant settings changed.
Testers then found a `DO` block, a view, a deferred trigger and further settings that the hash missed, and `timestamptz 'now'`, which depends on no setting. No list can be complete, so the plans now belong to one connection
of one invocation: `discard_routine_plans` precedes any other one's statement or deferred triggers (`sql::cached_plans`). `DISCARD PLANS` invalidates the parse analysis too, so it also renews a literal. A server keeps a pooled connection's plans
across requests, but may discard them at any time. The hash and the ledger node's record of it are gone, so a host of the previous version discards before each invocation until it is upgraded.

That costs the planning of the runner's own routines, so a database without other routines skips it, for one more catalog query at each change of the connection.
These are median request times of development builds, which ran side by side on a busy machine: 60 requests with one insert, and 5 with 100 statements that alternate between two connections.

| Database | One insert, before and after | Alternating, before and after |
|---|---|---|
| No routine | 21 ms, 20 ms | 169 ms, 223 ms |
| A routine | 20 ms, 23 ms | 175 ms, 315 ms |
| A routine that calls `set_config` | 22 ms, 24 ms | 268 ms, 393 ms |

**Still open.** Each has a `known_issue_*` test.

| Case | Attempt or proof |
|---|---|
| A computed name in a routine that only dynamic SQL, field notation or a view's write reaches | It has no name to compare and leaves no lock, and only a superuser can have calls counted. Observing every statement changes the `search_path` that it sees, and misses routines with their own. Counting every `EXECUTE` as such a change refuses programs that set nothing. |
| A value of unknown scope, or computed names in both scopes, is refused after its block | Only the transaction's end reveals a scope, and `RESET ALL` cannot keep a value whose name is unknown. A routine without branches is now decided by its last command. |

**Mistake.** The first version stored every name in a called function's source. A model tester showed that a `set_config(..., false)` that had not run then made a `SET LOCAL` tenant the session's.
Such a name is now stored only if its value has changed. The sources also included functions of the same name in other functions' schemas.

**Tests.** `sql::session_state::settings_last_as_on_a_server_and_are_reported`, `sql::comparison` and `sql::indirect_settings`.

**Cost.** Two catalog queries around an invocation's first query or write, and around each later one if any code in the database can change a setting. A value from `set_config()` no longer reaches other connections, and now outlives its invocation, as on a server.
