# Hedges and retries took a function's SQL backends

**Symptom.** In one of three runs of the rolling restart test at full size, on a machine with a load average of 129, three SQL requests got 503 during the key rotations.
Hosts logged "the transaction got no database connection in time".

**The rotation was a wrong guess.** By reading the code, it closes no backend, and takes no lock for which a function's transaction waits. Its rounds only follow
the members' restarts, which close every backend and leave a backlog.

**Two mechanisms made such a backlog grow.** That run's logs are gone, so their shares in it are unknown.

- An execution waited for another one of its request inside the database, and so on a backend. Slow transactions cause hedges and retries. Each took a backend and did no work on it,
  so the other transactions became slower still. 24 such waiters stopped all of a function's requests on a node.
- After a restart, each backend was opened by a request, which held its permit for the login and the first plans. [Spare backends](../decisions/sql-commit-path.md#spare-backends) are now opened in the background too.

**Fix.** The first statement waits at most 50 ms. The execution then releases its backend, and queues for one of the few on which its function may wait.

| Other option | Why not |
|---|---|
| Abort at once | The gateway's retry would meet the same lock, and each round costs a resume. |
| A lock in the ledger node | Two executions can use different nodes. |
| Poll the lock | Each poll needs a backend, and the interval delays the answer. |

**Test.** `system::sql::request_lock::retries_that_wait_for_their_first_executions_leave_backends_to_other_requests`, with the negative control `skip_sql_waiter_limit`.
