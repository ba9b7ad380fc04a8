#!/usr/bin/env bash
# Installs SeaweedFS, the S3 server of the image store's tests, as .tools/weed. Debian has no small
# S3 server, so it comes from conda-forge: through micromamba or, without that, through conda's
# Python library in a temporary virtual environment.
set -euo pipefail
cd "$(dirname "$0")/.."

[[ -x .tools/weed ]] && exit 0
package=seaweedfs=4.18
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

if command -v micromamba >/dev/null; then
    micromamba create --yes --quiet --prefix "$work_directory/prefix" --channel conda-forge "$package"
else
    python3 -m venv "$work_directory/venv"
    "$work_directory/venv/bin/pip" install --quiet --disable-pip-version-check py-rattler==0.28.0
    "$work_directory/venv/bin/python" - "$package" "$work_directory/prefix" <<'END'
import asyncio
import sys

import rattler

package, prefix = sys.argv[1:]
virtual_packages = rattler.VirtualPackage.detect()
records = asyncio.run(rattler.solve(["conda-forge"], [package], virtual_packages=virtual_packages))
asyncio.run(rattler.install(records, prefix, show_progress=False))
END
fi

# The program is statically linked.
mkdir -p .tools
install "$work_directory/prefix/bin/weed" .tools/weed.incomplete
mv .tools/weed.incomplete .tools/weed
