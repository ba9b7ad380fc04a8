# Go's runtime

## Problem

`math/rand` gave 5 values in 50 clones, one for each thread. Once an image was two minutes old, each worker began with a forced
collection: 170 ms of CPU and 29 MiB, against 1.8 MiB. Go has no at-fork handler and no call that reseeds.

## Options

| Option | Result |
|---|---|
| `GOGC=off` with `GOMEMLIMIT` | Disables the forced collection, but the limit would have to fit both initialization and a worker |
| Symbols such as `runtime.allm` | `-ldflags="-s -w"` is the usual build for Lambda, and the offsets in `runtime.m` change with each release |
| Overwriting every variable that holds two minutes | Changes the program's own timeouts |
| Walking the threads' structures, as in commit f6590a6 | Misses `rand.Seed(time.Now().UnixNano())` and each `rand.New`. Accepting Go would have let those repeat, where 0.2.0 refused them. |
| Chosen: a scan of the heap, and the function table | See below |

`moduledata` leads to the function table, which stripping keeps. The one operand of `gcTrigger.test` that holds two minutes is `forcegcperiod`.

A ChaCha8 state proves itself: its 256 bytes of output follow from its key. So it can be overwritten wherever it is. The second initialization tells which seeds are constant.

The other sources can hold any bytes. They are found through interface values whose method table names their type. Such a value can be garbage, and point to
memory that has been reused. Go's mark bits would tell, but their layout changes between releases. So only what a package-level variable refers to is overwritten, or a source of `rand.NewSource` whose [content proves it](../bugs/275-go-discarded-source.md). The rest is refused.

The first version missed two kinds, which repeated silently. It knew only the linker's table for `rand.Source`, so a source under `rand.Source64`, another interface or `any` was not found.
That table now only identifies the type. And the top-level `rand.Read` buffers up to six bytes in a `Rand` whose source has no state, which is now overwritten too.

The tests use Go 1.26, and the generators were also distinct with 1.22 and a position-independent build of 1.24. cgo was not tried.
A version outside 1.22 to 1.26 is refused: earlier ones have a 64-bit state that cannot be recognized.
