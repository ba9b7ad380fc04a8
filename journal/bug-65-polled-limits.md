# Without cgroups, a worker can exceed its memory limit

Found by a model reviewer, by reading. It is open. The poll reads each process's private pages, and the kernel's buffers of sockets and pipes are in no process.
`tests/system/worker_known_issues.rs` holds over 64 MiB in socket pairs under a limit of 32 MiB. The limit of 1,024 descriptors for a process and of 2,304 sockets bounds it.

A poll could charge each socket its largest possible buffer. That would kill ordinary functions with a few hundred idle connections, so it was not built.
[Guest isolation](guest-isolation.md) has the other options that failed. A host with cgroups counts these buffers.

The same review noted that the Rust SDK's `reseed_generators` was a safe function that needs stopped threads. It is now `unsafe`.
