# Journal

Each page records a decision or a series of runs: the problem, the options that were tried and their figures.
A page describes the code at its time. The [manual](../README.md#documentation) describes the present.

## Design and reviews

- [The baseline](baseline.md)
- [Design review](design-review.md)
- [Trying the product as a new user](new-user-trial.md)
- [An independent check with other libraries](library-check.md)
- [Review of the retained address space](address-space-review.md)

## Checkpoint, restore and the sandbox

- [The checkpoint and restore engine](engine.md)
- [The speed of a resume inside the host](resume-speed.md)
- [A resume that keeps the address space](retained-address-space.md)
- [Memory calls, Python's collector and the cost of a resume](memory-calls.md)
- [Library state that a restore broke](restored-state.md)
- [A resume that is as distinct as a fork](fork-equivalence.md)
- [The clone check](clone-check.md)
- [What one guest can take from another](guest-isolation.md)
- [Guest protocol](guest-protocol.md)
- [Worker pool](worker-pool.md)
- [CPU affinity](cpu-affinity.md)
- [The CPU count that a function sees](cpu-count.md)
- [Outbound connections](outbound.md)

## Runtimes

- [The Rust SDK](rust-sdk.md)
- [The Python runtime](python-runtime.md)
- [The Java runtime](java-runtime.md)
- [The Node runtime](node-runtime.md)
- [Go's runtime](go-runtime.md)

## Images and versions

- [The image store and the root filesystem](image-store.md)
- [Image distribution and the encrypted store](image-distribution.md)
- [Images on hosts that differ from their builder](host-compatibility.md)
- [The time of a deploy, and of a 6 MB request](deploy-time.md)
- [Versions, traffic and revocation](versions.md)

## Requests

- [The request path outside the worker](request-path.md)
- [The cold request on separate machines](cold-request.md)
- [Dispatch: retries, hedges and host health](dispatch.md)
- [A request's deadlines, and wrong answers on the invoke path](request-deadlines.md)
- [Responses after 8 s on a saturated machine](late-responses.md)
- [The fleet: routing, fairness and a thousand hosts](fleet.md)
- [Idle hosts](idle-hosts.md)

## The database

- [The fence and the commit path](fence.md)
- [Failover of the database](failover.md)
- [The commit tail](commit-tail.md)
- [What bounds the commit rate](wal-volume.md)
- [A ledger that can grow for years](ledger-storage.md)
- [Expiring request IDs](retention.md)
- [The index of unique values](unique-values.md)
- [PostgreSQL versions](postgresql-versions.md)
- [The fenced SQL endpoint](sql-endpoint.md)
- [SQL connections from the image](image-connections.md)
- [A burst through the SQL endpoint](sql-burst.md)
- [Batched inserts](batched-inserts.md)

## Operation and security

- [Supervising a local cluster](local-cluster.md)
- [Joining, certificates and draining](joining.md)
- [Access: routes, credentials, signatures and the event log](access.md)
- [Worker credentials and stored secrets](credentials.md)
- [Keys](keys.md)
- [Redaction of card numbers](redaction.md)
- [Monitoring](monitoring.md)

## Tests and measurements

- [The time of a CI run](continuous-integration.md)
- [Drift over 30 minutes](drift.md)
- [The slow first burst](first-burst.md)
- [Fuzzing and misbehaving guests](fuzzing.md)
- [The history checker](history-checker.md)
- [The history checker: a function's own tables, and operations](history-checker-tables-and-operations.md)
- [A machine fails at the peak rate](peak-faults.md)
- [Recorded runs](recorded-runs.md)
- [Benchmarking separate machines](remote-benchmark.md)
- [Idle cores at saturation](saturation.md)
- [Separate machines](separate-machines.md)
- [Steal or regression](steal-or-regression.md)
- [Races in tests](test-races.md)
