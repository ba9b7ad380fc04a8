# A single server served a zeroed or truncated table

**Found by** the model tester who followed up leads. The file of the request IDs was damaged while `up` was stopped, and 9 of 10 retries committed twice.

## Cause

A single server had no page guard, and its shutdown's hashes were compared only for a copy.

## Fix

`up` compares the hashes at each start after a clean shutdown, which also covers the upgrade from 0.3.0, and runs the server under the page guard, which covers a crash and damage while it runs.
There is no peer to copy, so damage refuses the start until the operator restores a backup or accepts the loss. The guard's library and table are now inherited only by the guarded program,
because the other children of `up` run functions.

A review found three faults in the first version. It compared the hashes of a killed server, and those of files that PostgreSQL never syncs, so a power loss could refuse intact data.
And `restore` recognized a member's copy by `standby.signal`, which a primary lacks. A single server's maps now have a file of their own.

Damage under an earlier release that then crashed, or that its last shutdown hashed, has no evidence.

## Tests

`stopped_server_with_a_zeroed_page_starts_only_after_the_loss_is_accepted` and `crashed_server_starts_and_serves_no_zeroed_page` in `crates/postgres/tests/private_server.rs`.
`server_starts_after_the_loss_of_unsynced_writes` and `unlogged_table_keeps_its_rows_across_clean_restarts` there check that intact data starts.

## Cost

A start after a clean shutdown reads the whole database. The server has [the guard's cost](../decisions/page-guard.md#cost) and requirements, and after a backend's crash `up` restarts it, not the postmaster.
