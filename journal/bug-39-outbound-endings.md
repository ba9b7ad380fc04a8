# Outbound connections ended in the wrong way

**Found by** the model tester for connectors.

| Symptom | Cause | Fix |
|---|---|---|
| At the invocation limit, 18 of 20 acknowledged requests delivered a part of their bytes | Killing a process that has unread input resets its socket and drops what that has not sent. The relay then reset the destination too. | Before the kill, the host reads everything that the worker has written. It discards the destination's further bytes, because closing with unread input would reset again. |
| A worker that died at `memory_mib` or crashed ended an upload with FIN | The kernel closes a dying process's sockets in an orderly way, before the host learns of the exit | The relay passes a FIN on only if the process does not have `PF_EXITING`, which the kernel sets first |
| A destination's reset looked like the end of its data | A socket reports its error once, and the relay ignored a failed write | The relay remembers the error, unless it is `EPIPE`, which follows a real FIN |
| 128 closed connections to a stalled destination blocked all others | A relay waited for the destination's FIN without a bound | At the limit, the oldest half-closed relay ends. A timeout would have cut off a slow answer to a half-closed request. Relays also have TCP keepalive. |

The first version of this fix stopped reading once the socket was empty. The model tester for the fix showed that this dropped a
small write that Nagle's algorithm still held, and then sent FIN. The host now acknowledges at once while it drains, and reads on
after the kill (`last_small_write_arrives`).

**Tests.** `tests/system/outbound/endings.rs` has one for each row.

**Cost.** Two reads of `/proc` when a worker closes a connection, and up to 8 MiB of the host's memory for 2 s after a worker's last request.

**Still open.** A write under `TCP_CORK` or `MSG_MORE` stays in the worker's socket. If that socket also has unread input, the kill discards the write, and
the relay cannot tell this reset from one that lost nothing, so it sends FIN. Reading the socket's send queue through `sock_diag` before the kill is the next thing to try.
