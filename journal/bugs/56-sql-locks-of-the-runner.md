# A function's catalog lock just after a failover

**Found by** reading, and stated in the manual.

**Symptom.** A function that requested a catalog's exclusive lock on a new primary could stall all commits until its deadline.

**Cause.** The lock monitor is immune only once it holds every catalog's shared lock. Functions could log in before that.

**Fix.** A ledger node opens no backend for a function while its monitor lacks those locks on the selected primary.

**Test.** `function_gets_no_backend_before_the_monitor_holds_its_locks`.

**Cost.** After a failover, SQL resumes one connection later. No new backend opens while an administrator holds a catalog's exclusive lock.

## Not fixed: the runner's advisory locks on an existing server

Advisory locks have no privileges, and only a superuser can revoke the functions with two keys. Until one does, a function can hold such a lock
until the monitor's next check, which is at most 50 ms away and suspends it for 30 s.

| Option | Why not |
|---|---|
| Refuse SQL until they are revoked | The manual promises that no superuser is needed, and some managed servers have none. |
| Refuse such calls in the endpoint | A function's own routine can build the call at run time. |
| Row locks in place of advisory locks | Nodes of the last release take the advisory locks during an upgrade, and [a shared row lock starves a revocation](../decisions/sql-endpoint.md#the-runners-locks). |
