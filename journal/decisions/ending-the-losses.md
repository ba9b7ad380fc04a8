# The known losses and wrong answers of release 0.2.0

Each earlier fix searched for damage, and left a narrower case. These were replaced by one rule each, or by a refusal. A *boundary* is stated, with its reason, in
[Guarantees](../../docs/evaluating/guarantees.md).

| Known issue | Outcome | Decision |
|---|---|---|
| A primary overwrites a lost page, also one that is lost with its map, unlogged or in a copied tablespace | Fixed. Open for a [loss before the upgrade](../bugs/upgrade-accepts-truncated-table.md) that 0.2.0's record does not show | [Page guard](page-guard.md) |
| A lost block of a temporary file; a lost prepared transaction | Fixed; refused | [Temporary files](temporary-files.md) |
| A truncated file in a copy of a single server | Refused. Boundary: a server that had crashed, or that 0.2.0 stopped | [Restore command](restore-command.md) |
| A restore from an archive ends early; an unchecked base backup; a stopped copy with a gap | Refused | [Restore command](restore-command.md) |
| A migration's undo section | Refused. Open for a `TRUNCATE` in computed SQL, of an initially empty table that is also altered | [Effects](migration-data-loss.md) |
| A trial host with a live identity file | Refused. Boundary: a disk image | [Restore command](restore-command.md) |
| A commit without a marker on disk | Fixed | [Marker sync](marker-sync.md) |
| Repeated invocation IDs | Refused. Boundary: cloned kernels | [Invocation IDs](invocation-ids.md) |
| Nodes of 0.1.0: responses under a lost key, repeated unique values, undone commands | Refused | [Fence](fencing-the-first-release.md) |
| Generators that no probe reaches | Fixed for `fastrand` in libraries. Boundary: plain states and stripped files | [Generators](../bugs/machine-learning-generators.md) |
| ONNX Runtime's 31 bits of state | Boundary | [Generators](../bugs/machine-learning-generators.md#onnx-runtimes-31-bits-are-a-boundary) |
| Sequences after a restore; numbers and the archive of a copy | Fixed; refused. Boundary: disk snapshots, counters in tables | [Restore command](restore-command.md) |
| Work that outlives a handler | Fixed after a failure. Boundary: after a commit | [Worker reuse](worker-reuse.md) |
| Settings with computed names | Fixed or refused | [One session](sql-single-session.md) |
| Nested deferred triggers; `ON COMMIT` | Exact in the last block, otherwise refused | [One session](sql-single-session.md) |
| Triggers that read another connection's rows | Fixed | [One session](sql-single-session.md) |
| Shared `now()` and `txid_current()` | Boundary | [One session](sql-single-session.md) |
| Interrupted `MADV_DONTNEED` | Fixed; images of 0.1.0 are refused | [Discards](../bugs/15-dirty-zeroed-allocations.md) |
| Outbound bytes after a worker's end | Fixed | [Outbound delivery](outbound-delivery.md) |
| A one-way message to a destination that refuses the connection | Fixed | [Outbound handshake](outbound-handshake.md) |
| Erasure before a claim of the store | Fixed | [Restore command](restore-command.md) |

A model tester of the election found three more losses that 0.2.0 has too. They are fixed: [a partial first segment](../bugs/partial-first-segment.md),
[corruption that was streamed again](../bugs/restreamed-corruption.md) and [a reused term](../bugs/reused-term.md).

## Cost

The 2 GiB example under `up --ha --hosts 4` on 32 cores, with `python3 -m bench.remote cluster.json burst idle warm-rate`. The builds alternated. The new one
had all of these changes, but not the fixes of their testers' finds.

| Measure | 0.2.0 | With these changes |
|---|---|---|
| Steal in each run, s | 6, 5, 2 | 1, 188, 8 |
| Burst of 5,000: client p99, ms | 844, 786, 918 | 744, 9,019, 973 |
| Its `resume` p99, ms | 619, 624, 728 | 562, 6,414, 751 |
| Its refusals | 0, 0, 0 | 0, 1,600, 0 |
| Idle cold request p50, ms | 13.6, 13.0, 13.5 | 12.2, 28.6, 14.5 |
| Warm commits/s, closed loop | 12,536, 13,531, 14,947 | 15,388, 6,256, 11,256 |

The two runs with little steal lie on both sides of the old range, so they show neither a gain nor a cost. Skipping the marker's sync for a lookup miss was expected to save 1 ms.

With the testers' fixes too:

| Measure | 0.2.0 | With all changes |
|---|---|---|
| Steal in each run, s | 2, 2, 10 | 6, 20, 3 |
| Burst of 5,000: client p99, ms | 763, 574, 648 | 583, 907, 743 |
| Its `resume` p99, ms | 587, 360, 499 | 431, 720, 585 |
| Idle cold request p50, ms | 13.2, 12.2, 14.2 | 14.0, 14.2, 14.1 |
| Warm commits/s, closed loop | 13,044, 15,012, 12,542 | 10,178, 11,936, 11,143 |

The commit rate is 15% lower, and outside the old range. It has not been profiled. The suspects are the page guard, which cost pgbench 2 to 8% before it tracked
recent writes, and the single thread for marker syncs: a commit can now wait for a running sync and then for its own, while it holds its batch's permit.
