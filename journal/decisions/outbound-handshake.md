# A guest's `connect` waits for the host's

**Problem.** The sandbox's listener completed each handshake by itself. A handler that connected, wrote and closed saw no error if the destination refused
the connection or accepted none. Its request committed and its message was lost, where Linux would have failed `connect`.

| Option | Outcome |
|---|---|
| Hold the commit until each written connection is established, and fail it otherwise | Rejected. The host cannot know whether the handler would have caught the error, so a dead telemetry server would fail payments. It also misses hooks and background threads. |
| A seccomp notification for `connect` | Rejected. It blocks a non-blocking call, and so an event loop and its timeouts. |
| `IP_MINTTL` on the listener, which needs no filter | Rejected from reading: an accepted socket inherits it and drops the first data. |
| A socket filter that drops the SYN, and a raw socket that sends it again or refuses it | Chosen. Nothing is emulated: the guest's socket really is in `SYN_SENT`. It works rootless. |

**Details.** After its own timeout, the host sends nothing. The guest's next SYN starts another attempt, so the guest's timeout applies, and an abandoned `connect` stops by itself.
Closing a socket in `SYN_SENT` sends no packet. The host learns of it from the reset that answers the SYN-ACK, and then resets the destination's connection.

The first version refused the 129th connection once the others were 250 ms old. That failed one of ten runs on a busy machine, where the guest had not yet used them. Such a `connect` now blocks.

It also kept an abandoned `connect` in the pace's queue. A model tester ran 30 threads with a timeout of 1 s against a pace of 10 a second: 141 of 151 connections were useless, and 20 threads got none.
The host now asks `sock_diag` for the guest's socket at its turn. Polling would not do, because the head of such a queue is always about to expire.

**Removed.** The 60 s of retries, the shared turn of ended workers, and the pace's part in the limit of pending deliveries. An ended worker now has only established connections.

**Cost.** A resume with destinations creates a netlink and a raw socket, and one filter for the latter and for each listener. `connect` takes a round trip and the wait for the pace, as on a plain server. A host that runs as root needs `CAP_NET_RAW`.

**Tests.** `tests/system/outbound/handshakes.rs`. The fault `admit_before_connecting` acknowledges a message that has no connection.
