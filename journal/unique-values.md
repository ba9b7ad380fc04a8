# The index of unique values

## Problem

A function with a common ID library had 1,000 payments acknowledged with 463 distinct IDs, although the field was in
`unique_fields`. The commit must refuse a repeat, exactly, and should lose under 20% of its rate with the example's six fields.

The choice is one B-tree of 128-bit keyed hashes. It meets that aim for SDK values and misses it for random ones.
[Unique fields](../docs/functions/unique-fields.md#cost) has the figures and the method.

## Rejected by reasoning only

| Option | Why not |
|---|---|
| 64-bit hashes | A false repeat every 9 hours at the target size |
| No entry for SDK values | It needs a search of another generation's commits, and a lock against the race. |
| A window of one hour | It needs a second mechanism, the continuous audit, and still dirties a page for each value. |

## Each choice by itself

Six fields on 216 million values, in a closed loop. There were two series on two machines; the second had the new sweep
and vacuum thresholds. Both precede the separate key range for SDK values. The disk's speed varied by about a factor of 2,
so WAL is the steadier figure.

| Variant | Commits/s | CPU, µs | WAL, kB | Page images |
|---|---|---|---|---|
| As built, first series | 10,300, 8,800 | 587, 385 | 19.4, 18.4 | 3.5, 3.2 |
| As built, second series; then with a vacuum started | 7,400; 8,500 | 698; 402 | 22.4; 19.7 | 4.8; 3.2 |
| Only the three random fields | 14,400 | 419 | 18.9 | 3.3 |
| No page-sharing prefixes | 5,200, 7,100 | 633, 568 | 26.8, 25.3 | 4.8, 4.4 |
| `ON CONFLICT` in place of the plain `INSERT` | 14,100 | 488 | 19.7 | 3.3 |
| `max_wal_size` of 16 GiB | 13,600 | 373 | 12.5 | 1.9 |
| `max_wal_size` and `shared_buffers` of 24 GiB | 23,400 | 338 | 8.4 | 1.1 |
| A table of 5 million recent values, merged in key order | 16,400 | 498 | 13.8 | 1.0 |
| The same without the merge, as a bound | 22,400 | 436 | 8.3 | 1.2 |

- **The limit is the disk.** A random value costs a page image of 4.5 kB and a page write of 8 kB. With the request key
  that is about 50 kB for each commit, or 10,000 commits/s at 500 MB/s. The primary used 3 to 6 cores.
- **The prefixes** save about 6 kB of WAL for each commit.
- **The plain `INSERT`** gains nothing visible on the large table, where `ON CONFLICT` had the fastest run, with equal WAL.
  On a cached table, 1,000 alternating batches of 120 values took a median of 614 µs against 902, or 14 µs less for each commit.
- **A larger `max_wal_size`** alone stays within the noise, probably because the index exceeds the buffers and evictions write the
  pages instead. Both together give 2.5 times the rate. The defaults stay: recovery already takes 11 to 18 s for 1.5 GB, a member
  keeps only 4 GB of WAL, and the gain should end once the index outgrows the buffers again.
- **The merge** (`crates/ledger/benches/variants/merged.sql`) held 10,000/s with a p99 of 260 ms. It gains only while the small table
  has several values for each page of the large index, which a week of values rules out. Its read of the large table would also miss
  a merged value under a function's `REPEATABLE READ` snapshot. Even with no merge it costs 25%.

## Expiry

`auto_explain` shows a TID range scan: 0.9 ms for 16 pages with 628 expired rows.

The first sweep gave each tick fixed ranges, in ascending order, and shared a lock with the expiry of requests. With six fields at
saturation it deleted 10,000 to 30,000 values a second of the 60,000 due. Each tick ran out of time at about the same page, so the
rest of the table was never visited. The sweep now keeps its position and has no lock in common with that expiry's deletions. It deleted
34,000 to 57,000 a second at saturation. When it is behind, a pass takes longer and finds more in each page.

Vacuum first ran continuously, as for `requests`, and was cleaning the index at the end of nearly every run. It now waits for a fifth of the
rows, at half the cost limit. The peak rate showed no gain from this within the noise.

## Values of the previous release

Rows with `attempt_id = 0` may be missing from the index. A partial index on them would be built by reading all of `requests`
under the migration's lock, and a cursor that follows new rows would read every request forever. So a trigger queues new ones, and a
stored position walks backwards through those from before the migration. Once that is done, the trigger's condition costs 7 µs for each
batch, and one node reads two empty tables each second. The backfill's rate on a large table is not measured.

## A wrong guess

Eight runs failed, five of them with six fields at 10,000/s or less, which first looked like overload. The `ON CONFLICT` variant's assertion
then showed a real repeat. The benchmark drew its workers' generations from the last ten minutes, so some matched an earlier run's, and
the index refused their nonces. That is inferred for the other seven. Generations are now consecutive. Those runs' latencies are lost.
