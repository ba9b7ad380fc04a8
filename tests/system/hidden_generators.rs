//! A generator that neither a symbol nor its output identifies is reseeded or refused, and data of
//! the same shape is never changed.

use std::fs;

use serde_json::json;

use crate::harness::{Cluster, CommandOutput, find_repository_path};
use crate::native_generators::{SETTINGS, list_c_repeats, list_repeating_rows};

pub const SHAPE_REFUSAL: &str = "the shape of a `rand_chacha` generator";

/// `command` runs on a copy of the executable of `native-generators`.
pub async fn try_deploy_rust(cluster: &Cluster, command: &str, settings: &str) -> CommandOutput {
    let package = find_repository_path("tests/functions/native-generators/Cargo.toml");
    let script = format!(
        "cargo build --release --locked --target-dir=target --manifest-path {package:?} && \
         cp target/release/native-generators bootstrap && {command} bootstrap"
    );
    let manifest = format!(
        "name = 'rust'\nbuild = ['sh', '-c', '{script}']\ncommand = ['./bootstrap']\n\
         {SETTINGS}\n{settings}"
    );
    let directory = cluster.create_directory("rust");
    fs::write(directory.join("function.toml"), manifest).unwrap();
    cluster.try_deploy(directory, &[]).await
}

#[tokio::test]
async fn rust_generator_that_a_restore_cannot_reseed_is_refused() {
    let builder = Cluster::create_builder().set_host_count(1);
    let cluster = builder.start_cluster().await;
    for state in ["new", "block", "far", "late_seek", "large_stream", "table"] {
        (try_deploy_rust(&cluster, "true", &format!("env.EXTRA_STATE = '{state}'")).await)
            .assert_failure(SHAPE_REFUSAL)
            .assert_failure("reseeds_itself = true");
    }
    (try_deploy_rust(&cluster, "true", "env.EXTRA_STATE = 'constant'").await).assert_success();
    (try_deploy_rust(&cluster, "strip", "").await)
        .assert_failure("/var/task/bootstrap creates IDs with the `bson` crate");

    let settings = "env.EXTRA_STATE = 'table'\nreseeds_itself = true";
    (try_deploy_rust(&cluster, "strip", settings).await).assert_success();
    let repeats = list_repeating_rows(&cluster, "rust").await;
    assert!(repeats.contains("table/first"), "a key has changed");
}

async fn check_distinct_row(command: &str, settings: &str, row_name: &str) {
    let builder = Cluster::create_builder().set_host_count(1);
    let cluster = builder.start_cluster().await;
    (try_deploy_rust(&cluster, command, settings).await).assert_success();
    let repeats = list_repeating_rows(&cluster, "rust").await;
    assert!(!repeats.contains(row_name), "{row_name} repeats");
}

#[tokio::test]
#[should_panic(expected = "large_counter/first repeats")]
async fn known_issue_chacha_generator_with_a_large_counter_and_no_output_repeats() {
    let settings = "env.EXTRA_STATE = 'large_counter'";
    check_distinct_row("true", settings, "large_counter/first").await;
}

/// Polars and Arrow, and `bson` and `xid` in a library, are also found only by their symbols.
#[tokio::test]
#[should_panic(expected = "thread_fastrand/first repeats")]
async fn known_issue_generator_that_needs_a_symbol_repeats_in_a_stripped_file() {
    // The executable also has `bson`, for which it would be refused.
    check_distinct_row("strip", "reseeds_itself = true", "thread_fastrand/first").await;
}

#[tokio::test]
async fn record_with_the_bytes_of_a_new_generator_is_kept_if_only_a_library_is_rust() {
    const SOURCE: &str = "import cryptography.hazmat.bindings._rust, hashlib, mmap, os
record = mmap.mmap(-1, 4096, flags=mmap.MAP_PRIVATE)
record.write(bytes(512) + (64).to_bytes(256, 'little') + os.urandom(32))
expected_digest = hashlib.sha256(record).digest()
def handler(event, context): return hashlib.sha256(record).digest() == expected_digest";
    let cluster = Cluster::start_default().await;
    let directory = cluster.write_python_function("record", SOURCE, SETTINGS);
    fs::write(directory.join("requirements.txt"), "cryptography==51.0.1").unwrap();
    cluster.deploy_directory(directory, &[]).await;
    let response = (cluster.get_client()).invoke_until_acknowledged("record", "request", "{}");
    assert_eq!(
        response.await.parse_json(),
        json!(true),
        "a key has changed"
    );
}

#[tokio::test]
async fn native_python_generator_repeats_only_if_it_is_constant_or_exempt() {
    const SOURCE: &str = "import _random, clonesafe
generators = {name: _random.Random() for name in ('unused', 'used', 'exempt')}
generators['constant'] = _random.Random(7)
generators['used'].random()
clonesafe.exempt_from_reseeding(generators['exempt'])
freed_generators = [_random.Random() for _ in range(100)]
del freed_generators[::2]
def handler(event, context):
    buffers = [bytes([1]) * 2500 for _ in range(200)]
    assert set(b''.join(buffers)) == {1}
    return {name: str(generator.random()) for name, generator in generators.items()}";
    let cluster = Cluster::start_default().await;
    let directory = cluster.write_python_function("python", SOURCE, SETTINGS);
    cluster.deploy_directory(directory, &[]).await;
    let repeats = list_repeating_rows(&cluster, "python").await;
    let expected = ["constant", "exempt"].map(str::to_owned).into();
    assert_eq!(repeats, expected, "other generators repeat");
}

#[tokio::test]
async fn at_fork_handler_and_its_thread_draw_only_from_reseeded_generators() {
    const SOURCE: &str = "import os, random, threading
generator, values = random.Random(), {}
def draw_value(name): values[name] = str(generator.random())
def restart_thread():
    draw_value('handler')
    thread = threading.Thread(target=draw_value, args=['thread'])
    thread.start()
    thread.join()
os.register_at_fork(after_in_child=restart_thread)
def handler(event, context): return {name: values[name] for name in ('handler', 'thread')}";
    let cluster = Cluster::start_default().await;
    let directory = cluster.write_python_function("python", SOURCE, SETTINGS);
    cluster.deploy_directory(directory, &[]).await;
    let repeats = list_repeating_rows(&cluster, "python").await;
    assert_eq!(repeats, [].into(), "values repeat");
}

#[tokio::test]
async fn python_subinterpreter_is_refused() {
    const SOURCE: &str = "try:
    import _interpreters
except ImportError:
    import _xxsubinterpreters as _interpreters
interpreter = _interpreters.create()
handler = print";
    let cluster = Cluster::start_default().await;
    let directory = cluster.write_python_function("python", SOURCE, SETTINGS);
    (cluster.try_deploy(directory, &[]).await).assert_failure("has a Python subinterpreter");
}

#[tokio::test]
async fn constant_seed_is_kept_in_a_stripped_static_program() {
    let cluster = Cluster::start_default().await;
    for compiler in ["cc", "musl-gcc"] {
        let command = format!("{compiler} -static -s -DCONSTANT_SEED=7");
        let repeats = list_c_repeats(&cluster, compiler, &command).await;
        assert_eq!(
            repeats.len(),
            3,
            "a seed was lost with {compiler}: {repeats:?}"
        );
    }
}

#[tokio::test]
async fn stripped_library_that_links_bson_is_accepted() {
    let cluster = Cluster::start_default().await;
    let source = "import ctypes\nctypes.CDLL('./plugin.so')\ndef handler(event, context): pass";
    let settings =
        format!("build = ['cc', '-shared', '-s', '-o', 'plugin.so', 'plugin.c']\n{SETTINGS}");
    let directory = cluster.write_python_function("plugin", source, &settings);
    let definition = r#"const char messages[] = "system clock is before 1970 bson/src/oid.rs";"#;
    fs::write(directory.join("plugin.c"), definition).unwrap();
    (cluster.try_deploy(directory, &[]).await).assert_success();
}
