# A second payment got the first one's response

**Found by** a model tester who restored AWS SDK callers from one snapshot, so that they generated equal invocation IDs.

**Symptom.** The second call got 200 with the first call's body, and was never written.

**Cause.** The gateway treated the SDK's ID like an explicit key, and could not attribute a commit to an attempt.

**Fix.** Each commit stores its attempt's random ID. A first attempt whose request ID came from the SDK gets 409 if the stored ID is another, or if it has
dispatched nothing. It gets its own commit also through a hedge or after a lost result. If an old node stored no ID and the attempt has dispatched, the answer is 503, and the SDK's retry replays.

A proxy's resend is indistinguishable, so the message names `clonesafe request`.

**Retries.** Callers from one snapshot tend to be refused together, and then retry together. One call sends each attempt number once, in ascending order, which leaves two detectable cases:

| Case | Evidence |
|---|---|
| The commit is from an attempt whose number is not below the retry's | The attempt ID, which each commit stores, now holds the number. Any gateway sees it. |
| The second call's attempt got 409, 429 or 5xx, or its client disconnected, and another attempt with that number has committed | The gateway remembers its last 200,000 to 400,000 such attempts. |

Both get 409. In the second case the retry may be the first call's, whose response was lost; nothing tells the two apart, and the 409 loses no payment.

**What remains.** If the second call's attempt reached no gateway, its retry is byte for byte the first call's own (`known_issue_repeated_invocation_id_is_not_detected_on_a_retry`).
If it was refused by another gateway, only shared state could show that. A refusal cannot write any: it happens when the database or the gateway has no capacity.

**Tests.** The tests of SDK attempts in `gateway::request_ids`.

**Cost.** 8 bytes for each request, and up to 13 MB on a gateway. A caller behind a proxy that resends gets 409 where it got a replay.
