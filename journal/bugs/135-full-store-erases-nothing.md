# A full directory store erased no revoked image

**Found by** the model tester for fleets of nodes. 75 s after `delete`, all 110 chunks remained, and the next deploy failed with `ENOSPC`.

**Cause.** A tombstone and the owner's renewal were each a new file, which was renamed over the old one.

**Fix.** After `ENOSPC` or `EDQUOT`, the gateway deletes the chunk and then writes its tombstone. It overwrites the owner's file in place. Skipping the renewal instead would let a snapshot of the database pass for the owner.

**Test.** The script `fleet/full_store_erases_nothing`.

**Cost.** A backup that copies a full store can find neither the chunk nor its tombstone. A copy-on-write filesystem can still refuse the owner's renewal.
