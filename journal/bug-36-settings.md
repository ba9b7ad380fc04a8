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

**Limit.** A setting that a view, a policy or a default changes is not followed, nor one from an indirect trigger that leaves no row count. A connection that reads a value of unknown scope after its block is refused, although a server would answer.

**Mistake.** The first version stored every name in a called function's source. A model tester showed that a `set_config(..., false)` that had not run then made a `SET LOCAL` tenant the session's.
Such a name is now stored only if its value has changed. The sources also included functions of the same name in other functions' schemas.

**Tests.** `sql::session_state::settings_last_as_on_a_server_and_are_reported`, and `sql::comparison`.

**Cost.** Two catalog queries in an invocation's first write or call, and in each later one if the database has any function. A value from `set_config()` no longer reaches other connections, and now outlives its invocation, as on a server.
