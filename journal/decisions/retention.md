# Expiring request IDs

## Problem

A week at 10,000 commits a second is 6 billion request IDs. They must be deleted at the rate at which
they arrive, without slowing commits, and never early: the retry of a deleted ID pays twice.

## Measuring age

| Option | Result |
|---|---|
| `committed_at < now() - period` | One forward jump of the primary's clock, or a failover to a member with a wrong clock, deletes everything. It is the tests' negative control. |
| A table of watermarks: "rows up to this `committed_at` existed a week ago" | A clock that steps back writes new rows below an old watermark. |
| A counter to which nodes add the monotonic time that they measured | After an outage it lags, and rows that are stamped before it catches up look older than they are. |
| **A counter that gains one tick at a time** | A node adds a tick only if the counter still has the value that it saw a second ago. Each row stores its tick. No wall clock is involved, and every failure makes expiry late. |

The counter is a sequence, so the read in each commit meets no version chain. Ticks do not wait for
replication: a row follows its tick in the WAL, so no row survives without it.

The period is stored in the database and not in each node's options, where the lowest value would win.

## Entries of expired requests

Entries carry the tick too. The audit requires a stored request for every entry after the last tick
that deletion has reached.

The join through `requests` no longer finds them. A B-tree on their request ID would be a second randomly
written index, which had cost 0.9 kB of WAL for each commit, and would grow forever. A BRIN index with a
Bloom filter for each 64 pages is built by vacuum and takes 1.4% of the table (now 4 pages, and 1.6%). It adds 1 µs to a commit
(5.5 to 7.6 µs against 4.7 to 6.7 for two entries, on a busy machine). That test missed the cost of inserts into a range
that is already summarized: see [the commit tail](commit-tail.md#the-bloom-index).

## Deletes or partitions

[Key epochs](key-epochs.md) have since replaced the deletes.

| | Batched deletes (in the product) | Eight time partitions (commit 1cfb5d9) |
|---|---|---|
| Exactly once | One unique key | A key in each partition, a probe of the closed ones, and a lock that orders commits with the opening of the next |
| Index probes for each request | 2 | 16 |
| Removal | 250 rows for each transaction, for at most half of the time; then vacuum reads the whole key index | One `DROP` |
| 100 million IDs at 10,000 commits/s | Not measured; see [70 million](#70-million-ids-with-deletes) | p50 7.8 ms; p99 18 ms, and 36 ms in the 10 s with a `DROP`; 4.5 kB of WAL for each commit |

An empty database had p50 5.1 ms, p99 12 ms and 2.1 kB. These are single runs of the service benchmark on an
idle 32-core VM, without a standby and with every index in memory. They leave out the first 10 s, in which
p99 was over 500 ms with either schema: see [the commit tail](commit-tail.md#the-bloom-index).

The run with deletes failed in its setup. Loading was stopped after 330 s, before the primary key was
built, so every call timed out. With 1 million IDs on a busy machine, expiry kept up and p99 was 21 ms at
3,000 commits/s.

So the choice rests on reasoning alone. Deletes keep the unique key as the only arbiter, and need one
random read where partitions need eight once the indexes exceed memory. Their risk is a full-page write
for nearly every commit to a large index. That comparison is still to be made.

## 70 million IDs with deletes

The figures in `docs/operating/database.md` of commit 4ed48c9, under "With expiry running", are from 8-core VMs, so they do not compare with the
partitions' above. `COPY FREEZE` loads the table in one pass, where parallel inserts needed a vacuum that
rewrote it. The table has 10 GB and the key index 5.9 GB, against 4 GB of shared buffers.

- The first series had p99 of 223, 39 and 28 ms. The stalls came from [the Bloom index](commit-tail.md#the-bloom-index),
  not from expiry. None of the 24 runs after that change had a commit slower than 212 ms.
- The risk was real: WAL grows from 2.1 kB for each commit to 5.8, and to 9 to 9.7 while vacuum passes over the key index.
  A checkpoint then begins every 26 s, so hardly any index page is written twice in one.
- Vacuum starts such a pass when 2% of the table's pages have dead rows, and it takes about a minute. Here that was
  continuous, because only the expiring rows are full-sized, so the table is a sixth of its real size.
- Slow commits wait in `WALWrite`. A larger `max_wal_size` would save page images and lengthen crash recovery. It
  was not tried.
