//! The Java and Node runtimes, and Go's generators.

mod go;
mod java;
mod libraries;
mod minified_libraries;
mod node;
mod node_generators;
mod node_late_work;
mod node_results;
mod outcomes;
mod python_serializers;
mod refusals;
mod stored_contexts;

use std::fs;

use crate::harness::{Cluster, CommandOutput};
use crate::tokenize::{
    assert_invalid_input_is_refused, assert_receipts_and_entries_follow_the_contract,
};

const CLONE_COUNT: usize = 200;

/// Asserts that most of [`CLONE_COUNT`] workers were not the first of their slot.
async fn assert_slots_were_reused(cluster: &Cluster) {
    let slot_count = cluster
        .query_count("SELECT count(*) FROM clonesafe.slots")
        .await;
    assert!((1..=50).contains(&slot_count), "{slot_count} slots");
}

/// Deploys the function `inline`. Each of `files` is a path and its content.
async fn try_deploy_files(
    cluster: &Cluster,
    settings: &str,
    files: &[(&str, &str)],
) -> CommandOutput {
    let directory = cluster.create_directory(&fastrand::u64(..).to_string());
    let manifest = format!("name = 'inline'\nprobes = [{{payload = '{{}}'}}]\n{settings}");
    for (path, content) in [files, &[("function.toml", &manifest)]].concat() {
        let path = directory.join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, content).unwrap();
    }
    cluster.try_deploy(directory, &[]).await
}

async fn check_example(directory: &str) {
    let cluster = Cluster::start_default().await;
    let options = [
        "--name=tokenize",
        "--env=MODEL_MIB=8",
        "--max-invocations-per-worker=1",
    ];
    cluster.deploy_directory(directory, &options).await;
    assert_invalid_input_is_refused(&cluster).await;
    assert_receipts_and_entries_follow_the_contract(&cluster).await;
    cluster.run_client(&["audit"]).await.assert_success();
}

#[tokio::test]
async fn java_example_follows_the_contract() {
    check_example("examples/tokenize-java").await;
}

#[tokio::test]
async fn node_example_follows_the_contract() {
    check_example("examples/tokenize-node").await;
}
