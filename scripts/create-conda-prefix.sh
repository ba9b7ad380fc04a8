#!/usr/bin/env bash
# Usage: create-conda-prefix.sh PACKAGE DIRECTORY
# Installs a conda-forge package and its dependencies in DIRECTORY, with micromamba or, without
# that, with conda's Python library in a temporary virtual environment.
set -euo pipefail

package=$1
prefix=$2
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

if command -v micromamba >/dev/null; then
    micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge "$package"
else
    python3 -m venv "$work_directory/venv"
    "$work_directory/venv/bin/pip" install --quiet --disable-pip-version-check py-rattler==0.28.0
    "$work_directory/venv/bin/python" - "$package" "$prefix" <<'END'
import asyncio
import sys

import rattler

package, prefix = sys.argv[1:]
virtual_packages = rattler.VirtualPackage.detect()
records = asyncio.run(rattler.solve(["conda-forge"], [package], virtual_packages=virtual_packages))
asyncio.run(rattler.install(records, prefix, show_progress=False))
END
fi
