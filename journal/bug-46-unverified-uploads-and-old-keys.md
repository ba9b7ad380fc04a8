# Unverified uploads block a rollback, and streams and keys outlive their end

**Found by** the model testers for the clients and for the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 54 incomplete requests with a wrong signature made `rollback` and `revoke` get 429. | Bodies were buffered for their signatures in the share of all management requests. | They have 128 MiB of their own, divided by access key. | `unverified_uploads_do_not_take_the_memory_of_management_requests` |
| A log stream delivered lines 30 s after its credential's revocation, on a gateway without the database. | A stream's check ignored the copy's age. | A named credential's stream ends after 15 s without a current copy. | `old_copy_neither_accepts_nor_refuses_a_credential_and_ends_its_streams` |
| Each rotation of the credential key accepted all earlier versions again for 60 s. | The ring had only the time of the last rotation. | It records when each version was replaced. | `rotation_keeps_the_replacement_times_of_earlier_versions` |

A client that knows an access key ID can still fill that key's own share, and so delay its signed requests. Bearer tokens, which the command line uses, are checked before the body.
