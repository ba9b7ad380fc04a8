# The slow first burst

## Problem

The first burst of 5,000 usually had a client p99 of 35 to 65 ms, but twice it had 1,328 and 1,968 ms.
Neither run left a profile. The guess was the first touch of the virtual machine's memory.

## Each suspect, provoked

One newly booted 32-core VM, straight after a release build, one burst for each row, all but the second under
`perf record`. Steal is the time that the virtual CPUs waited for physical ones.

| Condition | Client p99, ms | Acknowledged/s | Steal, s | Slots before, after |
|---|---|---|---|---|
| First burst after the deploy | 209 | 4,298 | 2.6 | 258, 495 |
| Second burst | 583 | 3,418 | 4.8 | 495, 645 |
| 8 GB of memory held by another process, so that the burst gets other pages | 94 | 4,776 | 0.8 | 645, 645 |
| The same, straight after another deploy | 217 | 4,335 | 0.6 | 731, 928 |
| One spare slot | 127 | 4,846 | 0.1 | 2, 347 |
| The moment `deploy` returns, without warm traffic | 81 | 4,884 | 0.2 | 258, 359 |
| 4.5 GB of writeback on the database's disk | 933 | 2,737 | 0.2 | 359, 715 |

- **The burst ran at the machine's limit.** A closed loop reached 5,349 a second, and the burst asks for
  5,000 and 1,000 warm ones. Whatever time is lost stays in the queue until the burst ends. The *second*
  burst was slower than the first, so being first is not the cause.
- **Two things took that time away:** steal, and writeback, which stalled grants and commits for 300 ms.
- **The host made it worse.** Under saturation, killed workers exit late, and the pool created hundreds of
  slots in their place. Each called `pivot_root`, which visits every task under `tasklist_lock`. Every fork
  and exit waits for that lock: its write side had 680 to 770 samples in the slow profiled bursts, and
  under 220 in the burst that created no slot.
- **First touch is real, but was not the cause here.** An untouched page costs 10 to 100 µs against 2 µs, but
  a burst mostly reuses the pages of exited workers. Missing spare slots cost about 50 ms.

Which of these produced the two original figures is not known.

## Changes

| Change | Effect |
|---|---|
| [CPU affinity](cpu-affinity.md) | 12 to 30% more capacity |
| Slots copy their mounts from a template, so a host calls `pivot_root` once | Not timed alone |
| A request waits for a slot that is being recycled, for up to 100 ms, and does not order a new one | Not timed alone |
| The workers' cgroup weighs as much as 8 threads on 32 cores, not 1 | See below |
| `make demo` and `make bench` flush the build's dirty pages first | Removes a disturbance, and is no gain of the product. Other writes to the database's disk still stall commits. |

The two changes to slots did not remove the dependence on steal: with both, a first burst under 4.2 s of
steal had 308 ms. Slots still grow by 200 to 300 in a first burst, because the spare ones are replaced.

With all changes, the burst had a p99 of 54 ms with no steal, and of 333 and 334 ms with 3 to 4 s. Under 27 s of
steal and without spare slots it had 3,191 ms. **The capacity is still too close to the burst's rate to absorb steal.**

## A slow first second in the database

Later runs showed a warm p99 of 175 to 300 ms, always in the first 400 ms of a new cluster's load. Backends waited
in `BufferContent`, and a third of the profile was `pglz_compress` below `brininsert`. `CREATE INDEX` summarizes the
first range of the entries' Bloom index, so the first 3,000 entries each recompressed its filter. The index is
newer than the two original figures. The first second at 1,000 warm requests/s, on a busy machine:

| | Client p99, ms |
|---|---|
| Before, four clusters | 240 to 466 |
| `default_toast_compression = lz4` alone | 68 |
| Removing the first range's summary alone | 55 |

Both stay, because vacuum can also summarize a range whose pages are still empty.

## The weight of the workers

At a load average of 1,600, a test's restores all timed out for over a minute. All workers of a host share one
cgroup, and its default weight is that of one thread, so they got 1/1,600 of the machine. This probably
also explains the 68 s of refusals in [the earlier drift run](resume-speed.md).

| Weight, in threads | Burst p99, ms | Handler p99 in it | Closed loop, 256 clients |
|---|---|---|---|
| 1 | 46 | 20 | 6,431/s |
| 32 | 52 | 8 | 5,544/s |

A high weight takes the nodes' priority away, and they are on every request's path several times. Eight is
a compromise; its own runs (bursts of 133 to 209 ms against 159 to 531) had less steal than those they follow.

With eight, the `starvation` scenario acknowledged every request beside 256 busy processes. It was not run with one.
