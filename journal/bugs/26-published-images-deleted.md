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

**Cost.** A key rotation doubles the store for a
day. Each written object costs two more `HEAD` requests. A cluster that has lost its store needs `accept_empty_image_store()`. A scoped credential could
tell from an upload's duration whether the store already had that exact content.

**Tests.** `system::store_safety`, and `revocation_leaves_the_objects_of_a_running_deploy_and_the_files_of_a_running_backup`. The tests that wait for deletions now advance the delay.

## Revoked objects stayed for a day

The delay broke the promise that a revoked or deleted version's objects go within seconds. Now the collector overwrites each such file at once with a
tombstone, and deletes that a day later. An object is collected only when no published version has it. So if a restored database finds the tombstone of
an object of a published version, that version was revoked or deleted after the backup, and the gateway revokes it. A deleted function comes back with its
version revoked and its secrets intact, since a restore may be meant to undo the deletion. Gateways check the whole store after a restore, and each object that they read.

| Option | Verdict |
|---|---|
| A record of the revocation in another directory, written before the deletions | A copy can list that directory before the revocation and `objects/` after it. The result equals a damaged store. Only evidence under the object's own name reaches every copy. |
| Truncating the file in place | A copy can read a prefix, which is neither the object nor a tombstone. A rename is atomic. |
| Treating any missing object as revoked | A store that is only too old would revoke live versions for good. It is reported by `status` instead, and heals when the files arrive. |

A pin had left each object's grace period of two hours, for the sake of other deploys. The index now counts the uploads that need an object, and the pin of the last
one ends the period. An upload that is repeated after a timeout counts twice, and its object then stays for those two hours.

A trial restore on the bucket of a live cluster of 0.1.0 found no owner there, took the store and could delete live objects. A restored database now
takes an unowned store only after `claim_image_store()`. Without that call it cannot erase promptly either: a trial and a real restore have the same database, and see the same store
while the original is down. `up` makes the call for a store in its own directory.

No evidence can replace the claim for the backup's objects. Take a live cluster that is down for an hour, beside a trial, and a cluster that is gone for good, beside its
restore. The database, the store and every message are the same in both, and erasure is a loss in one. `known_issue_restored_database_erases_nothing_before_its_claim` shows the delay.

Objects that the restored database has written itself go at once. Their names end with a hash of the restore's time, the database's name and its server's start time, and a collector without the claim erases only
names with its own hash (`restored_database_erases_only_its_own_objects_before_its_claim`). It erases none once a later restore owns the store. The time in a name would be no proof under a wrong clock.
The restore's time alone would survive a restart or failover, but also a copy of that database, which could then erase its original's objects. So after a restart or failover these objects wait for the claim too.

The tester of this fix restored an early backup on the current store, claimed it, and then restored a later one. The first restore had revoked an old version and erased the objects
that it shared with the current one. Such a version's remaining objects now stay for a day. `up`'s own call of `accept_restore` had also voided the operator's claim, and now keeps it.
The model tester for the operator's tools found that it also kept the claim of an earlier restore, which every later backup has, so a trial that skipped step 3 erased 79 live objects. It now keeps a claim only
if `accept_restore` ran after the first start on this data (`up_claims_a_linked_store_only_if_the_operator_has`). It also claims its own store after the restore of a stopped copy, which it had missed.
The tester of that change restarted such a trial with a link to the live store, and the claim erased 76 of 76 live objects. `up` now records its own claim in `store-claim`, and withdraws it
at a start with a link, a mount or a bucket (`up_claims_its_own_store_after_the_restore_of_a_copy`).

The manual's `cp -a` exited 1 when a temporary file vanished. Expired files vanish too, so no naming helps; the manual now uses `tar`, whose status tells that from an error.

**Tests.** `system::restored_store` and `database::image_store`. **Cost.** One more write for each collected object. A backup that ran beside a revocation may lack that version.
