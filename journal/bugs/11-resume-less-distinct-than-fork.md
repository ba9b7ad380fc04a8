# What was distinct after `fork` repeated after a resume

Found by a model tester who deployed ordinary ID libraries. Every worker was PID 1, so a Sonyflake generator with the PID as its
machine ID gave 463 distinct IDs in 1,000 payments. No at-fork handler ran, so `uuid_utils` gave 1 distinct UUID in 50.

Each worker now has its own PID. The checkpoint runs the prepare handlers, and each resume the child handlers.
`tests/system/fork_equivalence.rs` shows both, with a negative control for each mechanism. Images have checkpoint format 2. Those of
format 1 resume with a new PID but without handlers, and older hosts refuse format 2.

## The PID

The first process of a namespace is PID 1, so a worker with another PID needs a second process.

| Option | Verdict |
|---|---|
| PID 1 forks the worker | Copies the address space twice |
| PID 1 shares the launcher's memory, and forks the worker | One more task, which cannot fault in the working set |
| Workers share a namespace | Only a new namespace proves that the last worker's tasks are gone |
| **PID 1 creates the worker with `CLONE_VM`, and the image's main thread is its leader** | Chosen. PID 1 replaces the idle leader, so the task count stays. |

The host passes the PID in the generation page, which guests cannot write. It allocates below its own `pid_max`, although
a namespace on Linux 6.14 allows 4,194,304: Sonyflake ORs the PID into 16 bits, so a larger PID than the machine's
would repeat IDs that `fork` keeps distinct. `set_tid` does not move a namespace's counter, so PID 1 also writes `ns_last_pid`.
Setting it to the PID would give a worker's first child the PID of the next worker; hence the separate range.

PID 1 has none of the worker's descriptors. The outbound relay still asked it whether the worker was exiting, so under load a crash looked like an orderly end.

The host kills the worker and PID 1, through two pidfds. With PID 1's alone, the worker would run until PID 1 is scheduled.

## The main thread's ID

`CLONE_CHILD_SETTID` updates glibc's copy, as in `fork`. A lock that records its owner then cannot be unlocked; the test shows
that for all four kinds. Rewriting owners would corrupt data after one false match, so a match only makes the thread keep
its ID, at the cost of an idle leader. Images of format 1 take that path too.

The initializer was PID 2, and arrays of small integers look like a mutex with owner 2. `set_tid` in the launcher failed with `EPERM`,
because its PID namespace belongs to the host's user namespace. It starts 155 children that exit instead, once for each build.

## Finding the handlers

| Option | Verdict |
|---|---|
| Call the real `fork` in each worker | A second copy of the address space, and the threads are lost |
| Checkpoint inside `fork`, and return 0 from its `clone` | glibc then frees the other threads' stacks |
| Preload a library that interposes `__register_atfork` | Misses static executables and `RTLD_DEEPBIND`, and needs a build for each C library |
| Wrap `os.register_at_fork` in `sitecustomize` | Misses pinned root filesystems, and needs a hook in each Runtime API client |
| **Register a marker, and find the list that holds it** | Chosen: in libc's data by its shape, and in Python with `gc.get_referrers`. No SDK takes part. |

The cost is knowledge of five layouts. An unknown one fails the deployment, because the marker is not found. The tests cover glibc's array
and musl, and glibc 2.28 and CPython 3.14 were checked by hand. With glibc 2.17 the list is found, but `pthread_kill` uses a cached PID and fails.
The circular list of glibc's development branch was only read in source. A stripped static
executable allows no marker, and a musl node is too plain to recognize without one: a false match would call an arbitrary function.

## Handlers that assume that the threads are gone

- Child handlers alone would unlock what was never locked, so the checkpoint runs the prepare handlers. At first the other threads ran
  meanwhile, because OpenBLAS's joins its pool. A model tester showed that one then waits forever for a lock that the child handler replaces, in 10 of 10 workers.
  They now run only once a handler blocks, and a thread that reaches the lock then is still lost (`worker_known_issues.rs`). Keeping them stopped through a timed sleep was
  built and undone: a model tester's handler that polled for a flush timed out, so every worker held the unflushed records. Nothing says which thread the handler waits for, and a thread in a replaced lock looks like an idle one of a pool. Parent handlers would release such a lock, but also
  one that the child handler has released.
- A pool that resets its condition variable breaks if the old waiters continue. The restore compares each waiter count after the
  handlers, and leaves those threads stopped.
- libuv resets its pool lazily, after that comparison, and gRPC closes its listeners. Skipping every library that has a thread would also
  skip an executable's reseeding, so these two are skipped by name.
- jemalloc's child handler empties its lists of threads, so workers died of `SIGSEGV` once a thread of the image exited: 16 of 20 requests, as a model tester
  of this fix found. It is often linked statically, so its symbol or, without symbols, one of its messages identifies it. The Boehm collector is skipped for the same reason, untested.
- Workers on glibc 2.28 crashed: before 2.34, freeing the other threads' stacks is itself an at-fork handler.

A wrong guess: every Python worker died with `SIGSEGV`, and gRPC's handler was blamed. The launcher had left the function's
address in the register of its second argument.

## Thread-local generators

`uuid_utils` has a generator for each thread, and its child handler reseeds one. Since Python 3.12, `fork` discards the event loop, and
with it the default executor. A resume skips that handler to keep the loop.

| Option | Verdict |
|---|---|
| Run the child handlers on every thread | They would release their locks several times |
| Replace the threads of every `ThreadPoolExecutor` | Breaks pools whose threads own state, which work in the released version |
| **Replace each event loop's default executor, unless it has at most one thread** | Chosen: these are the threads that `fork` replaces |

## Python's frozen objects

`gc.get_referrers` omits frozen objects, and the SDK finds late generators among those that are not frozen. The search therefore
unfreezes, searches and freezes in one step, and then tracks the previously unfrozen objects again.

## Cost

A resume of a minimal C client took about 140 µs more CPU time (1,350 to 1,417 µs before, 1,450 to 1,600 after), in four alternating
rounds on a busy machine, presumably for the second process and its reaping. That build had other changes too.
