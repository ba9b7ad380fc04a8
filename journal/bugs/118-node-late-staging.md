# A failed Express request's entry committed with the next request

**Found by** the model tester for public bug reports.

**Symptom.** The handler stores its context in a variable, as the manual prescribes. One branch of a `Promise.all` failed the request, and the other staged its entry
300 ms later with the next request's context. The retry committed it again.

**Cause.** A call names its execution only through the context, and the variable held the next one.

**Fix.** `executions.js` records the execution that started each asynchronous resource. If an earlier execution's work stages with the running one's context,
the worker exits, and the gateway runs that request again.

| Rejected | Why |
|---|---|
| `AsyncLocalStorage` | It attributes a pooled connection's callbacks to the request that opened it. Here a socket belongs to its last writer. |
| An exception instead of the exit | A queue's consumer that the first handler started looks the same, and would fail every later request. |
| A new worker after each error | It misses the late work of a committed handler, and a handler that fails once in each new worker would fail always. |

The model tester for the runtimes found two omissions in the first fix: the callbacks of `zlib`, and of a socket that an HTTP agent reuses.

**Test.** `runtimes::node_late_work::late_work_with_a_stored_context_stages_nothing_in_the_next_request`, and `callback_of_a_pooled_connection_belongs_to_the_request_that_uses_it` for correct programs.

**Cost.** An asynchronous hook for each promise, also without `[sql]`. A function whose first handler starts a consumer that stages runs each warm request twice.
