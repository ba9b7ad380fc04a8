# The fence and the commit path

## Problem

A write must commit only while its slot still holds its generation, exactly once for each request ID,
and be acknowledged only when a failover cannot lose it. The target is 30,000 commits and 20,000 grants
a second over a constant number of connections.

Earlier experiments on PostgreSQL 15 fixed the outline: batch, lock slot rows `FOR SHARE` in key order
(any check without a row lock lets a stale write through, even under `SERIALIZABLE`), leave the host
row unlocked, and treat a warning as an unknown outcome. This entry covers what they left open.

## A client that is paused while it holds locks

Even one autocommit statement holds its locks until the client's Sync message arrives, and no timeout
of version 15 covers that gap.

| Option | Result |
|---|---|
| A watchdog that terminates backends in `ClientRead` | Not built. It adds a delay, and a threshold that a slow client can cross. |
| `transaction_timeout` | Needs version 17. |
| **`COMMIT` inside a procedure** | The locks are gone before the server sends a result or reads another message. |

A test withholds the Sync message in a proxy. A takeover then completes; with the commit moved back to
Sync, it blocks.

## A resent commit must get the same answer

Hosts and the connection pool both resend. "Rejected" tells the gateway that nothing can commit any
more, so it must hold for every copy. Three obvious designs break that:

| Design | Failure | Choice |
|---|---|---|
| Check the deadline, then insert | Copy 1 passes and stalls. Copy 2 is late and sees no row. Copy 1 commits. | Insert, then read the clock, and delete the row if late. Copy 2 then waits on the request key. |
| Report an expired lease as fenced | A renewal that was waiting for replication commits, and a delayed copy passes. | Revoke the host's slots and send again. Only a slot row fences. |
| Check the credential's expiry in the service | A paused replica has already accepted copy 1. | The database checks it together with the deadline. |

Every rejection is then followed by a lookup. A stored row with the same generation, deadline and body
is the item's own, and the answer is `COMMITTED`.

## Revocation against a concurrent grant

Revoking a host's slots cannot see a row that an uncommitted grant is adding. Grants therefore take a
shared advisory lock for each host, and revocations the exclusive one. Advisory locks queue in order,
whereas a stream of shared row locks can starve a writer, and renewals need no advisory lock at all.

`crates/lease/tests/fence_model/durable_grants.rs` checks these rules in all 17,082 states of a small model, in 0.5 s.
It finds a violation for each of six removed protections, including the first two designs above.

## Detecting lost commits

| Option | Result |
|---|---|
| Remember timeline and WAL position | Rejected. A transaction cannot know its commit record's position. One read afterwards may be unreplicated, which gives false alarms. An old disk reuses positions on the same timeline. Timeline history needs a superuser. |
| One counter row for each connection | Rejected. Under a long snapshot, such as a dump, its version chain grows by a thousand a second. |
| **A ring of 256 marker rows for each connection** | Exact, and also the replication barrier for replays. 35 µs for each batch. |

The first version of the check read every writer's whole ring, 0.6 ms ten times a second in each node.
It now reads one row for each writer.

## Following the primary

Waiting for the old primary to time out makes every false timeout reset the pool. Polling all members
and taking the highest timeline needs no timeout. With a silent old primary, a commit in flight was
acknowledged 86 to 152 ms after the promotion (six runs).

With the three members of `clonesafe database run`, at 5,000 commits and 500 grants a second and a load
average of 80 to 90, the primary and its manager were killed twice and paused once. The slowest commit
took 3.2, 2.9 and 0.9 s, election included. No call failed, no lease expired, and the ledger held exactly
the acknowledged entries.

## Table layout

Partitioning requests by time would make expiry cheap, but the request key would no longer be unique.
Both tables have an append-only index on `committed_at` instead, for expiry, for the audit's pages and
for the join between them. On entries it takes 16 bytes for each commit. Indexing entries by request ID
as well raised WAL from 2.2 to 3.1 kB for each commit just after a checkpoint, so that index is absent.

No statement of the request path has a join that the planner could reorder: each is a loop over an
array with a primary-key probe. `auto_explain` on empty tables confirmed the generic plans.

## Measurements

`cargo bench -p clonesafe-ledger`'s program in the test profile: open loop, 10 s, mutual TLS, a lookup
before each commit, random request IDs, 600-byte responses, two ledger nodes. The 32-core machine and
its one disk were also running compilers (load average 14 to 30), so the tails are upper bounds. Every
run sustained its rate with right answers. Latencies are p50 / p99 in ms.

| Database | Commits + grants a second | Lookup and commit | Grant |
|---|---|---|---|
| Empty, no standby (2 runs) | 10,000 + 5,000 | 3.7 / 21, 3.9 / 35 | 2.5 / 17, 2.8 / 25 |
| Empty, no standby | 30,000 + 20,000 | 8.3 / 42 | 4.1 / 24 |
| Synchronous standby (best and worst p99 of 6) | 30,000 + 20,000 | 13 / 118, 21 / 577 | 7.9 / 55, 10 / 228 |
| Synchronous standby, load average 30 | 10,000 + 5,000 | 19 / 228 | 12 / 204 |
| 10 million requests, no standby (best and worst of 3) | 10,000 + 5,000 | 7.1 / 42, 19 / 85 | 4.3 / 21, 10 / 35 |
| 10 million requests, no standby | 30,000 + 20,000 | 124 / 447 | 20 / 98 |

One 5 s run at 30,000 commits a second, with a standby, just after a checkpoint and at load average 35,
fell behind: 806 / 1,814.

With the standby, active backends spent 41% of their time running or waiting for a core, 35% waiting for
replication and 17% on WAL writes; row locks did not appear. The larger table's higher latency is
probably full-page writes for the request key's index, but that was not isolated.

Batches averaged 9 commits and cost about 0.75 ms of statement time each, mostly fixed cost. Fewer
batches in flight would save CPU and add queueing; that trade-off has not been measured.

## Mistakes

- A negative control showed that a test of lost history proved too little: a second standby kept the
  "lost" commit, so the promoted member had no quorum and could not have committed anyway.
- A test took 62 s because a postmaster's shutdown waits for a client that has connected and sent
  nothing. `authentication_timeout` is now 5 s.
