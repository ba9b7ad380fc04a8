//! Go's generators and its periodic collection, in a program without a symbol table.

use super::{CLONE_COUNT, assert_slots_were_reused};
use crate::harness::{Cluster, CommandOutput, find_repository_path, wait_until};

const OLD_IMAGE: &str = "backdate_image_30_days";

async fn deploy_program(fault_names: &[&str]) -> Cluster {
    let cluster = Cluster::start_with_faults(fault_names).await;
    try_deploy_program(&cluster, &[]).await.assert_success();
    cluster
}

async fn try_deploy_program(cluster: &Cluster, options: &[&str]) -> CommandOutput {
    let directory = cluster.create_directory("go");
    let compiler = find_repository_path(".tools/go/bin/go");
    let source_directory = find_repository_path("tests/functions/go-runtime");
    let program = directory.join("program");
    let manifest = format!(
        r#"name = "go"
        build = ["env", "CGO_ENABLED=0", {compiler:?}, "build", "-C", {source_directory:?},
            "-buildvcs=false", "-ldflags=-s -w", "-o", {program:?}]
        command = ["./program"]
        max_invocations_per_worker = 1
        probes = [{{ payload = "null" }}]"#
    );
    std::fs::write(directory.join("function.toml"), manifest).unwrap();
    cluster.try_deploy(directory, options).await
}

async fn find_repeating_rows(cluster: &Cluster, clone_count: usize) -> Vec<String> {
    let mut rows = (cluster.collect_clone_values("go", r#""generate""#, clone_count)).await;
    assert_eq!(rows.remove("seeded").unwrap().len(), 1);
    rows.retain(|_, values| values.len() < clone_count);
    rows.into_keys().collect()
}

async fn count_collections(cluster: &Cluster) -> u64 {
    let request_id = format!("count-{}", fastrand::u64(..));
    let client = cluster.get_client();
    let response = client.invoke_until_acknowledged("go", &request_id, r#""count""#);
    response.await.parse_json().as_u64().unwrap()
}

#[tokio::test]
async fn clones_of_an_old_image_are_distinct_and_collect_nothing() {
    let cluster = deploy_program(&[OLD_IMAGE]).await;
    assert_eq!(find_repeating_rows(&cluster, CLONE_COUNT).await, [""; 0]);
    assert_slots_were_reused(&cluster).await;
    for _ in 0..3 {
        assert_eq!(count_collections(&cluster).await, 0);
    }
}

#[tokio::test]
async fn clones_of_an_unprepared_runtime_repeat_and_collect() {
    let cluster = deploy_program(&[
        OLD_IMAGE,
        "keep_native_generators",
        "keep_forced_collection",
    ])
    .await;
    // A value depends on which of the image's threads runs the goroutine.
    let expected = [
        "rand",
        "rand_image_thread",
        "rand_legacy",
        "rand_new_thread",
        "rand_read",
        "stored_adapter",
        "stored_any",
        "stored_chacha8",
        "stored_chacha8_read",
        "stored_pcg",
        "stored_read",
        "stored_source",
        "stored_source64",
    ];
    assert_eq!(find_repeating_rows(&cluster, 40).await, expected);
    let has_collected = async || count_collections(&cluster).await > 0;
    wait_until("a worker collects", has_collected).await;
}

#[tokio::test]
async fn seeded_source_is_reseeded_in_any_variable_or_else_refused() {
    let cluster = Cluster::start_default().await;
    (try_deploy_program(&cluster, &["--env=SOURCE=nested-busy"]).await)
        .assert_failure("not in a package-level variable");
    (try_deploy_program(&cluster, &["--env=SOURCE=global"]).await).assert_success();
    assert_eq!(find_repeating_rows(&cluster, CLONE_COUNT).await, [""; 0]);
}

#[tokio::test]
async fn local_and_discarded_sources_are_reseeded() {
    let cluster = Cluster::start_default().await;
    (try_deploy_program(&cluster, &["--env=SOURCE=local"]).await).assert_success();
    assert_eq!(find_repeating_rows(&cluster, 20).await, [""; 0]);
}

#[tokio::test]
async fn pcg_outside_an_interface_and_buffer_of_an_unknown_rand_are_refused() {
    let cluster = Cluster::start_default().await;
    for (source, expected_message) in [
        ("pcg-pointer", "that no `rand.Rand` holds"),
        ("pcg-value", "that no `rand.Rand` holds"),
        ("pcg-callee", "that no `rand.Rand` holds"),
        ("custom-read", "`Rand.Read` has buffered"),
        ("nested-read", "`Rand.Read` has buffered"),
    ] {
        let option = format!("--env=SOURCE={source}");
        (try_deploy_program(&cluster, &[&option]).await).assert_failure(expected_message);
    }
}
