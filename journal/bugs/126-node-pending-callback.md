# Node acknowledged a result before its handler had delivered one

**Found by** the model tester for public bug reports.

**Symptom.** An `async` handler passed a 503 to its callback, and `null` committed. `aws-serverless-express` returned its server, which committed before Express had run.

**Cause.** The promise's `undefined` overtook the callback's deferred result, and any plain return value ended the invocation.

**Fix.** As in `aws-lambda-ric`, the first result wins. A server, a stream or a timer is never a result. Another plain value, or the `undefined` of a promise whose handler uses its
callback, is the result only after the handler's own timers and I/O have finished. For the promise, a socket that has received data since its last write counts as finished,
because a wrapper passes the callback on for every handler.

The model tester for the runtimes found that the first fix made correct handlers time out: a wrapper around a handler that leaves a timer, or a plain return with a new `setInterval`.
Long and periodic timers now count only if the handler's source uses a callback itself. It also found that each request read every live timer, so without `[sql]` only the running execution's are recorded.

**Open.** A callback that waits for a native addon, for the rest of a partly received reply outside HTTP and PostgreSQL, or behind a wrapper for a timer above 1 s. The return value is then acknowledged.

**Rejected.** Ignoring plain values, as Lambda does: the manual documents them. Waiting for an empty event loop: a timer from initialization would stop every such handler.

**Test.** `runtimes::node_results`.

**Cost.** Such a handler times out if it leaves referenced work that never ends. The runtime tracks timers without `[sql]` too.
