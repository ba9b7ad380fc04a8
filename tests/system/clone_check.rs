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
    let cluster = Cluster::start_default().await;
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
