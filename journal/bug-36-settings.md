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

**Limit.** A computed name, or one that a trigger sets, is still shared until the invocation ends. See `sql::known_issues`.

**Mistake.** The first version stored every name in a called function's source. A model tester showed that a `set_config(..., false)` that had not run then made a `SET LOCAL` tenant the session's.
Such a name is now stored only if its value has changed. The sources also included functions of the same name in other functions' schemas.

**Tests.** `sql::session_state::settings_last_as_on_a_server_and_are_reported`, and `sql::comparison`.

**Cost.** One catalog query in each statement that calls a function. A value from `set_config()` no longer reaches other connections, and now outlives its invocation, as on a server.
