#!/usr/bin/env bash
# Usage: build-sdk-packages.sh OUTPUT_DIRECTORY
# Builds the Java SDK's jar and the Node SDK's tarball.
set -euo pipefail
shopt -s globstar
output_directory=$(realpath "$1")
cd "$(dirname "$0")/.."

class_directory=$(mktemp -d)
trap 'rm -rf "$class_directory"' EXIT
mkdir -p "$output_directory"
javac --release 17 -d "$class_directory" sdk/java/src/**/*.java
jar --create --file "$output_directory/clonesafe.jar" -C "$class_directory" .
npm pack --loglevel=error --pack-destination "$output_directory" ./sdk/node >/dev/null
