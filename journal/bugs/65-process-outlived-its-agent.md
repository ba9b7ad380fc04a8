# A process outlived its database agent

**Found by** a failover test's cleanup, which once waited 120 s. [Failover](../decisions/failover.md) lists four causes that were closed afterwards, and a reused PID in the check itself.

It did not recur. A subreaper started three members and killed their agents with SIGKILL at seeded times between 0 and 6 s, with a member emptied now and then so that
copies ran too. In 423 kills, every descendant had exited within 0.1 s. Reading the programs' start found no further way: each has a parent-death signal and then checks its
parent, and those that fork run in a process group that is killed as a whole. Every failover test still fails if a process outlives its agent.
