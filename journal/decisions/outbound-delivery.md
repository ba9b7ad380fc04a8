# Outbound bytes outlive their worker

**Problem.** A handler's `send` and `close` succeed inside the sandbox. The host then dropped those bytes 2 s after a planned end of the worker, and at once after a crash,
a timeout, a new version, a drain or a stop. [Two](../bugs/39-outbound-endings.md) [fixes](../bugs/messages-of-idle-workers.md) had each added a flush to one more kind of end.

**Decision.** Delivery is the default, in the destructor of a worker's connections, so no kind of end can omit it. Only a fence, a revocation and the end of the lease opt out.
The host reads the guest's last bytes into memory, closes its sockets in the sandbox, and relays until `SIOCOUTQ` is 0, the connection fails, or 60 s pass.
A reset waits for `SIOCOUTQ` too, because it discards the send queue. `up` gives a host 70 s to stop instead of 3.

| Option | Outcome |
|---|---|
| Commit only after the destination's acknowledgement | Rejected. A one-way write waited 76 ms, and a stalled telemetry server would stop payments. |
| Leave the bytes in the guest's sockets, and keep its slot | Rejected. One stalled destination would occupy all slots of a host, for every function. |
| Leave them there and reuse the slot | Rejected. Those sockets count toward the next worker's limits. |
| Drop bytes beyond a budget | Rejected. Their request is already acknowledged. |
| Refuse that version's resumes beyond a budget | Chosen. A full buffer never blocks a single-use worker, so nothing else slows it. |

The guest's `connect` still succeeded before the host's. [A later change](outbound-handshake.md) ended that, and with it the connections that waited for the pace after their worker's end.

**Tests.** `tests/system/outbound/deliveries.rs`. The fault `skip_outbound_delivery` loses bytes.
