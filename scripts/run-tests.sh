#!/usr/bin/env bash
# Runs the tests of the workspace, the SDKs and the examples.
set -euo pipefail
shopt -s nullglob
cd "$(dirname "$0")/.."

# The standalone packages share compiled dependencies with the deploys of the system tests.
run_standalone_cargo() {
    local package_directory=$1 build_directory=$PWD/target/functions
    shift
    (cd "$package_directory" && CARGO_BUILD_BUILD_DIR=$build_directory cargo "$@")
}

.tools/python/bin/pytest --quiet
for lock_file in sdk/*/Cargo.lock examples/*/Cargo.lock; do
    run_standalone_cargo "$(dirname "$lock_file")" test --locked --all-features --quiet
done

# Built here, so that no test waits for the compiler.
for lock_file in examples/*/Cargo.lock tests/functions/*/Cargo.lock; do
    run_standalone_cargo "$(dirname "$lock_file")" build --release --locked --target-dir target
done

if cargo nextest --version &>/dev/null; then
    # .config/nextest.toml explains the two slots for each core.
    slot_count=$(($(nproc) < 16 ? 2 * $(nproc) : 32))
    cargo nextest run --workspace --locked --test-threads "$slot_count"
else
    # Without nextest's slots, any of the concurrent tests can be one that needs several cores.
    cargo test --workspace --locked --no-fail-fast -- --test-threads $((($(nproc) + 3) / 4))
fi
