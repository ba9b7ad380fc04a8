# Unverified uploads block a rollback, and streams and keys outlive their end

**Found by** the model testers for the clients and for the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 54 incomplete requests with a wrong signature made `rollback` and `revoke` get 429. | Bodies were buffered for their signatures in the share of all management requests. | They have 128 MiB of their own, divided by access key. | `unverified_uploads_do_not_take_the_memory_of_management_requests` |
| A log stream delivered lines 30 s after its credential's revocation, on a gateway without the database. | A stream's check ignored the copy's age. | A named credential's stream ends after 15 s without a current copy. | `old_copy_neither_accepts_nor_refuses_a_credential_and_ends_its_streams` |
| Each rotation of the credential key accepted all earlier versions again for 60 s. | The ring had only the time of the last rotation. | It records when each version was replaced. | `rotation_keeps_the_replacement_times_of_earlier_versions` |

A client that knew an access key ID could still fill that key's own share with bodies that never end, so its signed requests got 429. A signature covers the body, so nothing tells
such a client from the key's owner before the end. A body that does not fit now evicts the share's oldest incomplete one, which gets 429
(`unverified_body_evicts_only_the_oldest_incomplete_one_of_its_key`). Evicting the largest was rejected: many small bodies would keep every large one out.

Each further key ID that a client knew then took four fifths of the remaining memory, so a few IDs left none for other keys, or for invocations with a bearer token. All unverified payloads
now have one share, of two fifths of the memory, and a body evicts the oldest one of the key that holds the most (`many_key_ids_exclude_no_function_and_no_other_key`). Evicting the oldest of
all keys was rejected: one key ID would then disturb every other key's uploads.

To disturb a request, a client has to send the whole share, 100 MiB or 409 MiB for invocations, during that request's upload, and the request's key must hold the most of it. Bearer tokens, which the command line uses, are checked before the body.

That fixed share was a regression, which the model tester for the fix measured: of 100 concurrent signed payloads of 6 MB, 25 to 39 got 429 on an otherwise idle gateway. Unverified payloads may now take
four fifths, like one function. An authenticated payload, upload or response that does not fit evicts them down to two fifths, so it has as much memory as with the fixed share
(`unverified_bodies_use_free_memory_until_a_response_needs_it`). Only raising the share was rejected: one key ID would then reduce a function's memory from 491 to 164 MiB.

**Cost.** Each frame of a signed body takes one more lock. A response that evicts waits for the memory, for at most 100 ms.
