# Votes from WAL files

## Problem

A member learned its position over SQL, after its replay had ended. So an election waited for the longest replay, and for the operator
whenever an [intact standby refused connections](../bugs/standby-refuses-connections.md): after a checkpoint beside overflowed
subtransactions, under a replayed lock on a catalog, or with a lower `max_worker_processes`. A promotion ends all three states.

## Decision

The agent ends the WAL receiver by its PID, and reads the WAL files to their last valid record. A running server's files are read from its last known
replayed LSN, and a stopped one's from the redo LSN. `pg_waldump` was rejected: it reads one timeline, and at a segment's end it waited 5 s and printed no LSN.

Replay had proved that the WAL was readable. Three rules replace that proof:

| Hazard | Rule |
|---|---|
| The only standby with a commit has a damaged record before it, and votes short. | A trusted member's files must reach the LSN in its server's memory. Otherwise it restarts, and the election needs all three. |
| The disk damages a record between the vote and its replay. The new timeline forks there, and outranks every member. | The winner syncs a record of the required LSN, and the next start removes a timeline that forks before it. |
| A damaged length makes a complete record look partial, so the winner requires too little of itself. | The required LSN is the highest record end of all members that it outranks. |

An untrusted member needs no bound. It votes only among all three, and that quorum tolerates one disk that has lost WAL.

### The source of the bound

| Option | Verdict |
|---|---|
| `pg_last_wal_replay_lsn()` on an open session | It needs the catalog after each cache invalidation, and `VACUUM FULL` causes both that and the lock. |
| The WAL receiver's title | The receiver exits with its primary, before the agent reads the last title. |
| `pg_control` after a clean shutdown | It adds a restartpoint and a start to each failover. |
| `IDENTIFY_SYSTEM` on a replication session that is opened in advance | Chosen. It reads no catalog. It costs a `psql` process and a WAL sender on each standby. |

### Lower limits

Starting such a standby with `hot_standby = off` was rejected. It would have no bound, and so would never be trusted while its primary has the higher value.
It takes the value from `pg_control` instead. Only an untrusted winner restarts with `hot_standby = off` and its own values, because that costs no trust.

## What stayed

- A rewind waits for replay: `pg_rewind` undoes only replayed records, and a crashed primary's pages can have later ones.
- Pages that are newer than the WAL are still looked up in the catalog. Treating all as damage is simpler, but a power loss during an index build would then
  stop an election beside an empty disk. If the server does not answer, they count as damage after 10 s.
- Trust still needs SQL, because a member without a connection has no bound to vote with.

## What failed

The reader first took the end of a continued record for the start of the next. After a switch record that spans two segments, only padding follows, so
the reader saw no further WAL. The property test found that with its fifteenth seed.

It also took the timeline from page headers, which no checksum covers. With one flipped bit there, a member that was behind won the election, and an independent test lost 195 rows.
Checking pages against the history's fork LSNs was worse: no checksum covers those either, and a promotion spreads a wrong one to all members. The timeline now comes only from records or the server's memory.
PostgreSQL 15 does not stop at such a page but skips records, 63 in that test, so the preloaded library makes the page invalid for it too.

A commit that holds a lock on `pg_authid` waits for a standby that cannot log in. Such a primary restarts if both peers can vote, but a standby with that lock looked as if it could not, so
commits stopped for good beside a restarted third member. Its status now says that it can.
