# An exception in a handler's `queueMicrotask` callback gave 503

**Found by** the model tester of the fix for [late errors](118-node-late-error.md). Release 0.3.0 gave a function error.

**Cause.** Node leaves a microtask's asynchronous scope before it emits `uncaughtException`, so the exception had no owner.

**Fix.** The runtime's `queueMicrotask` records the owner when the callback throws.

**Test.** `runtimes::node_results::exception_of_a_microtask_is_a_function_error`, and the kind `microtask` in `runtimes::node_late_work`. **Cost.** A closure for each such microtask.
