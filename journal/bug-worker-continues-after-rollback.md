# A worker served on after its committed blocks were rolled back

**Found by** the model tester for the clients.

**Symptom.** A hi/lo allocator reserved 20 invoice numbers, got `COMMIT`, and kept them in memory. Its execution then lost to a hedge. Up to 41 of 1,200 numbers were issued twice.

**Cause.** The worker stayed in the pool after any outcome, and its handler cannot learn of the rollback.

**Fix.** A worker terminates if a block that may have written was committed in an invocation that was not.

The same tester found a second case. In `gather(debit, credit)`, the debit raised while the credit's task was between two statements. That task resumed in the next
request, and 10 of 10 credits committed. The host sees only idle connections then, so a worker also terminates after any handler error, even before its first statement. An invocation that got
no backend does not count, or an overloaded pool would cause a resume for each refusal.

That caused an outage, which another model tester found: with a reset connection in the image, each new worker failed its first request and was terminated, so 0 of 30 succeeded.
A worker then survived one error for each such connection. The model tester of the final history check saw 5 of 10 declined transfers store their credit, because a
hook had replaced the connection and the allowance went to another error. And a handler that failed once in each new worker for any other reason failed every request.

Both decisions now rest on evidence. The host polls the image's sockets in the worker, and excuses only an error of the invocation that has read or closed a reset one. Python's runtime compares the
threads, asyncio tasks and thread pool jobs before and after each handler, and reports the result with `invocation/next`. New ones terminate the worker after any outcome. If there are none at all, it survives an error.

| Option | Result |
|---|---|
| Tag each statement with its invocation | libpq writes to its socket from C, and a pooled connection serves both the leftover task and the next handler. |
| Count Tokio's tasks | tokio-postgres spawns one for each connection, and sqlx one for each return to the pool, so every request would end its worker. |
| Terminate whenever any other thread exists | Every function with a metrics thread would resume for each request. |

**Test.** `sql::background_work` and `sql::session_state::worker_terminates_if_its_writes_are_rolled_back`.

**Cost.** A resume after each function error of a function with `[sql]` unless its runtime reports no work, after each lost hedge, and after each handler that starts a lasting thread. Python images with `[sql]` import asyncio. A call of any function beyond a short list of built-in ones counts as a write.

**Still open.** A job that a handler hands to a thread or task that existed before, and any task of another runtime, is not seen if the handler succeeds or
meets a reset connection. `sql::background_work` has the test. A Rust handler that fails once in each new worker, without a reset connection, fails every request.
