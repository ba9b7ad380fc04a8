# A function's SQL on a standby, on a deposed primary, or without triggers

**Found by** the model testers for the core and for the history.

| Symptom | Cause | Fix |
|---|---|---|
| With `session_replication_role = replica`, one attempt committed its SQL 8 times. | The fence is a trigger, which that setting turns off. | `begin_invocation` and `authorize_commit` refuse it, and the client gets 503. `ENABLE ALWAYS` was rejected: foreign keys would stay off, and the migration would wait for every open invocation. |
| While the database's name led to a standby, 74 of 100 payments got a function error. | A backend did not check its server, and an error in the runner's own first statements counted as the function's. | A backend refuses a standby, and those errors are retried. |
| A handler's error could rest on reads from a deposed primary. | The lookup that precedes a function error could run on another server, and failures that the host finds had no lookup. | Every such error waits for the lookup and its replication barrier, and is retried if the primary has changed since the backend opened. |

**Test.** `sql::operations`.
