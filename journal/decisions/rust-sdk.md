# The Rust SDK

## Problem

A clone inherits every generator of the initialized process. Rust keeps most of them in thread-local
storage of libraries that the SDK cannot name: each linked version of `rand` has its own. The fix also
sits on the resume path, where each system call, page fault and round trip is paid by every worker.

## Reaching hidden generators

| Option | Result |
|---|---|
| Call `reseed()` on each library | Needs a dependency on every version. `rand` 0.8 and `HashMap` have no such call. |
| `fork` after the restore | Reaches only `rand` 0.8, after up to 256 buffered bytes, and copies page tables. |
| Run the function on a new thread | **Chosen.** Covers all thread-local state, including that of libraries we have not heard of. |

Two libraries need more. `fastrand` seeds a new thread from the clock and the thread ID, so the SDK seeds
it. libc's generators are global. `srandom` was the first idea, but it takes 32 bits: among 100,000
workers about one pair would share its whole sequence. The SDK installs its own 124-byte state instead.

One thread is started and joined before the checkpoint. glibc keeps its stack and its heap arena, so a
worker's thread maps only Rust's 12 KiB signal stack (seen with `strace`).

## Stale handles and `fork`

Handles have no state. State is tagged with the generation and the PID, and is checked in each call.
The generation is read again afterwards, because the checkpoint can stop a thread inside a call.

- A wipe-on-fork page would detect `fork` without a system call, but a restore zeroes it too, and the
  two must be told apart. `getpid` is called 12 times for a request of the example.
- A forked child shares its parent's generation. Splitting the 32-bit nonce counter at each `fork` runs
  out after 32 forks, and a shared counter costs every worker a mapping. A child gets an error for IDs
  and nonces instead, and a kernel key for random bytes.
- Wrong first version: the first process to see a new generation became its owner. With the engine's
  `skip_reseed` fault the generation stays and the PID changes, so the worker looked like a child and
  failed instead of repeating. The runtime now claims the generation explicitly.
- Counters are not reset at a restore. The generation already separates workers, so they need no lock.

## Connections

The client is blocking `std` with `httparse`: a call is one write and one read. The invocation loop and
the ledger client share one pool, which after a restore holds only the connection that the host supplies.
A cold request of the example therefore opens no connection and makes three round trips:
`invocation/next`, the entries and the response. Sending the entries and the response together would save
one, but the response would then commit after refused entries, so that was not built.

After its first request, a worker of the example with a 64 MiB model has 240 kB of private memory and
64 kB of page tables, and has taken 101 page faults. The `init` template has 228 kB and 53 faults.
104,000 resumes of two images on three hosts repeated no value.

## Signing library of the example

First P-256 signature on a new thread of a forked process with a changed `/dev/sysgenid`. Three
alternating runs of 200 processes on a shared 32-core AMD EPYC machine; ranges are over the runs.

| Library | First, p50 | First, p99 | Page faults | Warm | Nonce |
|---|---|---|---|---|---|
| `ring` 0.17 (**chosen**) | 66–79 µs | 133–292 µs | 7 | 18–22 µs | Key, message and `getrandom` |
| `p256` 0.14 | 100–108 µs | 176–186 µs | 4 | 62–72 µs | RFC 6979 |
| `aws-lc-rs` 1.20 | 131–203 µs | 266–524 µs | 22 | 21–22 µs | A generator for each thread |

We expected milliseconds from AWS-LC. That cost, its jitter entropy source, arises only without
`/dev/sysgenid`.

## Load generator

Tokio's timers round up to a millisecond, which is a large part of a resume, so each schedule has its own
thread. Verifying signatures at 30,000 a second would take more than a core from the system under test,
so answers are checked after the run. Against a trivial server, with two runtime threads and other load
on the machine, the generator sustained 30,000 requests a second at 50 µs of CPU each, with a send delay
of 0.15 ms at p50 and 5.8 ms at p99.
