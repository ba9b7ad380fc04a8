# Design review

Most of the code was written in parallel, so plumbing was expected to exist several times. The tree was
reviewed twice for wrong results, leaks, duplicated logic, files with two jobs, dead code and names.

## Method

- **Reading.** The first pass read the gateway's HTTP side, the client commands and parts of the host. The
  second read the rest, in three parts: the database side; the sandbox, checkpoint and host; and the gateway,
  image, packaging and client code. Of `tests/system` and `tests/history`, the harness and the checker's
  rules were read, and the other files only searched.
- **A duplicate search** for runs of 6 lines. It found 19 identical pairs at first, and now finds one. The
  pairs of equal shape are protobuf messages, metric lists, constants, error enumerations and test steps.
  Most duplicated logic was too short for it, and was found by reading.
- **A count of identifier uses** for public items and dependencies. It found one unused dependency. It misses
  an unused item whose name another item shares. Reading found a check for `MAP_HUGETLB` and a serde default
  that were dead.

## Wrong results and leaks

`guest-isolation.md` and `fuzzing.md` have what a guest could do to others.

| Fault | Fix |
|---|---|
| A function's bundle included the root key, if a stopped cluster's data directory or the output of `init-cluster` lay in its directory. Only a running cluster was recognized | Both are left out and named |
| A log line that the 2,048-byte limit cut after a space was trimmed, and so looked complete. Twelve digits of a spaced card number were logged | A truncated line is not trimmed |
| The host and join token routes read bodies outside the admission limits, and their errors could quote them | They use `read_document` |
| Python rounded a `Decimal` in a ledger entry or a response to a float | It keeps all digits |
| A migration that contained `COMMIT` could apply in part, be reported as rolled back and then be skipped | Scripts run inside `EXECUTE` |
| One SQL connection's rollback released another's advisory or table lock | A lock counts as a write |
| The documented restore let nodes run before it was accepted | `up --database-only` |
| `invoke` said that nothing was committed after a function error, and omitted the request ID after a client error, although an earlier attempt could still commit | An unknown outcome is kept until an acknowledgement |
| The event log said `failed` for a traffic change whose commit was unconfirmed | It says `unknown` |
| `clonesafe request` called a deleted function's request not committed | It says which functions it searched |
| A closed pipe aborted a command, and `logs` exited with 0 on a full disk | All output passes through `write_output`, and a lint forbids `println!` |
| A hedged read that ended late made a host stop serving an image's header to its peers | Only file content moves to the files |
| A host trusted the paths, sockets and addresses in an image | `checkpoint/src/validation.rs` |
| A checkpoint did not notice that its process had been killed, which then seemed to have no descriptors | It checks the process at the end |
| A paused Patroni outlived its killed agent | Its process group's leader no longer ends first on `SIGHUP` |
| Two safe functions around `ptrace` and `ioctl` relied on their callers for memory safety | They check the request |
| `AWS_LAMBDA_FUNCTION_VERSION` held the internal version ID | See below |

Reading also found that a worker could end its host's SQL stream with one request of the largest size, that
16 MiB of SQL was lexed on a runtime thread, and that functions could take the runner's advisory locks. All
three are fixed. The gateway's attempt logic had no fault.

The environment is part of the image, but a version's number was assigned at publication, after the build.

| Option | Result |
|---|---|
| Predict the number | Tried first. Wrong when two deploys of one function overlap |
| Predict it, and rebuild after a mismatch | N overlapping deploys need up to N²/2 builds |
| Reserve it, and release it if the build fails | Chosen. Numbers follow the order in which deploys start. An interrupted deploy leaves a gap |

## Logic that now exists once

| Copies | Now |
|---|---|
| 5 polling loops, 14 property test seeds and 2 runners of negative controls | `crates/test-support`. Each suite keeps its timeout, interval and number of cases |
| 9 retry loops that log only a new failure | `RepeatFilter`. The loops stay, since they differ in interval, backoff and exit |
| 13 sets of `--json` options, and each command's tables and output | `OutputOptions`, `output.rs` |
| 7 conversions of `DatabaseError`, and 9 database timeouts | One `From`, and two constants |
| 2 types' file errors; 2 default directories | `FileError`; `user_directories.rs` |
| 3 private-file writers in `postgres`; 4 random-byte helpers | One of each |
| 3 parsers of `/proc/PID/stat`, 2 directory listers and 2 readers of a thread's state | One of each |

Two decisions depended on the text of an error. The deploy's `failed` event now has `is_outcome_unknown`, and the
remedy for a failed connection follows the error's type.

## Files that were split

No source file has more than 400 lines.

| Area | Files |
|---|---|
| Gateway and client | `http/management.rs`, `image_store/mod.rs`, `client.rs`, `commands/versions.rs`, `commands/up.rs` |
| Database side | The elector, the agent and the server; the SQL endpoint's transaction; the SQL pool; the membership registry; the transport's keys |
| Host and sandbox | `guest/logs.rs`, `checkpoint/src/cpu.rs`, `sandbox/src/filesystem.rs`, `sandbox/src/usage.rs` |
| Tests | Packaging, failover, the gateway's management, and the system tests of deploys, clusters and diagnostics |

## Names

Over 250 functions that were a bare verb or noun got both. Marking a function as deprecated makes the compiler
list its uses, which made that safe for names such as `get` and `id`.

## What remains

| Finding | Why |
|---|---|
| Constructors such as `Backend::open` are one verb | The type is their noun |
| A few functions of the Rust SDK, the examples and the test guests are one word, such as `Function::run` | They were not renamed. The first is the SDK's public interface |
| The SQL example and a test guest build their pool with the same 7 lines | An example must stand alone |
| `postgres` and `transport` each call the random generator | Neither uses the crate that has the helper |
| `ReservedPort`, `write_private_file` and `RepeatFilter` are in `transport` | Three small items do not justify a crate, and it would be a general-purpose one |
| The lock monitor | Every role can name the system catalogs, and on an existing server only a superuser can revoke the lock functions |
| A manifest's error looks for `unknown field` in serde's message, to add a hint | serde has no typed errors |
| `doctor`'s trial sandbox looks for its program's path in the launcher's error | That error crosses a process boundary as text |
| The host's `images/memory.rs` has its own reader of a `/proc` field | The host must not depend on `sandbox` |
| The Rust SDK's private `reseed_generators` is a safe function, although it requires stopped threads | Not changed |
