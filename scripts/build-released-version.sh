#!/usr/bin/env bash
# Builds a released version from the repository's history, for the upgrade tests. Its source goes
# into target/NAME/, and its binary is target/NAME/clonesafe.
# Usage: build-released-version.sh NAME COMMIT FUNCTION_DIRECTORY...
set -euo pipefail
cd "$(dirname "$0")/.."

build_directory=$PWD/target
output_directory=$build_directory/$1
commit=$2
shift 2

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

cd "$output_directory"
# Versions 0.1.0 and 0.2.0 find etcd and Patroni in their own source trees.
ln --symbolic --force --no-target-directory ../../.tools .tools
if [[ ! -x clonesafe ]]; then
    # This reuses the dependencies that `cargo test --workspace` compiles: `--examples` selects the
    # same features, and the profile's overrides keep their options. The wrapper is part of the file
    # name hashes of workspace members, so the versions' crates do not overwrite each other.
    ln --symbolic --force /usr/bin/env env
    CARGO_BUILD_BUILD_DIR=$build_directory CARGO_INCREMENTAL=0 RUSTC_WORKSPACE_WRAPPER=$PWD/env \
        cargo build --locked --workspace --bin clonesafe --examples --target-dir target \
        --config profile.dev.opt-level=0 --config profile.dev.debug=false
    mv target/debug/clonesafe clonesafe
fi

# The tests deploy these functions from this build directory.
for function_directory in "$@"; do
    CARGO_BUILD_BUILD_DIR=$build_directory/functions \
        env --chdir "$function_directory" cargo build --release --locked --target-dir target
done
