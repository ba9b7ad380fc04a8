//! `deploy` refuses an image with frozen values, and accepts it once a hook replaces them.

use futures::{StreamExt, stream};

use crate::harness::Cluster;

const PYTHON_FUNCTION: &str = "tests/functions/python-frozen";
const RUST_FUNCTION: &str = "tests/functions/aws-rust";
const FAILURE_PREFIX: &str = "the clone check failed:";

/// Asserts that the deploy fails with `expected_findings`, shows no value and publishes nothing.
async fn assert_rejection(
    cluster: &Cluster,
    directory: &str,
    expected_findings: &[&str],
) -> String {
    let output = cluster.try_deploy(directory, &["--name=frozen"]).await;
    let stderr = output.assert_failure(FAILURE_PREFIX).stderr;
    let message = stderr.split_once(FAILURE_PREFIX).unwrap().1;
    for expected in expected_findings {
        let finding = message.lines().find(|line| line.contains(expected));
        assert!(
            finding.is_some_and(|line| line.contains("after-restore hook")),
            "{expected}: {message}"
        );
    }
    // Every frozen value of these functions is a long decimal or hexadecimal number.
    let mut digit_runs = message.split(|character: char| !character.is_ascii_hexdigit());
    assert!(digit_runs.all(|run| run.len() < 6), "{message}");
    assert_eq!(
        cluster
            .get_client()
            .invoke_function("frozen", "1", "{}")
            .await
            .status,
        404
    );
    message.to_owned()
}

#[tokio::test]
async fn frozen_python_values_are_rejected_until_a_hook_replaces_them() {
    let cluster = Cluster::start_default().await;
    let expected_findings = [
        "response field /load_time_id repeats",
        "response field /prefilled_buffer repeats",
        "response field /native_generator repeats",
        "response field /substring repeats",
        "response body repeats",
        "function error field /errorMessage repeats",
        "ledger entry field /instance repeats",
        "response field /counter is listed in unique_fields",
        "response field /constant_seed is listed in unique_fields",
    ];
    let message = assert_rejection(&cluster, PYTHON_FUNCTION, &expected_findings).await;
    assert!(!message.contains("/build_id"), "{message}");

    cluster
        .deploy_directory(PYTHON_FUNCTION, &["--env=USE_HOOK=1"])
        .await;
    // Probes commit nothing.
    assert_eq!(cluster.count_ledger_entries().await, 0);
}

#[tokio::test]
async fn frozen_rust_generators_are_rejected_until_a_hook_reseeds_them() {
    let cluster = Cluster::start_with_faults(&["keep_native_generators"]).await;
    let expected_findings = [
        "response field /stored_generator repeats",
        "response field /thread_generator repeats",
        "response field /pool_generator repeats",
    ];
    assert_rejection(&cluster, RUST_FUNCTION, &expected_findings).await;
    cluster
        .deploy_directory(RUST_FUNCTION, &["--env=RESEED=1"])
        .await;
}

const COUNTER_NONCE_SOURCE: &str = r#"
import base64, itertools, os
import clonesafe

counter = itertools.count()

def handler(event, context):
    if "USE_SDK" in os.environ:
        nonce = clonesafe.generate_nonce()
    else:
        nonce = next(counter).to_bytes(12, "big")
    return {"token": base64.b64encode(nonce + os.urandom(40)).decode()}
"#;

const OBJECT_ID_SOURCE: &str = r#"
import functools, itertools, os, time

counter = itertools.count(int.from_bytes(os.urandom(3), "big") // 2)
get_process_part = functools.cache(lambda pid: os.urandom(5).hex())
get_process_part(os.getpid())

def handler(event, context):
    return {"id": f"{int(time.time()):08x}{get_process_part(os.getpid())}{next(counter):06x}"}
"#;

/// The handler sleeps for one tick of its clock, so only concurrent clones can share a tick.
const TIME_BASED_ID_SOURCE: &str = r#"
import time

def handler(event, context):
    tick = time.time_ns() // 50_000_000
    time.sleep(0.051)
    return {"id": tick}
"#;

/// Only the second probe uses the state that is stale in a new worker.
const FIRST_REQUEST_FAILS_SOURCE: &str = r#"
stale_connections = [1]

def handler(event, context):
    if event and stale_connections:
        stale_connections.pop()
        raise ConnectionError("cannot store card 4111111111111111")
    return {}
"#;

const ONE_PROBE: &str = "probes = [{payload = '{}'}]";
const ONE_PROBE_AND_UNIQUE_ID: &str = "unique_fields = ['/id']\nprobes = [{payload = '{}'}]";
const TWO_PROBES: &str = "probes = [{payload = '{}'}, {payload = '[1]'}]";
const SINGLE_INVOCATION: &str = "--max-invocations-per-worker=1";

#[tokio::test]
async fn counter_nonce_is_rejected_and_ids_with_a_worker_part_are_accepted() {
    let cluster = Cluster::start_default().await;
    let nonce_function = cluster.write_python_function("nonce", COUNTER_NONCE_SOURCE, ONE_PROBE);
    let id_function =
        cluster.write_python_function("id", OBJECT_ID_SOURCE, ONE_PROBE_AND_UNIQUE_ID);
    for options in [&[][..], &[SINGLE_INVOCATION]] {
        (cluster.try_deploy(&nonce_function, options).await)
            .assert_failure("response field /token contains a part that advances alike");
        let sdk_options = [options, &["--env=USE_SDK=1"]].concat();
        cluster
            .deploy_directory(&nonce_function, &sdk_options)
            .await;
        cluster.deploy_directory(&id_function, options).await;
    }
}

#[tokio::test]
async fn time_based_id_and_failing_first_request_are_rejected() {
    let cluster = Cluster::start_default().await;
    let function =
        cluster.write_python_function("time", TIME_BASED_ID_SOURCE, ONE_PROBE_AND_UNIQUE_ID);
    (cluster.try_deploy(function, &[]).await)
        .assert_failure("response field /id is listed in unique_fields, but two responses");
    let function = cluster.write_python_function("first", FIRST_REQUEST_FAILS_SOURCE, TWO_PROBES);
    (cluster.try_deploy(function, &[]).await)
        .assert_failure("probe 2 got a function error from every clone the first time")
        .assert_failure("ConnectionError: cannot store card [redacted]");
}

#[tokio::test]
async fn first_request_that_fails_in_some_clones_is_rejected_and_a_sporadic_error_is_not() {
    const SOURCE: &str = r#"
import os

request_count = 0

def handler(event, context):
    global request_count
    request_count += 1
    can_fail = request_count == 1 or "IS_SPORADIC" in os.environ
    if can_fail and os.urandom(1)[0] < (64 if "IS_SPORADIC" in os.environ else 112):
        raise ConnectionError
"#;
    let cluster = Cluster::start_default().await;
    let function = cluster.write_python_function("first", SOURCE, ONE_PROBE);
    (cluster.try_deploy(&function, &[]).await)
        .assert_failure("clones the first time that it ran, and never after a success");
    (cluster.deploy_directory(&function, &["--env=IS_SPORADIC=1"])).await;
}

/// The negative control of the tests above.
#[tokio::test]
async fn unsafe_functions_deploy_without_their_checks() {
    let faults = [
        "skip_unlimited_clones",
        "skip_concurrent_clones",
        "ignore_first_request_errors",
    ];
    let cluster = Cluster::start_with_faults(&faults).await;
    for (name, source, settings, options) in [
        (
            "nonce",
            COUNTER_NONCE_SOURCE,
            ONE_PROBE,
            &[SINGLE_INVOCATION][..],
        ),
        ("time", TIME_BASED_ID_SOURCE, ONE_PROBE_AND_UNIQUE_ID, &[]),
        ("first", FIRST_REQUEST_FAILS_SOURCE, TWO_PROBES, &[]),
    ] {
        let function = cluster.write_python_function(name, source, settings);
        cluster.deploy_directory(function, options).await;
    }
}

/// The responses hold a constant, an undeclared counter, a configured key, timestamps, a duration,
/// values derived from the generation and a random value with a small range.
#[tokio::test]
async fn clone_safe_function_passes_100_deploys_under_load() {
    let cluster = Cluster::start_default().await;
    let deploy_function = async |index| {
        let name_option = format!("--name=safe-{}", index % 2);
        cluster
            .deploy_directory(RUST_FUNCTION, &[&name_option, "--env=RESEED=1"])
            .await;
    };
    stream::iter(0..100)
        .map(deploy_function)
        .buffered(2)
        .collect::<()>()
        .await;
}
