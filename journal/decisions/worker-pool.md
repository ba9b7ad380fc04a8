# Worker pool

## Problem

A burst of cold requests must be queued and served without oversubscribing the cores. A paused worker,
a hanging hook or a stalled lease service must not stop other functions or cause a storm afterwards.

## Design

- **One task for each worker**, which also waits for its commit. The Invoke call holds only the
  receiving end of a channel, so cancelling it cannot leave a worker half used. A warm request changes
  tasks twice inside the pool: to the worker and back.
- **One pure scheduler behind one mutex.** Start permits, the worker limit and eviction concern all
  versions, so a lock for each version would have needed a second, global one.
- **A worker is offered to the pool before its outcome is sent**, which waits up to 50 ms for the
  guest's next poll. In the other order, a sequential client can outrun its worker and cause a resume.
- **No pipelining.** A worker takes its next request only after its commit has ended. That costs
  workers (about 200 for 30,000 requests/s at 7 ms a commit), but a fenced worker never runs another
  handler, and a slot is never granted again under an unresolved commit.

## Start permits

A permit covers the restore, the grant and the hooks. The version with the fewest permits gets the next
one. Round robin was rejected on paper: a fast function returns its permit at once, and the function
with the hanging hook would collect them all.

The first version released a permit 100 ms after the restore began. That bounds the harm of a hanging
hook, but a stalled lease service would then let another round of restores begin every 100 ms. The
timer now starts when the guest runs (see [the request path](request-path.md)).

Cold requests/s on one host, with `tests/functions/raw-client` and 256 closed-loop clients that call
the Host service. Test profile, 32 cores shared with other work (load average 94 to 123), so only large
differences mean anything. The configurations ran alternately.

| Permits | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 1 for each core | 1,819 | 2,946 | 2,157 |
| **4 for each core** | 4,587 | 3,418 | 7,720 |
| 8 for each core | 4,363 | 4,788 | 4,012 |

One for each core was the obvious choice and is the worst, because a start mostly waits for its grant.
With 16 clients, a restore took 0.5 to 1.5 ms and the grant 2.5 to 7.6 ms.

## Grant calls in flight

The grant is the longest part of a resume. With one call at a time, a request also waits for the rest
of the previous call. The table gives the median grant time as a multiple of the median commit time in
the same run, which cancels most of the noise.

| Calls in flight | 16 clients | 256 clients |
|---|---|---|
| **1** | 1.32, 1.27, 1.31 | 0.97, 1.23, 1.10 |
| 4 | 1.01, 0.96, 1.02 | 0.95, 0.98, 0.99 |

Four calls save about a quarter of the grant time at moderate load. We first kept one, because it also bounds
what a fleet sends to a lease service that has just come back. Allowing four while the service is
healthy was the next thing to try, and [the request path](request-path.md) now allows three.

## Lease outage

One run with the lease service stopped by SIGSTOP and 1,000 cold requests waiting: 128 held a permit
and the other 872 stayed in the queue until they were refused. The warm worker served until the host's
lease expired. The host made one grant call and one renewal or registration about every 2 s. Another
1,000 requests, queued 1 s before the service continued, were all acknowledged 0.84 s after it did.

## Refusing early

A queued request waits at most 5 s, or 70% of its timeout. A new one is refused at once if the queue's
length, divided by its service rate, exceeds that or 1 s. The rate counts only after 1 s of continuous backlog,
because the start of a burst is slow while slots are being created. A queue that is not served at all
has no estimate: during a database failover, requests should wait and not fail.

## Warm path

One host served 14,700 to 15,500 warm requests/s to 256 closed-loop clients on one connection, for
about 0.21 ms of its own CPU time each (optimized test profile, load average 20). This was measured with
plain processes in place of the engine. The scheduler had no entry of its own among the 40 largest in
the profile, and contended standard-library mutexes, which the pool does not use, had 2%. What limits
the rate was not isolated; the single HTTP/2 connection is the first suspect.

## Faults

| Name | Effect |
|---|---|
| `skip_hook_gate` | `restore/error` and the hook timeout are ignored, so a guest whose hooks failed or overran gets a request when it polls. A guest that never polls cannot be given one. |
| `skip_local_fence` | No local check of the lease, the credential's expiry or a rejected commit. Timeouts and deadlines grow to 10 minutes. |
| `skip_credential_check` | Entries are staged with any credential. |
| `serve_without_grant` | After a failed grant call, a resume reuses the host's latest grant. |
| `crash_before_response` | The host exits after it has committed a request whose ID starts with `crash-`. |
