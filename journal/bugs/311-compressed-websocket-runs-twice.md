# A Node handler that staged in a compressed WebSocket's callback ran twice

- **Found by** the model tester for the clients: 19 outbound charges for 10 requests, without a fault. Release 0.3.0 sent 10.
- **Cause.** `ws` keeps one `zlib` stream, which belonged to the request that had created it. Its later callbacks counted as [that request's late work](118-node-late-staging.md), so each warm worker exited.
- **Fix.** A `zlib` stream belongs to its last writer.
- **Test.** `callback_of_a_compression_stream_belongs_to_the_request_that_uses_it`
- **Cost.** One assignment for each write to such a stream.
