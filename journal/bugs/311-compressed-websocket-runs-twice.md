# A Node handler that staged in a compressed WebSocket's callback ran twice

- **Found by** the model tester for the clients: 19 outbound charges for 10 requests, without a fault. Release 0.3.0 sent 10.
- **Cause.** `ws` keeps one `zlib` stream, which belonged to the request that had created it. Its later callbacks counted as [that request's late work](118-node-late-staging.md), so each warm worker exited.
- **Fix.** A request's `zlib` stream belongs to its last writer. The model tester of this fix found two exceptions that the first version lacked: a stream from initialization,
  whose queued writes start each other, and a write from a socket without an owner, which let a failed request's entry commit with the next one.
- **Open.** A handler that stages behind such a socket's stream still runs twice. A second tester saw that after a hook's login message without a reply (19 charges for 10 requests), and with pings from a hook's timer (12 and 14).
- **Tests.** In `runtimes::node_late_work`: `callback_of_a_compression_stream_belongs_to_the_request_that_uses_it`, `write_to_a_stream_from_initialization_can_follow_that_of_an_earlier_request`, and the work kind `gunzip`.
- **Cost.** One assignment for each write to such a stream.
