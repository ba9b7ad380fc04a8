# The commit tail

## Problem

With `--ha`, warm p99 was above 25 ms at 10,000 commits/s, checkpoints added a tail of hundreds of
milliseconds, and an hour on separate machines had stalls of 2 s at widening intervals.

## Method

`clonesafe bench` through the gateway of `up --ha`, with a 256 MiB example and one host, on an otherwise
idle 32-core VM whose three members share one disk. Latencies are p50 / p99 in ms, from one run each. The
generator's request IDs counted up in the runs up to [the result](#result), and are random in the later ones.
In a new database, both write the same WAL. [Retention](retention.md) measures a large one.

## Roofline

At the closed-loop peak a request costs about 0.85 ms of CPU, which would allow 37,000 a second: primary
124 µs, standbys and their agents 77, worker 192, host 186, generator 113, gateway 110, ledger 44. It writes
2.0 kB of WAL, or 60 MB/s on the one disk at 10,000/s. An idle request takes 5.5 ms, and 4.0 ms with all data
on tmpfs.

| Variant, with WAL segments written beforehand | 10,000/s | 15,000/s | 512 closed-loop clients |
|---|---|---|---|
| Default: 4 commit batches in flight | 12.0 / 23 | 18 / 49 | 17,800/s |
| All data on tmpfs | 8.7 / 18 | 18 / 39 | 18,300/s; 17,700 with 2,048 clients |
| 16 batches from the host, 8 lookups from a gateway | 12.6 / 28 | 17 / 36 | 18,800/s |
| 16 from the host, but 2 commits and 1 lookup from a ledger node | 14.1 / 26 | 21 / 38 | 15,400/s |
| Four hosts, which use both ledger nodes | 8.8 / 15.5 | 14 / 108, while the pools grew | 20,800/s |

So the disk causes the tail but not the peak. At the peak, 60 to 69% of CPU time is idle and every stage is
slower, the handler too (0.3 ms idle, 2.1 ms at the peak). That matches the scheduler's packing of
[woken tasks](request-path.md#the-largest-lead-cpu-affinity), and no pipeline depth changed it.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| Each member fills a new WAL segment with zeros while commits wait, until it has 4 GB to recycle | At 10,000/s, p99 was 50 to 100 ms in almost every second. With segments written beforehand it was 17 to 26. | The member's agent kept 32 segments ahead, which was [unsafe](#writing-wal-segments-ahead-was-unsafe). |
| PostgreSQL 15 extends a table by writing zeros, which no `flush_after` setting covers. A checkpoint's `fsync` then flushes all growth since it began, and WAL flushes queue behind it. | The sync phase took 0.9 s on each member, p99 reached 851 ms and 792 requests were refused. With writeback started every 50 ms: 0.03 s and 33 ms. | A thread starts the writeback of new pages with `posix_fadvise`. |
| Autovacuum ran after each 20% of growth. With checksums, it wrote an image of every new page to the WAL. | On separate machines, WAL rose from 10 to 160 MB/s when it began, and p99 to 1 to 2 s. | It visits new pages at every opportunity, while they are still dirty, and freezes them at once. Its cost limit for these tables is 200 and 400 instead of 2,000. |

`fdatasync` from that thread was rejected. Linux reports a write error only once to descriptors that are
opened after it, so the thread could hide one from the checkpointer.

## Result

| 10,000/s for about 115 s, across a checkpoint, with the vacuum change | p50 / p99 | Slowest | Refused |
|---|---|---|---|
| Before | 12.6 / 433 | 867 | 792 |
| All segments written beforehand, and writeback by a script | 10.2 / 20 | 81 | 0 |
| Both done by the agent, in a new cluster; `autovacuum_naptime` 2 s instead of 10 s | 11.1 / 44 | 281 | 0 |

The second row stands in for a cluster that recycles its segments. The third still writes 60 MB/s of zeros
to the shared disk, which probably explains its tail. A run past the first 4 GB of WAL would show that.

## Writing WAL segments ahead was unsafe

The agent synced a file of zeros, linked it into `pg_wal` without replacing anything, and synced the
directory. Two orderings could lose an acknowledged commit:

- `XLogFileInit` uses any file that has the segment's name. If commits reach it before the directory is
  synced, a power loss can drop the name.
- `InstallXLogFileSegment` looks for a free name with `stat`, and then renames a recycled segment to it.
  Only `ControlFileLock` keeps other creators out between those steps. If the agent links that name and a
  commit is written to it, the rename replaces the file. This one needs no power loss.

Both need the spare segments to have run out, and neither was observed. Staying a fixed distance ahead
fails when the agent is paused, and a file lease that blocks the server's `open` expires. No other process
can take the lock, so the feature is removed.

The alternatives at 10,000/s with random request IDs, in trials of 6 to 8 s:

| Segments of a new cluster | p50 / p99 | Verdict |
|---|---|---|
| Created by the server | 16.4 / 69, 16.2 / 67 | The default until [the later changes](#the-batch-pipeline). It lasts for at least the first 5 GB of WAL, or 2.5 million commits. |
| `wal_init_zero = off`, alternating with the above | 14.6 / 51, 15.9 / 43 | Still misses, and was [slower on separate machines](../runs/separate-machines.md). |
| Allocated by a script with `fallocate` | 11.3 / 24, 12.1 / 35 | Safe only while the server is stopped. Every new member would take 6 GB at once. |
| Written by a script | 10.1 / 21 | The same, and the first start would write 18 GB. Writing less only postpones the tail. |

After the preparation of `python3 -m bench warm-ha-recycled`, three trials of 10 s with the 2 GiB example had
12.4 / 26.6, 11.3 / 24.9 and 13.2 / 55.5. So recycling does not meet 25 ms either. The third trial's tail looks like
that of a new cluster: the recycled segments may have run out before the next checkpoint ended. That is unconfirmed,
and a higher `min_wal_size` is the next thing to try.

## The closed-loop peak

With segments written by a script and 512 clients: 15,500/s, and 63% of the CPU time idle. CPU time for each request
in µs: host 201, worker 184, primary 152, gateway 150, generator 130, standbys 79, ledger 58. The same request
waits about 0.6 ms in run queues. The commit takes 17.6 of its 30 ms.

| Change | Rate |
|---|---|
| 2,048 clients, which queue for the 1,000 workers | 17,400/s, with a commit of 42 ms |
| Each worker bound to a CPU | 15,500/s |
| Each PostgreSQL process bound too | 14,000/s; 18,800 with 2,048 clients |
| 16 Tokio threads instead of 8 | 14,300/s; 17,300 with 1,000 clients |

So neither the clients nor the binding of workers and servers limit it, and about two commit backends are active on
average. The commit's duration grows with the number of waiting workers, which points to the batch pipeline: a batch
passes host, ledger node and primary in sequence at about 0.2 ms for each item, and four are in flight, which allows
20,000/s. Raising the host's limit alone gained little. The next section raises the ledger node's with it.

## The batch pipeline

One binary had a switch for each option. The runs are new `--ha` clusters with a 256 MiB example on an otherwise idle
32-core VM, in trials of 3 to 12 s. The same option varies by about 4 ms of p99 between trials.

Clock readings inside `commit_requests`, under load, gave these medians in µs:

| Items | Call and parsing | Fence | Requests | Checks | Entries | Marker, flush and replication |
|---|---|---|---|---|---|---|
| 1 | 141 | 149 | 180 | 60 | 62 | 1,841 |
| 43 | 324 | 427 | 1,356 | 86 | 373 | 2,018 |

So an item costs the server 50 µs, not 200, and a batch 2.4 ms. At 10,000/s, 2.5 of the four commit backends were active on
average, and each batch also spends time in the host and the ledger node. Little capacity was left to drain a backlog, so a stall of a
few milliseconds became a tail of tens. Batches also return together from one flush, and the next one takes the whole queue to one core.

| Change, at 10,000/s with zero-filled segments of 2 MiB | p50 / p99 |
|---|---|
| None | 21.6 / 80, 16.6 / 75 |
| The pool uses its most recently idle connection. Nine backends had taken turns, each with cold caches. | 14.5 / 70 |
| Up to 16 batches in flight from the host and the ledger node, each further one only for a larger backlog | 10.3 / 40 |
| **Both** | 9.4 / 35 |
| Both, and the same rule for lookups | 9.5 / 36, 8.9 / 33 |
| The same without CPU affinity | 9.0 / 34 |
| The same with one thread in the ledger node | 8.4 / 33 |

With segments written beforehand, the first two changes took 10,000/s from 14.0 / 28 to 8.6 / 20, and the closed loop from
15,500 to 22,000/s. In a burst of 5,000 resumes without `--ha`, p99 was 50, 31, 28 and 34 ms before, and 23, 26, 28 and 25 with
them and the probe below.

| Rejected | Result |
|---|---|
| 16 batches in flight whatever their size | On a busy machine, the closed loop fell to 12,800/s, against 18,100 to 22,200. The primary used 450 µs for each request at 10,000/s, against 310 to 380. |
| Eight extra batches, in steps of 4 kB | Equal at 10,000/s. At 17,000/s, p99 was 75 and 107 ms, against 44 with 14 in steps of 2 kB. |
| Extra batches for grants | 0.35 ms less for a grant in a burst, and no gain for clients |
| Two threads in the ledger node | 8.1 / 15.4 against 8.6 / 15.4. It would bound a node that serves a fleet. |
| Less WAL | Of 2.0 kB, 1.45 are the three rows and 0.35 their index entries. Locks, confirmations and freezing are 0.15 together. |

An idle lookup cost the server 0.31 ms as a procedure call, and costs 0.10 as a plain query. So a query now probes for any
stored key, and only a batch with one calls the procedure. A replay pays for both.

| Idle cold request, p50 in three rounds | ms |
|---|---|
| Before | 5.6, 6.0, 6.0 |
| The most recently idle connection | 5.8, 5.4, 5.9 |
| **And the probe** | 5.4, 5.2, 5.4 |
| Later rounds with 8 threads in the lease and ledger nodes; with 1 (not adopted, as above) | 6.0, 5.7, 4.9, 4.8; 5.3, 4.6, 5.0, 4.4 |

## Sparse segments

With that pipeline, the stall for each new segment remained. The table has p99 in ms, in new clusters:

| New segments | 10,000/s | 11,500/s | 13,500/s | 16,000/s |
|---|---|---|---|---|
| 2 MiB of zeros | 33, 36, 24, 41 | | | 29 |
| 1 MiB of zeros | 20, 20, 18, 15 | 30, 23, 22 | 54, 43, 22, 42, 27, 52 | 23, 102, 95, 91 |
| 2 MiB, sparse (`wal_init_zero = off`) | 18, 26, 22, 15, 21 | | | 25 |
| **16 MiB, sparse** | 24, and 19 over 70 s | 24, 20, 19 | 23, 23, 18, 25, 25, 23 | 25, 67, 40, 32 |
| Allocated beforehand with `fallocate`; written beforehand | 14; 13 | | | Written: 29 |

I had chosen 1 MiB of zeros after its first four trials, which were short and early in a cluster's life. Longer runs
refuted it. Sparse segments had been rejected twice, but only with four batches in flight, where a slower flush
lowers the capacity. Preparing segments gains about 5 ms more, but a member recycles none of its first 5 GB, and keeping
less WAL would turn short absences of a standby into full copies.

The cost is a block allocation in each flush, until the member recycles: about 1 ms of p50 at 10,000/s. This VM's ext4 has no
journal. With one the cost is higher, and was not measured again. A server without standbys keeps zero-filled segments of 2 MiB: it
recycles after 2 GB, and sparse ones did not change the burst's p99.

## What remains of the checkpoint's tail

At 10,000/s across the start of a checkpoint, p99 was 19 ms over 70 s. It was 48 and 61 ms in two of those seconds, and 32 at most in
the others. In another run, with sparse segments of 2 MiB, one second had 128 ms, and slow commits waited in `SyncRep` and
`WALWrite`. `pg_waldump` shows page images of two kinds after a checkpoint starts, which all three members write to the one disk:

| Images | Size |
|---|---|
| Each page of the key index, at its first insert | 23 MB |
| The pages of the last 2 s, which vacuum then freezes at once | 13 to 20 MB |

Slowing vacuum with `vacuum_cost_page_hit = 20` lowered the worst second from 80 ms to 46 and 41. But vacuum fell behind, so it wrote 90
to 100 MB of images, and p99 over 12 s stayed at 29 ms against 31. It was rejected.

## Both changes with the 2 GiB example

New clusters in turn, three of each. The later commit also has the scheduling changes for workers.

| | 75707f6 | f74cfda |
|---|---|---|
| `python3 -m bench warm-ha`: rate, and its p99 in ms | Not run | 11,626, 23.9; 11,798, 16.4; 14,294, 23.4 |
| p99 at 10,000/s | 30, 33 and 28 ms, over 10 s | 16.5 ms, in one run of 56 s across the start of a checkpoint |
| 512 closed-loop clients | 13,800, 13,900, 13,700/s | 20,500, 17,700, 21,500/s |

In the run across a checkpoint, the slowest request took 39 ms and no second had a p99 above 26 ms. The earlier commit's tail was half
of what it had been on other days, for a reason that is not known. The margin is small: trials at 10,700 and 10,900/s had 24 ms.

## The distance to 30,000/s

The closed loop reaches 22,000/s at about 0.8 ms of CPU for each request, with half of the CPU time idle. At that rate the one
virtual disk takes 240 MB/s for three members, and a request passes about 25 wakeups of 50 to 100 µs that each can wait for a
busy CPU. Even with segments written beforehand, p99 was 29 ms at 16,000/s. Members with disks of their own were not measured again.

## The Bloom index

In the service benchmark, commits stalled for up to 0.7 s in the first 10 s. The first range of the Bloom
index on entries had been summarized while empty, so it was left unsummarized. That was not enough: a run
on a large table had two stalls in a minute, with p99 at 267 and 471 ms, and 142 of 190 slow samples
waited in `BufferContent`. A contended table grows by many pages at once, and vacuum summarizes them too.

| Inserts into a summarized range | Filter | Time for each | WAL for each |
|---|---|---|---|
| 64 pages, with `pglz` | 7 KB, compressed again under the page lock | 172 µs | 6.8 kB |
| **4 pages** | 0.5 KB, which is never compressed | 7 µs | 0.7 kB |

The filters have the same bits for each page.
