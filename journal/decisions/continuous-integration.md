# The time of a CI run

## Problem

`.ci/run` took 840 s on a new 32-core machine, against a limit of 900 s. The log of a run with empty build
directories, on a busy machine, showed one step after another, most of them on few cores:

| Step | Time |
|---|---|
| Clippy on the workspace, twice | 199 s |
| Clippy on 12 standalone packages | 67 s |
| Release builds of 10 functions | 176 s |
| The workspace's test binaries | 120 s |
| 602 tests (from a run on an idle machine) | 279 s |

## Options

| Option | Result |
|---|---|
| Run the steps as concurrent `make` targets | Chosen. Cargo locks a build directory, so the linters got their own. Installation now overlaps compilation. All of it took 99 CPU minutes from empty directories, which is 186 s on 32 cores. |
| A `lint` profile without optimization | Chosen. `[profile.dev.package."*"]` also optimizes procedural macros and C libraries, which Clippy then compiled a second time. |
| Start the longest tests first | Chosen. The last test to end had run for 95 s, with most slots empty. The test that runs alone started in the middle, so all slots drained for it. The tests add up to about 7,400 slot-seconds, so 32 slots need at least 230 s. |
| One build directory for each function | Rejected. They share most dependencies, and their series is no longer than the build of the test binaries. |
| Lint while the tests run | Rejected. Tests under load would compete with the compiler. |
| More than 32 test slots | Rejected. It would change the conditions of the fault tests. |

The gain of each change by itself was not measured: the machine had a load average of over 100.

A glob of `*/functions` for the standalone packages also matched `target/functions`. The directories are now listed.

## Cargo's lock

Tests that deploy a Rust function took 80 to 180 s, of which they worked for about 15. They waited for the lock on the shared build
directory, while the machine was 60% idle, and then all started together. Sampling the `rustc` processes during a run showed the holder.

| Holder | Fix |
|---|---|
| The tests of the Rust template and of the manual, which compile a new package | A build directory of their own |
| The history and benchmark tests passed Cargo's `CARGO_PKG_*` variables on. ring's build script then ran again, and again for the next test without them, each time followed by two LTO builds. | One function prepares the environment for all of them. |
