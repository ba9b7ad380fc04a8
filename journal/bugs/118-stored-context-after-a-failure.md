# A failed Python or Java handler's thread staged into the next request

**Found by** looking for [Node's bug](118-node-late-staging.md) in the other runtimes.

**Cause.** Without `[sql]`, a worker is reused after an error. Work that reads the context from a shared variable then names the next execution, and the retry stages again.

**Fix.** The host marks the first request after a failed write with `Clonesafe-Previous-Failure`. Before the handler, the runtime then looks for unfinished threads, tasks and jobs.
If it finds one, it exits, and the gateway runs the request on another worker.

**Rejected.** A new worker after each error. A handler that fails once in each new worker would fail always, as with a reset outbound connection, which no probe reaches.
A circuit breaker in memory would never open either.

**Open.** Rust's SDK and other runtimes do not check. Nor do Python and Java after a handler that has committed.

**Test.** `runtimes::stored_contexts`. **Cost.** A header in the guest protocol, and a check after each error. A busy thread then costs a resume, even if it stages nothing.
