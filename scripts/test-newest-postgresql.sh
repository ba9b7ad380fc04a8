#!/usr/bin/env bash
# Runs the database and failover tests with the newest PostgreSQL of conda-forge. Arguments replace
# the selection of tests.
set -euo pipefail
cd "$(dirname "$0")/.."

# Under root, the server runs as another user, who may have no access to this directory.
prefix=$(mktemp -d)
trap 'rm -rf "$prefix"' EXIT
chmod 755 "$prefix"
scripts/create-conda-prefix.sh postgresql=18 "$prefix/postgresql"

# clonesafe takes the newest of Debian's servers and the one in PATH.
mkdir "$prefix/bin"
ln -s "$prefix/postgresql/bin/postgres" "$prefix/bin"
export PATH=$prefix/bin:$PATH
postgres --version

(($#)) || set -- -E 'package(/^clonesafe-(database|lease|ledger|postgres|sql)$/) & kind(test)'
cargo nextest run --workspace --locked "$@"
