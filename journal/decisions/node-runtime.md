# The Node runtime

## Problem

As a plain `command`, Node gave one value of `Math.random` and `crypto.randomUUID` in 50 clones. V8 also
carries pending work into the image, which every worker then repeats.

## Reseeding

| State | Rejected | Chosen |
|---|---|---|
| `Math.random` | Calling `MathRandom::ResetContext`: its signature differs between Node 20 and 22, it needs each context's address and its isolate's thread, and the isolate's own generator supplies the next seed | A replacement in each context, installed before the function loads |
| `randomUUID`, `randomInt` | `disableEntropyCache` does not exist for `randomInt`. Draining at the restore costs every worker 1,152 calls. | Draining on first use |
| Libraries' byte pools | Refilling every random array would change keys. Recognizing the caller by its path fails in bundled code. | Refilling by size, if the content is unchanged |
| Libraries' strings and closures | Refusing the package: `uid` and `hexoid` are dependencies of frameworks | One inserted line in the bundled source |
| Worker threads | A message could arrive after an overdue timer | A shared flag, read by an `async_hooks` hook, after `Atomics.wait` and in each generator |

The wrong guess was that refilling pools covers the popular libraries. `nanoid` 6 keeps its pool as a string,
`uuid.v1` copies its node field, and `uuidv7` has a pool of only 32 bytes. In a function with 24 packages, among them Express, Mongoose, Knex,
sharp, bcrypt and node-forge, only Faker, `xid-js` and `uniqid` remain frozen. That trial also found that
`os.networkInterfaces` throws without netlink. Node caches `process.pid`, so the runtime reads it from the generation page.

## V8's defaults

The figures are `deploy`'s report for `examples/tokenize-node` with a 64 MiB model on Node 20, and the `handler` phase of 40 to 100
cold requests. They come from a debug build that forks each worker, on three cores of a machine with a load average above 100.
Page faults are steady, but CPU times vary by 30%.

| Variant | Page faults | Private KiB | CPU, ms | `handler` p50, ms |
|---|---|---|---|---|
| Node's defaults, and a full collection before the checkpoint | 768 | 3,200 | 11.6 | 3.4 |
| Only `--v8-pool-size=1` | 601 | 2,488 | 9.9 | 2.8 |
| Only `--single-threaded` | 563 | 2,376 | 7.7 | 7.2 |
| Both, without the memory reducer and bytecode flushing | 549 | 2,280 | 10.0 | 8.4 |
| That with `--no-lazy-feedback-allocation` | 533 | 2,332 | 10.3 | 8.3 |
| That with `--always-sparkplug` | 559 | 2,320 | 10.3 | 8.6 |
| That with `--max-semi-space-size=1` | 547 | 2,280 | 8.5 | 7.3 |
| That with `--no-opt` | 522 | 2,276 | 7.1 | 2.3 |
| Chosen: `--single-threaded-gc` instead, and a completed sweep | 559 | 2,312 | 8.1 | 2.3 |
| Chosen, with a 2 GiB model | 781 | 2,344 | 8.7 | 4.2 |
| `examples/tokenize-python` | 1,314 | 4,004 | 14.7 | |

`--no-opt` removed 6 ms, and a trace showed TurboFan running in the worker, so the compiler was the first suspect. Deferring it left the 6 ms.
A profile then showed the sweeper: the collection leaves its sweep pending, and a deoptimization completes it. `v8.getHeapCodeStatistics` does that
before the checkpoint. `--retain-maps-for-n-gc` changed nothing.

A profile of 100 cold requests then still had 20% of the worker's samples in lazy compilation: 388 to 436 of about 1,975. `--no-lazy` halved that, and a warm-up of the
runtime's calls with bodies left 2 to 6 of 1,343 to 1,663. An Express handler without any warm-up went from 28.8 to 18.1 ms of CPU with `--no-lazy` alone.

With a million small objects in an image that is 30 days old:

| Measure | Chosen | Without the mechanism |
|---|---|---|
| `--no-memory-reducer`: `resume` p50 | 8.2 ms | 21.9 ms |
| The same: a handler that sleeps for 1.5 s | 34 faults, 2 ms of CPU | 4,040 faults, 277 to 349 ms |
| Deferred optimization: one resume on Node 20, and on 22 | 562 and 618 faults | 583 and 666 |
| Its price: `fib(35)` as the first request on Node 20, and on 22 | 146 to 185 ms, and 200 to 206 | 138 to 165, and 174 to 179 |
| The collection before the checkpoint: a first request that allocates 300,000 objects | 5,516 faults, 41 to 48 ms | 10,708 faults, 99 to 109 ms |

A warm worker with 150 MiB of live objects was killed at `memory_mib = 256` after about 15 such requests, before any full collection. With heap growth
limited to 100% it lasted 25, and with 50% 88. The limit is 50%, or a quarter of `memory_mib` if that is less. A worker still needs about twice its live objects.

`--no-flush-bytecode` and `--max-semi-space-size=16` matter only in a warm worker, and were not measured alone.

## Work that outlives a handler

`process.getActiveResourcesInfo` gives only counts by type, and `pg`'s idle timers change those in every request. A `destroy` hook would make V8 track each promise.
With `[sql]`, an `init` hook therefore records timers and cryptographic jobs, and Node lists handles and requests. Timers are counted by call site, so that
one which schedules itself again is not new. The hook is enabled during initialization, where its effect on optimized code is paid once.
