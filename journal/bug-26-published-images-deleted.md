# Published images are deleted

**Found by** the model testers for the operator's tools and the fleet, and by the design review.

| Symptom | Cause | Fix |
|---|---|---|
| One gateway with an unmounted store made the cluster delete 65 of 76 objects of an untouched function. | Nothing tied a store to its database. The gateway "repaired" the missing objects into its own directory, and another deleted the intact copies. | The store and the database share an ID. A gateway checks it before and after each write, before deletions, and before it calls an object missing. A store without the ID is adopted only if it has most of 16 indexed objects, which covers an upgrade. |
| A scoped deploy during a backup left 65 of 77 objects out of it. | Such a credential uploads objects that exist, and each got a new name. | An upload of an intact object changes no name. |
| So did a key rotation, a revocation or a deletion. | A file was deleted together with its row, and a backup copies the rows first. | A file outlasts its row by 24 hours. |
| Deleting one function failed another's running deploy. | A pin erased the grace period of objects that another upload had renewed. | A pin leaves it. |
| A trial restore on the live store could delete live objects (by reading). | Its garbage list names files that the live index uses. | The store records which history of the database renewed its ownership within 24 hours, and only that one deletes. |

**Options that failed.** A hold during backups would keep prompt deletion, but a gateway cannot see a snapshot or a copy of the store, so every
existing backup script would have stayed unsafe. A gateway that exits on a wrong store would also stop serving invocations, which need none.

With a lost store, `up` at first waited 300 s for each image, because hosts retry a refused store like an outage. It now names the cause and starts without them.

**Cost.** The ciphertext of a revoked or deleted version stays for 24 to 26 hours instead of seconds; hosts still purge it at once. A key rotation doubles the store for a
day. Each written object costs two more `HEAD` requests. A cluster that has lost its store needs `accept_empty_image_store()`. A scoped credential could
tell from an upload's duration whether the store already had that exact content.

**Tests.** `system::store_safety`, and `revocation_leaves_the_objects_of_a_running_deploy_and_the_files_of_a_running_backup`. The tests that wait for deletions now advance the delay.
