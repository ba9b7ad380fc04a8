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

## Reserved ranges and late takeovers

A grant from a reserved range makes no check, so its takeover makes all of them, at any later time.
`deferred_grants.rs` models two lease nodes, three workers of one slot, five writes and a registration, with one of four revocations:

| Revocation | States | Removed protections that it exposes |
|---|---|---|
| Expiry | 1,220,530 | |
| Release, as after a drain | 238,762 | The reservation, the floor, the host lock, the epoch check, the order of generations |
| Version | 567,791 | The version check, the tombstone |
| Restore from backup | 371,340 | The generations that `accept_restore` skips |

The tombstone is needed for finality, not for the fence. Without it, one copy of a commit sees the revocation and is
rejected, and another that read the version's state earlier then commits, before `revoke_version` returns.

The first property, "generations increase", was wrong. While a registration is uncommitted, the old process can get
a generation above those of the new epoch. The epoch fences it, so generations need only be distinct across epochs.

### Running the model against the SQL

| Option | Result |
|---|---|
| Whole calls in a random order | Not built. No lock is ever contended. |
| Open transactions, with `lock_timeout` as the sign of a wait | Not built. It never runs the code after a wait, where `take_over_slot` loops. |
| **Open transactions and one real waiter, seen in `pg_blocking_pids`** | 400 seeds agree with the model. Each of 12 mutated procedures disagrees within 40 seeds. |

The mutation of `accept_restore` went unnoticed at first. The test replaces `clock_timestamp` through `search_path`, but
`get_unix_time_us` had bound the real one, which kept generations apart. One run then saw a wait that the model lacked, with no other
transaction of the test open, presumably for autovacuum. Only waits for the test's own sessions count now.

### What the review found

| Finding | Fix |
|---|---|
| A ledger node of 0.1.0 ignores a commit's takeover and answered "fenced", which is final, although a copy at a new node could commit. One host that restarts early in an upgrade is enough. | For deferred slots, its procedure reports an outcome that hosts treat as unknown. |
| A gateway that was cut off from the database fell back to ledger nodes only after a slow lookup. Requests without a key or a hedge make none, and got no acknowledgement in 45 s. | A commit that takes 100 ms starts a lookup. |
| The commit reruns a request that repeats a unique value, so tests of P1 and the history checker could pass with workers that repeat outputs. | Hosts log each refusal as an error, which fails a test. The checker's functions declare only the request ID joined with the execution's. The request ID alone hid second commits, as a control showed. |
| The system test of the fence took the slot over with another version, and no longer fenced a worker that had committed. | It uses the same version, for a first and a second commit. |
| After a failover on three busy cores, the logins of 64 SQL backends and the pools exceeded their 3 s, and so did their retries, for 120 s. No promise was broken. | A node runs at most three logins of functions' roles at a time. |
| Reservations had no database connection of their own, and could take a renewal's. | One more connection |

One gap remains if a host is upgraded before the ledger nodes. An old node ignores `unique_fields`, so a delayed copy
there can commit after a new node has refused the value.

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
