# `make --jobs` runs a target's independent steps concurrently. The steps that compile have separate
# build directories, because Cargo locks one for the whole build.

STANDALONE_DIRECTORIES = 'sdk examples bench/functions tests/functions'
# The default JDK of Ubuntu 22.04 is too old, and newer distributions have no version 17.
JDK_PACKAGE = $(if $(shell grep -s jammy /etc/os-release),openjdk-17,default)-jdk-headless
# A clone need not have the tags.
RELEASE_0_1_0 = 488863ddcdf77bf89b456ae9dba16631fdacc78c
RELEASE_0_2_0 = e178dfa849b2d5e64e5abcf1bebbe2d0aca90af9
RELEASE_0_3_0 = e69e4922f401c898cd8cf944a4875dcd80006bd5

help: ## Lists the targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "make %-14s %s\n", $$1, $$2 }' Makefile

demo: build-release ## Deploys the 2 GiB example, sends a burst and audits every output
	scripts/run-demo.sh target/release/clonesafe examples/tokenize

test: prepare-tests ## Runs all tests
	scripts/run-tests.sh

lint: lint-go lint-java lint-node lint-python lint-workspace lint-standalone ## Checks formatting, lints and types

setup: install-released-tools install-monitoring-tools install-python-tools install-s3-server install-go ## Installs what the tests need

bench: setup build-release ## Runs the benchmarks, as in BENCH_ARGUMENTS="burst idle --runs 1"
	cc -O2 -Wall -Werror -static -o target/floor bench/floor.c
	python3 -m bench --floor-binary target/floor $(BENCH_ARGUMENTS)

history: setup ## Runs the history checker through 500 faults and over 5 million requests
	scripts/run-history.sh

fuzz: install-packages ## Fuzzes the parsers, as in FUZZ_TARGETS=manifest FUZZ_SECONDS=600
	scripts/run-fuzzers.sh $(FUZZ_TARGETS)

packages: install-test-packages ## Builds the Debian package and the SDKs' packages into target/packages/
	scripts/build-packages.sh

test-packages: packages ## Runs the demonstration from the Debian package and from `cargo install`
	scripts/test-packages.sh

build-release: install-packages
	cargo build --release --locked --target-dir target --package clonesafe

prepare-tests: setup test-python test-sdks test-standalone build-functions build-go-function build-tests build-released-version

test-python: install-python-tools
	.tools/python/bin/pytest --quiet

test-sdks: install-test-packages
	scripts/$@.sh

test-standalone: install-packages
	scripts/run-standalone-cargo.sh target/functions 'sdk examples' test --locked --all-features --quiet

# The system tests deploy from this build directory, so none of them waits for the compiler.
build-functions: install-packages
	scripts/run-standalone-cargo.sh target/functions 'examples tests/functions' build --release --locked --target-dir target

# This fills Go's build cache, for the same reason.
build-go-function: install-go
	CGO_ENABLED=0 .tools/go/bin/go build -C tests/functions/go-runtime -buildvcs=false -o /dev/null

build-tests: install-packages
	cargo test --workspace --locked --no-run

# This step reuses the dependencies that the other two compile.
build-released-version: build-functions build-tests
	scripts/build-released-version.sh last-release $(RELEASE_0_3_0) examples/tokenize examples/tokenize-sql tests/functions/history tests/functions/history-sql
	scripts/build-released-version.sh released $(RELEASE_0_2_0) examples/tokenize examples/tokenize-sql tests/functions/history tests/functions/history-sql
	scripts/build-released-version.sh first-release $(RELEASE_0_1_0) examples/tokenize examples/tokenize-sql

lint-go: install-go
	.tools/go/bin/gofmt -d tests/functions/go-runtime
	CGO_ENABLED=0 .tools/go/bin/go vet -C tests/functions/go-runtime

lint-java: install-test-packages install-rust-linters
	scripts/$@.sh

lint-node: install-node-tools
	.tools/node/node_modules/.bin/biome ci --error-on-warnings
	.tools/node/node_modules/.bin/tsc

lint-python: install-python-tools
	.tools/python/bin/ruff format --check
	.tools/python/bin/ruff check
	.tools/python/bin/mypy
	.tools/python/bin/mypy sdk/python/src examples/fraud-python

lint-workspace: install-rust-linters
	scripts/lint-workspace.sh

# The template has no dependency to build against until `clonesafe init` copies the SDK.
lint-standalone: install-rust-linters
	scripts/run-standalone-cargo.sh target/lint/functions $(STANDALONE_DIRECTORIES) fmt --check
	scripts/run-standalone-cargo.sh target/lint/functions $(STANDALONE_DIRECTORIES) clippy --locked --all-targets --all-features -- -D warnings
	rustfmt --check --edition 2024 sdk/rust/template/src/main.rs

# Only system packages need root. Everything else goes into .tools/.
install-packages:
	scripts/install-packages.sh

# The history checker injects faults with iproute2 and nftables, the manual's examples use jq, and
# the status page is tested in Chromium.
install-test-packages: install-packages
	scripts/install-packages.sh e2fsprogs iproute2 libjemalloc2 musl-tools nftables jq $(if $(shell command -v chromedriver),,chromium-driver) \
		$(if $(shell command -v javac),,$(JDK_PACKAGE)) checkstyle libbcprov-java libhikaricp-java libpostgresql-jdbc-java \
		libjackson2-databind-java $(if $(shell command -v npm),,npm)

# These two download packages, so they must not run while apt-get replaces its lists.
install-released-tools install-monitoring-tools: install-test-packages
	scripts/$@.sh

install-python-tools install-s3-server: install-packages
	scripts/$@.sh

install-node-tools: install-test-packages
	scripts/$@.sh

# Both use conda's package cache.
install-go: install-s3-server
	scripts/$@.sh

install-rust-linters: install-packages
	{ cargo fmt --version && cargo clippy --version; } >/dev/null 2>&1 || rustup component add rustfmt clippy

# No target names a file.
.PHONY: $(shell sed -n 's/^\([a-z][a-z0-9 -]*\):.*/\1/p' Makefile)
