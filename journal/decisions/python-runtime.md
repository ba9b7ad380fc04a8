# The Python runtime

## Problem

Python keeps generators in ordinary objects, so reseeding the global ones misses every `Random()` and
`default_rng()`. Python also writes to an object whenever it reads one, so any work in a worker
copies pages of the image. The cost of a resume is its page faults.

## What each choice saves

Measured on `examples/tokenize-python` (CPython 3.11, 64 MiB model), with `fork` in place of the
restore and a mock host. Faults are counted from the `restore/next` response to the first response,
and are the median of three runs. Each row changes one thing.

| Variant | Page faults | Private memory added |
|---|---|---|
| The runtime as it is | 765 | 2.2 MiB |
| Scan the heap for generators in the worker | 3,957 | 14.6 MiB |
| A full collection in the worker, without `gc.freeze` | 3,669 | 13.4 MiB |
| A full collection in the worker, with `gc.freeze` | 775 | 2.2 MiB |
| Without the example's warm-up hook | 1,078 | 3.3 MiB |
| One call of `http.client`'s header parser, already warm | 854 | 2.5 MiB |

A function that returns `{}` takes 128 faults. So the runtime scans once before the checkpoint, keeps
a list of reseeding calls, freezes the heap, and speaks HTTP over a plain socket. It also runs the list
once before the checkpoint, so a generator that cannot be reseeded fails the deploy.

## Reseeding in place

Replacing an object misses bound methods and aliases, so each is changed in place.

| Object | Rejected | Chosen |
|---|---|---|
| `random.Random` | `generator.seed(n)`: a subclass may override it to raise | The base class's `seed` |
| Bit generator | Calling `__init__` again replaces its lock (measured), while a `Generator` keeps the old one | Assign the `state` of a new instance: 7 µs to create for PCG64, 92 µs for MT19937 |
| `SeedSequence` | Nothing: `spawn` then repeats. Its attributes are read-only. | Call `__init__` again: 5 µs |
| `RandomState`'s cached normal value | `get_state` and `set_state`: 60 µs | Draw one value and discard it |
| `uuid1` | libuuid, whose state Python cannot reach | The pure-Python path, with a random node |
| libc `random` | `srandom`: 32-bit seeds probably collide within 77,000 workers | Overwrite all 31 words |

The scan tests `type(object)`. `isinstance` reads `__class__`, which would evaluate lazy proxies.

## No locks

The image's other threads stay stopped while the runtime reseeds, and one of them could hold any lock.
The SDK therefore uses only operations that the GIL makes atomic: `next` on `itertools.count`,
`list.pop` and one slice of the generation page. The generator is keyed BLAKE2b of a counter, with the
key read from the page on each call, so it has no state that could be stale.

The GIL is itself a lock. With 24 threads that wake every 4 ms, 29 of 36 deploys failed because a
clone hung before its hooks. Threads are stopped one at a time, so a thread could be signalled as the
GIL's next owner after its stop and still look blocked. In the clone it stays stopped, and glibc's
`pthread_cond_signal` can wait for such a waiter when the main thread releases the GIL. The checkpoint
now compares each waiter's futex word with the value it waits for, and tries again if they differ: 24
of 24 deploys passed. The alternative, holding the GIL across the checkpoint through `ctypes.PyDLL`,
was not tried, because any library call that releases the GIL during reseeding would defeat it.

## The example's model library

ONNX Runtime was the first choice. Its Linux wheels send telemetry by default, according to the
`Privacy.md` in version 1.32, which does not suit a payment example. XGBoost's CPU package needs SciPy
and so makes a larger bundle, but it is trained during initialization and needs no model file.
