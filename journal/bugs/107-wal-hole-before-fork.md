# A member with a hole in its WAL replayed past the fork

**Found by** the model tester for the database. An isolated primary acknowledged 20 payments, and the next failover lost all of them. The hole came from one zeroed page of a former
primary, or from a standby's unsynced WAL after a power loss.

## Cause

A position ends at the first invalid record. If that was before the fork, the member did not count as diverged. The old timeline's stream filled the hole, and PostgreSQL then read
that timeline's files again, through the member's own records beyond the fork. Its WAL receiver reported that LSN, as in [the first bug of this kind](01-diverged-standby.md).

## Fix

Before the fence opens, the member truncates each timeline from its position on at the primary's fork (`member/diverged_wal.rs`).

- The cut is at the fork and not at the hole, and waits for a primary. That primary has every acknowledged commit, so none is removed.
- Segments with a valid record beyond the fork are first copied to `DIR/diverged-wal`. The server then restarts, because it can be inside such a record.
- A former primary with such records makes a full copy. Its table pages are compared with its position, but its commit log has no LSN. A standby's control file covers both.
- Rewound data has no position, and keeps its WAL.
- A trusted member's files end at the LSN that its server has flushed, so it reads nothing, unless a record seems to span the fork. That is a damaged length, which the stream would repair too.

Treating any valid page beyond the position as divergence was rejected by reasoning: a partial record has such pages in ordinary failovers, and `pg_rewind` sees no divergence behind a hole.

## Tests

`wal_holes` in `crates/postgres/tests/failover`, and `election::simulation::wal_holes`. Both have a control without the truncation.

## Cost

None in a failover between trusted members. A restarted member that follows a later timeline reads one segment and each segment's first page.
A former primary whose unsynced last write left a hole exactly at the fork makes a copy that it would not need.
