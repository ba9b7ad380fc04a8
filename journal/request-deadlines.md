# A request's deadlines, and wrong answers on the invoke path

## Two crates

Deployments, audits and status queries shared one state and three database connections with routing. The gateway is now
`invoke`, `control` and a thin `gateway` with the server. The route table stays whole in `control`, since authorization and the
OpenAPI document follow from it. The memory budget stays shared, since it bounds one process.

The price is four more connections to the primary. The invoke path keeps its catalog pool apart from its commit pool, so that
commits that wait for a standby cannot stop the routing table's refresh.

## One type for deadlines

Routing could take 6 s from the receipt. An attempt without a dispatch ended 1.5 s before its 7.5 s, which is also 6 s. A request
that was routed late had no time for its lookup, and any open lookup was reported as "the ledger is unavailable".

Moving one constant would not have been enough, because the [response margin](late-responses.md) can end an attempt 3 s early.

- `TimeBudget` gives each `Stage` its deadline on gateways and hosts, and the compiler checks their order and the ledger's timeouts.
- Authentication, the payload and routing share one deadline of 5.5 s. The first two had only their own timeouts, which a late read added to.
- The ledger is named only after a lookup has failed or has been open for 500 ms.

Phases are an enum in code and stay strings on the wire. An enum field would have needed both forms during an upgrade.

## CPU starvation

The history checker ran a whole cluster on 3 cores with `--warm-rate 400 --cold-rate 100 --round lease-outage:all:14s:16`, beside
90 busy loops for 30 s. It was a test build. Other work kept the machine's load average between 220 and 460, so runs differ.
The sampled gateways got about 7% of a core.

| Build, in the order of the runs | Late attempts | Slowest | Healthy after the outage |
|---|---|---|---|
| Before | 10,131 of 288,226 | 15.6 s | Not in 120 s |
| A higher priority, which the kernel refused | 9,166 of 179,706 | 14.0 s | 113 s |
| Refusing every new attempt while timers lag by 250 ms | 0 of 234,792 | 7.5 s | 50 s |
| **At most 128 open attempts after three stalls** | 0 of 146,084 | 7.7 s | 42 s |
| The same build without the limit | 5,395 of 253,361 | 14.0 s | Not in 120 s |
| **With the limit** | 1 of 225,138 | 12.2 s | 95 s |
| **With the limit** | 0 of 162,161 | 7.9 s | 47 s |

**A wrong guess: refusing does not help, since most of an attempt's cost is HTTP.** That is why it was [not built](late-responses.md#not-built)
earlier. A waiting attempt also polls, looks up and dispatches for seconds, and the lag is proportional to the number of them.

Refusing on any lag would also refuse the backlog after one pause, which the gateway can serve. So the limit needs three stalls, and
leaves light traffic alone. Raising the priority needs a privilege that the checker's nodes lack, and cannot help against steal. It was removed.

**The 8 s limit is not shown to hold.** The one late attempt got no response at all, and its cause was not found. Hypervisor steal
was not reproduced. The README keeps its exception.

### Starvation on purpose

The fault `throttle` stops a machine for 0.05 to 1 s at a time. Both gateways got it, under 600 warm and 100 cold requests a second,
while the database stalled for 14 s and the lease service for 20 s. Retries raised that to 3,000 to 7,000 attempts a second.

| Each gateway's CPU time | Build | Late attempts | Slowest |
|---|---|---|---|
| 15% of two cores, separate machines | Before | 0 of 340,210 | 7.48 s |
| | **After** | 0 of 364,515 | 6.70 s |
| 5% of two cores | **After** | None on one gateway, 6,726 on the other | 10 s |
| 5% of the time, on four cores of a machine with a load average of 140 to 410 | Before | 9,528 of 244,984 | 11.3 s |
| | Stalled attempts end at 6 s | About 800 | 10.3 s |
| | The runtime's overflow queue always goes first | 3,769 | 10.4 s |
| | **It alternates with the local queue, and a starved gateway's margin is larger** | 2,958 | 10.2 s |

The last four rows ran under different loads, so they do not rank the steps. With the overflow queue first, the local queue's tasks got no turn.

The late responses of the last build are mostly immediate refusals. One costs about 45 µs, so a tenth of a core refuses 2,200 a second, and the rest wait
in their sockets. No deadline helps there. Closing the listener would leave refusing to the kernel, but gives clients no status.
So the limit holds while a gateway can still refuse what arrives, and the README now says that.

## Unknown qualifiers

Each had its own query, under the lock that activations take. Now one query at most every 10 ms answers all that wait, and only a
published version takes the lock. A cache of misses would not help against distinct numbers, and could hide a new version.

| 42,000 distinct qualifiers scheduled at 7,000/s, 3 shared cores, one run each | 404 | 503 | p50 | p99 |
|---|---|---|---|---|
| Before (the client fell behind, to 3,600/s) | 28,680 | 13,320 | 5.3 s | 7.8 s |
| After | 42,000 | 0 | 51 ms | 242 ms |

## Failing hosts

A host that answered pings kept its traffic whatever became of it. A fixed number of consecutive failures would eject healthy hosts
for a faulty function: at 43% errors, five in a row start at every 70th request. So a streak of `n` counts only if `p^n` is below
1e-9, where `p` is the version's failure rate on all hosts during the streak. That is about 30 failures with two hosts and 8 in a large
fleet. In a shared outage `p` is near 1. A failing host is only avoided, so a wrong verdict cannot leave a version without hosts.

A host that fails only a part of its requests is not reliably found. A test of rates would find it, but one lost batch fails many
requests at once, and would look the same.
