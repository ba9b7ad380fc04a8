# Node's runtime changed keys, and missed bundled libraries

**Symptoms.** A shared key of 5 bytes, or of 128 bytes to 1 MiB, differed in each worker, because the runtime took it for a pool. So did a key from
`nanoid.random`, which is a view of a real pool. Faker, `uniqid` and `xid-js` repeated, and so did each library with a string pool once a bundler had inlined it.

**Cause.** Pools were identified by their size, and the other state by its package's path.

| Option | Result |
|---|---|
| Identify the caller of `crypto` by its stack | A bundle has one path and no names |
| Refuse every bundled ID library | Refuses most esbuild functions, because AWS's clients depended on `uuid` |
| Edit modules as they load | Node 18 and 20 run the hooks for ES modules on another thread, which each worker would create again |
| Regular expressions | The `regex` crate has no backreferences, which tie a pattern to one variable |
| Chosen: patterns of tokens with variables | One table serves packages and bundles. The inserted code resets the library's own variable. The runtime writes to no array. |

An unchanged long array that survives the reseeders and a collection fails the deploy, with the stack of its call. Size now only selects what is refused.

41 releases and entry points were each bundled in five ways: esbuild plain, minified and as an ES2020 module, terser and SWC. `uid` 1 has no state. Of the other 200 bundles, 195 were edited,
the four minified ones of `bson` 1 were refused, and terser's `@lukeed/uuid/secure` is left to the check of arrays. In 493 popular packages (424 MB, 7 s), the only edited files were those of listed libraries, and of the bundles in `aws-sdk`, `exceljs` and `sentry`.

**Wrong guesses.** An error message is no fingerprint: `hyperid`'s tests quote it. Faker 6 and 7 seed in another file than the one with the algorithm.
One edit in a package proves little: `uuid` 10 had its pool edited and its node field missed, so fingerprints apply inside the library's package too.
A bundle that is an ES module renames `randomFillSync`, which the check of arrays caught. `dd-trace` fills a pool when it loads, so the check of arrays refused it until it had a pattern.

**Worker threads.** The check first ran only on the main thread, and `uuid-random` in a thread gave one UUID in 8 of 8 workers. Refusing at the call would refuse listed libraries and temporary arrays,
and a thread in `Atomics.wait` answers no message. A thread therefore reports each array at once, and withdraws the report after its own reseeders and collection, on request or before it blocks.
An open report fails the deploy. A call after the main thread's last check blocks until the restore and is repeated.

**Hidden libraries.** That check missed a pool which unrecognized code had copied, sliced, changed or turned into a string, as `nanoid` 6 does. A string has no weak reference, so retention cannot be observed.
The call itself is now refused, unless the array is exempt, or one of the two innermost callers has registered a pool. That removed the digests, the weak references and the threads' collections.
A temporary long array now needs `exemptFromReseeding` too.

What remains is a boundary. An obfuscated `bson` draws 5 bytes once and keeps them, exactly as a function with a shared key of 5 bytes does. An obfuscated `uid` stores 256 values of `Math.random`, as a model's weights do,
and Faker 6 only reads the clock. The programs differ only in a branch that has not run, and all repeat after `fork`. Refusing every draw would refuse each key and each warm-up.

Faker is reseeded whatever its seed, as Java's generators are: `faker.seed(Date.now())` cannot be told from a constant in one initialization.

**Tests.** `tests/system/runtimes/node_generators.rs`, `crates/package/tests/packaging/node.rs`.
