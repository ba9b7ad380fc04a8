# A hedge or a retry competed with its own request's locks

**Found by** the model testers for the connectors and for the history.

**Symptom.** A handler claimed its order with `FOR UPDATE SKIP LOCKED`. Its hedge skipped the first execution's lock, and
"handled by another request" won the commit: 20 of 20 slow orders were never captured. A retry after a host's pause did the same without
hedging. With `lock_timeout`, a stalled worker caused a function error.

**Cause.** Nothing ordered two executions of one request before their commits.

**Fix.** Each transaction starts with `clonesafe_api.lock_request`, which inserts the request ID into a unique index and deletes it
again. A second execution waits there, before any timeout that the function sets in SQL applies. After more than 50 ms, it is aborted when the wait ends,
because a timeout in the handler may have fired meanwhile.

The first version aborted it only if the handler had returned, or its driver had sent a cancel request, during the wait. A model tester's handler timed out
without either, recorded "declined" with a second statement, and committed that 3 of 3 times.

| Option | Result |
|---|---|
| No hedges with `[sql]` | Retries still overlap. |
| An advisory lock with one key | Hashes collide, and any function can take the key. |
| An advisory lock with two keys | The lock monitor terminates a function's backend that holds one of the runner's. |
| Abort instead of waiting | Three aborts end an attempt, so a retry would rarely outlast the earlier transaction. |

**Test.** `sql::request_lock`, with the fault `skip_request_lock` as its negative control. Two attempts of one request can no longer
deadlock, so the test of that case now runs with this fault.

**Cost.** One insert and one delete in an unlogged table for each SQL transaction. A hedge no longer overtakes an execution that has
sent SQL, and it holds a backend while it waits. A stalled worker with two hedges causes a 503. `SqlBegin` has a new field. The lock applies once both the host and the ledger node are upgraded.
