# A finished Node handler timed out after a write to a socket that never replies

**Found by** the model tester for the runtimes, with a log shipper's connection. Release 0.3.0 sent the result.

**Cause.** The wait for [a pending callback](126-node-pending-callback.md) counted a socket from its write until its next data. And `context.done` no longer sent the result of an earlier callback.

**Fix.** An earlier socket without a reader does not count once its write has completed. Unless the handler's source uses a callback, any other socket outside HTTP and PostgreSQL counts for 1 s, like a timer.
`context.done` and `context.succeed` send a waiting result at once.

**Test.** `RETURNING_HANDLERS` and `HANDLERS_WITHOUT_RESULT` in `runtimes::node_results`.

**Cost.** Such a handler takes 1 s if the socket has a reader, unless it is `async` and returns a value. Behind a wrapper, a callback that waits longer for such a reply is too late.
