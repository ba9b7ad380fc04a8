# An unfinished job of a thread pool wrote in the next request

**Found by** the model tester for clients.

**Symptom.** A handler left a job running, as after a timeout. For 3 declined requests, 3 credits committed, each with the worker's next request.

| Job | Cause | Fix |
|---|---|---|
| Of anyio's pool, which runs the `def` endpoints of FastAPI | Its threads were exempt, also when busy | A thread counts while its queue has an unfinished item. |
| Of gevent's or eventlet's pool | Their native threads are not in the patched `threading` | The pool's own count of jobs is compared before and after the handler. |
| A callback of a `ThreadPoolExecutor`'s future | The future was already done | A job counts until its callbacks have returned. |
| A `multiprocessing.Process` | Children were listed only after an error | A new one counts, unless it is a daemon or belongs to a pool or manager. |

The runtime waits up to 1 s for these also after an error, because a pool's thread delivers a result just before its job counts as finished.
Reading the threads' stacks instead would miss a job that is still queued. The first version kept weak references to gevent's pools, which have no slot for one.
anyio 4.17 itself waits for a cancelled job, unless `abandon_on_cancel` is set.

**Still open.** Any other child process, and a thread of `_thread` or of native code. A process cannot start during initialization, so a first request often starts a
server for all later ones, and counting it would terminate every worker. Such a server and a leftover job differ only in what they send later.
The model tester for this fix showed that a process of `multiprocessing.get_context()` is missed too, because pools and managers use its type (`known_issue_process_of_a_context_writes_in_the_next_request`).
Telling them apart by the module that starts them is untried.
A count also misses a leftover job if a job from before the handler ends during that handler.

**Tests.** `tests/system/sql/background_work/jobs.rs`, with `known_issue_daemon_process_writes_in_the_next_request`.

**Cost.** Each request that leaves such a job for over 1 s needs a new worker. A worker that uses gevent's pool makes one pass over its unfrozen objects.
