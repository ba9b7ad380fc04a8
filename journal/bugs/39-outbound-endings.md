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

**Corked writes.** The model tester for that change showed that a write under `TCP_CORK` or `MSG_MORE` was dropped with a FIN if the socket had unread input:
the relay took the kill's reset for one that lost nothing. The send queue from `sock_diag` would only have said when to pass the reset on. The host now copies
the worker's socket with `pidfd_getfd` and shuts down its sending direction, which sends everything and then FIN. The copy keeps the kill from resetting it. Any
reset that still arrives is passed on (`corked_write_arrives_although_the_worker_left_input_unread`). A worker that ends with open connections costs one pass over its descriptors.

## One-way messages were dropped

**Found by** the model tester for clients, with a handler that connects, sends and closes. All three calls succeed inside the sandbox, so the handler cannot see a later reset.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 300 of 400 messages reached a healthy destination | Connections that waited for the pace filled the limit of 128, and further ones were reset | While a connection is still being opened, further ones stay in the listener's backlog, which delays `connect` when it is full. A finished worker's flush takes up to 512. | `messages_beyond_the_connection_limit_wait_for_their_turn` |
| 3 of 5 messages arrived if the handler of a function with `[sql]` left a thread, where 0.1.0 delivered all | The worker was terminated for that thread without a flush | It is flushed | `worker_with_an_unfinished_thread_delivers_closed_connections_and_resets_open_ones` |

The flush of the invocation limit was rejected for the second case: it ends every connection with FIN, so an upload that the thread had not finished would look complete.

**Cost.** A connection beyond the limit is reset up to 250 ms after the last one has opened, instead of at once. A full backlog costs the guest a retransmission of its SYN, after 1 s.

**Limits.** A flush [still ends after 2 s](messages-of-idle-workers.md).
