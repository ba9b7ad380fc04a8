# Benchmarking separate machines

## Problem

The local suite starts its own cluster, opens connections beforehand and sends no duplicate. It reported 6.5 ms for a cold
request that takes over 40 ms on twenty machines. [`bench.remote`](../docs/evaluating/performance.md#separate-machines) measures those.

## Commit 488863d

Twenty 8-core virtual machines with `--no-cgroups`: 3 database members, 2 gateways, 2 with a lease and a ledger node, 12 hosts
and the client. Traffic went through tunnels that use the machines' own cores, and a round trip took about 3 ms. Hosts were new or
restarted before each run. Run 1 had trials of 4 s. Every answer was right.

| Measure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Burst: client p50, p99, ms | 106, 164 | 110, 159 | 102, 165 |
| Burst: `resume` p99, ms | 58.6 | 37.8 | 58.7 |
| Idle cold p50 (lease, commit), ms | 45.8 (13.1, 13.1) | 42.4 (11.8, 12.4) | 42.4 (12.1, 12.4) |
| Resumes/s, open loop (closed loop) | 9,294 (9,294) | 9,243 (9,243) | 10,386 (9,109) |
| Warm commits/s, open loop (closed loop) | 20,194 (18,911) | 19,401 (18,170) | 24,824 (19,095) |
| p99 beside 20% duplicates, against none | 1.75 | 1.00 | 1.30 |
| `scale-up` p99, ms | 274 | 280 | 265 |

- The client's machine is 65 to 71% busy in the burst, more than any node, so it has a share in that latency.
- The ratio for duplicates is noisy: each p99 rests on about 45 requests. Longer trials are needed to tell 1.15 from 1.05.
- `scale-up` needs only 650 resumes on twelve hosts. Its p99 of 2,276 ms on ten cores does not appear here.

## What failed

| Attempt | Result | Change |
|---|---|---|
| Deploying the 200 ms handler with its clone check | The probes took 40 s in each run | That function skips the check: 4 s |
| Counting round trips with 5 ms of added delay, and handshakes back to back | 9.98 on a small cluster, but 9.0 on the large one, where the handshake's time rose by 12 ms instead of 10 | 15 ms, and 10 ms between handshakes: 9.94, 9.93 and 9.82 on a small cluster. The code has 10. |
| Trials of 4 s, with 32 connections opened at a time | 122 s for a run | 3 s and 100 connections: 103 to 111 s |
| Three replicated databases on the same three 1-core machines | The third elected a primary three times and did not promote it within 30 s | Larger machines |

A sustained rate is a bisection with a fixed number of trials. The local suite's search only descends from the closed-loop rate, which
latency limits here: the open loop exceeded it by up to 30%.
