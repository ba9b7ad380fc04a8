# At-fork handlers failed silently, or left threads waiting

**Found by** the model tester for clients.

| Symptom | Cause | Fix |
|---|---|---|
| 1 distinct ID in 20 requests, from a child handler that leases a node ID | Its connection is reset until the worker has reseeded. The exception was printed and ignored, as after `fork`, so every worker kept the image's ID. | An exception ends the worker, and so fails the deploy. The output names its type and frames, but not its message. |
| A thread that `before=event.clear` pauses stayed paused | No parent handler ran, although the threads survive | After the child handlers, a parent handler runs if it is `set` of that event |
| `ThreadPool.terminate` did nothing, and `join` hung | `multiprocessing` runs a finalizer only under the PID that registered it | A resume updates that PID |

Failing on every exception would refuse OpenTelemetry, whose handlers, as we recall them, call a weak reference that may be dead. That error is still ignored: the object has no state left to replace.
Failing only on `OSError` would miss a driver that raises its own type.

Running all parent handlers would release a lock twice. The first version released a lock that was still held, and a model tester showed that a child handler's new thread can be the holder. Python keeps three separate lists, so only a bound method shows which handlers belong together.
A pair of plain functions that pauses a thread **is still open** (`known_issue_plain_function_leaves_threads_paused`). One parent function resumes a thread and another releases a lock that the child handler has released, and only running it shows which. Use a before-checkpoint and an after-restore hook.

**Tests.** `tests/system/at_fork_handlers.rs`. **Cost.** A function whose child handler raises no longer deploys.
