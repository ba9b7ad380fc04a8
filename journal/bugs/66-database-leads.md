# Leads and smaller observations for the database

**Found by** the model testers for the database, the core and the fleet, mostly by reading.

| Lead | Result |
|---|---|
| WAL is damaged on the primary before it is sent | It lost commits. See [damaged WAL](damaged-wal.md). |
| A damaged page on the primary blocks every base backup | It did. See [damaged pages](23-truncated-table-file.md). |
| After `VACUUM FULL pg_authid` and a restart of the standbys, no login succeeded for 3 minutes | Fixed, below. |
| SIGTERM to the primary's postmaster, or to the single server | No bug: both run the same escalation to a fast shutdown as a standby. |
| The lease service reads secrets from a deposed primary | No bug any more: that read has a replication barrier. |
| A member of 488863d cannot join after `accept-data-loss` | That release cannot tell histories apart, so joining would bring back [bug 2](02-member-from-before-a-restore.md). The manual says to upgrade first. |
| One of nine rolling restarts gave four 503s at a load average of 90 | No bug: a failover may outlast an attempt, and the retry is safe. |

## A primary that hangs

A commit that held the lock on `pg_authid` waited for a standby, and no standby could log in. Two trusted standbys replace such a primary. Restarted ones need
its vote, and a leader whose server did not answer never gave one. It now restarts when both peers suspect it and the three would be a quorum. With a member down
it keeps waiting, because a restart would end its trust for nothing.

**Tests:** `outages::primary_that_hangs_restarts_for_an_election_of_all_three`, and hanging primaries in the election's simulation.
