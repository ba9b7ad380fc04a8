#!/usr/bin/env bash
# Runs Checkstyle and javac's lints on all Java sources, and rustfmt and Clippy on the native libraries.
set -euo pipefail
shopt -s globstar
cd "$(dirname "$0")/.."

sources=({sdk/java,examples/*-java,tests/functions/java-*}/**/*.java)
checkstyle -c sdk/java/checkstyle.xml "${sources[@]}"
# Debian's jars name optional ones that are not installed, which the `path` lint reports.
javac --release 17 -Xlint:all,-path -Werror -d target/java/lint \
    -classpath "$(printf '/usr/share/java/%s.jar:' HikariCP bcprov jackson-{annotations,core,databind})" "${sources[@]}"

for library in sdk/java/native/lib.rs crates/package/guest/lib.rs; do
    rustfmt --check --edition 2024 "$library"
    clippy-driver --edition 2024 --crate-type cdylib -C panic=abort --emit metadata --out-dir target/java/lint \
        -D warnings -D clippy::undocumented_unsafe_blocks "$library"
done
