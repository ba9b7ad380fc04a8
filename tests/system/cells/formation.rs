//! A cluster gains cells, and keeps them.

use std::fs;

use clonesafe_postgres::TemporaryServer;
use serde_json::{Value, json};

use super::{assert_replays, commit_requests, count_entries, create_request_ids, deploy_function};
use crate::harness::{Cluster, run_command, wait_until};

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

/// Follows docs/operating/cells.md.
#[tokio::test]
async fn running_gateway_stops_when_its_cluster_gains_cells() {
    let cluster = Cluster::start_default().await;
    deploy_function(&cluster, "old", "").await;
    let other_cluster = Cluster::start_default().await;
    let empty_database = TemporaryServer::start().await.unwrap();
    let init_cells = async |urls: &[&str]| {
        let mut command = cluster.create_client_command(&["init-cells"]);
        command.env("CLONESAFE_DATABASE_URL", urls.join("\r\n"));
        run_command(command).await
    };
    let (own_url, empty_url) = (&*cluster.database_url, empty_database.get_url());
    init_cells(&[own_url])
        .await
        .assert_failure("needs 2 to 64 database URLs");
    init_cells(&[own_url, &other_cluster.database_url])
        .await
        .assert_failure("only cell 0 can start from");

    cluster.allow_error("URL of each");
    for _ in 0..2 {
        init_cells(&[own_url, empty_url]).await.assert_success();
    }
    init_cells(&[&other_cluster.database_url, empty_url])
        .await
        .assert_failure("different clusters");
    // The first is from the running process, and the second from the one that `up` starts next.
    for message in [
        "the cluster now has several cells",
        "the cluster has 2 cells, not 1",
    ] {
        wait_until(message, async || {
            cluster.read_log("gateway-0").contains(message)
        })
        .await;
    }
}
