# Dispatch: retries, hedges and host health

## Problem

A request must leave a paused worker or host long before its 8 s deadline, on an idle cluster and
with a thousand requests at once. An overload, a lease outage or a slow handler must not multiply
work. From the gateway all of these look the same: a call has not returned yet.

The contract adds a safety rule. A 429 or a function error is allowed only when no dispatch of the
attempt can still commit, so each extra dispatch can turn a definite answer into a 503.

## Method

Unless a figure says otherwise, it comes from the crate's test peers: a real gateway, mutual TLS,
three in-process hosts that echo at once, and an in-memory ledger. Each mechanism was switched off by
a temporary patch. The machine was a 32-core VM that others kept at a load average of 15 to 27, so
counts are reliable and times are rough.

## The budget

1,000 requests were sent at once, one run for each cell.

| Budget for hedges | Every idle worker is paused | Every handler stalls |
|---|---|---|
| None | 1,000 acknowledged in 0.38 s | 3,000 dispatches |
| 5% of attempts, plus 8 a second | **142** acknowledged by the deadline | not run; no hedge wins, so as below |
| The same, and a winning hedge returns two tokens (chosen) | 1,000 acknowledged in 0.46 s | 1,134 dispatches |

The usual fixed ratio fails the first case and no budget fails the second. The outcome of earlier
hedges is the signal that separates them: behind a paused worker a hedge wins, and in an overload it
does not. A win counts only if the hedge took less time than the wait before it. Retries use a second
bucket with the same rule.

Rejected on paper: an unbudgeted "rescue" hedge after a fixed 2 s. It triples the load exactly when
nothing completes, as in a lease outage.

A hedge asks for a new worker. Otherwise it would take the next idle worker, which may be paused too.

## The hedge delay

One latency distribution is not enough. After a burst or a 5 s failover on an otherwise idle cluster,
a count-based p95 of total latency stays at seconds, and the next paused worker is hedged too late. A
time-based window forgets a slow handler that is rarely called. The estimate therefore has two parts:
the p95 of the host's `restore`, `hooks` and `handler` phases over 128 requests, and the peak total
latency of the last second. The margin is capped at 500 ms, because twice the latency of a 3 s handler
leaves no time for the hedge.

Waiting attempts poll these conditions, every 25 ms at first and every 250 ms later. The delay then
follows a queue that grows after the dispatch, and no notification has to reach thousands of tasks.

## Host health

One of three hosts failed after 2 s of 5,500 requests/s. Three runs each; no client saw an error.

| Fault | Client p99 | Slowest request |
|---|---|---|
| None | 5 to 17 ms | 12 to 33 ms |
| Host killed | 12 to 72 ms | 25 to 106 ms |
| Host paused | 9 to 17 ms | 120 to 127 ms |
| Host paused, pings off | 7 to 16 ms | 129 to 139 ms |

Wrong guess: that pings would decide the pause case. For a fast function they gain almost nothing.
The stuck calls make the host lose every comparison of two, and the 100 ms hedge rescues them. Pings
stay for the other cases: a slow or never-called function, whose hedge delay is 1 s or more; an idle
cluster, where each new request would try the paused host again and a function error would become a
503; and bringing a host back. They are sent only to a host that has calls in flight and is silent,
so an idle fleet costs nothing. With 1,000 hosts, p50 was 1.7 ms and p99 11 ms at the same rate.

## On a whole cluster

One run each with `clonesafe bench`: a debug build, three hosts, the 64 MiB example, and a load
average of 95 on the same VM. The times show the machine more than the gateway. No client saw a
refusal or an error, and the audit of all 69,000 requests was clean after 1.3 s.

| Load | Client p99 |
|---|---|
| 3,000 warm requests/s; one host paused for 3 s | 83 ms |
| 3,000 warm requests/s; one host killed | 205 ms |
| 2,000 and 5,000 warm requests/s, starting without workers | 491 and 2,650 ms |
| 5,000 cold requests in one second, twice | 1,907 and 1,570 ms |

Until the pause, no host was marked as unresponsive, although the machine was three times
oversubscribed. The gateway used 190 to 280 µs of CPU a request.

## Found while designing

- **A coalesced retry can get a stale answer.** An attempt's lookup misses, another gateway commits
  the key and acknowledges it, and the client's retry joins the first attempt and inherits its function
  error. A follower now makes its own lookup unless the shared outcome is an acknowledgement.
- **A host that refuses at once looks idle** and would attract all traffic. It is avoided for 100 ms.
- **A lookup can find the attempt's own commit** just before the host's response arrives, as after a
  failover. The gateway waits 25 ms for that response, so that it is not marked as replayed.
- **Gateways do not know each other**, so a deploy cannot notify them. A routing snapshot is valid for
  600 ms while the database is reachable, and a deploy waits that long after it publishes.

## CPU

With the system allocator the gateway used 165 µs a request on one thread and 200 to 400 µs on four,
the higher figures at lower rates. At 15,000 requests/s the profile was 44% kernel (over half of it
thread wakeups, which are slow in this VM), 16% libc (mostly `malloc`), 11% Tokio, 7% HTTP/2, and 2%
this crate. Four threads did not sustain 30,000 requests/s. A unary call costs several task wakeups
and a write, so dispatches now share one stream for each host: see [the request path](request-path.md).

## Nodes that are cut off from the ledger

A host that could not commit still answered pings, and its function errors counted as responses. Timing
its commits would exclude every host during a database failover. An empty commit needs no database, so
hosts and gateways use that call, or an empty lookup, to ask only whether a ledger node answers. A host
asks when a commit takes 100 ms, and every 5 s: a constant 10 probes a second would be 10,000 calls from
1,000 hosts. It reports the result in pings and responses, and gateways treat it like a silent host.

The first version timed the probe alone, and flapped on a starved machine. Now the answer to any call counts,
and the timeout is counted in intervals.

## The backlog after an outage

After a 60 s lease outage with 20,000 waiting requests, latency took 8 to 12 s to return to normal. The
earlier guess was that the hosts' 12 cores were saturated. They were 30 to 40% idle. Warm workers
outlive the first 10 s of an outage, so about a third of the backlog is cold, and three hosts resumed
about 1,500 workers a second, of which new requests needed 600.

| Step, on separate machines at 6,600 requests/s | Waiting | New requests: p99 falls below 400 ms after |
|---|---|---|
| Before | 10,000 | 6 s |
| Requests that waited pass a window that grows while dispatches do not queue | 19,900 | 8 s; p50 is normal after 2 s |
| The gateway also recognizes their retries | 19,900 | 1 s; below 150 ms after 6.5 s |
| The same with 8 starts for each core instead of 4 (not kept) | 19,900 | 1 s; below 160 ms after 7.5 s |

The window alone was not enough, because every waiting request reaches its deadline within 7 s, and its
retry looked new. Serving the newest request first on the hosts has the same flaw, and would leave the
whole backlog on the first host that registers. No order shortens the backlog itself.
