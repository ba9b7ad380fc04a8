//! A cluster gains cells, and keeps them.

use std::fs;

use serde_json::{Value, json};

use super::{assert_replays, commit_requests, count_entries, create_request_ids, deploy_function};
use crate::harness::{Cluster, run_command};

#[tokio::test]
async fn existing_cluster_becomes_the_first_cell_and_no_later_change_reroutes_a_request() {
    let mut cluster = Cluster::create_builder()
        .set_host_count(3)
        .start_cluster()
        .await;
    deploy_function(&cluster, "old", "").await;
    let request_ids = create_request_ids::<2>("old", "order");
    let responses = commit_requests(cluster.get_client(), "old", &request_ids).await;

    cluster.set_arguments(&["--cells=2"]);
    cluster.restart_nodes().await;
    assert_replays(cluster.get_client(), "old", &request_ids, &responses).await;
    for name in ["old", "new"] {
        deploy_function(&cluster, name, "").await;
        commit_requests(
            cluster.get_client(),
            name,
            &create_request_ids::<2>(name, "later"),
        )
        .await;
    }
    assert_eq!(count_entries(&cluster, "old").await, [4, 0]);
    assert_eq!(count_entries(&cluster, "new").await, [1, 1]);
    let status: Value = cluster.run_json_command("status --wait 1m").await;
    assert_eq!(status["cells"][0]["function_names"], json!(["old"]));
    assert_eq!(
        status["cells"][0]["host_names"],
        json!(["host-0", "host-2"])
    );

    cluster.stop_nodes();
    let cell_directory = cluster.get_data_directory().join("cell-1");
    let (state_directory, other_directory) = (
        cluster.get_data_directory().join("state"),
        cluster.get_path().join("moved"),
    );
    let mut assert_refusal = async |argument, expected_message| {
        cluster.set_arguments(&[argument]);
        run_command(cluster.create_up_command())
            .await
            .assert_failure(expected_message);
    };
    assert_refusal("--cells=1", "has 2 cells").await;
    assert_refusal("--cells=3", "has 2 cells").await;
    fs::rename(&cell_directory, other_directory).unwrap();
    assert_refusal("--cells=1", "has 2 cells").await;
    assert_refusal("--cells=2", "its database (postgres/data) is missing").await;
    fs::remove_dir_all(state_directory).unwrap();
    assert_refusal("--cells=2", "is not the one that the cell was formed with").await;
}
