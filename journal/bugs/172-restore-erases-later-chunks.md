# A restored backup erased the chunks of a later version

**Found by** the model tester for the operator's tools. After a return to the original, its current version was revoked.

**Cause.** The backup had the chunks of a failed deploy, which a later deploy had reused. Their expiry was overdue at the restore, so the collector erased them within seconds.

**Fix.** A restore postpones unreferenced objects, unpublished pins and reserved names by 24 hours.

**Test.** `image_store::restore_keeps_the_objects_of_unfinished_deploys_for_a_day`.

**Cost.** Those chunks stay for a day longer. A later return to the original needs the store's backup.
