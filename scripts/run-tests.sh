#!/usr/bin/env bash
# Runs the tests of the Cargo workspace. `make prepare-tests` installs and builds what they need.
set -euo pipefail
cd "$(dirname "$0")/.."

if cargo nextest --version &>/dev/null; then
    # .config/nextest.toml explains the two slots for each core.
    slot_count=$(($(nproc) < 16 ? 2 * $(nproc) : 32))
    cargo nextest run --workspace --locked --test-threads "$slot_count"
else
    # Without nextest's slots, any of the concurrent tests can be one that needs several cores.
    cargo test --workspace --locked --no-fail-fast -- --test-threads $((($(nproc) + 3) / 4))
fi
