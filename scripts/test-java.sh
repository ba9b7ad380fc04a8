#!/usr/bin/env bash
# Runs the Java SDK's tests that need no worker.
set -euo pipefail
shopt -s globstar
cd "$(dirname "$0")/.."

javac --release 17 -d target/java/tests sdk/java/{src,tests}/**/*.java
java -classpath target/java/tests clonesafe.SdkTest
