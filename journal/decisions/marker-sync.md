# No acknowledgement without a synced marker

**Problem.** A node gave its disk 250 ms for a commit marker, and then acknowledged the commit anyway. After a restart it could not detect
that commit's loss. A test with `RLIMIT_FSIZE` at 0 showed it. Markers were also stored twice: in a log, and once a second in a JSON file.

|Option|Result|
|---|---|
|Keep the timeout|An acknowledged commit can be lost without an error|
|Fail every call whose marker is not written|[Tried before](../bugs/29-markers-in-memory.md): a node with a failed disk kept running and answered 503 for 209 s, and a slow sync ended leases|
|Wait until the call's timeout, exit after a write error, and exempt calls that acknowledge no write|Chosen|

Callers already hedge between lease and ledger nodes, so a stalled node needs no other mechanism. Waiting is the default of a pool handle, and a
caller opts out with `without_marker_sync`: a forgotten case costs time and not safety. Lease renewals, announcements, the polls of routes, credentials
and secrets, and lookup misses opt out. A lookup learns only from its result whether it acknowledges a write, so a hit syncs afterwards.

The markers of exempt calls still reach the disk within a second. Dropping them was the first idea, but then an idle node's directory would not
tell of the last restore, and a failed disk would first show in a payment.

One thread writes all records with one `pwrite` and one `fdatasync`, after the connection has been released. Before, each connection held its
statement's slot through its own `O_DSYNC` write. The JSON file is imported into the log at the start, and deleted.

**Tests.** `system::lost_commits`. The stall test replaces one that only read the descriptor's `O_DSYNC` flag.

**Boundary.** Two members and the acknowledging node all lose synced data.

## Cost of the sync

With one thread, a commit waits for the rest of the running sync and then for its own, and a batch kept its permit for that time. Now only the submitters wait, so the next batch
starts during the sync. A lookup's hit no longer delays the other calls of its batch either.

The file is overwritten in place, so a sync is one page and one cache flush. In 500 interleaved writes on a busy ext4 disk, `fdatasync`, `O_DSYNC` and each with `O_DIRECT`
had medians of 474 to 478 µs, and took 124 to 136 µs of CPU time.

The sync cannot overlap replication. After a restart, a marker that was synced first and is absent from the database could be a lost commit or one that never happened.
