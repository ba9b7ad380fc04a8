# Answers that invited a second payment

**Found by** the model testers for clients and for the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A retry whose JSON was serialized again got 422 and "use a new key" | Only the bytes were compared | A keyed digest of the canonical JSON is stored beside `fingerprint`, and either may match. Numbers count as their text. Old rows and ambiguous JSON have no such digest. The message names `clonesafe request`. | `gateway::request_ids`, `ledger::attempts`, `protocol::canonical_json` |
| An SDK's retry of a committed call got 429 | `max_concurrent_requests` was checked before the lookup, and an SDK shows only its last error | A refused key is looked up, for at most 1 s. A refused SDK retry gets 503. | `concurrency_limit_refuses_no_replay_and_no_sdk_retry` |
| `request` called an expired commit "safe to send" | It ignored expiry | It names the retention period, and what it cannot know | `system::retention` |
| `request` hid the first of two payments | Entries were joined to the stored commit | Entries are read by request ID, and those of an expired commit are labeled | `system::retention` |
| "The key is still unused" after a function error | Another attempt can still commit | The manual says so | |

`fingerprint` stays over the bytes, because a node of release 0.1.0 would otherwise answer an identical retry with 422.

**Cost.** The gateway parses each payload, and a request stores 21 more bytes. A refusal at `max_concurrent_requests` takes a lookup. `request` always reads the ledger's Bloom index.
