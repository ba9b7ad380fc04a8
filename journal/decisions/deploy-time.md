# The time of a deploy, and of a 6 MB request

## Problem

Deploying the 2 GiB example took 8.8 s: 2.4 s to initialize and checkpoint it twice, 5.1 s to store the
image, and 1.3 s for the rest. It was the slowest operation around the request path.

## Result

An idle 32-core machine, alternating runs. The old build was faster there than in the run above.

| | Before | After |
|---|---|---|
| Storing the image, s | 2.7, 3.4, 3.4 | 1.8, 1.8, 1.8 |
| The whole deploy, s | 5.8, 6.6, 6.5 | 5.7, 5.3, 5.1 |
| A 6 MB request, ms | 146, 146, 144 | 159, 146, 154 |
| Its replay, ms | 67, 71, 64 | 67, 53, 58 |

The second column includes the change to the checkpoint, which cost 0.3 to 0.9 s and was reverted afterwards.
The 6 MB request did not become faster.

## Roofline

| Step | Limit |
|---|---|
| Initialization | The example computes its model on one thread, in about 1.8 s |
| Checkpoint | Two copies of 2 GiB into new tmpfs pages, which can run in parallel |
| Hashing, TLS and encryption | Parallel, and about 1 s of CPU time each. The model is incompressible, so nothing is compressed. |
| Store | 1.6 to 1.9 GB/s for files of 2 MiB with `fsync`, a rename and a directory `fsync`, on 16 or 64 threads: 1.3 s |
| Traffic switch | 0.6 s, until every gateway's routes are new |

The store ran at 0.5 GB/s. Each new object cost three commits (renew, reserve and record) on the gateway's
three connections, and each commit's `fsync` waited behind the objects' own writes.

## Storing the image

Release builds on the development machine, with little other work. Each figure is one run.

| Build | Seconds |
|---|---|
| Before | 6.1 |
| The index's changes share commits, and a missing object costs none | 3.5 |
| And the three changes below (chosen) | 2.3, 2.4, 2.2 |
| Without the window that grows from 16 to 64 chunks | 2.6 |
| Without the longer segments: 2,526 MiB stored instead of 2,149 | 2.8 |
| Without the parallel search for anchors | 2.0 |

The last run shows no gain, within the noise of single runs. The search stays parallel because the
profile has 0.45 s for one pass over the file, during which nothing is sent.

- **One lock.** A batch locks many objects, so per-object locks could deadlock with a pin or a collection.
  All changes of the index now take the lock that those two already shared.
- **The window.** A constant of 64 is wrong for a slow link: 128 MiB take 10 s at 100 Mbit/s, and a call
  is hedged after 3 s. The window grows only while a chunk takes under 400 ms.
- **Segments.** Each anchor ends a short chunk, which the store pads. Segments of 32 MiB cost 3% where
  those of 4 MiB cost 24%. In return a moved mapping costs the next version about 32 MiB instead of 4, by
  arithmetic. Images up to 384 MiB keep their segments.

| Rejected | Why |
|---|---|
| `O_DIRECT` | 1.1 to 1.5 GB/s, with or without the directory `fsync` |
| Several objects in one file | Not built: the disk's rate is the limit, and the collector deletes single objects |
| Storing during the clone check | Not built: at most 0.4 s, and an image that fails the check would be stored |

## The checkpoint

Its profile was page allocation and spinning on the inode's lock, as that of the download had been
(`image-store.md`). So eight threads read the process's memory straight into mapped huge pages (a566776).
That was a wrong guess: on the idle machine, initialization took 3.0, 2.6 and 2.4 s against 2.1, 2.2 and
2.2 s. Other commits lay between the two builds, but none changes the copy. The change was reverted.

The profile came from a machine that returns free memory to its hypervisor, and gets it back at about
0.3 GB/s whatever the number of threads. The step takes 2 to 17 s there, and the lock is only where the
threads wait. With memory at hand the example's own computation is most of the step.

## A 6 MB request with a 6 MB response

The Python handler takes 35 to 50 ms, and the commit 65 to 110 ms. The profile is copies, and the page
faults of their new buffers. It also had `unlink`: PostgreSQL passed the response through a temporary file.

| Setting | Request, ms | Replay, ms |
|---|---|---|
| Before | 219, 209, 204, 200 | 111, 100, 103, 99 |
| `work_mem` above the largest response (chosen, at 32 MB) | 186 | 78 |
| PostgreSQL's `malloc` uses huge pages | 164 | 98 |
| PostgreSQL's `malloc` keeps up to 128 MB of freed memory | 203 | 72 |
| The same, with `work_mem` | 187 | 83 |
| mimalloc never purges | 207 | 117 |

Each figure is the median of one run. The `malloc` settings cost memory in each of up to 200 backends, and
cannot reach an existing server. Compression before the encryption would let a response's stored size
depend on its secrets.

### The roofline, and the replay

On this virtual machine, 6 MB take 0.4 ms to copy into mapped pages and 6.7 ms into new ones, 4.1 ms through a loopback
socket and 5.7 ms to write and sync. From the profile: 1.1 ms to hash, and 0.6 ms to encrypt or decrypt. Nothing compresses
the ciphertext, whose column is `EXTERNAL`.

| | Sockets | Hash and AES-GCM, with TLS | Storage | Sum | Measured, without the Python handler's 50 ms |
|---|---|---|---|---|---|
| Request | 8, 33 ms | 5 ms | 6 ms for the WAL, about 12 ms for 3,000 TOAST rows | 56 ms | 111 to 146 ms |
| Replay | 4, 16 ms | 3 ms | About 4 ms | 23 ms | 55 to 73 ms |

The largest remainder was PostgreSQL's copies into new pages: 26 ms of CPU time for a commit, and 27 ms for a replay. By a
reading of its source, a procedure's output array is copied about ten times on its way to the socket, and a query's
column three times. So the procedure now returns responses up to 4 KiB, and a query reads the others afterwards. The
opposite order would be wrong: after a failover, the procedure's replication wait proves nothing about an earlier read.

| Medians of 15, in alternating runs | Request, ms | Replay, ms |
|---|---|---|
| Before | 197, 168, 177 | 73, 55, 69 |
| After | 176, 163, 161 | 52, 44, 44 |

The request's code did not change, so its difference is noise. Its commit still passes the response in an array. One
`bytea` with offsets might save two copies, about 10 ms, but it changes the statement of every small commit. Not tried.

On a machine that ran nothing else, alternating with an earlier build (ebdd0f5), that replay took 37, 39 and 39 ms instead of 65, 56 and 62.
