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
| Python's, under a client that runs no SnapStart hook | The checkpoint calls the SDK's scan, and its reseeding runs as an at-fork handler. |
| Python's, without the SDK | The checkpoint executes the SDK's `_generators.py`, which it embeds. Each generator gets a flag, which a restore sets only if a second initialization had another state. |
| The statics of `bson`, `xid`, Polars and Arrow | Their symbols. Each gets back its value from the ELF file, so the library seeds it again. |
| SQLite | `sqlite3_randomness(0)` runs with the at-fork handlers. |

Reseeding every ChaCha generator was the first idea. It would silently change a function that derives reproducible tokens from a constant or secret seed.
Tracing `getrandom` would miss a generator that is seeded from another one. So a generator is reseeded only if a second initialization seeds it otherwise.
That costs one more search of the image's memory for each build, a second initialization also without the clone check, and two system calls for each generator in a resume.

## Runtimes that are refused

Java, Go, Node and the others have no at-fork handler, and keep their generators where no search is safe. `deploy` recognizes each by a section or an exported function, and
refuses it unless the manifest has `reseeds_itself = true`. An allowlist is impossible, because a C or Rust program has no mark.

## ChaCha generators that the first search missed

Model testers found two groups. `set_word_pos` and a late `set_stream` leave a counter that is no multiple of four. And `rand_chacha` 0.10, an unused `ThreadRng` 0.9 and a `ThreadRng` after
`reseed` had unknown layouts. The search now accepts any counter and stream next to an index. That makes more candidates, so each costs one read, and the last bytes of the
buffer's words rule out arrays of numbers before any ChaCha block is computed. The first version took every zero for an index, and needed 15 s more for 256 MiB of `f64` with 10% zeros. A zero now counts only with a small counter or after random words.

An emptied buffer holds output that the key no longer proves. Accepting any random bytes before the number 64 could overwrite a secret key, so a further mark is
required: ChaCha's constants, a `ReseedingRng`'s two equal lengths, or the key's output at an early position. A small counter was accepted too, until a model tester's table of keys lost that of record 64.
The zeros of a new `rand_chacha` 0.10 have that shape as well, and nothing proves them.

## States that nothing proves

A seek can leave a buffer of zeros, or the output of a position that the generator no longer stores. Inverting ChaCha would need that position, so no search can verify it.

| State | Outcome |
|---|---|
| An empty buffer next to the key of a generator that was found | Reseeded. It is a copy, usually a stale one on the stack. |
| Any other empty buffer next to a key that differs between initializations, as in a new generator of 0.10 | `deploy` refuses it, unless the manifest has `reseeds_itself` |
| Any of these in a process without Rust code | Left alone |

Overwriting only the exact 304 bytes of a new generator, with counter and stream 0, was built and undone: a model tester's record had those bytes too.
Requiring a mark of the crate failed: with LTO and without symbols, neither `rand_chacha` nor `rand_core` leaves a string. The first test was refused for generators that it had
seeked and dropped unused, whose stale bytes look alive. That false refusal remains, as does one for a table of keys in a Rust program.

## Python's `_random.Random`

The garbage collector does not track its own instances. `gc.get_referents` would copy every large container, and miss what only C code refers to. The checkpoint instead searches memory
for an object of that type, as it does for event loops. That costs a Python build one more pass over its memory. A child handler puts back the state of an exempt one.

The model tester for clients found two more gaps. An at-fork child handler, or a thread that it starts, drew from stored generators before the SDK had reseeded them. A function with such a handler is now
reseeded before it too, and so twice in each resume. And `random` repeated in a subinterpreter. Its at-fork handlers do not run either, so `deploy` refuses a process that has one.

## Stripped programs

The initial state of `random` in glibc and musl, that of musl's `drand48` and the code of musl's `rand` are in the file, and give each state's address. glibc's `drand48` is found by its constants once it has been seeded.
The first version overwrote these whatever their seed, and changed a model tester's own generator, which had the code of musl's `rand` and a constant seed. A constant seed is now kept.

The statics of `bson` and `xid` are a few random bytes in a `Lazy`, like any static key. Their panic messages are linked only with the code that creates an ID, so `deploy` refuses a stripped executable that has one.
Refusing libraries too failed: the wheel of `opendal` links `bson` without using it.
That also refuses a program that creates its first ID in a worker, which was right. Keeping the symbols costs it nothing but file size.

## Statics

| Option | Verdict |
|---|---|
| Overwrite the state | Needs the layout of `Lazy`, `LazyLock` and `Mutex` in each version, and padding looks like state. |
| Call `polars.set_random_seed` from the SDK | Covers one library, and replaces a constant seed. |
| Refuse a program that links one | Most never use the generator before the checkpoint, and work. Chosen only where there is no symbol. |
| **Reset the variable to its initial value** | Chosen. It needs no layout, and an unused variable is left alone. |

At first a constant seed of Polars was compared together with the variable's padding, and was lost in 1 of 4 deployments.

The SDKs called `srand` after the restore had replaced all 64 bits of musl's `rand`, which left 32. They now skip it if the at-fork handlers have run.
No test runs an SDK under musl.

## What cannot be fixed

**A stored generator with a plain state**, such as `SmallRng` or a PCG. Take two programs that each fill 32 bytes of the heap from `getrandom`. One uses them as a
`SmallRng`, and the other as the HMAC key of tokens that any worker must verify. Their system calls and their memory at the checkpoint are the same, and after inlining neither has a symbol for the type.
They differ only in a branch that nothing has run. A restore must change the bytes for the first and keep them for the second, so any rule that reads the process is wrong for one.
Refusing both would refuse every program with a `HashMap` or a key from initialization. Refusing by the crate's name would refuse every program that links `rand`.
Refusing by the algorithm's constants or symbols is no more precise. Add to the second program a `SmallRng` that each request seeds and drops, as for a retry's jitter: it now has the first one's code too, and is right.
Whether the stored bytes ever reach that code is a question of reachability, which is undecidable, and NumPy alone puts a PCG into most Python images.
Such a generator repeats after `fork` too. `unique_fields` and a probe are the protections that remain.

**`drand48`** has one cycle of 2^48 states, and its output is its state. A restore picks the state uniformly, which is the best that independent hosts can do: two workers
that each draw N values overlap with a probability of N / 2^47. Another multiplier would change `erand48`'s results.

## What remains

- A stripped file has no symbol for `fastrand`, Polars or Arrow, nor a stripped library for `bson` or `xid`. `tempfile` links the first, so a refusal would reach ordinary programs.
  Without a symbol, each is a flag next to a few random words, like the keys of a `HashMap` or any static key, so the proof for a plain state applies.
- In a stripped static program, a libc generator that was never seeded has a constant seed, and repeats.
- An unproven ChaCha state is missed if its counter has over five distinct bytes. Accepting those would accept pointers.
- A stored ChaCha generator that serves as a shared key differs between workers. No search can tell that use from the other, so the changelog has an upgrade step.

`tests/system/native_generators.rs`, `hidden_generators.rs`, `deploy/pinned_generators.rs` and `foreign_runtimes.rs` show the fixes, with controls in which every generator repeats.
`worker_known_issues.rs` shows a plain state that still does, and `hidden_generators.rs` a stripped file and a large counter.
