# An idle worker's end dropped its one-way messages

**Found by** the model developer of [the previous fix](39-outbound-endings.md#one-way-messages-were-dropped), by reading the code.

**Symptom.** A handler connects, sends and closes, and its request is acknowledged. If the connection still waits for the destination's pace when the worker reaches `idle_timeout`, or when another
function needs its slot, the message never arrives.

**Cause.** Both ends dropped the worker's relays, as a crash does.

**Fix.** They flush the worker. A connection that it has left open still ends with a reset, because a thread may be writing to it. The worker of a version that the host has dropped is not flushed,
because that version may be revoked.

**Tests.** `worker_delivers_waiting_messages_at_its_idle_timeout` and `evicted_worker_delivers_waiting_messages` in `tests/system/outbound/endings.rs`.

**Cost.** Up to 8 MiB of the host's memory for 2 s after such a worker's end.

**Still open.** A flush ends after 2 s (`known_issue_message_that_waits_beyond_the_flush_timeout_is_dropped`). A handler that waits for the destination's answer is not affected. Neither option was built:

| Option | Obstacle |
|---|---|
| Flush until the queue is empty | Nothing slows down single-use workers that outrun the pace, so their sockets would accumulate. Each takes a turn before a live worker's connection, and counts toward the limits of the next worker in its network namespace. |
| Delay the commit until the handler's connections are open | A queue that outlasts the request's deadline would fail every attempt, and each retry would send the first messages again. |
