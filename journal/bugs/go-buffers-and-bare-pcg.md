# Go's read buffers and bare PCG, and Java's identity hashes

**Go.** A program deployed although it had a time-seeded `rand.PCG` that only its handler passed to `rand.New`. Sources are found through interface values, and none existed yet.
The bytes that `Rand.Read` buffers were missed likewise, if the `Rand` had a custom source or was in no package-level variable.

| Option for the PCG | Result |
|---|---|
| Refuse each program that links it | Refuses a handler that seeds its own |
| Give its increment a random value in the code | Changes the sequences of constant seeds |
| Refuse each 16-byte object that differs between two initializations | Matches keys, and small allocations that share a block |
| First chosen, then removed: the variables that instructions next to its method table, its call or its inlined multiplier refer to | Needs no symbols. A PCG behind a heap object or a parameter stays 16 untyped bytes, and repeated. |
| Replace `Uint64` with code that reseeds a state which equals the image's | Needs a table of every 16 bytes that differ between initializations. Without one it changes a handler's `Seed(1, 2)`. |
| Accept a function that also creates a PCG | It can use a stored one too |
| Chosen: refuse the program if any function but a package initializer refers to the PCG's method, multiplier, method tables or type | Initializers have ended at the checkpoint, so a worker can reach a PCG only through an interface value of the image, and each of those is found. Generic dictionaries and `any` values are refused too. |

The price is the refusal of a correct `main` or handler that creates a PCG. `rand.NewChaCha8` replaces it in one line, and is found anywhere.

A buffer is found by the layout of `Rand` behind any interface of math/rand. That is no proof, so it is refused and never overwritten, and only if two initializations differ.

**Java.** Six runs of a plain OpenJDK 17 printed the same identity hash codes, on the main thread and on two new ones: 2060468723, 1725978345, 531557905 and 1550089733.
A worker is therefore as distinct as a new process, and nothing was changed.

**Tests.** `tests/system/runtimes/go.rs`.
