# PostgreSQL versions

## Problem

The manual promises PostgreSQL 15 or later, and the tests ran on 15.18. Reading PostgreSQL's source suggested one fault on
newer servers and one on older ones. Both were reproduced with the released binary.

## Printed values

PostgreSQL 19 prints a zero LSN as `0/00000000`. The agent compared `Backup start location` with `0/0`, so all data counted as an
unfinished rewind. Such data is discarded if its server accepts no connection for 10 s while both peers wait for an election.

Three members ran on 19 RC2, and were restarted with a setting that made one refuse connections. The released agent deleted that member's
intact data. The new one keeps it, and the election waits.

| Input | Before, on an unknown value | Now |
|---|---|---|
| `Backup start location` | **Discarded the data** | Parsed as an LSN. An error keeps the data. |
| The checkpoint's timeline and the cluster state | A full copy instead of a rewind | The same, with a parsed timeline |
| LSNs of the agent's query | Became 0, so the standby seemed to lag and was rebuilt | Sent in binary |
| An entry of a timeline history | Was skipped, so standbys seemed diverged | The primary reports no state. |
| A missing or unreadable `pg_control` | **The member counted as empty, and three such members ran `initdb` over their data.** | It counts as damaged, and its data is kept. |
| The startup process's title, wait events, `IDENTIFY_SYSTEM`, `primary_conninfo` | No progress, position or upstream is known, which replaces nothing | Unchanged |

The fifth row was not suspected, and affects every version.

## Commits that do not wait

A commit waits for standbys only if a flag in shared memory is set, and only the checkpointer sets it. PostgreSQL's commit
2e57790836c makes backends consult the setting until the checkpointer has started. It does not cover a setting that a reload
enables, so checking the version, which was the first plan, would have left that case open.

On 17.4, with the checkpointer's start delayed by 12 s and no standby, a released lease node became ready and had six commits acknowledged.
A new one used the server only once its commits waited.

| Option | Verdict |
|---|---|
| Refuse servers before 15.13, 16.9 and 17.5 | Excludes working servers, and misses the reload. |
| Wait for some seconds after the server's start | A paused checkpointer outlasts any delay. |
| `CHECKPOINT`, or the checkpointer's wait event | Both need privileges that the manual does not ask for. A checkpoint would also slow a failover. |
| Compare each commit with `pg_stat_replication` | Needs privileges, and a round trip for each batch. |
| **Watch a backend of the same role wait in `SyncRep`** | Chosen. It observes the effect itself, without a privilege or a standby. |

The probe runs once for each pool and run of a primary, for members and external servers alike. Crash recovery clears the flag without
changing the server's start time, but it ends with a checkpoint, so the flag is set before any connection. A function's own SQL is
covered because a lookup through the pool confirms its commit. Clients that connect to PostgreSQL directly are not.

The first version sampled every millisecond and logged an error after a second without a wait. At a load average near 100, one node
then refused a healthy primary. It now samples without pauses, and a miss is a warning that causes another probe.

From a lease node's start to its choice of a primary, in ms. Each row is 60 starts, alternating, with a test build, three members on 17.4
and a load average of 88 on 32 cores. No probe missed.

| | Median | p90 | Maximum |
|---|---|---|---|
| Without the probe | 93 | 112 | 125 |
| With it | 118 | 148 | 168 |
