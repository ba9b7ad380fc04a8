# Without cgroups, a worker can exceed its memory limit

Found by a model reviewer, by reading. The poll read each process's private pages, and the kernel's buffers of sockets and pipes are in no process.
A worker held over 64 MiB in socket pairs under a limit of 32 MiB.

| Option | Verdict |
|---|---|
| Charge each socket its largest buffer | Kills ordinary functions with a few hundred idle connections |
| Copy each descriptor, and ask for its queue | A copy delays the guest's `close`, so its epoll could report an object that it has freed. |
| **List the namespace's queues with `sock_diag`** | Chosen, once a second for a worker with more than 32 sockets (`tests/system/socket_memory.rs`). It also counts the host's ends. |

Pipes have no such interface. The poll opens each one again through `/proc`, with the guest's access mode, and asks for its unread bytes: once a second, for a worker with more than 32 (`tests/system/pipe_memory.rs`).
That is another open file, so the guest's epoll is not affected. Every worker without cgroups now costs one more listing of its descriptors a second.

**Still open.** The first 32 pipes and the unused part of a pipe's pages do not count. A guest cannot create a named pipe. The kernel gives a user 64 MiB of pipe buffers, and then 8 KiB for each. Unaccepted Unix connections, datagrams whose sender has
closed, and the first 32 sockets are not counted either (`known_issue_unaccepted_connections_do_not_count_toward_the_polled_memory_limit`). `sock_diag` lists no unaccepted socket, so only the rejected flat charge would cover them. Without subordinate IDs, a guest can exceed its share of a [user's quotas](71-tests-that-share-a-user.md) between two polls.
[Guest isolation](../decisions/guest-isolation.md) has the other options that failed. A host with cgroups counts all of these buffers.

The same review noted that the Rust SDK's `reseed_generators` was a safe function that needs stopped threads. It is now `unsafe`.
