# A failover without timers

## Problem

Commits stopped for 1.1 s after a kill of the primary, for 1.0 s after its SIGTERM and for 2.4 s after a pause. The kill's figure relied on `up` restarting the agent at once.
Most of that was waiting: 1.5 s of timeout, and polls every 50 or 100 ms between about a dozen steps.

## Where the time goes

Milliseconds from the logs of one kill each: `up --ha --hosts 3`, a test build, 60 requests a second, four shared cores at a load average of 50 to 75.
The second column has only the changes to the agent.

| Step | Before | After | What remains |
|---|---|---|---|
| End of the streams to the new term | 335 | 55 | The standbys' next probe |
| Detaching | 142 | 32 | `pg_controldata`, and the size of each file |
| Votes | 93 | 3 | Two syncs on the winner, one on the voter |
| Promotion | 58 | 70 | PostgreSQL lists each directory, so the page guard checks the sizes again |
| The standby follows | 41 | 6 | |
| Its WAL receiver streams the new timeline | 130 | 63 | A process, TLS and SCRAM |
| The last pool selects the primary | 148 | 179 | The second change below |

## Decisions

**The agent.** No rule of the election changed, only when its steps run.

- A standby whose stream has ended connects to the primary's port, and a refusal is a suspicion. The end of the stream alone is none, because terminated WAL senders would depose a working primary.
  An ICMP error for the statuses would need no connection, but is rate-limited and often filtered.
- A member whose state changes answers each peer's last request again. The status keeps its known maximum age. Asking the peer for a new request would take three times as long.
- A change is followed by a step at once, and then by steps at a sixteenth of its age. A steady cluster polls as often as before.
- The WAL receiver is found in the postmaster's list of children, which a second read validates. All of `/proc` took 18 µs for each process, on machines that can have thousands of workers.

**The nodes.** Each pool keeps its number of connections open to each standby, and polls standbys every 10 ms while the primary does not answer. A standby refuses `LISTEN`, and a query that
waits for the promotion would hold a snapshot. Each of the 14 pools also sent all migration scripts and queued for their lock; a read now shows that none is due. The machine was too busy to measure this change by itself.

**Not done.** A cached `pg_controldata` would save about 20 ms, but add a second path to the code that decides a vote. A planned handover could wait for the shutdown checkpoint and so
avoid the rewind, but that checkpoint would lie inside the gap.

## Detection time against needless failovers

A needless failover costs a short gap, and a rewind during which a second failure stops commits. So a silent primary gets four times the longest recent delay, its own or the standby's, between
0.5 s and the former 1.5 s, plus two round trips. Both standbys must agree. The price is that a primary which freezes for 0.5 to 1.5 s after a quiet period is now replaced.
The minimum is a judgement, above the 0.33 s that [an overloaded cluster](failover.md) had paused; lower ones were not tried. On the busy machine above, the timeout was 1.1 s at the pause.
Failed disks, stalled streams and elections keep 1.5 s.

An idle cluster, whose only sign of life is its statuses, had no failover in 16 minutes on four cores that it shared with about six test clusters, at a load average of 58 to 274. No longer run was made, and none with delayed links.

## What failed

- The standby's own delay was first recorded after the limit of 250 ms for a step, so its timeout never exceeded 1 s.
- A crashing primary was deposed before its postmaster had exited, so the agent no longer logged that exit.
