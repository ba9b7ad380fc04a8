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
- **Format 2 lists the private mappings of files in `/tmp`.** They are stored like anonymous memory, so a discard would silently zero the file's contents.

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
  No flag prevents it. The first remedy rewrote glibc's `madvise` into a loop, and missed musl and stripped programs.

## Interrupted calls

Only `KILL`, `TRAP`, `ERRNO` and `TRACE` are seccomp actions that no signal interrupts, and the host never learns of a cancelled call, so it cannot kill the caller afterwards.

| Option | Verdict |
|---|---|
| `SA_RESTART` on every handler | Python needs `EINTR` to run its handlers. |
| Kill a worker that discards from unknown code | Ends every such program, although most have no handler. |
| A tracer for each worker's life | Every signal and new thread would wait for the host. |
| **A trampoline for each `mov eax, 28` before a `syscall`, and for glibc's `syscall` function** | Chosen. It needs no symbol, and covers inline assembly. |

musl's `syscall` function is compiled from C, so its site is recognized by the load of the last argument, by instructions that only use the stack, and by the `mov rdi, rax` after the call.
Patching the `syscall` instruction itself would work with any compiler, but threads of the image are blocked in it.

Only `.text` is searched, because an executable segment can hold an embedded program as data. The trampoline keeps the flags, as `syscall` does.
It costs an image one more page and mapping, and a deploy one read of all code. `tests/system/interrupted_discards.rs` has six linkages, each with a control.

## Format 1

Its images denied both calls on all memory. A copy of a file is always one extent from the mapping's start, so every other mapping is anonymous, and now gets the
emulation. A mapping that is stored whole cannot be told from a deleted file: zeros would corrupt the one, and killing the worker would end images that serve today, so it keeps `ENOSYS`. So do
glibc's heaps, which need no zeros, and whose untrimmed chunks would make `malloc_trim` slow.

That left two cases for which no rule is right, because 0.1.0 stores a mapping of a deleted file and an allocator's arena as identical records. A conversion lacks that information,
and a rebuild lacks the build settings, which are not stored. Hosts therefore now refuse format 1. A gateway reads the manifest of a version that no host has loaded, so that requests and `status` name the cause.
A column in the catalog would be wrong during a rolling upgrade, in which a host of one release builds for a gateway of another.

## Code that the trampolines miss

Code that computes the call's number, or that a worker loads, could still be interrupted. The filter now traps a selected discard unless it comes from a trampoline, and a `SIGSYS` handler in the launcher's code page repeats it with all signals blocked.
So a discard completes or its process dies.

| Question | Options | Choice |
|---|---|---|
| Which callers skip the trap? | One stub at a fixed address needs a new checkpoint format, and leaves the images of 0.2.0 unfixed. | The host finds the trampolines in the image when it loads it. |
| A program with its own `SIGSYS` handler, such as Go | Its handler would return without the discard, every time. An error from `sigaction` aborts such runtimes. | The filter ignores the new action. A guest cannot install a filter, so it has no other use for the signal. |
| An executed program, which loses the handler | Notifying for its addresses would bring back `EINTR`. | `ADDR_COMPAT_LAYOUT` moves its mappings away from the image's. `malloc_trim` in an overlapping `brk` heap still killed it, so the filter allows calls from that layout's libraries. A static program's code cannot be told from the image's. |
| A host without a seccomp listener | It failed discards with `ENOSYS`, which is the original bug. | It refuses to start. |
