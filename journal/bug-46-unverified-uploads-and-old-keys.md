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

To disturb a request, a client now has to send a whole share, 100 MiB or 800 MiB for invocations, during that request's upload. Each further key ID that it knows takes four fifths of
the remaining memory. Bearer tokens, which the command line uses, are checked before the body.
