# A resume that keeps the address space

## Problem

Each worker was a fork of its slot's launcher, and faulted in, copied and freed the same pages: 316 faults for `examples/tokenize`, and 5,000 for
`examples/fraud-python`. For the latter, the kernel had four fifths of the worker's CPU time.

## Design

Workers run in the launcher's address space (`CLONE_VM`), and a reset follows each. `restore/reset/mod.rs` lists each kind of state and its undoing, and
`launcher_protection.rs` says why the launcher, which keeps its capabilities, takes nothing from a guest. Kernels before 6.11 still fork, and so do the workers from which `deploy` samples the working set.

Commit f6590a6 had this design without the fixes of release 0.2.0. These parts differ:

| Problem | f6590a6 | Now |
|---|---|---|
| The loader's file IDs were written once, in the launcher | A reset would discard them, and `dlopen` would return another library | The host reads the launcher's results, and each worker stores them again without a system call |
| A guest replaces a library's mapping with an equal one, whose open file holds a lock | Each `flock` waited for the host, which then replaced all mappings | The launcher opens files through the host's mount. `PROCMAP_QUERY` then names a guest's mapping differently, so no imitation is kept. |
| Hints such as `MADV_RANDOM` set flags that no query shows | They waited for the host too | The filter ignores them on retained mappings |
| The program break | `PR_SET_MM_MAP`, which the filter had to allow | `brk`, whose result is checked |
| `mlock` | A query, then all mappings were replaced | `munlockall` |

A call that waits for the host can fail with `EINTR`. Retention now adds no such call apart from the emulated ones.

| Finding changed mappings | Verdict |
|---|---|
| A seccomp notification for each `munmap`, `mprotect`, `brk` or fixed `mmap` near the image | Rejected on paper: glibc takes `EINTR` for a new program break, and a JVM would pay 0.2 ms for each call. |
| **`PROCMAP_QUERY` after the exit, and mapping again only what differs** | Chosen. It costs a guest nothing. |

## Gain

One release build with `CLONESAFE_RETAIN_MEMORY` off and on, two alternating runs, eight clients on four cores of a machine with a load average above 60.
CPU time of a cold request in ms. The models had 256 MiB and 1 GiB.

| Function | Worker | Launcher | Host | These three | All roles | Page faults | Empty slot |
|---|---|---|---|---|---|---|---|
| Python, forked | 28.6, 31.3 | 1.5, 1.5 | 4.4, 4.5 | 34.5, 37.3 | 50.7, 54.7 | 5,770 | |
| Python, retained | 7.2, 7.4 | 2.5, 2.8 | 7.3, 8.7 | 17.0, 19.0 | 28.2, 34.1 | 22 | 11 MiB |
| Rust, forked | 2.2, 2.3 | 0.4, 0.5 | 1.7, 1.8 | 4.3, 4.7 | 8.8, 9.8 | 297 | |
| Rust, retained | 0.5, 0.8 | 0.3, 0.4 | 1.4, 2.4 | 2.2, 3.7 | 5.1, 8.5 | 1 | 0.2 MiB |

| Smaller change | Its own gain |
|---|---|
| Small extents map the data file, not a copy with 4 KiB pages | The Python scan fell from about 3.5 to 1.5 ms. It reads each page's descriptor, which took 440 ns in the copy and under 100 ns in files with huge pages. |
| CPython expands the seed of NumPy's `MT19937` | 342 to 90 µs with cold caches |
| The Rust SDK closes its idle connections before the checkpoint | Three connections fewer for each worker of the example. Not timed. |
| Without cgroups, the poller queries only shared mappings | It no longer formats 866 lines for a Python worker. Not timed. |

A wrong guess: that read-only libraries made the scan slow. Skipping them, with `RssAnon` as the proof, would have saved an estimated tenth of it.

## What remains

The Python reset takes about 6 ms on that machine: 1.5 for the scan, 1.1 for the queries of 866 mappings, 1.2 for copying 2,700 pages, and
the rest for further walks of the mappings. Of the worker's 6 ms, 1.5 preceded the handler before the change to NumPy, 1.4 is SQLAlchemy's first flush, and 3 is what a second call costs too.
Immortal objects were not tried, because the example ran on Python 3.11.

## Spare slots

A request holds its slot until its commit, so four slots for each core were too few, and a host created them only after it had reported the image as ready.
It now creates 16 for each core first, within a tenth of its memory. The images of a build get none.
In one run, bursts of 100 Python requests straight after the deploy had a `resume` p99 of 78, 42 and 44 ms, and created no slot. The client's p99 was 374, 155 and 196 ms.
PostgreSQL used a third more CPU time in the first, probably to start backends.

## What it costs

- Small extents were copied into the launcher, and now map the image, so that a discard restores them. Their `mremap` and `madvise` are therefore emulated too.
- Clean pages stay mapped, so fault counts tell a worker which pages earlier ones have read. `CLONESAFE_RETAIN_MEMORY=off` removes that.
- A guest that moves a library's mapping away, gives it a hint and moves it back leaves that hint to its successors. It changes no call's result.
- An out-of-memory kill ends the launcher too. Such a slot was already removed.

## Tests

`tests/system/memory_reset.rs` compares every page, mapping and flag of a slot's later workers with its first one's. Run on the fork design, it showed that
a worker could read its predecessor's leftovers in the launcher's variables. They are now cleared.
Swap, KSM and kernels other than 7.3 were not run.
