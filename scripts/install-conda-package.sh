#!/usr/bin/env bash
# Usage: install-conda-package.sh PACKAGE PATH
# Copies PATH from a conda-forge package into .tools/.
set -euo pipefail
cd "$(dirname "$0")/.."

package=$1
path=$2
destination=.tools/$(basename "$path")
[[ -e $destination ]] && exit 0
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

scripts/create-conda-prefix.sh "$package" "$work_directory/prefix"

mkdir -p .tools
rm -rf "$destination.incomplete"
cp --recursive --dereference "$work_directory/prefix/$path" "$destination.incomplete"
mv "$destination.incomplete" "$destination"
