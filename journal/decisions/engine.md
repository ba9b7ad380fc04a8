# The checkpoint and restore engine

## Problem

A resume should cost a few milliseconds and a burst should reach 5,000 a second, for a multithreaded
process with a 2 GiB image, as root or as an ordinary user. Earlier measurements of the kernel alone
ruled out the obvious designs: new mount and network namespaces for each worker stop at 1,450 a
second, a new seccomp filter costs 0.8 ms, and a private copy of the memory costs over a second. So a
worker has to inherit nearly everything from a process that already sits in a sandbox.

## Who restores

Restoring code has to keep running while its whole address space is replaced.

| Option | Verdict |
|---|---|
| Fork the host, then unmap it | The host has hundreds of megabytes and many threads. Every fork would copy its page tables and stall its page faults. Not built. |
| A helper process from our own binary, with a position-independent restorer | Each fork copies and then unmaps about 40 mappings of the binary and libc, and takes the mapping locks of files that all helpers share. Not built. |
| A `no_std` restorer, compiled by a build script | Real control flow, but a second toolchain invocation, shared structure layouts and code that clippy never sees. Not built. |
| **An interpreter of system call lists** | 60 lines of assembly. All decisions stay in safe Rust in the host, and a failed step reports its own description. Chosen. |

The interpreter has seven kinds of step, no stack and no conditionals apart from "the child continues
there". That turned out to be enough for sandbox setup, `execve` of the initializer, and the restore,
so the initializer and the workers get the same sandbox from the same code.

There is one launcher for each slot, not one for each image. It is PID 1 of the slot's namespace, so
killing it kills the slot, and `PR_SET_PDEATHSIG` ties it to the host. Its children inherit the cgroup,
which matters because moving a process between cgroups waits for an RCU grace period.

## Decisions that came from reading the kernel

- **A user namespace for each slot, created after the mounts and the network.** The launcher then has
  no privilege over those, `RLIMIT_NPROC` counts per slot, and `clone3` may still choose thread IDs.
- **`chroot` as well as `pivot_root`.** seccomp cannot see the flags of `clone3`, which the restore
  needs. The kernel refuses `CLONE_NEWUSER` inside a chroot, which closes that gap.
- **`setpgid`, not `setsid`.** `kill(0, ...)` crosses PID namespaces, and without root a worker has the
  host's user. `setsid` would also give each slot its own scheduler group, with the weight of all the
  nodes together.
- **No real `/proc`.** It belongs to one PID namespace, so it would take a mount for each worker.
- **`mremap` and `MADV_DONTNEED` are denied.** Restored anonymous memory is a private file mapping.
  Growing it exposes other parts of the file or raises `SIGBUS`, and discarding it brings old bytes back
  where jemalloc expects zeros. Real anonymous memory would keep the semantics, at 4 MB of page tables
  for each worker. Allocators already handle a failure of both calls.
- **`/tmp` is replaced only if it was touched.** An unmount waits for an expedited RCU grace period.
  An empty tmpfs has so little state (inode count, mode, times) that "untouched" can be shown. Deleting
  files instead was rejected: a guest controls the depth of the tree.
- **Vector state is stored by component.** AMD and Intel place the AVX-512 components at different
  offsets of the XSAVE area.
- **The old vDSO is patched even on the same kernel.** One code path, which every test exercises.
- **Unix socket peers are found by sending a byte.** The process is killed afterwards anyway, and
  this needs no netlink socket inside the slot.

## Wrong guesses

- The design had a wake-up chain of host, leader, guest thread. Letting the guest's first thread set
  the hostname and wait on the generation page itself removed a hop and a socket.
- `clone` with `CLONE_VFORK` returns when `exec` releases the old memory, not when the new memory
  exists. The launcher now reports once before the host opens its memory.

## Threads that never all sleep at once

The checkpoint needed every thread asleep at the same moment. With 24 threads that compete for the GIL, that failed in one of
five suite runs, on an overloaded machine. With 56 it failed on an otherwise lightly loaded one.

Threads that block outside a futex now stay stopped between attempts, so the others drain. One deploy with 56 threads then
passed; no automated test has that many. Futex waiters are released, because another thread may hand them a lock. Holding starts
only after half of the allowed CPU time, because a thread that spins on a held one's progress could never block.
