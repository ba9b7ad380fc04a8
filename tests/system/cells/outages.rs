//! One cell's database stops answering.

use clonesafe_protocol::cells::compute_bucket;
use reqwest::Method;
use serde_json::{Value, json};

use super::{
    commit_requests, create_builder, create_request_ids, deploy_function, run_client,
    write_function,
};
use crate::harness::{Client, Cluster, Pause, Response, wait_until};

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
    let fetch_path = async |path: &str| {
        let request = cluster.get_client().build_request(Method::GET, path);
        Response::send_request(request).await.unwrap()
    };
    let targets: Vec<Value> = serde_json::from_str(&fetch_path("/v1/nodes").await.body).unwrap();
    let target = (targets.iter()).find(|target| target["labels"]["role"] == "gateway");
    let gateway_name = target.unwrap()["labels"]["instance"].as_str().unwrap();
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
    for path in [
        "/v1/nodes",
        &format!("/v1/nodes/metrics?role=gateway&node={gateway_name}"),
    ] {
        wait_until(path, async || fetch_path(path).await.status == 200).await;
    }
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

/// Returns once the gateway has noticed the pause.
async fn pause_ledger(cluster: &Cluster) -> Pause {
    let pause = Pause::stop_process(cluster.get_node("cell-1-ledger-0").pid);
    wait_until("the status names the cell", async || {
        run_client(cluster, "status")
            .await
            .stdout
            .contains("Cell 1: ")
    })
    .await;
    pause
}

#[tokio::test]
async fn stalled_cell_gets_no_generated_id_and_only_its_share_of_the_concurrency() {
    let cluster = create_builder(2).start_cluster().await;
    let settings = "max_concurrent_requests = 2\nhandler_timeout = '10m'";
    deploy_function(&cluster, "pay", settings).await;
    let (client, _pause) = (cluster.get_client(), pause_ledger(&cluster).await);
    // Each waits for the ledger node until its deadline, unless it is refused.
    let request_ids =
        ["first", "second"].map(|prefix| create_request_ids::<2>("pay", prefix)[1].clone());
    let attempts =
        (request_ids.iter()).map(|id| Box::pin(client.invoke_function("pay", id, json!({}))));
    let (response, _, _running) = futures::future::select_all(attempts).await;
    assert_eq!(response.status, 429, "{response:?}");

    for _ in 0..20 {
        let request = client.build_request(Method::POST, "/2015-03-31/functions/pay/invocations");
        let response = Response::send_request(request.body("{}")).await.unwrap();
        let request_id = response.get_header("clonesafe-request-id");
        // A busy machine can make cell 0 stall too, and the request is then refused.
        let is_in_cell_0 = compute_bucket("pay", request_id.as_bytes()).is_multiple_of(2);
        assert!(is_in_cell_0 || response.status == 429, "{response:?}");
        if is_in_cell_0 {
            commit_requests(client, "pay", &[request_id.to_owned()]).await;
        }
    }
}

#[tokio::test]
async fn large_commit_that_waits_for_another_cell_delays_no_other_function() {
    let cluster = create_builder(2).start_cluster().await;
    let source = "def handler(event, context):
    print('running', flush=True)
    return {'value': event.get('value'), 'text': 'x' * 2_000_000}";
    for (name, settings) in [
        (
            "issuer",
            "unique_fields = ['/value']\nhandler_timeout = '10m'",
        ),
        ("statement", ""),
    ] {
        let settings = format!("clone_check.enabled = false\nhedge = false\n{settings}");
        let directory = cluster.write_python_function(name, source, &settings);
        cluster.deploy_directory(directory, &[]).await;
    }
    let (client, _pause) = (cluster.get_client(), pause_ledger(&cluster).await);
    let [issuer_id, _] = create_request_ids("issuer", "order");
    // The first two of 24 hexadecimal digits name the value's home.
    let issuer = client.invoke_function(
        "issuer",
        &issuer_id,
        json!({"value": format!("01{:022}", 0)}),
    );
    let statement = async {
        wait_until("a reservation has failed", async || {
            cluster
                .read_log("ledger-0")
                .contains("cannot reserve unique values")
        })
        .await;
        commit_requests(
            client,
            "statement",
            &create_request_ids::<2>("statement", "order")[..1],
        )
        .await;
    };
    tokio::select! {
        response = issuer => panic!("the request has not waited for its value's home: {}", response.status),
        () = statement => {}
    }
}
