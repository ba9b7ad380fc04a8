# `deploy` fails through nginx and on a slow link

**Found by** the model tester for the clients.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Through nginx's defaults, a deploy failed after 61 s and `logs --follow` printed nothing. | nginx buffered the stream with its keepalive lines. | Streams have `X-Accel-Buffering: no`. | `open_log_stream_does_not_keep_a_terminated_gateway_running` |
| A 32 MiB file could not be uploaded at 2 Mbit/s. | The client sends 16 objects at once and allows 300 s, and the gateway allowed 120 s. | The gateway allows 300 s too, which is enough for 1 Mbit/s. | `upload_may_take_as_long_as_a_deploy_needs_at_one_megabit` |

A window that shrinks would not have helped: the first 16 objects start before any latency is known.
