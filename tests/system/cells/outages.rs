//! One cell's database stops answering.

use serde_json::{Value, json};

use super::{
    commit_requests, create_builder, create_request_ids, deploy_function, run_client,
    write_function,
};
use crate::harness::{Client, Cluster, Pause, wait_until};

fn pause_database(cluster: &Cluster, name: &str) -> Pause {
    Pause::stop_process_tree(cluster.get_node(name).pid)
}

async fn create_client(cluster: &Cluster) -> Client {
    let credential: Value = cluster
        .run_json_command("credentials create shop --scope invoke --function pay")
        .await;
    Client::new(
        &cluster.get_client().gateway_url,
        credential["token"].as_str().unwrap(),
    )
}

#[tokio::test]
async fn invocations_continue_while_the_catalog_is_down() {
    let cluster = create_builder(2).start_cluster().await;
    deploy_function(&cluster, "pay", "max_invocations_per_worker = 1").await;
    let client = create_client(&cluster).await;
    let pause = pause_database(&cluster, "database-0");
    let request_ids = create_request_ids::<2>("pay", "order");
    let response = client
        .invoke_function("pay", &request_ids[0], json!({}))
        .await;
    assert!([429, 503, 504].contains(&response.status), "{response:?}");
    commit_requests(&client, "pay", &request_ids[1..]).await;

    for name in ["gateway-0", "cell-1-lease-0", "cell-1-ledger-0"] {
        cluster.kill_node(name).await;
    }
    commit_requests(
        &client,
        "pay",
        &create_request_ids::<2>("pay", "later")[1..],
    )
    .await;
    wait_until("the status names the cell", async || {
        let output = run_client(&cluster, "status").await;
        output
            .stdout
            .contains("Cell 0: The database does not answer")
    })
    .await;
    drop(pause);
    commit_requests(&client, "pay", &request_ids).await;
    run_client(&cluster, "audit").await.assert_success();
}

#[tokio::test]
async fn command_fails_while_a_cell_is_down_and_reaches_it_afterwards() {
    let cluster = create_builder(2).start_cluster().await;
    deploy_function(&cluster, "pay", "").await;
    let client = create_client(&cluster).await;
    let request_ids = create_request_ids::<2>("pay", "order");
    let pause = pause_database(&cluster, "cell-1-database-0");
    commit_requests(&client, "pay", &request_ids[..1]).await;
    let commands = [
        "revoke pay 1",
        "credentials revoke shop",
        "hosts",
        "keys rotate response",
    ];
    for output in
        futures::future::join_all(commands.map(|command| run_client(&cluster, command))).await
    {
        output.assert_failure("cell 1");
    }
    // It drops the statements that wait for the database.
    cluster.kill_node("gateway-0").await;
    drop(pause);

    let sql = "SELECT FROM clonesafe.revoked_versions, clonesafe.credentials WHERE is_revoked";
    let database = cluster.connect_cell(1).await;
    wait_until("the cell has both revocations", async || {
        !database.query(sql, &[]).await.unwrap().is_empty()
    })
    .await;
    let keys: Vec<Value> = cluster.run_json_command("keys list").await;
    assert!(keys.iter().all(|key| key["version"] == 1));
}

/// Deploys two versions, whose responses have their numbers as labels.
async fn deploy_two_versions(cluster: &Cluster, name: &str, settings: &str) {
    let directory = write_function(cluster, name, settings);
    for label in ["LABEL=1", "LABEL=2"] {
        cluster
            .deploy_directory(&directory, &["--env", label])
            .await;
    }
}

async fn wait_for_first_version(cluster: &Cluster, name: &str, cell_index: usize) {
    wait_until("version 1 serves", async || {
        let request_ids = create_request_ids::<2>(name, &fastrand::u64(..).to_string());
        let responses =
            commit_requests(cluster.get_client(), name, &request_ids[cell_index..][..1]);
        responses.await[0].parse_json()["label"] == "1"
    })
    .await;
}

async fn wait_for_silence(cluster: &Cluster) {
    wait_until("the gateway has noticed the outage", async || {
        let output = run_client(cluster, "status").await;
        output
            .stdout
            .contains("Cell 1: The database does not answer")
    })
    .await;
}

#[tokio::test]
async fn rollback_is_stored_while_the_only_cell_of_its_function_is_down() {
    let cluster = create_builder(2).start_cluster().await;
    // The name selects cell 1.
    deploy_two_versions(&cluster, "refunds", "[sql]").await;
    let gateway_pid = cluster.get_node("gateway-0").pid;
    let pause = pause_database(&cluster, "cell-1-database-0");
    wait_for_silence(&cluster).await;
    run_client(&cluster, "rollback refunds")
        .await
        .assert_failure("cell 1");
    drop(pause);
    wait_for_first_version(&cluster, "refunds", 1).await;
    assert_eq!(cluster.get_node("gateway-0").pid, gateway_pid);
}

#[tokio::test]
async fn rollback_applies_while_another_cell_has_no_host() {
    let cluster = create_builder(2).start_cluster().await;
    deploy_two_versions(&cluster, "pay", "").await;
    run_client(&cluster, "hosts drain host-1")
        .await
        .assert_success();
    wait_until("cell 1 has no host", async || {
        run_client(&cluster, "status")
            .await
            .stdout
            .contains("Cell 1: No host is live")
    })
    .await;
    let output = run_client(&cluster, "rollback pay").await;
    output.assert_failure("the traffic has moved, but cell 1");
    wait_for_first_version(&cluster, "pay", 0).await;
}

#[tokio::test]
async fn rollback_that_has_skipped_a_cell_fails_although_the_cell_returns() {
    let cluster = create_builder(2).start_cluster().await;
    deploy_two_versions(&cluster, "pay", "").await;
    let pause = pause_database(&cluster, "cell-1-database-0");
    wait_for_silence(&cluster).await;
    let end_outage = async {
        wait_for_first_version(&cluster, "pay", 0).await;
        drop(pause);
    };
    let (output, ()) = tokio::join!(run_client(&cluster, "rollback pay"), end_outage);
    output.assert_failure("cell 1");
    wait_for_first_version(&cluster, "pay", 1).await;
}
