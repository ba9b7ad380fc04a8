# Removing Patroni and etcd

## Problem

The agents held the [election](failover.md), and Patroni only promoted the winner and set `primary_conninfo`. After
[a failover had waited forever for it](../bugs/failover-waits-for-patroni.md), the agent did both itself after 5 s. That left two
programs, three ports, 600 lines and six patched Python methods whose only effect was a delay.

## Decision

The agent does both steps at once. Two further effects of Patroni were found only by their absence:

- It removed `primary_conninfo` and the recovery targets from `postgresql.auto.conf`. The agent now does so before each start.
- It set `primary_conninfo` while the fence was still closed, and the elector counted a lag only from then on. Without it, a standby that could not
  copy the fork's segment was never rebuilt. The lag now counts whatever that setting is.

## Members of release 0.2.0

| Option | Result |
|---|---|
| Nothing | Read, not run: while two old members run, their etcd keeps naming the old leader, and their Patroni undoes the agent's `primary_conninfo` each second. |
| A new etcd epoch in each term | Ends their Patroni. Each handover that needs an old member still takes 5 to 10 s. |
| That, and both steps over SQL | Chosen, because 0.2.0's manual allows any order of restarts. It is `legacy_peers.rs`, and can go with the next release. |

The epoch is the term times 2^32, so it needs no state.
