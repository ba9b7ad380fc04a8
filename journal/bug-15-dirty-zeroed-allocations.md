# Zeroed allocations held an earlier request's data

Found by the model tester for clones: under snmalloc, 18 of 20 committed amounts were wrong. Restored memory is a private mapping of the
image, so the filter denied `mremap` and `MADV_DONTNEED`. The guess that every allocator handles their failure was wrong: snmalloc ignores it, and V8 aborts.

Both calls now work. `tests/system/memory_calls.rs` runs seeded sequences of them in a worker and in a plain process, and compares the results.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Allow both calls | This is the negative control. Discarded and added pages hold the image's bytes, and `mremap` fails where a restore has split a mapping. |
| Restore into anonymous memory | Every resume would pay for the page tables. |
| `SECCOMP_RET_TRAP`, with a handler in the launcher's code | glibc discards a thread's stack with all signals blocked, and a blocked `SIGSYS` kills. `exec` keeps the filter and loses the handler. |
| Let the init process make the calls | A forked child does not share its address space. |
| A seccomp listener, and ptrace for the length of one call | Chosen. The thread runs `mmap` with its own privileges, and no task gains any. |

## Decisions

- **The filter compares addresses**, against at most 64 ranges. Other calls keep the kernel's cached verdict,
  and a resume has no new step. A slot costs one more descriptor, and its creation one more round trip.
- **A move copies.** Moving the mapping would be cheaper, but would take image pages out of the filter's
  ranges. `realloc` copied before too.
- **No bypass for injected calls.** A secret in an unused argument was the first idea. A guest could use it
  too. No injected call is one that the filter selects.
- **`maps`, not `smaps`.** The latter walks the page tables. The price is that replaced pages lose their advice and locks.
- **Signals wait once the host has the call** (Linux 5.19). Otherwise a fast timer could cancel it again and again.
- **Format 1 keeps the denial.** It stores a private mapping of a file in `/tmp` as anonymous memory, so a
  discard would silently zero the file's contents. Format 2 lists those mappings.

## Cost

Medians in three workers of a small Python image, with a test build on a machine with a load average of 290.

| Call | Time, µs |
|---|---|
| Discard a page of the image | 199 to 270 |
| The same page again, which the host only inspects | 151 to 170 |
| Discard a page that the worker mapped | 5.2 to 5.8 |
| Grow 1 MiB of the image to 3 MiB | 1,385 to 1,737 |
| The same for a mapping of the worker | 15 to 19 |

The round trip and reading `maps` are most of a discard. These figures precede the changes below.

## Other failures that a library can ignore

| Call | Outcome |
|---|---|
| `MADV_DONTNEED_LOCKED`, `MADV_REMOVE` | Both promise zeros. The first is now emulated too, and the second is allowed. |
| A discard that the host cannot serve | It failed with `EAGAIN`, which is the same bug again. It now kills the process. |
| `setsockopt` of buffer sizes, `mlockall`, `sched_setscheduler`, `MADV_COLD`, `PR_SET_VMA` | Hints. No result depends on them. |
| `membarrier`, `mincore`, `splice`, `memfd_create`, `io_uring`, `inotify` | The caller needs the result, or a registration's, to go on. |
| `sync`, `syncfs` | `/tmp` is memory. |

## Two faults of the fix

A model tester who checked it found both.

- `malloc_trim(0)` discards each free chunk. Each discard split a mapping and read `maps` from its start, so 500 chunks took 2.6 s and 1,500 timed out.
  The checkpoint now trims the heap, and the host lets the kernel discard pages that are zero in the image. Other calls use `PROCMAP_QUERY`.
  Writing zeros through `/proc/PID/mem` would split nothing, but would allocate the pages that the call should free.
- The kernel cancels a selected call with `EINTR` if a handler without `SA_RESTART` runs before the host has taken it, and snmalloc ignores that too.
  No flag prevents it. The checkpoint rewrites 16 bytes of glibc's `madvise` into a loop.

## What remains

A call that bypasses that function can still be interrupted: a raw system call, musl, or a stripped static program (`worker_known_issues.rs`).
Images of format 1 keep the denial. So does a host whose container runtime has the only seccomp listener, where killing would end every program that trims its heap.
