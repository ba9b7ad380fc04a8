# The Java runtime

## Problem

A JVM that `command` started had no JDK, ran no `org.crac` hooks, and gave one value of `DRBG`, `ThreadLocalRandom` and
`Math.random` in 50 clones. A cold request cost 7.8 times the CPU of the Python example.

## Finding generators

| Option | Result |
|---|---|
| A reflective walk from static fields and threads | Not built: it misses a generator that only a thread's stack refers to. |
| Instrumented constructors | Not built: the JDK's bytecode API differs between versions, and no other is available. |
| A JVMTI heap scan | Chosen. It is a library of 300 lines in Rust without `std`, so building it needs no JDK and loading it no particular libc. |

The runtime overwrites state fields. `setSeed` exists for few generators, and takes locks. Setting a DRBG's `reseedCounter` to -1
would use its standard reseeding, but a later `setSeed` resets that counter without adding entropy. A listed class that lacks a
listed field fails the deploy.

The host's thread gate would stop the JVM's own threads too, and leaves a window between the scan and the checkpoint. JVMTI
suspends only Java threads, and does so before the scan.

## Defaults

CPU of the host and its workers for one cold request of `examples/tokenize-java`, in ms. Three alternating rounds of 50 requests, on
JDK 17, with a development build, a 64 MiB model and an image backdated by 30 days. Workers were forked.

| Configuration | CPU |
|---|---|
| The Python example | 21.2, 17.9, 19.0 |
| Serial collector, C1 only, a tenth of the thresholds during initialization | 12.3, 13.5, 13.3 |
| With the usual thresholds | 17.0, 16.1, 15.7 |
| With C2 | 26.9, 28.0, 25.3 |
| With C2 and the usual thresholds | 22.5, 20.5, 21.6 |
| With one round of the runtime's own warm-up instead of 100 | 17.3, 15.3, 15.2 |
| Without the function's warm-up | 59.6, 55.5, 55.4 |
| With 8 malloc arenas and the usual trimming | 14.7, 13.1, 13.8 |
| G1, against 13.7, 13.8, 12.8 for Serial in a later run | 15.7, 14.7, 14.0 |
| G1 on JDK 25, where the handler takes 11 ms instead of 3; the cause was not examined | 26.3, 25.6, 26.0 |

- After 2,000 warm requests, C2 had not made the handler faster: 2.1 against 2.2 ms. Longer runs were not measured.
- **Serial was the first choice, and wrong.** Its full collection writes to every object. With a `HashMap` of 6 million entries in the
  image, every request that promoted 200 MiB was killed at `memory_mib`. G1 marks in a bitmap and concurrently. That worker then survived
  12 requests of 50 MiB, and one with a 2 GiB array peaked at 205 MiB. A worker that promotes faster than G1 marks is still killed.
- The heap's free space is proportional to its live data, which is shared, while garbage is private. The runtime therefore sets
  the free ratios for its last collection.
- HotSpot started a second C1 thread, which exited in every worker because its idle timer had expired. glibc then discarded its stack,
  a memory call that the host must serve. `CICompilerCount=1` saved 1.0 of 11.0 ms on the reference cluster.
- HikariCP replaced its ten connections in each worker of an old image. With one connection and no lifetime, `deploy` reported
  17 ms instead of 35, although retained address spaces arrived between those two runs.
- With `-XX:+PrintCompilation` and `-Xlog`, a worker of the example logs no compilation, class load, collection or safepoint.

The runtime does not run the probes as a warm-up. The handler's side effects, such as cached IDs, would become part of the image.

## The time-stamp counter

The first deploy was refused: HotSpot calibrates against the counter in its first collection, even if it never uses the result.
Only the flight recorder would. The checkpoint now accepts `libjvm.so`.

## Not tested in CI

Debian has neither `org.crac` nor `aws-lambda-java-core`, so the tests use stand-ins. In one run outside the test suite, `org.crac` 1.3.0, 1.4.0 and 1.5.0,
`RequestHandler` and `CustomPojoSerializer` worked when built from their sources, as did a pinned root filesystem. On JDK 25, the
generator, hook and JDBC tests passed, and a virtual thread's generators were reseeded. Maven builds and Spring were not run.

## Work that outlives a handler

With `[sql]`, the runtime compares threads and jobs before and after each handler.

| Problem | Rejected | Chosen |
|---|---|---|
| Finding executors | A heap scan misses those that a hook or handler creates. | The `Runnable` of each thread leads to its executor. |
| A thread that has just been handed a job still looks parked, and a cached pool's queue is always empty | The waiter lists of conditions and of `SynchronousQueue` differ between JDK versions. | A spurious wakeup, and then a wait until the thread's park count rises |
| A periodic job is absent from its queue while it runs | Comparing queue contents terminated an idle worker in the first test run. | The scheduler's sequence number tells when a job was created. |

The JSON writer first took any `Iterable` for an array. Jackson's `ObjectNode` is one, and would have committed without its names. Only a `Collection` is an array now.
