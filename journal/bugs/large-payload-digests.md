# Large JSON payloads overloaded the gateway before any limit applied

**Found by** the model tester for the core. It was a regression of the replay of [equal JSON](19-answers-that-invite-a-second-payment.md).

**Symptom.** 130 clients sent 6 MB objects to a function with `max_concurrent_requests = 1`. Answers took up to 11 s, the gateway used 2.4 GiB, and another function
made 6 payments instead of 56.

**Cause.** Each request's canonical digest, 200 ms of CPU and three times the payload in memory, was computed before admission, on up to 512 threads and without a deadline.

**Fix.** A payload over 64 KiB gets that digest only once it is admitted. A refused request looks its ID up by the payload's bytes, and computes the digest only after a conflict.
One function hashes on half of the cores at most, and a request waits 3 s for its turn.

The first version gave 429 to a committed request with another key order if that digest took too long, which the model tester for the fix showed under overload. It now gets 503.

Skipping the digest under load was rejected: a later retry with another key order would get 422.

**Cost.** A gateway accepts about 2.5 such payloads a second for each core and function, and refuses more with 429.

**Tests.** `gateway::http::payload_hasher`, and `large_payload_with_other_key_order_replays_while_new_requests_are_refused`.
