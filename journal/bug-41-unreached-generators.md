# Random output repeated where no probe reached

Found by a model reviewer of the promises, and confirmed by the model tester for clients. Only the SDKs reseeded, only on the handler's thread, and only
what a library lets them reach. The clone check sees nothing in a branch that no probe takes.

## Generators that a restore now overwrites

| Generator | How it is found |
|---|---|
| `rand`'s ChaCha generators, once used | A key whose buffer holds its own output. A false match is impossible, and no symbol is needed. |
| The same, unused | The shape of an empty buffer. Nothing proves that a stale copy's key is intact, so only its second half is replaced, where no allocator keeps a list. |
| `fastrand`'s thread-local word | Its symbol |
| libc's `random` | `initstate` returns the address of the state. |
| musl's `rand` | A marker seed, which is then searched. `srand` alone gives 32 of its 64 bits. |
| Python's, under a client that runs no SnapStart hook | The checkpoint calls the SDK's scan, and its reseeding runs as an at-fork handler. A pinned root filesystem without the SDK gets neither. |
| SQLite | `sqlite3_randomness(0)` runs with the at-fork handlers. |

Reseeding every ChaCha generator was the first idea. It would silently change a function that derives reproducible tokens from a constant or secret seed.
Tracing `getrandom` would miss a generator that is seeded from another one. So a generator is reseeded only if a second initialization seeds it otherwise.
That costs one more search of the image's memory for each build, a second initialization also without the clone check, and two system calls for each generator in a resume.

## Runtimes that are refused

Java, Go, Node and the others have no at-fork handler, and keep their generators where no search is safe. `deploy` recognizes each by a section or an exported function, and
refuses it unless the manifest has `reseeds_itself = true`. An allowlist is impossible, because a C or Rust program has no mark.

## What remains

- A generator whose state is a few plain words, such as `SmallRng` or the static bytes of `bson`, cannot be told from data. It repeats after `fork` too.
- `drand48` cannot be fixed: its output is its 48-bit state, so any two sequences are shifts of each other. Another multiplier would change `erand48`'s results.
- The SDKs call `srand` for a stripped static musl program, which reduces musl's `rand` to 32 bits again.

`tests/system/native_generators.rs` and `foreign_runtimes.rs` show the fixes. The first has a control in which all 22 generators repeat. `worker_known_issues.rs` shows one that still does.

**Also open.** The model tester for the fix showed that `set_word_pos`, or `set_stream` on a used generator, leaves a block counter that is no multiple of four, so
the search misses that generator. It also showed that a stored generator that serves as a shared key now differs between workers. No search can tell that use
from the other, so the changelog has an upgrade step.
