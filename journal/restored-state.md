# Library state that a restore broke

At 488863d five ordinary things failed in workers.

| Symptom | Cause |
|---|---|
| Every task of a background asyncio loop died, with an empty log | CPython up to 3.11 stores the PID with a thread's running loop |
| SQLite: "attempt to write a readonly database". WAL mode failed the deploy. | `/tmp` was refilled in directory order, so inode numbers changed. Locks were refused. |
| `multiprocessing.Pool`: `FileNotFoundError` | No `/dev/shm` |
| `get_secret` under `awslambdaric`: `ConnectionResetError` | The SDK tagged connections with the generation, which it read as 0 under another runtime |
| A hook timeout named no hook | The host did not know of hooks |

Times below are from a debug build on a machine with a load average of about 65. They give orders of magnitude.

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

## SQLite

The first guess was that equal inode numbers suffice. They make the error disappear, and leave a worse
fault. POSIX locks do not exclude two connections of one process, so SQLite does that itself, in a record keyed by
device and inode. Each tmpfs has another device number. A connection opened in the worker therefore
got a second record, and wrote while the image's connection held the write lock. The negative control
`keep_stored_values` shows it.

| Option | Result |
|---|---|
| Keep the device number | Impossible. The kernel allocates it for the whole machine, for overlayfs and FUSE too. |
| Replace `stat` with a preloaded library, or with SQLite's `xSetSystemCall` | Not built. It misses statically linked programs and copies of SQLite. |
| Answer `stat` from the host, through seccomp notifications | Not built. Each call would wake the host, which would resolve guests' paths. |
| **Find SQLite's record in memory, and update it** | Chosen: three system calls for each database in a resume |

The match has four values: the device, the inode, a pointer to those two, and the descriptor after that
pointer. It depends on the first fields of two private structures. A SQLite that reorders them would
match nothing, and the system test would fail with it.

Once databases worked, `SELECT random()` gave one value in 7 of 7 workers, as it does after `fork`. Each
worker now calls `sqlite3_randomness(0)` with its at-fork handlers. That needs the symbol, and it
initializes a SQLite that was linked but unused, after which most options of `sqlite3_config` fail.

Each search, for loops and for SQLite, added about 1.5 s for a 1 GiB image (three alternating runs: 0.1 to
3.4 s, and 0.3 to 1.7 s). The first runs only for a Python process with a socket pair or an epoll instance,
and the second only if a database or a writable file is open.

## Inode numbers

Other programs compare inode numbers too, so the restore keeps them. A tmpfs counts upward from 2:
entries are created in that order, and a deleted file's number is skipped with `O_TMPFILE`. A skip took 9 to
12 µs from Python, and each transaction with a rollback journal uses a number, so the restore skips at
most 256. SQLite does not depend on that limit.

## Locks

Closing any descriptor of a file releases the process's POSIX locks on it, and the restore closes its
staged descriptors last. It now closes them first if the image has locks. `flock` on the root filesystem
stays refused: all workers share those files, so one worker could make the next restore fail.

## `/dev/shm`

A symbolic link to `/tmp` would be free, but a copy of `/tmp/model` to `/dev/shm/model` would then be a copy onto itself.
Two bind mounts of one tmpfs would add mounts to every generation that touches `/tmp`. A second tmpfs
costs 32 µs for each slot and two system calls between workers, and is replaced only if it was touched.

`sem_open` maps a temporary file, links it and unlinks the first name, so `/proc` shows a deleted file that
still has a name. The checkpoint now identifies files by inode.

A warm-up call that uses `shared_memory` or `spawn` leaves the resource tracker running, and the
checkpoint refused that child. Both runtimes now kill it first. An orderly exit would unlink the objects.

## SDK calls

The Python SDK now tags connections and credentials with the PID too, as the Rust SDK did. In both, a
call of a background thread that the checkpoint interrupted failed in every worker. It is now repeated if the
tag has changed.

## Hook names

| Option | Result |
|---|---|
| A call before each hook | Not built. Each hook would wait for the host, which is busiest during a burst. |
| A corked write, which the kernel sends after 200 ms | Not built. It names the wrong hook within 200 ms of the timeout. |
| The host reads the name from the worker's memory | Not built. It is free, but a runtime with a moving collector has no address to give. |
| **A request without a response** | Chosen: 18 to 51 µs of the worker's CPU for each Python hook, and no request without hooks |

The host asks for these requests with a header, because an older one would answer them with 404.
