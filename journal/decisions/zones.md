# Zones

**Problem.** With three zones and random choices, two of three dispatches, grants and ledger calls crossed zones, and so did two thirds of an image's bytes.
The lower bound in the primary's zone is two crossings: a standby's confirmation of the lookup, and the commit's replication.

## When a gateway leaves its zone

| Signal | Verdict |
|---|---|
| Only a refusal | A host refuses after seconds of queueing, while other zones are idle. Kept as the fallback. |
| A fixed bias in the comparison of call counts | A gateway knows neither a host's cores nor the other gateways' calls, and a slow handler makes any count harmless. |
| The `queue` timing of acknowledgements | It arrives only after the wait and the handler. |
| **The age of the host's oldest queued request**, in each response and ping | Chosen. It is a time, so it compares directly with the measured round trip, and a silent host is pinged after 50 ms anyway. |

Only the last was built. The remote host must also have fewer calls, so a stale report cannot send a whole burst away. Local and remote hosts have separate
latency baselines. With one baseline, 20 ms of distance would mark every remote host as slow.

## Which ledger node

The first plan preferred the primary's zone for every caller. Counting crossings refutes it: from another zone a commit makes two through either ledger node, and a lookup
makes two through the primary's zone but one through the caller's, whose node asks the primary and a standby at once. So the caller's zone comes first.
SQL ignores the primary's machine, because each ledger node has its own limit of connections.

A failover makes every replica lose to a hedge. The first one to answer then kept all calls for 10 s, wherever it was. A preferred replica is now probed after 1 s.

## Images

Seed leases and peers are per zone. Seeds in one zone that feed the others would read the store less often, but move as many bytes between zones, and tie each zone's rollout to another's.

## Storage

A host's zone is in `host_zones`, not in `hosts`. Adding a column needs an exclusive lock, which the migration would request while it holds locks that running commits await.

## Figures

`python3 -m bench.zones` in the test profile, once, on four cores of an overloaded machine. The members had no zones, and the election still needed over a second.

| Round trip between zones | 0 | 2 ms | 20 ms |
|---|---|---|---|
| Cold p50 in the primary's zone, ms | 19.5 | 23.4 | 63.5 |
| Cold p50 in another zone, ms | 22.4 | 25.6 | 94.9 |
| The primary's zone is cut off at 60% of capacity: longest gap between commits, s | | 1.8 | 1.7 |
| Seconds with over twice the usual p99; refusals | | 5; 0 | 5; 0 |

That is 2.2 and 3.6 round trips for a request. A cut-off zone's CPU time goes to the other zones on one machine, so this understates the loss of capacity.
