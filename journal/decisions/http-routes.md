# HTTP routes

**Problem.** A web application could run only behind a proxy that built Lambda events. Such a proxy puts changing headers and a time into each event,
so every retry got 422, and every GET became a stored commit.

**Design.** The gateway builds the event after it has computed the request's digests, and converts the response after the commit. Everything between is the Invoke path.

| Question | Chosen | Rejected |
|---|---|---|
| Fingerprint | A key derivation from the body's digests, the method, the path and the query | A digest of the event without its headers: it needs a second parse, and an Invoke payload could equal it. |
| An invalid response | The host parses it with the gateway's parser, before the commit | Lambda's 502: the payment would be committed, and no retry could return its result. |
| A read's SQL | One read-only transaction, whose rollback passes the replication barrier | The separate transactions of SQL outside an invocation: a deposed primary could answer 404 for an acknowledged payment. |
| A read's staged writes | A function error | Refusing the staging call: a handler can catch that and still answer 200. |
| A worker with `[sql]` after a read | It stays, unless the status is 5xx or its runtime reports background work | A resume for each GET, as after an error. A successful read leaves no more running than a commit does. |
| A host of 0.2.0 | It finds version 0 in the call, and refuses | A flag, which it would ignore, and so commit a GET's writes or a 500. |
| The status page's token | `Content-Security-Policy: sandbox` on every response | A second port, which each deployment and certificate would need. Refusing HTML would break error pages. |
| Body limit | 4 MiB | A limit on the event: a retry with longer headers could get 413 for a committed key. |
| The parent in `context.traceparent` | The span `invoke`, which now starts with the request | The span `handler`, which exists only for an execution that commits. |

A read's response waits for its worker's takeover, like a function error.

**Tests.** `system::http_routes`, `takeovers` and `status_page`, with the controls `commit_read_requests`, `forward_gateway_headers`, `skip_page_sandbox`,
`skip_separate_takeover` and `trust_lookup_miss`.
