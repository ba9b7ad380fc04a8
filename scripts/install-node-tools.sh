#!/usr/bin/env bash
# Installs the linter and the type checker for JavaScript into .tools/node, unless that is up to date.
set -euo pipefail
cd "$(dirname "$0")/.."

directory=.tools/node
packages=(@biomejs/biome@2.6.13 typescript@5.9.3 @types/node@20.19.0)
if [[ $(cat "$directory/fingerprint" 2>/dev/null) != "${packages[*]}" ]]; then
    mkdir -p "$directory"
    npm install --prefix "$directory" --no-audit --no-fund --loglevel=error "${packages[@]}"
    echo "${packages[*]}" >"$directory/fingerprint"
fi
