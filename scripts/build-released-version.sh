#!/usr/bin/env bash
# Builds the last released version from the repository's history, for the upgrade tests. Its source
# goes into target/released/, and its binary is target/released/clonesafe.
# RELEASED_BINARY can name a binary of that version, which is then used instead of compiling one.
set -euo pipefail
cd "$(dirname "$0")/.."

# Version 0.1.0. A clone need not have the tags.
commit=488863ddcdf77bf89b456ae9dba16631fdacc78c
build_directory=$PWD/target
output_directory=$build_directory/released

if [[ ! -e $output_directory/$commit ]]; then
    if ! git cat-file -e "$commit^{commit}"; then
        echo "error: the upgrade tests need the released commit $commit, which this directory's" \
            "Git history lacks; use a full clone, or run \`git fetch --unshallow\`" >&2
        exit 1
    fi
    rm -rf "$output_directory"
    mkdir -p "$output_directory"
    # With the commit's modification times, Cargo would reuse what it compiled for another release.
    git archive "$commit" | tar --extract --touch --directory "$output_directory"
    touch "$output_directory/$commit"
fi

if [[ -n ${RELEASED_BINARY:-} ]]; then
    install --compare "$RELEASED_BINARY" "$output_directory/clonesafe"
fi

cd "$output_directory"
# Version 0.1.0 finds etcd and Patroni in its own source tree.
ln --symbolic --force --no-target-directory ../../.tools .tools
if [[ ! -x clonesafe ]]; then
    # This reuses the dependencies that `cargo test --workspace` compiles: `--examples` selects the
    # same features, and the profile's overrides keep their options. The wrapper is part of the file
    # name hashes of workspace members, so the two versions' crates do not overwrite each other.
    CARGO_BUILD_BUILD_DIR=$build_directory CARGO_INCREMENTAL=0 RUSTC_WORKSPACE_WRAPPER=/usr/bin/env \
        cargo build --locked --workspace --bin clonesafe --examples --target-dir target \
        --config profile.dev.opt-level=0 --config profile.dev.debug=false
    mv target/debug/clonesafe clonesafe
fi

# The tests deploy these functions from this build directory.
for function_directory in examples/tokenize{,-sql} tests/functions/history{,-sql}; do
    CARGO_BUILD_BUILD_DIR=$build_directory/functions \
        env --chdir "$function_directory" cargo build --release --locked --target-dir target
done
