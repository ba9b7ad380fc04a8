# Failover of the database

## Problem

Experiments before the first commit had shown that stock Patroni 4 with quorum commit takes 20 s to
replace a dead primary, and loses acknowledged writes in three ways: it promotes while the old
primary still has a standby (about 160 writes), it promotes a primary that returns with an old disk
(about 300), and it counts a standby with an old disk as evidence (35). The goal was a stall of at
most 3 s and no loss.

## Options

**A detector that deletes the leader key, plus a `pre_promote` check.** This was the plan; its
prototype took 1.5 s after SIGKILL and 3.8 s after SIGSTOP. I did not build it, because of what
Patroni 4.1.6's `ha.py` does:

- A failed `pre_promote` keeps that member out of the race for `ttl`, at least 20 s.
- The race asks every member for its status with a 2 s timeout, the paused primary included.
- A check that the other standby is detached *now* does not keep it detached. Patroni points it at
  whoever holds the leader key next, and a resumed old primary takes a missing key.
- A crashed primary is recovered in single-user mode, which appends a checkpoint to the old
  timeline. An old disk can then appear to have more WAL than a standby with an acknowledged commit.
- PostgreSQL numbers a new timeline from the history files that it happens to have, so two
  promotions can produce the same ID at the same LSN.

**An election among the agents, with Patroni as the actuator.** Chosen. It is Viewstamped
Replication's view change and recovery, as a pure state machine. Three details make PostgreSQL fit:

- The fence is the standby's `sslrootcert` file, which the agent owns. Whatever Patroni writes into
  `primary_conninfo`, the receiver connects only to the member whose certificate is in that file.
- Placeholder history files make the timeline ID equal the term. The WAL then describes its own
  term, and the agent needs no durable state that an old disk could falsify.
- The agent starts the postmaster, always as a standby. Patroni gets a wrapper that refuses to.

This leaves Patroni and etcd two jobs: `pg_ctl promote`, and rewriting `primary_conninfo`. The agent
already does the second for rewound data. Removing both programs would save an estimated 0.2 s per
failover, two dependencies and about 450 lines, and would change no safety argument. Not tried.

## What failed

- **Keeping etcd's data.** The first version rebuilt an etcd member after it had crashed twice. In
  the test with a paused former primary and a restored standby, etcd did not crash: the two formed a
  quorum without the third's committed entries, and after the third returned its writes timed out
  for the rest of the test. An old disk breaks etcd's Raft as it breaks Patroni. Now every start of
  an agent founds a new, empty etcd cluster. That removed all membership code, and etcd's `fsync`.
- **A new etcd cluster reports version 3.0** until all three members have met, and Patroni then
  selects an API that no longer exists. Its version detection is replaced, and its version pinned.
- **Rewound data never became consistent.** It needs WAL from the primary before it accepts
  connections, and Patroni rewrites `primary_conninfo` only after that. Worse, the copied setting
  named the source's certificate file, which exists when members share a machine. The agent now
  empties the configuration file at each start and writes the first `primary_conninfo` itself.
- **SIGHUP just after `spawn` killed the postmaster** on a busy machine. Three such exits counted as
  broken data and caused a full copy: 40 s to rejoin instead of 5 s. The agent now waits for the
  PID file.
- **A restart of all members could deadlock.** A diverged member fetches the new history file before
  its rewind. Stopped in between, its server never started again, so the three could not be compared.
  A member now removes the history files of timelines of which it has no WAL.
- **One test's cleanup waited 120 s** for a process that had outlived its agent. I did not identify
  it, and closed the three ways that I found: the agent dies before the child sets its parent-death
  signal, the signal arrives while still ignored, and `pg_basebackup` forks. The tests now fail on it.
  It recurred with no process left to see, so the check may have met a reused PID; it now compares
  start times too.
- **A test's disk snapshot paused only the primary**, for more than 1.5 s on two busy cores. The
  resulting failover was correct, but the test went on with the old roles. It now pauses all members.
  At a load average of 140 that recurred, because pausing the first member took over 1.5 s. The three
  agents now stop first.
- **A paused Patroni outlived its agent.** The kernel sends SIGHUP to a stopped process group that becomes
  orphaned. That ended the group's leader before it could forward the parent-death signal, and Patroni only
  reloads on SIGHUP. An interrupted test run left five of them. The leader now traps both signals.
- **The fork tests could lose their partial record.** On the same busy machine, the primary sent the
  rest of it while it was being killed, so the negative control timed out, and the test proper would have
  passed without its case. Both now stop the WAL senders and check the position again before the kill.

## Results

Three members on one 32-core virtual machine, with a load average of 80 to 150 from other work.

| Fault | Stock Patroni | Prototype | Now, 10 rounds |
|---|---|---|---|
| SIGKILL of the member | 19.4 to 20.2 s | 1.5 s | 2.2 to 2.9 s |
| SIGSTOP of the member | 21.4 to 22.3 s | 3.8 s | 2.4 to 2.5 s |
| SIGKILL of the postmaster | 2.1 to 2.5 s | | 0.8 to 1.1 s |

The first two columns are from the earlier experiments, on another machine. The prototype's detector
waited 1 s; this one waits 1.5 s for slack under load.

A typical 2.4 s is 1.5 s of detection, 0.35 s to detach, compare and vote, 0.3 s from the leader key
to a writable primary, and 0.2 s until the standby's next connection attempt. The primary also hands
etcd's leadership to a standby, so that no etcd election falls into a failover; I did not measure
that by itself.

A script ran the members in three network namespaces under 69 faults: partitions in one and both
directions, kills, pauses, old and empty disks, and restarts of everything. None of 110,000
acknowledged rows was lost. Its 48 failovers stalled commits for 1.9 to 5.1 s, and 9 for over 3 s.
The 5.1 s came a second after a standby's restart had founded a new etcd cluster: the election took
the usual time, and then Patroni needed 2.4 s to promote, at a load average of 135. Restarting all
members took 2.9 to 11.4 s.

The detector needs both standbys to agree, counts received WAL as a sign of life, and counts at most
250 ms for each of its own steps, so that a stalled observer accuses nobody.
Confined to two cores with 16 busy threads for 30 minutes, the cluster had no failover, and the
longest gap between commits was 0.33 s. A full hour was not run.

The state machine runs against a model of PostgreSQL in 1,000 seeded runs of 30,000 events, which
lose commits once the fence or the distrust of restarted members is removed.

Not tested: real power loss, separate machines, a database larger than memory, PostgreSQL 16 or later.

## A full or hung disk

Such a primary answers the agent's query, so its statuses kept arriving and nothing replaced it.

| Signal | Verdict |
|---|---|
| A test commit | It also waits for the standbys and for locks, so it accuses the primary of their faults. |
| Insert LSN ahead of the flush LSN | Normal for up to 15 s on an idle server, and blind to a full disk. |
| **A synced write and `statvfs` on each member** | It compares the members, so a shared disk or equal growth causes no failover. |

Only the detector changed: the statuses of a primary whose disk is worse than both standbys' stop counting
as a sign of life. Safety still rests on the election. Received WAL stays a sign of life for a stalled
disk, but not for a full one, where recycled segments keep WAL flowing while every insert fails.

Comparing was needed. On a busy shared disk, all three members reported a stall at once. One standby
also reported 5.7 s alone, which is why a primary must send no WAL as well.

## A standby that panicked after a failover

The first full-disk run on separate machines stalled commits for 7.8 s, although the promotion took 2.2 s.
The other standby had died with `could not open file "pg_wal/00000004000000000000015E"`.

The old primary had stopped at a segment switch, so both standbys had half a record. The new timeline
forked at the start of that record, but PostgreSQL 15.18 streamed it from the next segment. For 6 ms
before the panic, that standby was a quorum candidate without the segment that held the first commits.
Any failure during the creation of a segment has this effect, and 2 MiB segments made that likelier.

The agent now copies that one segment from the new primary before it opens the fence. My first test cut
the record inside a segment and did not panic: there the zeroed next page makes replay start the record anew.

If that copy failed, the agent logged it and opened the fence, on the guess that the panic and a restart would
repair the standby. That holds for one of three symptoms. The standby can also acknowledge WAL and replay none, which
counted as progress, or wait beyond the primary's position, which did not count as lag. Neither was ever rebuilt.

| After a failed copy | Verdict |
|---|---|
| Open the fence | The standby is a quorum candidate without the first commits of the timeline. |
| Copy all data at once | It gives up the standby's trust, although the usual cause is that the new primary has failed too. |
| **Keep the fence closed, and retry each second** | Chosen. Commits wait if this is the only standby. |

Until a standby has caught up, only replay now counts as its progress, so the existing timeout of 10 s rebuilds it.
That also covers a standby whose position was unknown when it began to follow, and which therefore copied nothing.
