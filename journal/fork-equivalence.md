# A resume that is as distinct as a fork

## Problem

Libraries defend themselves against `fork` in two ways, and a resume defeated both. Every worker was PID 1, so a
Sonyflake generator with the PID as its machine ID gave 463 distinct IDs in 1,000 payments. No at-fork handler ran, so
`uuid_utils` gave 1 distinct UUID in 50. Both now give 48 in 48 with eight concurrent clients.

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

- Child handlers alone would unlock what was never locked, so the checkpoint runs the prepare handlers. Other threads run
  meanwhile, because OpenBLAS's joins its pool.
- A pool that resets its condition variable breaks if the old waiters continue. The restore compares each waiter count after the
  handlers, and leaves those threads stopped.
- libuv resets its pool lazily, after that comparison, and gRPC closes its listeners. Skipping every library that has a thread would also
  skip an executable's reseeding, so these two are skipped by name.
- Workers on glibc 2.28 crashed: before 2.34, freeing the other threads' stacks is itself an at-fork handler.

A wrong guess: every Python worker died with `SIGSEGV`, and gRPC's handler was blamed. The launcher had left the function's
address in the register of its second argument.

## Cost

CPU time of the launchers and their descendants for one cold request, in µs, with two clients on four cores. The released
build and this one alternated, on a machine with a load average above 100. This build has other changes too.

| Function | Before | After |
|---|---|---|
| A minimal C client, 600 requests a round | 1,417; 1,350; 1,417; 1,400 | 1,450; 1,583; 1,600; 1,500 |
| An empty Python handler, 300 a round | 6,367; 5,700; 4,567; 4,533 | 5,500; 4,633; 3,900; 4,367 |

A resume costs about 140 µs more, presumably for the second process and its reaping. Python's gain was not analyzed.
