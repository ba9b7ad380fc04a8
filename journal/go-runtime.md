# Go's runtime

## Problem

`math/rand` gave 5 values in 50 clones, one for each thread. Once an image was two minutes old, each worker began with a forced
collection: 170 ms of CPU and 29 MiB, against 1.8 MiB. Go has no at-fork handler and no call that reseeds.

## Options

| Option | Result |
|---|---|
| `GOGC=off` with `GOMEMLIMIT` | Disables the forced collection, but the limit would have to fit both initialization and a worker |
| Symbols such as `runtime.allm` | `-ldflags="-s -w"` is the usual build for Lambda, and the offsets in `runtime.m` change with each release |
| Overwriting every ChaCha8 state in memory | Changes a `rand.ChaCha8` that the program seeded on purpose, and scans the whole heap |
| Overwriting every variable that holds two minutes | Changes the program's own timeouts |
| Chosen: find `moduledata`, and verify each structure | See below |

`moduledata` leads to the function table, which stripping keeps. The one operand of `gcTrigger.test` that holds two minutes is `forcegcperiod`.

A thread's `m` points to a goroutine that points back. Its generator is the state whose buffer is the ChaCha8 output of its own key.
The restore fills buffer and key with `getrandom`, and does the same for the generator that seeds new threads. Any content is a valid state, and every
thread is blocked in a system call, so none is inside the generator. A layout that fails these checks is left alone.

That costs one system call for each thread, and nothing in other images. It worked with Go 1.22, 1.24 and 1.26, stripped and position-independent. cgo was not tried.
Earlier versions have a 64-bit state that cannot be recognized, so `deploy` names them.
