# Idle nodes

**Problem.** An idle `up --ha --hosts 4` with one function took 0.87 cores. The requirement is 0.3 times that, and it is missed.

- A node's pools share one view of the primary, so 6 views poll the members instead of 16.
- While the primary answers polls and no statement is older than 100 ms, a standby is polled twice a second instead of ten times. A failed primary
  stops answering, and a deposed one lets commits hang, so either restores the rate.
- A member lists its table files for their writeback only after the free space has changed, or once a second. The listing was 8% of all samples.

|CPU time, ms/s|Before|After|
|---|---|---|
|Backends|280|207|
|Members' agents|182|153|
|Gateways|134|101|
|Ledger nodes|90|75|
|Lease nodes|67|56|
|Hosts|47|46|
|All, with PostgreSQL's other processes|865|715|

Both clusters ran at the same time, in the test profile, on four cores of an overloaded machine, with their data on a shared tmpfs. The figures are from `schedstat` over 8 s, in one run.
The second build also has the spare connections to standbys and other changes, and the three above were not timed one by one.

**Wrong guess.** The polls' queries fell from 640 to about 150 a second, which was expected to save 300 ms/s.

**What remains.** No single source dominates. In a profile before these changes, the scheduler's functions had about a fifth of the samples. These were not tried:

- The lock monitor runs a query every 50 ms in each ledger node, also without a function that has SQL. It runs the full check only if that finds a relevant lock.
- Each gateway polls routes, hosts, credentials and the clock separately, with nine replicated barriers a second. A [standby's confirmation](read-confirmation.md) could replace those.
- Each agent takes twenty steps a second, each with a query.
- A host that has used SQL pings each ledger node ten times a second. Without that, its first transaction after a pause could go to a stalled node.

## Idle hosts

| Change | What still detects a failure as soon as before |
|---|---|
| A client sends HTTP/2 pings only with an open call, and servers other than ledger nodes once a minute | TCP keepalive finds a lost machine in 12 s. A ledger node holds locks for a stalled host, so it keeps its pings. |
| A lease renewal carries a summary of the membership, and a host polls only if it differs | A host without a renewal for 1.5 s polls. |
| A periodic probe of the ledger nodes starts with the preferred one | The others follow after 50 ms. |
| Renewals run on a runtime thread, and slot threads follow the number of runtime threads | |

With `up --ha --hosts 100` on four cores of an overloaded machine, a host went from 26 to 11 wakeups a second, from 2.5 to 1.2 ms of CPU time a second, and from 13 to 9 threads.
On 32 cores it had 25 threads. These are single runs in the test profile, and the changes were not measured one by one.

Longer pauses between batches of renewals were not taken: at 100 commits a second their cost no longer grows with the fleet, and a pause shortens the outage that a lease outlasts.

With four hosts, wakeups fell from 4,890 to 4,125 a second, and the lock monitors' backends from 48 to 29 ms/s. The total of 576 against 572 ms/s shows no gain, in two runs under different outside load.
The members' agents and their backends take two fifths of it.
