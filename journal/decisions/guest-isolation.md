# What one guest can take from another

## Quotas for one user

All guests were one user to the kernel. One that held 1,024 descriptors in flight made `SCM_RIGHTS`
fail in all others. These are the kernel's other counts by user:

| Count | Finding | Change |
|---|---|---|
| Pipe pages | At 64 MiB of capacity, new pipes hold 8 KiB. A rootless host then failed to restore a pipe with more unread data. | A checkpoint refuses more than 8 KiB unread. |
| epoll watches | They count for the user who *created* the instance. The host created restored ones, so a guest could have exhausted root's quota, which the host's own event loop needs. | The worker creates them. |
| Pending signals, POSIX timers | Counted by user namespace, but also in each parent, so a user for each slot does not help | `RLIMIT_SIGPENDING` |
| Locked memory | `mlock` counts by process. `MSG_ZEROCOPY` counts by user. | seccomp denies `SO_ZEROCOPY`. |
| Reserved huge pages | One pool for the machine, outside `memory_mib` | seccomp denies `MAP_HUGETLB`. |
| inotify, message queues, keys | Already denied | |

| Option for descriptors in flight and watches | Verdict |
|---|---|
| **A user for each slot** | Chosen where the IDs exist. The ID is a constant plus the launcher's PID, so there is no allocator, and hosts on one machine cannot collide. A resume does no more work. |
| Resource limits | The kernel compares the user's count with the sender's `RLIMIT_NOFILE`. Whoever has the highest limit blocks all others. |
| Deny `sendmsg` | seccomp cannot see control messages, and Python's `asyncio` writes with `sendmsg`. |
| seccomp notifications for `sendmsg` | Another thread can change the message after the check, unless the host sends it itself. Not built. |
| The host keeps the count above 1,024, so that all guests fail alike | It would break the user's other programs. |
| **Subordinate IDs for a rootless host** | Chosen, [see below](#subordinate-ids). At first rejected because a new machine lacks `newuidmap`, but `make setup` and the package install it, and `adduser` allocates the range. |
| **Poll `fdinfo` and kill the holder** | Chosen where no IDs exist. The others can fail for a second, and descriptors inside a socket that is itself in flight are not seen. |

## Subordinate IDs

Only user IDs are mapped, since no quota counts by group. `newuidmap` has its privileges only outside the namespace
that it maps, so a shell that the host starts beforehand runs it. A range has 65,536 IDs, too few for the launcher's PID,
and all hosts of one user share it.

| How a slot gets its ID | Verdict |
|---|---|
| The launcher's PID modulo the range | With 1,000 slots and a large `pid_max`, some would share a user. |
| A block for each host | Limits both the hosts and each one's slots |
| An abstract socket for each ID | The threads that create slots cannot return to the host's network. |
| Exclusive byte locks on `/dev/null` | A guest can lock that inode too. |
| **Shared byte locks on `/etc`, kept if no other exists** | Chosen. No file is created, and a killed host releases them. Three system calls for each new slot, and none for a resume. |

The poll of epoll watches stays without cgroups, even with a user for each slot: a user's quota is 4% of the memory.

The case without a range cannot be made safe by construction. Watches are keyed by file and descriptor number, so
1,024 descriptors allow about 268 million, and `RLIMIT_NOFILE` is no bound. `optmem_max` does not stop descriptor passing,
because small control messages stay on the kernel's stack. So the poll remains there, and the host warns.

## Socket buffers

`tcp_mem` belongs to the whole machine, and one socket could buffer 36 MiB. cgroup v2 charges a socket to its creator,
so it misses the host's ends and every restored socket.

| Option | Verdict |
|---|---|
| `memory.kmem.tcp.limit_in_bytes` | Only for root with v1, and with the same gap |
| Poll `mem` in the slot's `sockstat` | A wrong guess: that field is the machine's in every namespace. Only socket counts are the namespace's. |
| `sock_diag` | Walks the machine's hash table for each slot, and misses closed sockets that still hold data |
| `RLIMIT_NOFILE` | Unaccepted and orphaned sockets need no descriptor. |
| Charge each socket its maximum against `memory_mib` | Would kill a worker for a few hundred idle connections |
| **Cap each socket, poll their number, and kill the largest holder when the machine nears its budget** | Chosen. The common case reads one file for each poll, and one for each worker and second. |

A round trip of 6 MiB between two processes on a busy machine, medians of 40:

| Cap | None | 128 KiB | 256 KiB | **512 KiB** | 1 MiB |
|---|---|---|---|---|---|
| ms | 6.0 | 10.2 | 8.6 | 6.5 | 7.1 |

Through the gateway, with a test build, requests alternating between clusters, and a load average above 70 on 32 cores.
Each figure is the median of a round, in ms:

| Measure | Without the bounds | With them |
|---|---|---|
| Echo of 6 MB, nine rounds | 135 to 202 | 141 to 215 |
| Its `handler` phase | 46 to 53 | 51 to 56 |
| `resume`, three rounds of 300 | 3.37, 2.37, 2.49 | 3.35, 2.46, 2.58 |

The `handler` phase is thus about 3 ms longer, which is 2% of the request and less than the spread between rounds.

The test found a race: a killed worker's connection closes before its exit is reported. For an idle worker the host
sometimes took that for an abandoned call, and never logged the limit.

## Sessions

With `sched_autogroup_enabled`, each session outside a CPU cgroup weighs as much as all nodes together, whatever its nice
value. Without cgroups, seccomp therefore denies `setsid`. Reporting success instead would make a later `killpg` miss.

## Shared anonymous memory without cgroups

An object keeps all of its pages while one page of it is mapped, and only root can read its size. A
rootless host remembered the largest mapping that a poll had seen, and missed a guest that unmapped
faster. Its test slept 100 ms before each `munmap`, and so did not show that.

| Option | Verdict |
|---|---|
| Deny such mappings | Breaks every `mmap.mmap(-1, n)` in Python |
| Charge a poll interval's page faults to each new object | Kills workers that merely reuse their heap |
| seccomp notifications, which carry the length | Exact, but needs a responder thread and a way to match lengths to inodes |
| **seccomp limits the length to 4 MiB, and each object counts as 4 MiB** | Chosen: an upper bound without state. Larger mappings fail, and small ones are overcharged. |

A shared mapping of `/dev/zero` creates the same object, and looks like a file to seccomp. Such a host
binds `/dev/full` there, which reads the same and cannot be mapped.

## Found by reading

- A host trusted every field of an image with a valid checksum. A compromised build host could name
  `../` in `/tmp`, a packet socket, or a mapping over the launcher's program.
- A checkpoint searched for the end of a mapped file page by page, so a guest that mapped terabytes of an
  empty file occupied a thread for hours.
- A request of 6 MB counted as one of the 500 events that a guest may cause in 100 ms.
- A worker's 128 waiting connections all stood in a destination's queue before another worker's first.
- The slot set `RLIMIT_CORE` to 0, which the kernel ignores when `core_pattern` is a pipe. It now keeps the host's 1.

## Open

Without cgroups, the buffers of pipes and sockets do not count toward `memory_mib`. The kill for the machine's socket
budget has run only with a simulated shortage, because a real one would disturb everything else on the machine.
