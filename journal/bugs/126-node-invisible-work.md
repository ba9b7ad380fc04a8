# Node acknowledged a return value while a callback waited for `zlib`

**Found by** the model testers for the runtimes, who also reported timeouts beside a pool's idle connections.

**Symptom.** A handler returned a value, and passed the body of a compressed `fetch` response to `context.succeed`. The return value committed. So it did during a WebAssembly compilation or a worker thread,
and after a part of a PostgreSQL reply. Conversely, a plain return value was never sent beside a pool's idle connection.

**Cause.** Those jobs are in none of Node's lists of handles and requests. A socket counted as answered after any data, or else never.

**Fix.** The runtime counts compression jobs, compilations and threads. `postgres_sockets.js` counts each connection's outstanding `ReadyForQuery` messages, so exactly the idle ones are ignored.

**Rejected.** Unreferencing those connections while a callback's result waits for an empty event loop. The fix's tester found that this acknowledged half a transfer, because postgres.js closes one without a `write`.

**Not reproduced.** A result during a worker's first uncompressed `fetch`, with Node 18, 20 and 24.

**Open.** The jobs of a native addon, and another protocol's reply that arrives in parts. As in Lambda, a callback's result still waits for any referenced connection.

**Test.** `callback_that_waits_for_a_thread_gives_the_result` and `result_waits_for_each_sql_reply_but_not_for_an_idle_pool` in `runtimes::node_results`.

**Cost.** The runtime reads the header of each PostgreSQL message.
