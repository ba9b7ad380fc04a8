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

- The lock monitor runs two queries every 50 ms in each ledger node, also without a function that has SQL.
- Each gateway polls routes, hosts, credentials and the clock separately, with nine replicated barriers a second. A [standby's confirmation](read-confirmation.md) could replace those.
- Each agent takes twenty steps a second, each with a query.
- Hosts keep their HTTP/2 pings, slot maintenance and membership polls, which matter with many hosts.
