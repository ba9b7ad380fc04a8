# Commits and clocks

**Found by** the model tester for request histories, on the reference cluster, and by reading.

| Symptom | Cause | Fix |
|---|---|---|
| A request committed 3 s after its deadline, and after `request` had said "not committed" | The host started a relative timeout when it read the dispatch, after a pause | The gateway sends the deadline on the database's clock |
| A host whose clock was 10 s behind committed nothing, and looked healthy | The host computed the deadline from its own clock | The same: no host's clock is read |
| After the database's clock jumped forward and back, a delayed copy could commit after a function error (by reading) | A rejection for a deadline or an expired credential counted as final | It is an unknown outcome, which excludes a function error and a 429 |

The gateway samples the database's clock five times a second, and extrapolates on its monotonic clock. A sample that arrives late makes a deadline
early, so it uses the latest estimate of four. Its own real-time clock would only have moved the second bug to gateways.

`request` now says that a running attempt can still commit.

**Tests.** `promises::commit_deadline`, with the controls `ignore_gateway_deadline` and `trust_database_clock`, and `gateway::deadlines`.

**Cost.** Five small queries a second for each gateway, and a field in `InvokeRequest`. With a gateway of release 0.1.0, the host's clock still applies.
