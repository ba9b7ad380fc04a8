#!/usr/bin/env bash
# Runs the Java and Node SDKs' tests that need no worker, against their packages, outside the checkout.
set -euo pipefail
cd "$(dirname "$0")/.."

checkout=$PWD
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
scripts/build-sdk-packages.sh "$work_directory"
cd "$work_directory"

jackson=$(printf ':/usr/share/java/jackson-%s.jar' annotations core databind)
javac --release 17 -classpath "clonesafe.jar$jackson" -d classes "$checkout"/sdk/java/tests/clonesafe/*.java
java -classpath clonesafe.jar:classes clonesafe.SdkTest
java -classpath clonesafe.jar:classes clonesafe.TestWorkerTest
java -classpath "clonesafe.jar:classes$jackson" clonesafe.JacksonTest

npm install --prefix . --offline --no-audit --no-fund --loglevel=error ./clonesafe-*.tgz
cp "$checkout"/sdk/node/tests/*.js .
node --test ./*.test.js
