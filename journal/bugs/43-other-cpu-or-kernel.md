# An image could run wrongly on another CPU or kernel

Found by a model reviewer, by reading. `tests/system/host_compatibility.rs` shows each fault and its fix.

## The problem

A process asks about its host once and caches the answer. The image recorded 48 CPUID bits and nothing else, and the
builder was the host with the most memory. Reading glibc's and the kernel's sources suggested four faults. All four are real:

| Fault | Reproduction |
|---|---|
| glibc sizes the XSAVE area of its lazy symbol resolver at startup | With CPUID leaf 0xD answered as on a processor without AVX, a lazily bound call on the real one dies of SIGSEGV. |
| Bits such as `sse4a` were not recorded | `extrq` runs under `qemu-x86_64 -cpu EPYC-Rome`, and is an illegal instruction with `Icelake-Server`. |
| glibc 2.41 registers the rseq length of `AT_RSEQ_FEATURE_SIZE` | With that entry set to 40 in gdb, and a seccomp filter that accepts only 32 as Linux 6.2 does, `pthread_create` aborts with `rseq registration failed`. |
| Clocks calibrate against the time-stamp counter (TSC) | In an image backdated by 30 days, `CLOCK_MONOTONIC` has advanced 30 days and quanta none. |

No second processor model was available, so none of this ran on really different hardware.

## Decision: answer the questions during initialization

The host traces the function from `execve` to the checkpoint. It rewrites the auxiliary vector, turns on CPUID faulting
and emulates each CPUID: the largest XSAVE layout, and no invariant TSC. Workers are not traced, and their restore has no
new step. What that cannot make right is refused by name, at the build or by the host that loads the image.

| Library | How it chooses the TSC | Result |
|---|---|---|
| quanta 0.13 | CPUID's invariant TSC and `rdtscp` bits | Uses `clock_gettime` |
| fastant 0.1.11 | The invariant TSC bit, or `/sys` | Uses `clock_gettime` |
| minstant 0.1.7 | `/sys` only, which a sandbox lacks | Was never affected |
| Abseil | Unconditionally, but asks the kernel again when the counter leaves the window of its last sample | Was never affected, barring a coincidence of counters |

An emulated CPUID took 0.13 to 0.87 ms on a loaded virtual machine. Importing and using NumPy, gRPC, LightGBM and Arrow took
0.73, 0.86 and 0.69 s untraced (release build), and 0.66, 0.92 and 0.83 s traced (development build), in alternating runs.

A clock that a worker creates sees the real CPUID, and calibrates on its own host.

## Options that were rejected

| Option | Why not |
|---|---|
| Only refuse hosts with more vector state | A fleet of AVX2 and AVX-512 hosts would have no image that runs on both. It remains the fallback without CPUID faulting. |
| `LD_BIND_NOW` | It breaks libraries with unresolved symbols, and glibc uses the size for TLS descriptors too. |
| Patch glibc's cached size in the image | The field is private, and its offset differs between versions. |
| Register 32 bytes of rseq at the restore | The first guess. The restore succeeds, and the worker aborts at its first new thread, as reproduced above. |
| `PR_SET_TSC` in workers, with emulation | The vDSO's reads fault too, so each clock read becomes a system call. The setting survives `execve`, and the dynamic loader reads the counter, so child processes would need a tracer. |
| Refuse any function that executes `rdtsc`, or keeps a reading | The dynamic loader, Go's runtime and spin locks do so harmlessly. |
| Breakpoints on CPUID instructions, which need no processor support | They need a disassembler, and each dirties a page of code that the image would then store. |
| Hide the features that other hosts lack, so that any host can build for all | Code from `-march=native` asks nothing. It would pass the build and crash elsewhere, where it is now refused. |

## The refusal of calibrated clocks

Some code reads the counter without asking, and some builders lack CPUID faulting. The checkpoint searches each ELF file's
writable segments for a reading from the initialization within nine words of the counter's rate. That finds a hand-written
clock, and the test function with quanta and fastant. It accepted a Go program, and Python with NumPy, gRPC, ONNX Runtime, LightGBM,
Arrow and librdkafka. It does not search the heap: 0.4 and 2.5 are ordinary weights of a model, and 2 GB of random words
hold about one plausible reading. So a clock that asks nothing and keeps its calibration on the heap is still wrong.

## What went wrong in the tracer

- A CPUID fault is a forced SIGSEGV. In a thread that blocks it, the kernel unblocks it and removes the process's handler before
  the tracer sees it. The tracer saves the handler at each thread's start and puts it back. The first version sometimes saved the
  removed handler, when a thread started while another had faulted; the system test caught that. A handler that is installed
  after the last thread's start is not saved.
- A thread cannot be detached with faulting on, and only the thread itself can turn it off. The release therefore interrupts
  every thread, and timed waits continue as `restart_syscall`. The checkpoint gets their original numbers from the tracer.
- The release starts with a SIGSTOP, which cannot be blocked. A new thread could take it during an injected call, where the tracer
  discarded it, and the deploy failed after 60 s. A clone check test showed it once under load. With threads starting at that
  moment, 6 of 60 deploys hung before the fix and none of 200 after it.

Forty builds, four at a time on three cores, of a function whose threads start, exit and execute CPUID through the
checkpoint all succeeded. Thirty that died at a random moment each failed with their exit status and left no tracing thread.

## Cost

More instruction sets are recorded, so a fleet of mixed processors refuses more images, each by name. Images of format 1 keep the builder's own answers.
