# A half-closed client got no response, and commands outlasted their limit

**Found by** the model testers for interfaces and for clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A client that called `shutdown(SHUT_WR)` after its request got no response. | hyper took each FIN for a disconnection. Its `half_close` option alone would cancel no call of a client that has left. | After a FIN, the gateway sends the response's first byte in advance. A closed client answers with a reset, which cancels the call. | `half_closed_client_gets_its_responses`, `closed_client_is_detected_during_a_handler_and_a_stream` |
| `logs --follow` waited 59 s for a paused gateway, and `deploy` over 120 s. | Streams, uploads and the ticket's request ran without health checks. | They have them, as does `feed read`. An upload stops retrying once every gateway has stalled. | `stream_and_upload_fail_once_their_gateway_answers_no_health_check` |

**Cost.** A disconnection is noticed one round trip later, and up to 100 ms after that. Behind a TCP proxy that reads the byte and sends no reset, it is noticed only with the response.
A health check whose connection times out is repeated for 20 s, because an upload can saturate the link.
