#!/usr/bin/env bash
# Installs requirements-dev.txt into .tools/python, unless that is up to date.
set -euo pipefail
cd "$(dirname "$0")/.."

venv=.tools/python
# A virtual environment depends on its own path and on its interpreter.
fingerprint=$({ pwd; python3 -VV; cat requirements-dev.txt examples/*/requirements.txt; } | sha256sum)
if [[ $(cat "$venv/fingerprint" 2>/dev/null) != "$fingerprint" ]]; then
    python3 -m venv --clear "$venv"
    "$venv/bin/pip" install --quiet --disable-pip-version-check -r requirements-dev.txt
    echo "$fingerprint" >"$venv/fingerprint"
fi
