# A second payment got the first one's response

**Found by** a model tester who restored AWS SDK callers from one snapshot, so that they generated equal invocation IDs.

**Symptom.** The second call got 200 with the first call's body, and was never written.

**Cause.** The gateway treated the SDK's ID like an explicit key, and could not attribute a commit to an attempt.

**Fix.** Each commit stores its attempt's random ID. A first attempt whose request ID came from the SDK gets 409 if the stored ID is another, or if it has
dispatched nothing. It gets its own commit also through a hedge or after a lost result. If an old node stored no ID and the attempt has dispatched, the answer is 503, and the SDK's retry replays.

A proxy's resend is indistinguishable, so the message names `clonesafe request`. A collision on a later attempt remains undetectable, as the manual says: it is byte for byte
the first call's own retry (`known_issue_repeated_invocation_id_is_not_detected_on_a_retry`).

**A failed attempt at the retries.** One call sends each attempt number once, so two attempts with one number suggest two calls. A build stored the number in the attempt ID, made each gateway
remember its failed attempts, and answered a retry with 409 if the commit's number was not below its own, or if another attempt with that number had failed. It detected the refused first attempt on
one gateway. But a proxy's resend also repeats a number. The model tester for the fixes put nginx with `proxy_next_upstream http_429` in front: 11 of 112 calls got 409 on a retry of their own commit, without
any collision. The contract promises a retry its stored response, so the build was reverted. Signatures do not separate the two cases either: callers from one snapshot that sign in the same second send equal bytes.

**Tests.** The three tests of first SDK attempts in `gateway::request_ids`.

**Cost.** 8 bytes for each request. A caller behind a proxy that resends gets 409 where it got a replay.
