# A file that a rename replaced was no longer checked

**Found by** the model tester for the core. The files of the request IDs were put back from copies under a running primary, as `mv` and `rsync` do. 10 of 10 retries committed twice.

## Cause

Backends kept the unlinked file open while the checkpointer wrote to the new one. The guard excused every mismatch of an unlinked file whose path exists, which was meant for a relation that PostgreSQL has dropped.

## Fix

The table has each relation file's inode number until a guarded program removes that file. A path with another inode ends the server when it opens that path, and at the agent's check each second.
A descriptor with the recorded inode stays checked, and its sync raises the map, so the next start finds a write that the new file lacks. An equal copy only restarts the member.

## Test

`file_that_is_replaced_by_a_rename_stays_checked` in the page guard.

## Cost

One more read of the table for each file that the server opens.
