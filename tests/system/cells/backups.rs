//! Restores of all cells, and of one.

use futures::future::join_all;
use serde_json::json;

use super::requests::commit_value_everywhere;
use super::{
    assert_replays, commit_requests, create_builder, create_request_ids, deploy_function,
    get_cell_index, invoke_until_final, run_client, write_function,
};
use crate::backups::{back_up_url, restore_to_printed_end, run_clonesafe, run_script};
use crate::harness::{Cluster, build_payment, run_command, wait_until};

pub async fn back_up_cell(cluster: &Cluster, cell_index: usize) {
    let url = &cluster.read_cluster_file().cell_database_urls[cell_index];
    back_up_url(cluster, url, "backup").await;
}

/// `directory` has the cell's `postgres`.
pub async fn restore_cell(cluster: &mut Cluster, directory: &str) {
    cluster.stop_nodes();
    run_script(
        cluster,
        &format!("rm -r {directory}/postgres/data; mv backup {directory}/postgres/data"),
    )
    .await;
    restore_to_printed_end(cluster, "--data-dir data --live").await;
    cluster.restart_nodes().await;
}

#[tokio::test]
async fn restore_checks_each_cell_against_its_own_markers() {
    let mut cluster = create_builder(2).start_cluster().await;
    deploy_function(&cluster, "pay", "").await;
    back_up_cell(&cluster, 1).await;
    let request_ids = create_request_ids::<2>("pay", "order");
    let responses = commit_requests(cluster.get_client(), "pay", &request_ids).await;
    cluster.stop_nodes();
    let script = "mv data old; cp -a old data; cd data/cell-1/postgres; mv data complete; mv ../../../backup data";
    run_script(&cluster, script).await;
    run_command(cluster.create_up_command())
        .await
        .assert_failure("clonesafe restore");

    let restore = "restore --data-dir data --live --expect-markers old/state/ledger-0";
    run_clonesafe(&cluster, restore)
        .await
        .assert_failure("no node in --expect-markers belongs to its cell");
    let restore = &format!("{restore} old/state/gateway-0 old/state/cell-1-ledger-0");
    let refusal = run_clonesafe(&cluster, restore)
        .await
        .assert_failure("cannot restore cell 1");
    refusal.assert_failure("it lacks commits");
    run_script(
        &cluster,
        "cd data/cell-1/postgres; rm -r data; mv complete data",
    )
    .await;
    run_clonesafe(&cluster, restore).await.assert_success();

    cluster.restart_nodes().await;
    assert_replays(cluster.get_client(), "pay", &request_ids, &responses).await;
    let later = commit_requests(
        cluster.get_client(),
        "pay",
        &create_request_ids::<2>("pay", "later"),
    )
    .await;
    for (cell_index, (old, new)) in responses.iter().zip(&later).enumerate() {
        assert!(new.get_generation() > old.get_generation() && get_cell_index(new) == cell_index);
    }
}

#[tokio::test]
async fn restored_cell_commits_only_once_it_has_the_present_catalog() {
    let mut cluster = create_builder(2).start_cluster().await;
    deploy_function(&cluster, "pay", "").await;
    back_up_cell(&cluster, 1).await;
    run_client(&cluster, "pause pay").await.assert_success();
    cluster.set_faults(&["skip_catalog_poll"]);
    restore_cell(&mut cluster, "data/cell-1").await;
    let request_ids = create_request_ids::<2>("pay", "order");
    let response = cluster
        .get_client()
        .invoke_function("pay", &request_ids[1], json!({}))
        .await;
    assert!([503, 504].contains(&response.status), "{response:?}");

    run_client(&cluster, "unpause pay").await.assert_success();
    commit_requests(cluster.get_client(), "pay", &request_ids).await;
}

#[tokio::test]
async fn restored_catalog_keeps_the_placement_of_a_function_that_it_has_lost() {
    let mut cluster = create_builder(2).start_cluster().await;
    back_up_cell(&cluster, 0).await;
    deploy_function(&cluster, "pay", "").await;
    let request_ids = &create_request_ids::<2>("pay", "order")[1..];
    let responses = commit_requests(cluster.get_client(), "pay", request_ids).await;
    restore_cell(&mut cluster, "data").await;

    let output = cluster
        .try_deploy(write_function(&cluster, "pay", "[sql]"), &[])
        .await;
    output.assert_failure("deploy it under another name");
    deploy_function(&cluster, "pay", "").await;
    assert_replays(cluster.get_client(), "pay", request_ids, &responses).await;
    run_client(&cluster, "audit").await.assert_success();
}

#[tokio::test]
async fn value_stays_unique_after_its_home_has_lost_the_reservation() {
    let mut cluster = create_builder(3).start_cluster().await;
    deploy_function(&cluster, "pay", "").await;
    back_up_cell(&cluster, 1).await;
    // Each looks like a nonce of cell 1, and commits in cell 0.
    let values = [0, 1, 2, 3].map(|number| format!("01{number:022x}"));
    let send_value = async |cluster: &Cluster, value: &str, cell_index: usize| {
        let request_id = &create_request_ids::<3>("pay", &format!("single-{value}"))[cell_index];
        let response = invoke_until_final(
            cluster.get_client(),
            "pay",
            request_id,
            json!({"value": value}),
        );
        response.await.is_acknowledged()
    };
    assert_eq!(
        join_all(values.iter().map(|value| send_value(&cluster, value, 0))).await,
        [true; 4]
    );
    restore_cell(&mut cluster, "data/cell-1").await;
    assert!(!send_value(&cluster, &values[0], 1).await);
    assert!(!send_value(&cluster, &values[1], 2).await);
    assert_eq!(
        commit_value_everywhere(&cluster, &format!("01{:022x}", 4)).await,
        1
    );

    // The negative control.
    let sql = "UPDATE clonesafe.cell SET restored_tick = NULL";
    cluster
        .connect_cell(1)
        .await
        .batch_execute(sql)
        .await
        .unwrap();
    cluster.kill_node("cell-1-ledger-0").await;
    assert!(send_value(&cluster, &values[2], 1).await);
    assert!(send_value(&cluster, &values[3], 2).await);
}

#[tokio::test]
async fn restored_cell_runs_no_sql_on_a_schema_that_lacks_a_migration() {
    let mut cluster = create_builder(2).start_cluster().await;
    // The name selects cell 1.
    let options = ["--name", "refunds", "--env", "MODEL_MIB=8"];
    (cluster.deploy_directory("examples/tokenize-sql", &options)).await;
    back_up_cell(&cluster, 1).await;
    let directory = write_function(&cluster, "refunds", "[sql]\nmigrations = \"migrations\"");
    std::fs::create_dir(directory.join("migrations")).unwrap();
    let script = "ALTER TABLE payments ADD UNIQUE (request_id)";
    std::fs::write(directory.join("migrations/2_unique.sql"), script).unwrap();
    let migrate = ["migrate", directory.to_str().unwrap()];
    cluster.run_client(&migrate).await.assert_success();
    restore_cell(&mut cluster, "data/cell-1").await;

    let output = cluster.try_deploy("examples/tokenize-sql", &options).await;
    output.assert_failure("only 1 of 2 migrations");
    let client = cluster.get_client();
    wait_until("the missing migration is reported", async || {
        let response = client.invoke_function("refunds", "order", build_payment());
        let response = response.await;
        assert_ne!(response.status, 200, "the answer is final: {response:?}");
        cluster.read_all_logs().contains("has 1 of 2 migrations")
    })
    .await;
    cluster.run_client(&migrate).await.assert_success();
    (client.invoke_until_acknowledged("refunds", "order", build_payment())).await;
}
