//! Commands see one cluster.

use serde_json::{Value, json};

use super::{
    commit_requests, count_entries, create_builder, create_request_ids, deploy_function,
    get_cell_index, invoke_until_final, run_client, write_function,
};
use crate::harness::{Cluster, Pause, build_payment, wait_until};

/// Returns a field of a new response from each cell.
async fn read_field(cluster: &Cluster, field_name: &str) -> Vec<Value> {
    let mut values = Vec::new();
    for request_id in create_request_ids::<2>("pay", &fastrand::u64(..).to_string()) {
        let response = invoke_until_final(
            cluster.get_client(),
            "pay",
            &request_id,
            json!({"secret": true}),
        );
        values.push(response.await.parse_json()[field_name].take());
    }
    values
}

async fn assert_status_in_each_cell(cluster: &Cluster, expected_status: u16, expected_text: &str) {
    for request_id in create_request_ids::<2>("pay", "refused") {
        let response = cluster
            .get_client()
            .invoke_function("pay", &request_id, json!({}))
            .await;
        assert!(
            response.status == expected_status && response.body.contains(expected_text),
            "{response:?}"
        );
    }
}

#[tokio::test]
async fn versions_and_secrets_change_in_every_cell() {
    let cluster = create_builder(2).start_cluster().await;
    cluster
        .set_secret("pay", "KEY", "first")
        .await
        .assert_success();
    let directory = write_function(&cluster, "pay", "secrets = ['KEY']");
    cluster
        .deploy_directory(&directory, &["--env", "LABEL=1"])
        .await;
    assert_eq!(read_field(&cluster, "secret").await, ["first"; 2]);
    cluster
        .deploy_directory(&directory, &["--env", "LABEL=2"])
        .await;
    assert_eq!(read_field(&cluster, "label").await, ["2"; 2]);
    run_client(&cluster, "rollback pay").await.assert_success();
    assert_eq!(read_field(&cluster, "label").await, ["1"; 2]);
    let qualified = commit_requests(
        cluster.get_client(),
        "pay:2",
        &create_request_ids::<2>("pay", "qualified"),
    )
    .await;
    assert!(
        qualified
            .iter()
            .all(|response| response.parse_json()["label"] == "2")
    );
    run_client(&cluster, "canary pay 2 99.9999")
        .await
        .assert_success();
    assert_eq!(read_field(&cluster, "label").await, ["2"; 2]);
    run_client(&cluster, "promote pay").await.assert_success();

    cluster
        .set_secret("pay", "KEY", "second")
        .await
        .assert_success();
    wait_until("workers have the new secret", async || {
        read_field(&cluster, "secret").await == ["second"; 2]
    })
    .await;
    run_client(&cluster, "pause pay").await.assert_success();
    assert_status_in_each_cell(&cluster, 429, "is paused").await;
    run_client(&cluster, "unpause pay").await.assert_success();

    // A stopped host cannot end its workers, so only the database can fence them.
    let sql = "SELECT FROM clonesafe.slots JOIN clonesafe.function_versions USING (version_id)
        WHERE generation IS NOT NULL AND version_number = 2";
    let database = cluster.connect_cell(1).await;
    let pause = Pause::stop_process(cluster.get_node("host-1").pid);
    assert!(!database.query(sql, &[]).await.unwrap().is_empty());
    run_client(&cluster, "revoke pay 2").await.assert_success();
    assert!(database.query(sql, &[]).await.unwrap().is_empty());
    drop(pause);
    assert_status_in_each_cell(&cluster, 429, "is revoked").await;
    run_client(&cluster, "delete pay").await.assert_success();
    assert_status_in_each_cell(&cluster, 404, "is not deployed").await;
}

#[tokio::test]
async fn hosts_keys_and_retention_span_the_cells() {
    let cluster = create_builder(2).start_cluster().await;
    let hosts: Vec<Value> = cluster.run_json_command("hosts").await;
    let cells = Vec::from_iter(hosts.iter().map(|host| json!([host["name"], host["cell"]])));
    assert_eq!(cells, [json!(["host-0", 0]), json!(["host-1", 1])]);
    let status: Value = cluster.run_json_command("status --wait 1m").await;
    assert_eq!(status["cells"][1]["host_names"], json!(["host-1"]));
    assert_eq!(status["nodes"].as_array().unwrap().len(), 5);

    run_client(&cluster, "join-tokens create")
        .await
        .assert_failure("--cell");
    run_client(&cluster, "join-tokens create --cell 2")
        .await
        .assert_failure("from 0 to 1");
    let token: Value = cluster
        .run_json_command("join-tokens create --cell 1")
        .await;
    let command = format!("join-tokens revoke {}", token["token_id"].as_str().unwrap());
    run_client(&cluster, &command).await.assert_success();

    let keys: Vec<Value> = cluster.run_json_command("keys rotate secret").await;
    let rotated = keys.iter().filter(|key| key["version"] == 2);
    assert_eq!(Vec::from_iter(rotated.map(|key| &key["cell"])), [0, 1]);
    run_client(&cluster, "retention --set 30d")
        .await
        .assert_success();
    let sql = "SELECT FROM clonesafe.retention WHERE period_s = 30 * 86400";
    cluster
        .connect_cell(1)
        .await
        .query_one(sql, &[])
        .await
        .unwrap();

    run_client(&cluster, "hosts drain host-1")
        .await
        .assert_success();
    wait_until("the status names the cell", async || {
        let output = run_client(&cluster, "status").await;
        output.stdout.contains("CRITICAL: Cell 1: No host is live")
    })
    .await;
}

#[tokio::test]
async fn function_with_sql_lives_in_one_cell() {
    let cluster = create_builder(2).start_cluster().await;
    // The name selects the cell.
    for (cell_index, name) in ["vault", "refunds"].into_iter().enumerate() {
        let options = ["--name", name, "--env", "MODEL_MIB=8"];
        cluster
            .deploy_directory("examples/tokenize-sql", &options)
            .await;
        for request_id in create_request_ids::<2>(name, "order") {
            let response =
                cluster
                    .get_client()
                    .invoke_until_acknowledged(name, &request_id, build_payment());
            assert_eq!(get_cell_index(&response.await), cell_index);
        }
        let versions: Value = cluster.run_json_command(&format!("versions {name}")).await;
        assert_eq!(versions["versions"][0]["host_count"], 1);
    }

    deploy_function(&cluster, "pay", "").await;
    commit_requests(
        cluster.get_client(),
        "pay",
        &create_request_ids::<2>("pay", "order"),
    )
    .await;
    run_client(&cluster, "delete pay").await.assert_success();
    let output = cluster
        .try_deploy(write_function(&cluster, "pay", "[sql]"), &[])
        .await;
    output.assert_failure("deploy it under another name");
    assert_eq!(count_entries(&cluster, "pay").await, [1, 1]);
    run_client(&cluster, "audit").await.assert_success();
}

#[tokio::test]
async fn late_copy_of_the_catalog_undoes_no_command() {
    let builder = create_builder(2).inject_faults(&["skip_catalog_poll"]);
    let cluster = builder.start_cluster().await;
    let catalog = cluster.connect_cell(0).await;
    let export = catalog
        .query_one("CALL clonesafe.export_catalog(NULL)", &[])
        .await
        .unwrap();
    run_client(&cluster, "retention --set 30d")
        .await
        .assert_success();
    let cell = cluster.connect_cell(1).await;
    let import_period_days = async || -> i32 {
        let document: &str = export.get("document");
        cell.execute("CALL clonesafe.import_catalog(NULL, $1)", &[&document])
            .await
            .unwrap();
        cell.query_one("SELECT period_s / 86400 FROM clonesafe.retention", &[])
            .await
            .unwrap()
            .get(0)
    };
    assert_eq!(import_period_days().await, 30);
    let sql = "SELECT replace(pg_get_functiondef('clonesafe.import_catalog'::regproc),
        'new_revision > own.catalog_revision', 'true')";
    cell.batch_execute(cell.query_one(sql, &[]).await.unwrap().get(0))
        .await
        .unwrap();
    assert_eq!(import_period_days().await, 7);
}
