# A page from before a rewind was accepted

**Found by** the model tester for the core. A former primary lost the write with which `pg_rewind` had undone a debit. The debit became visible, and its retry applied it again.

## Cause

The guard accepted every LSN above a page's entry, because a crashed server can have written a later version. A page of the discarded history has a higher LSN too.

## Fix

A rewind records in each file's map the highest LSN of the pages that it replaces or removes. Up to that LSN, a page that is newer than its entry is damage:

- when the server reads it, because replay restores a crashed server's page without reading it;
- when the agent reads it, once a checkpoint has passed its LSN. Until then the member only restarts.

A hash for each rewritten page was rejected by reasoning: replay soon replaces it with an LSN that can again be the lower one, at the cost of two syncs for each page.

Not covered: a page that the discarded history appended, if it returns while the server is stopped and before a checkpoint has passed its LSN.

## Test

`page_from_before_a_rewind_is_damage_although_its_lsn_is_higher` in the page guard.

## Cost

One more write of each changed file's map in a rewind.
