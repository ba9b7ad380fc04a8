# A member accepted a lost page at its first guarded start

**Found by** the model tester who followed up leads. A page of request IDs was zeroed before an upgrade from 0.2.0, before `postgres --single`, or before going back. The member won a later failover, and 10 of 10 retries committed twice.

## Cause

Any program without the page guard invalidates the maps, and the next ones accepted the files as they were, also a stale visibility map.

## Fix

The [comparison with a peer](../decisions/confirming-unguarded-data.md) is back, and is now a condition for streaming only. It had been reverted because a stopped cluster's peers cannot confirm its former primary, whose vote they need.
Such a member now votes unconfirmed, and each member that then follows is compared with the new primary first. A member is rebuilt if it differs from both peers, or if it keeps lacking a change of a current one and no other confirms it.
All visibility maps of such data are removed, which replaces their comparison with 0.2.0's record.

Copying a peer whose maps have stayed valid was not built: it covers no upgrade, and costs a full copy for intact data.

The first version again stopped a healthy upgrade: an unlogged index's init fork has an LSN only on the standbys, which both took for a page that the primary had lost. The peer's page must now be missing or uninitialized.
A tester found the same with the orphaned pages of an interrupted GiST build on the primary, whose LSN of 1 is now ignored.

**Still open:** a member that wins an election before it is confirmed, because the other two could not elect a primary, serves a page that it has lost. If that page is zeroed or missing, its intact peers do not follow it, and say so. A page that has reverted on it is not found.

## Tests

`failover::unconfirmed_data`.

## Cost

After an upgrade from 0.2.0, a member streams only once a peer has read all its own files, and vacuum later reads each table once. After the upgrade of a stopped cluster, commits wait for one such comparison.
