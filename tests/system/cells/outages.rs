//! One cell's database stops answering.

use serde_json::{Value, json};

use super::{commit_requests, create_builder, create_request_ids, deploy_function, run_client};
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
