# What bounds the commit rate

## Problem

With the [index of unique values](unique-values.md), the warm rate on separate machines fell from 23,000–28,600/s to
10,500–19,700/s, against a requirement of 18,600. The guess was the primary's CPU time. That held on one of two clusters.

## A cluster with slow links

Closed loop, 1,500 clients, empty tables, one run each. The machines sped up during the series, so the rows rank only roughly.

| Variant, in the order run | WAL for each commit, B | Commits/s | Primary busy |
|---|---|---|---|
| 488863d | 2,030 | 18,400, 13,500 | 46–56% |
| With the index | 3,150 | 10,900, 11,100 | 48% |
| Without any unique value | 2,060 | 19,000 | 47% |
| Without the SDK's three values | 2,600 | 17,300 | 51% |
| Without ledger entries | 2,380 | 16,900 | 50% |
| Without `ON CONFLICT` for the request key | 3,110 | 15,000 | 51% |
| Without autovacuum | 3,010 | 16,200 | 50% |
| With the index again | 3,150 | 16,400, 18,000 | 54–59% |
| Without the wait for a standby | 3,150 | 25,900 | 71% |

Of 8 active commit backends, 5.5 waited for a standby. The WAL never exceeded 57 MB/s. Plain TCP to the two standbys at once
carried 45–56 and 107–124 MB/s. A write to a new page of the page cache ran at 182 MB/s, and one to a used page at 1.4 GB/s.

## A cluster with slow cores

On the next cluster, 488863d wrote 61 MB/s, and the new build's primary was 66–80% busy at its limit. In a slow period, at
14,400 commits/s, its backends took 260 µs for each. Both builds' rates varied by a factor of 1.7 to 2 within ten minutes.

## Options

| Change | Effect by itself | Verdict |
|---|---|---|
| [Compressed chunks of entries](ledger-storage.md) | 410 B less WAL | Kept |
| No vacuum of `unique_values` before it has dead rows | 70 B less by calculation, until values expire | Kept. With the chunks, 3,150 B fell to 2,620–2,740. |
| Members start a checkpoint every 3 GiB, not 1, and spread it over 30% of that | A third as many bursts of page images. A crashed member replays 0.9–4 GiB instead of 0.9–2. | Kept, and not timed by itself |
| The agents relay replication through Zstandard (commit b8f0010) | The WAL compresses 2.3 times. On slow cores: 12,400 and 12,700/s, alternating with 13,500 and 13,000 without it. The primary's agent took 0.75 cores. | Removed. It was never timed on slow links, and with it a paused agent stops its server's WAL. |
| One row for 16 consecutive SDK values, with an upsert | 359 B instead of 512 for the three values, and 14 µs instead of 12 | Prototype only: 5% less WAL, and no less CPU time |
| The same, with an `UPDATE` first | 250 B and 34 µs | Prototype only |
| Several values in a row, with a unique index on each column | About 290 B less, by calculation | Not built. It needs 16 indexes to keep one lock order, and saves no index insert. |
| No entry for the SDK values of the committing generation | At most 550 B and three inserts less | Not built; see below |

## Result

Open loop, three runs that alternated with 488863d. The tables grew by about 700,000 requests in each run.

| Cluster | Warm commits/s | 488863d | Burst p99, ms | 488863d |
|---|---|---|---|---|
| Slow cores, with the relay | 18,579, 10,974, 22,640 | 23,001, 17,945, 30,169 | 88, 181, 113 | 160, 375, 125 |
| A third one, without it | 26,025, 22,169, 18,707 | 26,894, 21,776, 22,229 | 81, 1,140, 398 | 148, 109, 156 |

The requirement holds on the last cluster by 0.6%. The rate fell with each run there, so a fourth would probably have missed it.

The burst of 398 ms was the first load after a checkpoint. By calculation, its 6,000 commits wrote four page images each, or
about 80 MB in one second. The burst of 1,140 ms spent that time outside the gateways, and the client had retransmitted 549 SYN segments
by the end of that round. Neither cause was confirmed by an experiment.

## What remains

- **The values took 37% of a commit backend's CPU time**, and take 1 kB of WAL. Leaving out the SDK's is the largest step left. It is exact
  only with three more mechanisms: the host rejects a counter that does not rise, a row claims each range of counters, and a log
  of hashes answers for a claimed range when another worker returns one of its values. Refusing such a value unchecked would break a function
  that stores IDs for other workers to return.
- **Each checkpoint still costs a page image for each random value**, until every index page has been written once. On an index far above 3 GiB,
  that is nearly every commit, and the rate is that of [a large table](../docs/functions/unique-fields.md#cost).
