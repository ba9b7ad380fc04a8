# Ordinary library state broke in a restore

Found by a model tester who deployed ordinary Python functions, and by the model tester for clones.

| Symptom | Cause | Test |
|---|---|---|
| Every task of a background asyncio loop died, with an empty log | CPython up to 3.11 stores the PID with a thread's running loop | `python_state.rs` |
| `multiprocessing.Pool`: `FileNotFoundError` | No `/dev/shm` | `python_state.rs` |
| A hook timeout named no hook | The host did not know of hooks | `python_sdk.rs`, `rust_sdk.rs` |
| `SIGALRM` stopped interrupting the main thread | The kernel prefers the group's leader, which was an idle thread | `restored_state.rs` |
| Initialization took 115 s or timed out | Thread pools had a thread for each CPU of the host, and one core's quota | `cpu_count.rs` |

## Signals

The main thread is now the leader, also under musl 1.2, whose thread descriptor the restore updates (`fork_equivalence.rs`). A host that does not know that field of the image keeps the ID, as before.

The main thread is not the leader if it holds a lock that records its ID (`worker_known_issues.rs`), or under Go. Go's runtime handles a signal on any thread, so only C code inside a Go program can notice.
Forwarding from the idle leader would not help: it would hand a signal that the main thread blocks to that thread, and never to the one that waits for it.

## Event loops

| Option | Result |
|---|---|
| An after-restore hook that calls `_set_running_loop` through `call_soon_threadsafe` | Not built. Under `awslambdaric` all threads start together, and the loop's expired timers run before any hook. |
| Block each loop in a callback before the checkpoint | Not built. It waits forever for a loop whose current callback blocks. |
| Rewrite the field with `ctypes` while the threads are held | Not built. Only our SDK holds threads. |
| **The checkpoint finds the field, and the restore writes the PID** | Chosen. It needs no runtime's cooperation and has no race. |

An object matches if its type is named `_RunningLoopHolder`, its reference count is 1 and it holds the
image's PID. Python 3.12 has no such object. Its at-fork handler would drop the main thread's loop and
the signal wakeup descriptor, so a resume must not run that one.

Checked by hand with CPython 3.9, 3.11 (shared, and Debian's static build) and 3.13.

## `/dev/shm`

A symbolic link to `/tmp` would be free, but a copy of `/tmp/model` to `/dev/shm/model` would then be a copy onto itself.
Two bind mounts of one tmpfs would add mounts to every generation that touches `/tmp`. A second tmpfs
costs 32 µs for each slot and two system calls between workers, and is replaced only if it was touched.

`sem_open` maps a temporary file, links it and unlinks the first name, so `/proc` shows a deleted file that
still has a name. The checkpoint now identifies files by inode.

A warm-up call that uses `shared_memory` or `spawn` leaves the resource tracker running, and the
checkpoint refused that child. Both runtimes now kill it first. An orderly exit would unlink the objects.

## Hook names

| Option | Result |
|---|---|
| A call before each hook | Not built. Each hook would wait for the host, which is busiest during a burst. |
| A corked write, which the kernel sends after 200 ms | Not built. It names the wrong hook within 200 ms of the timeout. |
| The host reads the name from the worker's memory | Not built. It is free, but a runtime with a moving collector has no address to give. |
| **A request without a response** | Chosen: 18 to 51 µs of the worker's CPU for each Python hook, and no request without hooks |

The host asks for these requests with a header, because an older one would answer them with 404.

## The CPU count

The same function with small tables, on 4 busy cores. Each deployment initializes twice.

| Option | Initialization | Remark |
|---|---|---|
| None | 11.3 and 18.1 s | |
| `OMP_NUM_THREADS=1` alone | 2.4 and 3.1 s | Variables reach only the libraries that we list, but also pools that start in a worker. |
| An affinity mask and a shortened `/proc/cpuinfo`, without that variable | 2.5 and 3.7 s | This reaches any library, but only during initialization. |
| No quota for initialization | Not built | The image would keep a thread for each CPU. |
| A false result for `sched_getaffinity` | Not built | The scheduler could still move the process, but the host would have to intercept the call. |

We use the variables and the mask, and round initialization's quota up to whole CPUs. The full function then initializes in 17.8 and 18.9 s.

It has these costs:

- Without cgroups, initialization could use all cores before. It now needs a higher `cpu_millicores` for that.
- A bound process cannot leave a busy CPU. A host picks the CPUs with the fewest of its own processes, but does not know those of other hosts on the machine.
- A library that saves its mask during initialization and applies it later would put all workers on the same CPUs. LLVM's OpenMP
  is expected to, hence `KMP_AFFINITY=disabled`. That was not tested.
