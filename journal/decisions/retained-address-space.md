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

## What it costs

- Small extents were copied into the launcher, and now map the image, so that a discard restores them. Their `mremap` and `madvise` are therefore emulated too.
- Clean pages stay mapped, so fault counts tell a worker which pages earlier ones have read. `CLONESAFE_RETAIN_MEMORY=off` removes that.
- A guest that moves a library's mapping away, gives it a hint and moves it back leaves that hint to its successors. It changes no call's result.
- An out-of-memory kill ends the launcher too. Such a slot was already removed.

## Tests

`tests/system/memory_reset.rs` compares every page, mapping and flag of a slot's later workers with its first one's. Run on the fork design, it showed that
a worker could read its predecessor's leftovers in the launcher's variables. They are now cleared.
Swap, KSM and kernels other than 7.3 were not run.
