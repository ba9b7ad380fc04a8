# Go's read buffers and bare PCG, and Java's identity hashes

**Go.** A program deployed although it had a time-seeded `rand.PCG` that only its handler passed to `rand.New`. Sources are found through interface values, and none existed yet.
The bytes that `Rand.Read` buffers were missed likewise, if the `Rand` had a custom source or was in no package-level variable.

| Option for the PCG | Result |
|---|---|
| Refuse each program that links it | Refuses a handler that seeds its own |
| Give its increment a random value in the code | Changes the sequences of constant seeds |
| Refuse each 16-byte object that differs between two initializations | Matches keys, and small allocations that share a block |
| Chosen: the variables that instructions next to its method table, its call or its inlined multiplier refer to | Needs no symbols. A PCG behind a heap object or a parameter stays 16 untyped bytes. |

A buffer is found by the layout of `Rand` behind any interface of math/rand. Neither finding is proof, so both refuse and never overwrite, and only if two initializations differ.

**Java.** Six runs of a plain OpenJDK 17 printed the same identity hash codes, on the main thread and on two new ones: 2060468723, 1725978345, 531557905 and 1550089733.
A worker is therefore as distinct as a new process, and nothing was changed.

**Test.** `pcg_outside_an_interface_and_buffer_of_an_unknown_rand_are_refused`.
