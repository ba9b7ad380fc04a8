# `dlopen` returned another library, and SQLite in `/tmp` was read-only

Found by the model tester for clones. After a host's restart, 6 of 24 requests committed another plugin's fee. For libraries in `/tmp` it
took no fault at all.

## Cause

The dynamic loader stores `st_dev` and `st_ino` of each library, and `dlopen` returns a loaded library if the file that it opens has the same pair.
A restore gives files other inode numbers, on a tmpfs that can get the build's device number.

## The loader

| Option | Result |
|---|---|
| Keep inode numbers | Not enough. A library that was extracted, loaded and deleted leaves a number for the worker's next file, and the root shares one tmpfs with other images. |
| Clear the stored numbers | A library that is opened again through another path would be loaded twice, with two copies of its state. |
| Follow `_r_debug` | Misses stripped static programs, and needs a second walk for `dlmopen`. |
| **Find each record by its public fields, and update it** | Chosen |

A record starts with the library's load bias, and has the address of its dynamic section as the third word. The numbers are the first
matching pair after that. A slot updates the root's libraries once, and a worker only those in `/tmp` and `/dev/shm`. The device of a deleted file becomes 0.
The search reads the image's writable memory once for each build. Images of format 1 need a new deployment.

`tests/system/loaded_libraries.rs` forces the reuse: it gives one library's device and inode numbers to another in the host's cache. Its control gets the wrong fee.

## Other libraries

HDF5 and others also recognize an open file by its numbers, in structures that no search knows. So the image lists the numbers of every open or mapped file.
A host that loads it copies each other file that has one of them to a new inode (`root_files.rs` has the test), and a slot mounts `/tmp` and `/dev/shm` again
until their devices are none of those. That part has no test that forces it, because device numbers belong to the whole machine.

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

`tests/system/python_state.rs` covers SQLite, inode numbers and locks.
