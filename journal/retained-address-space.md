# A resume that keeps the address space

## Problem

Each worker was a fork of its slot's launcher, and faulted in, copied and freed the same pages: 307 faults for the Rust example, 1,237
for the Python one and 3,401 for a LightGBM function with a 2 GiB heap. For the last, that was half of a busy host's CPU time.

## Design

Workers now run in the launcher's address space (`CLONE_VM`), and a reset follows each. The launcher keeps its capabilities, so:

- Its program is a shared mapping of a read-only descriptor, and all its mappings are sealed. A private file mapping would not do,
  because some kernels let `MADV_DONTNEED` revert a sealed one.
- While a guest lives, the launcher is in a `waitid` without a buffer. It then zeroes its one writable mapping before any read.
- A restored thread registers its rseq area only after it has dropped its capabilities, since the kernel takes a jump target from there.

| Finding changed mappings | Verdict |
|---|---|
| A seccomp notification for each `munmap`, `mprotect`, `brk` or fixed `mmap` near the image, then a new address space | The plan, rejected on paper. A signal can make a notified call fail with `EINTR`, which glibc takes for a new program break. A JVM would pay 0.2 ms for each call, for life. |
| **`PROCMAP_QUERY` after the exit, and mapping again only what differs** | Chosen. It costs about 1 µs for each mapping, and a guest nothing. Only rare calls with invisible effects are notified. |
| The comparison in the launcher's assembly | It would save a round trip. Not built, so that every decision stays in safe Rust. |

## Mistakes

| Mistake | Found by | Fix |
|---|---|---|
| The host erased a routine after its report, while the launcher still had to read its last step | One of eight first runs | The report is sent from permanent steps |
| A worker could read its predecessor's exit status in the launcher's variables | The test, which compares every page | The command loop clears that buffer |
| A mapping that looks equal was taken to be equal. A guest can replace an anonymous one, and later workers then lacked `MADV_WIPEONFORK`. | Review | Each reset maps anonymous memory again, and sets `MADV_DONTFORK` as in the image |
| The emulation of `mremap` wrote through `/proc/PID/mem`, which ignores seals, to an address that a guest could choose | Review | The host refuses a write to the reserved addresses |
| Each slot held four files of `/proc` open, and a host ran out of descriptors | A burst with ten SQL connections in each worker | Each reset opens them |

## Gain

One build, with `CLONESAFE_RETAIN_MEMORY` off and on. CPU time of the host, the launcher and the worker for one cold request, in ms, from one run each:

| Function | 4 cores of a busy machine | Faults | 32 cores | Its idle request, p50 | Memory of a ready slot, with page tables |
|---|---|---|---|---|---|
| Rust, 256 reads | 4.95 → 3.10 | 307 → 1 | | 5.2–7.0 → 4.6–5.1 (2,000 reads) | 0.2 MiB |
| Python | 18.4 → 8.4 | 1,237 → 2 | 11.4 → 5.7 | 11.3 → 7.5 | 3.1 MiB |
| LightGBM | 40.6 → 24.9 | 3,401 → 22 | 28.0 → 17.2 | 22.4 → 14.2 | 11.2 MiB |

LightGBM got one payload throughout, which understates its faults. On twenty machines, the burst of the fraud example went from a p99 of
942–1,204 ms to 167–260 ms, and that of the Python example from 146 to 79 ms.

A slot takes its faults when it is created, so a first burst finds them done. That is more than half of the CPU time of a creation, about
13 ms on average for these three. Ready slots beyond twice the spare ones drop their copy of the working set.

## Smaller changes

| Change | Cost before, from a profile |
|---|---|
| The Rust SDK closes its idle connections before the checkpoint, so a resume of the example creates one, not four | About 0.2 ms for the four |
| Without cgroups, the limit poller finds shared mappings with `PROCMAP_QUERY`, not in the text of `maps` | 4 to 17% of a busy host |
| The copy of the working set has huge pages | Page lookups were a fifth of the launcher's time |

None was timed alone. The Rust SDK keeps its new thread, which gives hooks and handlers fresh thread-local storage. Initializing on a
temporary thread would leave the main thread's unused, but `main` can seed a generator before it calls the SDK.

## Against the release

[Performance](../docs/evaluating/performance.md) has three alternating runs on 32 cores. They include every other
change since the release. For retention alone, three runs under up to 32 s of steal gave 3.9, 4.4 and 6.9 ms of the whole
machine's CPU time for a Rust request without it, and 4.0, 2.9 and 3.5 ms with it. The table above precedes the review's fixes.

The burst's [lost headroom](cold-request.md#what-remains) is back, but its cause was never isolated. One candidate is ruled out on
an otherwise idle machine: with no start allowed to wait uncounted for its grant, the first burst's p99 was 22, 17 and 15 ms, against 14, 27 and 13.

## What remains

- **The peak rate did not rise, although a request takes 30% less CPU time.** The machine is 55% busy at the peak, against 80%. The host's eight
  runtime threads limit it: on average 3.9 are running, and 3.4 wait in a run queue. With 16 threads in each node the rate was
  8,700–9,200/s against 7,000–8,100, and with four hosts 8,300–8,900. Threads still queued beside idle CPUs, on a kernel that packs
  wakeups. The default stays at eight, because bursts and idle latency were not measured with 16.
- **The scan.** `PAGEMAP_SCAN` reads the descriptor of every mapped page to tell a private one from the file's. With LightGBM's 24,000 it
  takes 5 ms on the busy machine, against 0.8 ms for the page tables alone. Huge mappings therefore get only the cheap scan.
  Soft-dirty bits would avoid the rest, but the test kernel lacks them. Comparing `RssAnon` would skip most scans, and was
  rejected because isolation would then rest on a counter. userfaultfd's write protection disables fault-around, and was not tried.
- **Many versions share the spare slots.** With five images and 64 spares, LightGBM's first burst had a `resume` p99 of 286 ms.
