# What bounds the replicated burst

## Problem

With reserved ranges, retained address spaces and the lookup beside the resume, the burst was as slow as before. Commit f6590a6 had the same design, and was ten times faster.

## Each change

The 2 GiB example under `up --ha --hosts 4` on 32 cores, with `bench.remote`. The builds alternated, three times. Each row includes those above it.

| Build | Burst p99, ms | Idle p50, ms | Resumes/s | CPU at 2,000/s, ms |
|---|---|---|---|---|
| Before (an earlier series) | 1,005, 888, 871 | 15.4, 14.3, 14.2 | 3,637, 3,651, 3,884 | 8.9, 8.8, 9.1 |
| Lookup beside the resume | 703, 1,022, 701 | 10.8, 12.4, 10.6 | 3,698, 3,641, 3,777 | 8.7, 8.9, 8.8 |
| Reserved ranges | 712, 755, 902 | 9.6, 9.9, 9.7 | 3,957, 3,646, 3,873 | 8.2, 8.1, 8.6 |
| Retained address space, and two small cuts | 607, 726, 691 | 8.8, 8.1, 9.1 | 4,171, 4,199, 4,078 | 7.4, 7.5, 7.3 |
| f6590a6 | 112, 67, 46 | 6.1, 5.9, 5.5 | 6,998, 7,152, 7,183 | 6.1, 6.2, 6.0 |

The cuts were not timed alone. Parsing a response again for each unique field was in a function that took 9% of a ledger node's CPU time, and polling cgroups every 50 ms took 7% of a warm host's.

## Wrong guesses

One build had a switch for each option. Each figure is one run with a model of 256 or 512 MiB, and the unchanged build's p99 ranged from 425 to 648 ms.

| Guess | Option | Burst p99, ms |
|---|---|---|
| The CPU is exhausted, since 7.4 ms at 4,150/s are 31 cores | None: batches make a request cheaper at saturation, and the machine was 55% idle | |
| Small batches overload the primary | One commit and one lookup batch at a time | 508, 574 |
| The runtime has too many threads | Three; four with smaller batch limits | 802; 291 |
| The kernel packs the work onto a few CPUs | No affinity; bound renewal threads; other CPUs for each host; bound backends. Every CPU was equally idle. | 500; 455; 617; 389 |

A profile on an overloaded machine showed nothing, because the CPU was the limit there. Two comparisons of the code listed the cause among harmless differences.

## Cause

A rate that ignores the number of threads, on evenly idle CPUs, means a sleeping lock. Samples of `/proc/PID/task/*/stack` had the hosts' runtime threads in `kernfs_dop_revalidate`
more often than running. After each worker, the host opened its cgroup's `memory.oom_control`. That lookup takes the locks of sysfs and cgroupfs, which each new
network namespace and cgroup takes for writing, once for each of its files. So a shortage of slots started creations, those delayed the return of used slots, and the shortage grew.

| | Burst p99, ms | Resumes/s |
|---|---|---|
| Opened each time | 425 | 5,155 |
| Not read, which would blame a kill for memory on the next worker | 113 | 7,896 |
| **Kept open** (another series) | 52, 100 | 8,264, 7,186 |

After that, fewer concurrent batches had a p99 of 63 to 91 ms, but doubled the commit's median. Other CPUs for each host had 60 to 107, and bound renewal threads 152 to 168.
Steal differed more between those runs than the options did, so none was kept.

## CPU weights

With 2 GiB and [unbound gateway threads](../bugs/bound-gateway-threads.md), p99 was still 445, 418 and 919 ms, against 74, 141 and 575 ms for f6590a6.
In a scheduler trace of 0.7 s, the hosts' runtime threads ran for about 2 s, and waited for 9 s after preemptions. The kernel had autogroups, which give each session the weight of one thread.
All nodes of `up` shared one session, while each PostgreSQL backend calls `setsid`. One cluster on a shared machine, with a cgroup for each node and two or more bursts each:

| Weight of a node | Burst p99, ms |
|---|---|
| One thread for all nodes | 209, 322, 330 |
| **One thread each, as with `setsid`** | 63, 90, 151, 146 |
| 8 threads each | 114, 103, 129, 146 |
| 78 threads each, which starves the database | 347, 593 |

The history checker's nodes and recorder likewise shared a session with every other test. Once the nodes of `up` had their own, four of its runs failed on an overloaded machine. In one, the recorder sent 27 s late.
In another, a gateway answered after 8.1 s with no stall of the recorder. Each of its machines now has a session, which removes that starvation and does not fix a [starved gateway](../bugs/55-late-answers.md).

## Slot creation

The warm closed loop was a fifth slower than in 0.2.0, and only while workers were added. The hosts' creation threads then took 12 cores, four fifths of it in a spinlock below `proc_sys_compare`.
Every network namespace has its own entry for `/proc/sys/net/ipv4`, all in one hash chain. Three writes took 0.79 ms of CPU time without contention, and 0.20 ms through a new procfs.
The first closed loop of a new cluster went from 8,200 to 14,200 a second, in one run each. A host without root cannot mount a procfs, and keeps that cost.

## Threads and batches

Earlier results on threads and affinity were distorted by the weights. One build with switches, a model of 1 GiB and three runs. The last four rows had a cluster of their own.

| Lease, ledger, gateway and host threads | Other settings | Warm commits/s | Median burst p99 of six, ms |
|---|---|---|---|
| 8, 8, 8, 8 | Bound while parked | 15,387, 14,818, 15,357 | 91 |
| 8, 8, 8, 8 | | 14,864, 17,555, 15,996 | 80 |
| 1, 1, 2, 8 | | 17,470, 16,705, 16,795 | 80 |
| 1, 2, 3, 8 | One ledger node for all callers, as in the rows below | 18,318, 19,465, 17,050 | 68 |
| 1, 2, 3, 3 | | 19,801, 19,578, 17,647 | 61 |
| 1, 2, 3, 3 | Bound while parked | 21,127, 19,623, 19,838 | 60 |
| 1, 2, 3, 3 | Extra commit batches in steps of 16 kB instead of 2; two lookup batches | 21,840, 22,007, 21,465 | 61 |
| 1, 2, 3, 3 | The same, and two commit batches instead of four | 21,218, 20,330, 20,877 | 55 |

Binding gains little, and can stall a node, so it is removed. `up` now gives 2, 2, 4 and 3 threads in this layout, and the step is 16 kB, which adds about 2 ms to a loaded commit.
A node on its own machine keeps eight threads, and callers still spread over the ledger nodes, because one would bound a fleet.
A guest's response can also ask for the next invocation, which saves one of three calls. That was not timed alone.

The result had a p99 of 110, 59 and 78 ms, against 77, 128 and 66 ms for f6590a6 and 927, 893 and 921 ms for 0.2.0. Both of those still run all nodes in one session.
The weights concern only `up`, so separate machines gain nothing from that change.

## What remains

- A cold request of the Python example took about 27 ms on a shared machine: 11 in Python, 8.5 in the reset and 5 in the primary. The reset scans page tables for 2.1 ms, queries mappings for 1.7 and copies for 1.9.
- A cold request costs 3.2 to 3.5 ms at saturation, so 32 cores allow 9,000 to 10,000 a second. The host and its worker take half of that.
- A warm request costs about 2 ms with the load generator, of which the three members take 0.5, the host 0.6, the gateway 0.2 and the ledger node 0.1. The profiles are flat:
  wakeups are the largest entry, with about 14% of each node. Twice the rate needs fewer messages for each request. Streams in place of unary calls saved at most 7%.
- The commit is half of an idle request. It passes through a ledger node, and waits for a marker's sync, neither of which f6590a6 had.
