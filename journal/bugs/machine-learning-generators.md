# Machine learning libraries drew one value in all workers

`torch.multinomial` gave one sample in 30 workers, in a branch that no probe reached. Each library below was then run for real.

| Library | What repeats in copies but not in new processes | Fix |
|---|---|---|
| PyTorch 2.13 | The default generator, and any generator after `seed()` | The restore overwrites the seed and all 624 words of each `at::CPUGeneratorImpl`, and clears its cached normal values |
| TensorFlow 2.21 | `New64`, the source of all seeds, and so also operations that a worker creates; each kernel's Philox state; `tf.random.Generator` | The restore overwrites the first two, and the SDK reseeds the last |
| Keras 3.16 | `SeedGenerator`, as in `Dropout` | The SDK |
| ONNX Runtime 1.32 | Each random operator; the global seed, for `Dropout` and new sessions | The restore, and `set_seed` from the SDK |
| Numba 0.68 | The generators of every thread but the one that runs the at-fork handlers | The restore overwrites them on all threads |
| XGBoost 3.2, LightGBM 4.7 | Nothing. With row and column sampling, DART and the scikit-learn classes, three new processes and two calls in each gave equal predictions. | None |

## Options

| Option | Verdict |
|---|---|
| `torch.manual_seed` | Uses 32 bits, so two of 80,000 workers probably collide. |
| `set_state` on the generators of the SDK's heap scan | A wrong guess: the garbage collector tracks no `torch.Generator`. |
| **Find C++ objects through their run-time type information** | Chosen for PyTorch and ONNX Runtime, whose wheel is stripped. It also covers programs in other languages. |
| Refuse every function with TensorFlow | Most only run inference, which is deterministic. |
| Clear TensorFlow's kernel cache, as `set_seed` does | Each worker would optimize every graph again, and sessions keep their kernels. Not built. |
| Reset the guard of `New64`'s static, as for Arrow | Leaves the kernels that exist. Not built. |
| **Run `New64`'s Mersenne Twister backward to its seeding** | Chosen. A Philox state with two consecutive outputs is proven, in any kernel class, and one with a constant seed never matches. |

The first version still gave `Dataset.shuffle` one order in 30 workers, because its generator buffers the seeds of the next iterator. That buffer is now overwritten too.

A PyTorch generator is reseeded whatever its seed, like NumPy's: a new `torch.Generator()` has a constant one, which nobody chose.

Numba needed the thread-local storage of a library. The loader stores the module ID at the library's `DTPMOD64` relocation, and it indexes each thread's table. That also finds `fastrand` in a library.

TensorFlow aborted during initialization, because it reads `/proc/self/cmdline` in a Python process. The sandbox now has that file.

PyTorch and TensorFlow take 1.4 GB each, so `tests/system/ml_libraries.rs` runs replicas of their layouts, beside the real ONNX Runtime and Numba.
`tests/functions/ml-libraries` also has the modules for the real two. With them, each row was distinct in 200 workers of PyTorch and in 30 of TensorFlow.

## What remains

An iterator of `tf.data` from initialization holds elements that are already shuffled, like any prefetched value. ONNX Runtime's global seed has no symbol, so only Python reseeds it.

## ONNX Runtime's 31 bits are a boundary

Each random operator holds a `std::default_random_engine` (`core/providers/cpu/generator/random.h`). In libstdc++ that is one cycle of 2^31 - 2 states.
Its seed is the low 32 bits of the system clock in nanoseconds (`core/framework/random_seed.cc`), plus the node's index. Version 1.32 was run in plain processes, without a sandbox:

- In three new processes, eight outputs of `RandomUniform` each followed `x = 16807 x mod (2^31 - 1)`. The seed recovered from them was the clock's value within 6 ms of the import's end.
- The seeds 12345, 12345 + 2^31 - 1 and 12345 + 2^32 gave one sequence.

So two of about 55,000 new processes share a sequence too. The restore draws the whole state from the kernel, and can do no better:

| Option | Verdict |
|---|---|
| Derive the state from the generation | Generations have 53 bits and are sparse, so they collide modulo 2^31 as well. Distinct states would still be offsets into one cycle, whose outputs overlap. |
| Replace the engine | It is inlined in a stripped library. |
| Refuse a model with a random operator | It would refuse sampling and dropout, which are as correct as on any server. |
