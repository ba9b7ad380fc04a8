# Separate machines

## Problem

Failover had run only on one machine, where nodes share a disk, a clock and a kernel, and where no test
can drop unsynced writes. We set up seven clusters on virtual machines from the manual alone.
[High availability](faults-on-separate-machines.md) has the results; this file has the failures.

## Commits stalled every 1.6 s

Without any fault, p99 was 140 to 360 ms. I suspected the disk and the tunnels, but `fdatasync` and a
round trip each took under 20 ms at worst. Samples of `pg_stat_activity` showed every backend in
`WALWrite` and then in `SyncRep`, once for each 16 MiB of WAL: first the primary and then the standbys
filled a new segment with zeros. A member keeps 4 GB of WAL, so it recycles none for its first minutes.

| Option, at 5,500 requests/s | p50 ms | p99 ms |
|---|---|---|
| 16 MiB segments | 28 | 192 |
| `wal_init_zero = off` (each flush also allocates blocks) | 38 | 68, 72 |
| **2 MiB segments** | 30 | 57 to 60 |

## A paused ledger node cost 428 ms

A request makes two ledger calls, and each was hedged after a fixed 250 ms. The delay is now four times
the mean latency, from 60 to 250 ms. The p99 of the fault's first second fell from 428 ms to 119, 125 and
311 ms. A fixed 60 ms was not tried: it would double the calls of a burst.

## The database stayed down for good

The primary was killed, returned and was rewound. Its successor was killed 0.2 s after the rewind, before
it had sent the WAL that makes rewound data consistent. The restarted successor was untrusted, so the
election needed all three members, and the rewound one had no position to vote with.

Such a member now discards its data after 10 s without progress, if both peers report a position. That is
the state of an interrupted rewind, which the election already handles. Discarding at once was rejected:
a member that is still replaying may have acknowledged later WAL. Streaming from a peer that is not a
primary would keep the data, but would open the fence outside an election.

## A standby restarted for good

After a kill during a timeline switch, PostgreSQL accepted connections and then failed in replay with
`WAL location ... belongs to timeline 10, but previous recovered WAL file came from timeline 11`. Each
connection reset the count of failed starts, so the member was never rebuilt. Now only catching up resets
it. With the fix, the same data directory was replaced within 30 s. While there is no primary to copy,
such a member still cannot vote.

## Function errors from a host's clock

Three of five clusters returned 31,000 function errors while a host's clock was ahead. The
[history checker](../decisions/history-checker.md) had found the same on one machine. With its fix, the same seeds had none.

## Stalls of seconds under steady load

The hour's warm p99 in ms, for each 5 minutes, was 356, 359, 317, 574, 388, 803, 1,753,
110, 1,937, 103, 1,945 and 118. That run began before the two latency changes above. In another cluster,
with 2 MiB segments and one standby, backends waited in `SyncRep` for 5 s with no CPU steal or I/O wait.

The suspect is autovacuum of `requests`. It runs after each 20% of growth, which fits the widening gaps,
and its last run ended in the eleventh period. A manual `VACUUM (FREEZE)` under load, for 16 s each time,
did not reproduce a stall of seconds, so no setting was changed:

| `vacuum_cost_limit` | Warm p99 ms |
|---|---|
| No vacuum | 48 |
| 200 | 66, 128 |
| 2,000 (autovacuum's setting) | 270, 149 |

A second hour logged autovacuum and sampled the WAL position four times a second. Of 208 samples with over
12 MB of new WAL, five times the usual, 200 had a running autovacuum. The worst stalls, of 4 to 8 s, coincided
with vacuums of `requests`. One of those wrote 435 MB in 4.4 s, mostly full-page images, and commits queued
behind it. Checkpoint syncs took up to 0.5 s in the part that I examined.

| Autovacuum of `requests` and `ledger_entries` | Largest WAL sample | Effect on p99 |
|---|---|---|
| After each 20% of growth | 40 MB | 1 to 8 s, longer as the table grows |
| New rows every 10 s, with a cost limit of 400 | 15 MB | 1 s, once just after a checkpoint began |
| **Every 2 s** | Under 12 MB in 5 minutes | None seen |

The cost limit barely throttles these vacuums, because a page that is already dirty costs 1.

## Losing a node, again

Of 30 faults, 20 had kept p99 under 250 ms. I looked for defects in the handling of each fault, and mostly
found the background instead: the slow windows did not coincide with faults.

| Cause | Evidence | Change |
|---|---|---|
| Autovacuum | Both stalls above 500 ms in a run of 10 faults; I examined one | Above |
| A returning host looked idle | 0.25 to 1 s before, and no rise in 4 returns after | Its weight grows over 3 s |
| A primary with 4 cores is 75% busy | 2,100 transactions a second at 1 ms each; backends wait for the WAL lock and for replication | None in the code. With 8 cores, p50 fell from 77 to 25 ms. |

Fewer batches in flight (2 or 1 instead of 4) lowered that CPU use by a fifth, and did not lower latency.
The 8-core run also had preallocated WAL segments and a replacement for a host with 20% CPU steal, so their
shares are not known. The two earlier runs above 3 s, with a standby down, were not repeated.

## Not fixed

- The image store is one directory. These machines had no shared filesystem, so we deployed through one
  gateway and copied its store to the other.
- All machines had the same CPU features, so the refusal of a missing one is tested only on one machine.

## Failures of the test itself

| Failure | Cause | Change |
|---|---|---|
| Ten minutes of 404 responses | The setup script closed the output of `deploy`. | The run was discarded. |
| Faults reached a host 21 s late | The script listed the process tree with one `pgrep` for each process. | One `ps` call. The same faults ran again. |
| Three runs had responses later than 8 s, and in one the recorder stalled for 11 s before any fault | The recorder's machine was overloaded by 20,000 connections. In two runs a slow gateway is not excluded. | At most 10,000 open requests, a wider port range and `tcp_tw_reuse`. The same faults ran again. The recorder now [holds 19,900](../decisions/history-checker.md#the-recorder-at-20000-open-requests). |
| Four connections closed after 8.0 to 8.3 s | Their gateway was killed 7.1 to 7.3 s after they were sent, and the client saw the close 0.9 s later. | The checker now exempts an attempt that was not yet late when its gateway was killed. |
