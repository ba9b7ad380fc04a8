//! What one cell's restore keeps of the state that the other cells have.

use reqwest::Method;
use serde_json::{Value, json};

use super::backups::{back_up_cell, restore_cell};
use super::{
    assert_replays, commit_requests, count_entries, create_builder, create_request_ids,
    deploy_function, invoke_until_final, run_client,
};
use crate::backups::{back_up_database, run_script};
use crate::harness::{Client, Cluster, Response, wait_until};

const BLOCK_MERGE_SQL: &str = "ALTER FUNCTION clonesafe.export_cell_state RENAME TO blocked_export";
const UNBLOCK_MERGE_SQL: &str =
    "ALTER FUNCTION clonesafe.blocked_export RENAME TO export_cell_state";

async fn execute_script(cluster: &Cluster, cell_index: usize, script: &str) {
    let database = cluster.connect_cell(cell_index).await;
    database.batch_execute(script).await.unwrap();
}

async fn wait_for_row(cluster: &Cluster, cell_index: usize, query: &str) {
    let database = cluster.connect_cell(cell_index).await;
    wait_until(query, async || {
        !database.query(query, &[]).await.unwrap().is_empty()
    })
    .await;
}

async fn wait_for_problem(cluster: &Cluster, summary: &str) {
    wait_until(summary, async || {
        run_client(cluster, "status").await.stdout.contains(summary)
    })
    .await;
}

async fn run_commands(cluster: &Cluster, commands: &[&str]) {
    for command in commands {
        run_client(cluster, command).await.assert_success();
    }
}

/// Returns the request ID of each entry in the function's feed, in order.
async fn read_feed_ids(cluster: &Cluster, function_name: &str) -> Vec<String> {
    let path = format!("/v1/functions/{function_name}/feed");
    let request = cluster.get_client().build_request(Method::GET, &path);
    let response = Response::send_request(request).await.unwrap();
    assert_eq!(response.status, 200, "{response:?}");
    let page = response.parse_json();
    let entries = page["entries"].as_array().unwrap().iter();
    let mut request_ids =
        Vec::from_iter(entries.map(|entry| entry["request_id"].as_str().unwrap().to_owned()));
    request_ids.sort();
    request_ids
}

async fn assert_unavailable(client: &Client, function_name: &str, request_id: &str) {
    let response = client.invoke_function(function_name, request_id, json!({}));
    let response = response.await;
    assert!([429, 503, 504].contains(&response.status), "{response:?}");
}

#[tokio::test]
async fn restored_catalog_waits_for_every_cell_and_merges_their_state() {
    let mut cluster = create_builder(3).start_cluster().await;
    for name in ["pay", "held", "revoked"] {
        deploy_function(&cluster, name, "").await;
    }
    let command = "credentials create shop --scope invoke --function pay";
    let credential: Value = cluster.run_json_command(command).await;
    back_up_cell(&cluster, 0).await;
    deploy_function(&cluster, "refund", "").await;
    let refund_ids = &create_request_ids::<3>("refund", "order")[2..];
    let refunds = commit_requests(cluster.get_client(), "refund", refund_ids).await;
    let commands = [
        "feed enable pay",
        "retention --set 30d",
        "pause held",
        "revoke revoked 1",
        "credentials revoke shop",
    ];
    run_commands(&cluster, &commands).await;
    execute_script(&cluster, 2, BLOCK_MERGE_SQL).await;
    restore_cell(&mut cluster, "data").await;

    wait_for_problem(&cluster, "It was restored, and waits for these cells: 2.").await;
    let (client, mut request_ids) = (
        cluster.get_client(),
        create_request_ids::<3>("pay", "order"),
    );
    commit_requests(client, "pay", &request_ids[1..]).await;
    assert_unavailable(client, "pay", &request_ids[0]).await;
    let catalog = cluster.connect_cell(0).await;
    let placement = catalog.batch_execute("CALL clonesafe.place_function(NULL, 'other', 0)");
    let error = placement.await.unwrap_err();
    assert!(
        error
            .as_db_error()
            .unwrap()
            .message()
            .contains("start all cells")
    );

    let output = run_client(&cluster, "pause revoked").await;
    output.assert_failure("cell 2");
    wait_for_row(
        &cluster,
        1,
        "SELECT FROM clonesafe.functions WHERE function_name = 'revoked' AND is_paused",
    )
    .await;

    execute_script(&cluster, 2, UNBLOCK_MERGE_SQL).await;
    commit_requests(client, "pay", &request_ids[..1]).await;
    run_commands(&cluster, &["unpause revoked"]).await;
    deploy_function(&cluster, "refund", "").await;
    assert_replays(client, "refund", refund_ids, &refunds).await;
    request_ids.sort();
    assert_eq!(read_feed_ids(&cluster, "pay").await, request_ids);
    let shop = Client::new(&client.gateway_url, credential["token"].as_str().unwrap());
    let response = shop.invoke_function("pay", "refused", json!({})).await;
    assert_eq!(response.status, 401, "{response:?}");
    for cell_index in 0..3 {
        let database = cluster.connect_cell(cell_index).await;
        let row = database.query_one("SELECT period_s FROM clonesafe.retention", &[]);
        assert_eq!(row.await.unwrap().get::<_, i32>(0), 30 * 86400);
        for (name, expected_text) in [("held", "is paused"), ("revoked", "is revoked")] {
            let request_id = &create_request_ids::<3>(name, "refused")[cell_index];
            let response = client.invoke_function(name, request_id, json!({})).await;
            assert!(response.body.contains(expected_text), "{response:?}");
        }
    }
}

#[tokio::test]
async fn restore_of_the_catalog_suspends_the_messages_of_other_cells() {
    let mut cluster = create_builder(2).start_cluster().await;
    deploy_function(&cluster, "pay", "").await;
    back_up_cell(&cluster, 0).await;
    let [_, request_id] = create_request_ids::<2>("pay", "event");
    let command = format!("invoke pay --async --delay 1h --request-id {request_id}");
    run_commands(&cluster, &[&command]).await;
    restore_cell(&mut cluster, "data").await;
    wait_for_row(&cluster, 1, "TABLE clonesafe.suspended_queues").await;
    run_commands(&cluster, &["messages resume pay"]).await;
    execute_script(&cluster, 1, "UPDATE clonesafe.messages SET due_at = now()").await;
    wait_for_row(&cluster, 1, "SELECT FROM clonesafe.ledger_entries").await;
}

#[tokio::test]
async fn version_that_one_restore_of_the_catalog_has_lost_returns_with_the_next() {
    let mut cluster = create_builder(2).start_cluster().await;
    back_up_cell(&cluster, 0).await;
    run_script(&cluster, "mv backup earlier").await;
    deploy_function(&cluster, "pay", "").await;
    back_up_cell(&cluster, 0).await;
    run_script(&cluster, "mv backup later; mv earlier backup").await;
    restore_cell(&mut cluster, "data").await;
    wait_for_row(&cluster, 1, "SELECT FROM clonesafe.revoked_versions").await;
    run_script(&cluster, "mv later backup").await;
    restore_cell(&mut cluster, "data").await;
    let request_ids = create_request_ids::<2>("pay", "order");
    commit_requests(cluster.get_client(), "pay", &request_ids).await;
}

#[tokio::test]
async fn restored_cell_expires_nothing_and_gets_the_feed_before_it_commits() {
    let mut cluster = create_builder(2).start_cluster().await;
    deploy_function(&cluster, "pay", "").await;
    let old_ids = &create_request_ids::<2>("pay", "old")[1..];
    let responses = commit_requests(cluster.get_client(), "pay", old_ids).await;
    back_up_cell(&cluster, 1).await;
    run_commands(&cluster, &["feed enable pay", "retention --set 30d"]).await;
    cluster.set_faults(&["skip_catalog_poll"]);
    restore_cell(&mut cluster, "data/cell-1").await;
    let database = cluster.connect_cell(1).await;
    let expiry = "CALL clonesafe.maintain_key_epochs(60, NULL)";
    for _ in 0..2 {
        let script = "SELECT pg_advisory_xact_lock(hashtext('clonesafe.retention_clock'), 0);
            SELECT setval('clonesafe.retention_clock', clonesafe.get_retention_tick() + 8 * 86400)";
        database.batch_execute(script).await.unwrap();
        database.batch_execute(expiry).await.unwrap();
    }

    // The command copies the catalog.
    run_commands(&cluster, &["unpause pay"]).await;
    assert_replays(cluster.get_client(), "pay", old_ids, &responses).await;
    let request_ids = &create_request_ids::<2>("pay", "new")[1..];
    commit_requests(cluster.get_client(), "pay", request_ids).await;
    assert_eq!(read_feed_ids(&cluster, "pay").await, request_ids);
}

#[tokio::test]
async fn value_stays_unique_after_a_restore_from_before_the_cells() {
    let builder = Cluster::create_builder().set_host_count(2);
    let mut cluster = builder.start_cluster().await;
    back_up_database(&cluster).await;
    cluster.set_arguments(&["--cells=2"]);
    cluster.restart_nodes().await;
    // It looks like a nonce of cell 0, which is thus its home.
    let payload = json!({"value": format!("{:024x}", 1)});
    let [first_id, second_id] = create_request_ids::<2>("pay", "order");
    deploy_function(&cluster, "pay", "").await;
    let response = invoke_until_final(cluster.get_client(), "pay", &second_id, payload.clone());
    assert!(response.await.is_acknowledged());
    restore_cell(&mut cluster, "data").await;
    deploy_function(&cluster, "pay", "").await;
    let response = invoke_until_final(cluster.get_client(), "pay", &first_id, payload).await;
    assert!(
        response.body.contains("RepeatedUniqueValue"),
        "{response:?}"
    );
}

#[tokio::test]
async fn function_with_conflicting_placements_only_replays_and_the_audit_finds_its_repeat() {
    let builder = create_builder(2).inject_faults(&["skip_catalog_poll"]);
    let mut cluster = builder.start_cluster().await;
    deploy_function(&cluster, "pay", "").await;
    let [repeated_ids, old_ids, new_ids] =
        ["repeated", "old", "new"].map(|prefix| create_request_ids::<2>("pay", prefix));
    commit_requests(cluster.get_client(), "pay", &repeated_ids[1..]).await;
    let responses = commit_requests(cluster.get_client(), "pay", &old_ids).await;

    // As in release 0.3.0, the gateway follows the placement that cell 0 got after its restore.
    for cell_index in 0..2 {
        execute_script(
            &cluster,
            cell_index,
            "UPDATE clonesafe.placements SET cell_index = 0",
        )
        .await;
    }
    cluster.restart_nodes().await;
    commit_requests(cluster.get_client(), "pay", &repeated_ids[1..]).await;
    assert_eq!(count_entries(&cluster, "pay").await, [2, 2]);
    execute_script(
        &cluster,
        1,
        "UPDATE clonesafe.placements SET cell_index = NULL",
    )
    .await;
    cluster.set_faults(&[]);
    cluster.restart_nodes().await;

    wait_for_problem(&cluster, "placement may differ between cells: pay").await;
    for (cell_index, request_id) in new_ids.iter().enumerate() {
        // The commit refuses it too, whichever gateway has sent it.
        let query = format!(
            "SELECT WHERE clonesafe.find_request_cells('{{pay}}', '{{{request_id}}}') = '{{-2}}'"
        );
        wait_for_row(&cluster, cell_index, &query).await;
        assert_unavailable(cluster.get_client(), "pay", request_id).await;
    }
    assert_replays(cluster.get_client(), "pay", &old_ids, &responses).await;
    assert_eq!(count_entries(&cluster, "pay").await, [2, 2]);
    let output = run_client(&cluster, "audit").await;
    let description = format!(
        "{:?} of function pay is committed in cells 0 and 1",
        repeated_ids[1]
    );
    assert!(output.stdout.contains(&description), "{}", output.stdout);
}

#[tokio::test]
async fn revocation_of_a_credential_outlasts_a_restored_catalog_that_lacks_it() {
    let mut cluster = create_builder(2).start_cluster().await;
    back_up_cell(&cluster, 0).await;
    run_script(&cluster, "mv backup first-backup").await;
    run_commands(
        &cluster,
        &["credentials create leaked --scope invoke --function pay"],
    )
    .await;
    back_up_cell(&cluster, 0).await;
    run_script(&cluster, "mv backup second-backup").await;
    run_commands(&cluster, &["credentials revoke leaked"]).await;

    run_script(&cluster, "mv first-backup backup").await;
    restore_cell(&mut cluster, "data").await;
    let query = "SELECT WHERE NOT EXISTS (SELECT FROM clonesafe.credentials)";
    wait_for_row(&cluster, 1, query).await;
    run_script(&cluster, "mv second-backup backup").await;
    restore_cell(&mut cluster, "data").await;
    wait_for_row(&cluster, 0, "SELECT FROM clonesafe.current_cell").await;
    let query = "SELECT is_revoked FROM clonesafe.credentials";
    let row = cluster.connect_cell(0).await.query_one(query, &[]).await;
    assert!(
        row.unwrap().get::<_, bool>(0),
        "the credential is valid again"
    );
}
