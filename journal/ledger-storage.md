# A ledger that can grow for years

## Problem

`ledger_entries` was one table with a row for each entry. The example's two entries took 0.56 kB, so at 10,000 commits/s it
reached PostgreSQL's 32 TiB in about 75 days. Each vacuum read its whole Bloom index, and its rows were a quarter of a commit's
[WAL](wal-volume.md).

## Layout

Bytes for each request with the example's entries, indexes included. Rows marked ~ are calculated from record sizes.

| Layout | WAL | Stored | Why not |
|---|---|---|---|
| A row for each entry | 735 | 561 | |
| ~ The same, with BRIN in place of the B-tree on `committed_at` | 610 | 546 | Each lookup reads an index that grows with the history. |
| ~ A row for each request | 490 | 400 | The server compresses no row below 2 kB. |
| ~ Only a compressed row for each batch | 170 | 170 | A condition on the view's `request_id` reaches no index. |
| **A narrow row for each request, and compressed chunks**, in batches of 80 | 327 | 254 | |
| The same in batches of 8, 4 and 1 | 335, 590, 747 | | |

The costs:

- The insert takes 40 to 80 µs more for each batch, whatever its size.
- A sum over all entries takes 9.5 µs for each, against 0.7, because each one fetches and decompresses its chunk. A join with the
  chunks would be faster, but the planner pushes no join condition into a branch of a union that has a join.
- `ledger_entries` is a view, so it can have no index, trigger or publication. The migration stops at one of the last two.
- A small chunk can fill a gap in an older page, and then writes its image. After a checkpoint, that made single commits cost
  2.4 kB until the gaps were used up.

A test found that an invalid first entry shifts the lower bound of the batch's array. With `unnest`, each later request would have
received its neighbor's entry.

## Partitions

| Key | Result |
|---|---|
| `committed_at` | Queries by time skip partitions. But a clock jump needs a default partition, which each later `ATTACH` locks and scans. A fixed period bounds no size. |
| The retention tick | It needs that default too, because nodes of 0.1.0 advance the clock and add no partition. |
| **A sequence, which jumps after 30 days or 128 GiB** | No commit can lack a partition. A query by time probes each partition's index: about 600 for a year at 10,000/s. |

`requests` and `unique_values` stay single tables, because each needs [one unique key](retention.md#deletes-or-partitions). The
retention period bounds them. Commit latency with a full disk of history is not measured.

PostgreSQL 18 applies the insert scale factor only to unfrozen pages, so with it vacuum would run constantly. The partitions have absolute
thresholds, and `unique_values` is vacuumed only for its dead rows.

## Migration

The old table is renamed, and a rule sends the inserts of 0.1.0 to it. A cluster of 488863d with 300,000 requests took
1,000 requests/s while a new lease node applied migrations 12 to 14, on four busy cores. The longest gap between commits was 82 ms,
and the next 29 ms. No request was refused or retried.

## The audit

300,000 requests on four shared cores, which also ran the database:

| Build | Seconds |
|---|---|
| 488863d | 7.7 |
| Three queries and three threads at once, reading entries through the view | 7.4 |
| With each chunk decompressed once | 4.9 |
| With a hash join for the orphans, whose query fell from 2.2 to 0.4 s | 4.8 |

On separate machines it read 2,111,000 requests in 33 s. 488863d had read 848,000 in 45 s on another such cluster.

Memory is bounded by an external sort. Several passes over ranges of hashes would need no file, but their time is quadratic.
