# The Python SDK missed gevent's greenlets and uvloop's tasks

**Found by** the model tester for clients.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 1 distinct random value in 12 workers | The SDK waited for the restore on gevent's socket, so due greenlets ran before it had reseeded | That one connection is an unpatched socket. Later ones are patched, so greenlets still run between requests. | `greenlets.rs` |
| No function with `monkey.patch_all()` deployed, although 0.1.0 deploys it | gevent's at-fork handler asserts that `threading`'s has discarded the other threads, and a resume skips that one | It is skipped too | `greenlets.rs` |
| 10 declined transfers left 10 credits, each committed in the next request | The SDK listed the tasks of `BaseEventLoop`, from which uvloop does not derive | It also records uvloop's loops | `sql/background_work.rs` |
| The same on any loop, with `PGUSER` in `[env]` | The SDK took `PGUSER=function` as the sign of `[sql]` | The host also sets `_CLONESAFE_SQL` | `sql/background_work.rs` |
| A gevent function with `[sql]` lost workers, as the model tester of this fix found | A finished greenlet that has logged stays a dummy thread until the hub runs | The SDK yields once before it counts | `greenlets.rs` |
| A greenlet that outlived a successful handler committed its SQL in the next request | The SDK listed no greenlets | It records those that a handler spawns, directly or through others, with gevent's spawn callback and wrappers in eventlet. Patched threads are left to the rules for threads. | `sql/background_work/greenlets.rs` |
| The same for `gevent.spawn_raw`, and for `spawn_n` in the request that imports eventlet | gevent's callback does not report a raw greenlet | The SDK wraps the types that `spawn_raw` calls. After a late import it also searches for the children of a hub. | `sql/background_work/greenlets.rs` |
| The same for a `link` callback | gevent creates its greenlet in compiled code | A tracer from `greenlet.settrace`, which calls the function's own, records a raw greenlet whose argument is a recorded one. The hub runs once if a finished greenlet still has links. | `sql/background_work/greenlets.rs` |

The tracer alone would miss a greenlet that has not started, and cannot tell who spawned one.

**Still open.** A `call_later` callback of a library or on a uvloop loop that a successful handler leaves behind is not listed: HTTP clients leave their keep-alive timers, and uvloop shows none. Nor is a greenlet that one from initialization or a callback of the hub spawns, because a periodic job would then end each worker. A handler that replaces the greenlet tracer without calling the previous one hides later `link` callbacks.
The model tester for the tracer showed that it misses a callback that rebinds its parameter before its first switch (`known_issue_link_callback_that_rebinds_its_parameter_writes_in_the_next_request`). No fix was tried.

**Cost.** A worker whose handler leaves a uvloop task or a greenlet behind now terminates, as with asyncio's own loop. With gevent and `[sql]`, each switch calls the tracer.
