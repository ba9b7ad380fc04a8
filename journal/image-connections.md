# SQL connections from the image

## Problem

Every connection that left the process came back reset. A function with a default SQLAlchemy pool deployed, and then
each worker's first request failed with "server closed the connection unexpectedly". psycopg_pool and deadpool do not
check a connection by default either. The manual had a setting or a hook for each pool, which is no fix.

The host is the server of these connections. A session holds no backend, credential or generation, only settings and
prepared statements. There is no TLS, and the cancel key is a constant. So the host can build an equal session for each worker.

## Design

1. With the guest stopped, the checkpoint hands each TCP socket to the host, which shuts down the guest's writes.
2. The endpoint answers whatever the guest had sent, read-only as during all initialization, and reaches the end of the stream.
   If it is then between two messages, outside a block and without portals, its settings and statements go into `guest.json`.
3. The host reads the guest's end until it closes. Those are the bytes that the driver has not read.
4. Between two workers, the slot connects a new socket pair through the new generation's listener, and writes those bytes.
5. A worker's endpoint builds the session at the connection's first byte, from shared immutable bytes, and charges its own budget.

An image of format 1 has only reset connections, and resumes as before.

## Options

| Option | Outcome |
|---|---|
| SDK hooks that drain known pools | Not built: one for each library, and none under AWS's runtimes |
| Copy the sessions when `restore/next` arrives | Not built: other threads run until the checkpoint stops them, and a request may still be in the socket. It would need byte counts of both ends. Ending the stream has no such race. |
| Reset a connection with any unread byte | Not built: tokio-postgres and sqlx send a Close or a ping from a background task, and a single-threaded runtime can stop before the response. The pool considers that connection idle. |
| Keep all unread bytes | Not built: an unread `gen_random_uuid()` would look new in every worker. Responses with rows cause a reset. |
| Let the worker's session run unanswered requests | Never: a statement of the image would act for each generation |

## What failed

- The first version failed the build with `ENOTCONN` for a busy connection. Ending its stream had closed it, and the search for
  socket pairs then asked for its peer.
- The design had missed migrations. A worker whose prepared statement is outdated terminates, so that the next one prepares it again.
  With the statement in the image, the next one is outdated too, and no request succeeds (the fault `keep_outdated_session`).
  A host now resets the connections with such a statement once it has seen it fail. A pool with a health check then
  reconnects as it did before. One without needs a new deployment.

## Cost

Release builds before and after, as two clusters on the same 4 cores of a machine with a load average above 80, so the
times are several times the usual ones. There were 15 alternating rounds of 60 sequential cold requests. Times are medians of the rounds, in ms.

| Function | Measure | Before | After | Ratio in a round: median (range) |
|---|---|---|---|---|
| Python, no connection | `resume` p50 | 7.7 | 7.7 | 0.99 (0.76–1.31) |
| | Host CPU for a request | 4.5 | 4.3 | 0.99 (0.80–1.18) |
| Python, 10 unused connections | `resume` p50 | 7.6 | 7.4 | 1.01 (0.83–1.27) |
| | Handler p50 | 0.54 | 0.68 | 1.29 (0.86–2.96) |
| | Client p50 | 19.0 | 18.6 | 1.01 (0.82–1.20) |
| | Host CPU for a request | 4.8 | 5.1 | 1.11 (0.96–1.29) |
| `tokenize-sql`, first with a health check, then with defaults | `resume` p50 | 7.5 | 7.8 | 1.03 (0.73–1.48) |
| | Handler p50 | 9.4 | 5.8 | 0.64 (0.41–0.99) |
| | Client p50 | 31.9 | 29.0 | 0.95 (0.72–1.51) |
| | Host CPU for a request | 6.0 | 5.4 | 0.95 (0.77–1.26) |

A reset connection needed a socket pair too. A replaced one adds a task, an epoll registration and a descriptor of the host,
30 to 50 µs here. A used one saves the reconnection and the round trip that prepares its statement.
