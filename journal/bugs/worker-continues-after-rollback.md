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

The model tester for the clients showed that a `call_later` callback was not seen. The runtime now lists those of the function's own package and those with a coroutine, since libraries leave keep-alive timers.
It also notes which threads and tasks wait in a queue's `get` when a handler begins. One that has a job when the handler ends counts as new work.

| Option | Result |
|---|---|
| Tag each statement with its invocation | libpq writes to its socket from C, and a pooled connection serves both the leftover task and the next handler. |
| Count Tokio's tasks | tokio-postgres spawns one for each connection, and sqlx one for each return to the pool, so every request would end its worker. |
| Close a connection whose block is open at the request's end | One that has written is failed already, and bytes in flight stay with their request. One that has only read is the normal state of psycopg without autocommit. A job between two blocks has neither. |
| Terminate whenever any other thread exists | Every function with a metrics thread would resume for each request. |
| Treat a thread in `Event.wait` as an idle consumer, which must return to that call | Built as a prototype. No job that an event had started reached a later request. But a thread that waits once for its start and then loops needed 6 workers for 6 requests instead of 1, and the job of a thread that polls a list still reached later requests. |
| Count a worker's threads in the host | Not built. Tokio starts the threads of its blocking pool on demand and keeps them, and a task is no thread. |

**Test.** `sql::background_work` and `sql::session_state::worker_terminates_if_its_writes_are_rolled_back`.

**Cost.** A resume after each function error of a function with `[sql]` unless its runtime reports no work, after each lost hedge, and after each handler that starts a lasting thread. Python images with `[sql]` import asyncio. A call of any function beyond a short list of built-in ones counts as a write.

**Still open.** An older thread that is woken in another way, such as by an event or a `SimpleQueue`, and any task of another runtime, is not seen if the handler succeeds or meets a reset connection.
The host cannot detect it. Take one program whose first request leaves a job that writes during the second, and one whose second request hands the same job to the same thread and waits for it. Both send the same bytes on the
same connections at the same times, and their threads are in the same system calls. Only the program knows which request caused the job. Tokio has no stable way to list tasks or to tell a driver's from a handler's.

A consumer that is busy for over 1 s costs its worker although its job may send no SQL, as a model tester's batcher showed with 20 workers for 20 requests. Two jobs that sleep for 2 s, of which one then writes, are the same until that write.
It arrives on a connection that the handler shares, and the kernel does not say which thread sent it. Pausing the consumer during later handlers would deadlock one that waits for its queue or its lock, and waiting
for it would withhold the worker for longer than a resume takes. A task whose loop runs on another thread had no such second, and cost its worker even for a short job. It now has.

For the same reason, a worker without a report cannot survive an error, so a handler that fails once in each new worker fails every request. The Rust SDK cannot send one: a driver's connection is a task, and a synchronous driver has a
runtime of its own. `sql::background_work` has a test for each, for a thread under `awslambdaric`, and for the busy consumer.
