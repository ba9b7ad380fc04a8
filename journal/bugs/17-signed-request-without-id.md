# AWS clients without an invocation ID paid twice

**Found by** the model tester for clients: with one lost response, AWS CLI 2.9.19 and boto3 1.20.34 made 6 commits for 3 calls. The JavaScript SDK v2 did the same after a gateway was killed.

**Cause.** These clients retry by themselves and send no ID, so the gateway generated one for each attempt. Older PHP SDKs send their ID under another name.

**Fix.** A signed invocation without an ID gets 400 with the remedy, unless it is a dry run. `Aws-Sdk-Invocation-Id` is accepted.
An ID derived from the signature would not work: each retry is signed again, and two equal payments would merge.

**Tests.** `system::access::aws_clients::signed_invocation_without_a_request_id_is_refused`, and `gateway::request_ids` for the PHP header.

**Cost.** Those clients stop working until they are upgraded or send `Idempotency-Key`.
