# A finished Node handler timed out after a write to a socket that never replies

**Found by** the model tester for the runtimes, with a log shipper's connection. Release 0.3.0 sent the result.

**Cause.** The wait for [a pending callback](126-node-pending-callback.md) counted a socket from its write until its next data. And `context.done` no longer sent the result of an earlier callback.

**Fix.** An earlier socket without a reader does not count once its write has completed.
`context.done` and `context.succeed` send a waiting result at once.

**Test.** `RETURNING_HANDLERS` and `HANDLERS_WITHOUT_RESULT` in `runtimes::node_results`.

**Open.** Such a handler still times out if the socket has a reader or is new, unless it is `async` and returns a value. That socket looks like one whose peer is slow.
Two `known_issue_return_value_*` tests show that. Ignoring it after 1 s [acknowledged half a transfer](301-node-result-precedes-pending-work.md).
