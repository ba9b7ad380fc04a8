//! `clonesafe erase` and `response_retention`.

use futures::future::join_all;
use reqwest::Method;
use serde_json::Value;

use super::*;
use crate::cells::{count_entries, create_builder, create_request_ids};
use crate::harness::{Binary, wait_until};
use crate::http_routes::send_until_answered;

const STORED_COUNT_QUERY: &str =
    "SELECT count(*) FROM clonesafe.requests WHERE octet_length(encrypted_response) > 8";

#[track_caller]
fn assert_erased(response: &Response) {
    assert_eq!(
        response.status, 410,
        "the retry is not refused: {response:?}"
    );
    assert_eq!(response.get_header("clonesafe-committed"), "true");
    assert_eq!(
        response.get_header("x-amzn-errortype"),
        "ErasedResponseException"
    );
}

async fn erase_response(cluster: &Cluster, request_id: &str) {
    cluster
        .run_client(&["erase", "pay", request_id])
        .await
        .assert_success();
}

#[tokio::test]
async fn erased_request_gets_410_through_every_interface_of_every_cell() {
    let cluster = create_builder(2).start_cluster().await;
    deploy_function(&cluster, "pay", "hedge = false\n[http]").await;
    let client = cluster.get_client();
    let kept_response = commit_payment(client, "kept").await;
    for request_id in create_request_ids::<2>("pay", "a/b&c") {
        commit_payment(client, &request_id).await;
        erase_response(&cluster, &request_id).await;
        erase_response(&cluster, &request_id).await;
        assert_erased(&send_payment(client, &request_id, &request_id).await);
        let event = client
            .build_request(Method::POST, "/2015-03-31/functions/pay/invocations")
            .header("x-amz-invocation-type", "Event")
            .header("idempotency-key", &request_id);
        assert_erased(&send_until_answered(event.json(&json!({"value": request_id}))).await);
        assert_eq!(send_payment(client, &request_id, "other").await.status, 422);
        assert_value_is_refused(client, &request_id).await;
        let report = cluster.run_client(&["request", &request_id]).await.stdout;
        assert!(
            report.contains("The response is erased") && report.contains("entry 0"),
            "{report}"
        );
        assert!(
            run_client(&cluster, "events")
                .await
                .stdout
                .contains(&request_id)
        );
        let execution_line = format!("running <{request_id}>");
        assert_eq!(cluster.read_all_logs().matches(&execution_line).count(), 1);
    }
    for request_id in create_request_ids::<2>("pay", "route") {
        let build_request = || {
            (client.build_request(Method::POST, "/http/pay/"))
                .header("idempotency-key", &request_id)
        };
        assert_eq!(send_until_answered(build_request()).await.status, 200);
        erase_response(&cluster, &request_id).await;
        assert_erased(&send_until_answered(build_request()).await);
    }
    assert_eq!(
        commit_payment(client, "kept").await.body,
        kept_response.body
    );
    run_client(&cluster, "erase pay unknown")
        .await
        .assert_failure("nothing was erased");
    run_client(&cluster, "erase other kept")
        .await
        .assert_failure("nothing was erased");
    assert_eq!(count_entries(&cluster, "pay").await.iter().sum::<i64>(), 5);
    let report: Value = cluster.run_json_command("audit").await;
    assert_eq!(
        [&report["request_count"], &report["erased_response_count"]],
        [5, 4]
    );
}

#[tokio::test]
async fn erased_request_executes_again_if_the_lookup_forgets_it() {
    let cluster = Cluster::start_with_faults(&["forget_erased_request"]).await;
    deploy_function(&cluster, "pay", "hedge = false").await;
    commit_payment(cluster.get_client(), "a").await;
    erase_response(&cluster, "a").await;
    let response = cluster
        .get_client()
        .invoke_function("pay", "a", json!({"value": "a"}))
        .await;
    assert_ne!(response.status, 410);
    assert!(cluster.read_all_logs().matches("running <a>").count() > 1);
}

#[tokio::test]
async fn responses_are_erased_at_their_version_s_period_across_a_failover() {
    let builder = Cluster::create_builder().inject_faults(&["short_key_epochs"]);
    let cluster = builder.add_arguments(&["--ha"]).start_cluster().await;
    let client = cluster.get_client();
    for (request_id, settings) in [
        ("default", ""),
        ("hours", "response_retention = '2h'"),
        ("minutes", "response_retention = '15m'"),
    ] {
        deploy_function(&cluster, "pay", settings).await;
        commit_payment(client, request_id).await;
    }
    let advance_clock = async |tick_count: u32, expected_stored_count: i64| {
        advance_retention_clock(&cluster.connect_database().await, tick_count).await;
        let query = "SELECT clonesafe.get_retention_tick()::bigint";
        let end_tick = cluster.query_count(query).await + 3;
        wait_until("the due responses are erased", async || {
            cluster.query_count(query).await >= end_tick
                && cluster.query_count(STORED_COUNT_QUERY).await <= expected_stored_count
        })
        .await;
    };
    advance_clock(600, 3).await;
    assert!(commit_payment(client, "minutes").await.is_replayed());
    advance_clock(300, 2).await;
    assert_erased(&send_payment(client, "minutes", "minutes").await);

    run_client(&cluster, "keys rotate fingerprint")
        .await
        .assert_success();
    kill_primary(&cluster).await;
    commit_payment(client, "later").await;
    assert_erased(&send_payment(client, "minutes", "minutes").await);
    assert!(commit_payment(client, "hours").await.is_replayed());
    advance_clock(7200, 1).await;
    assert_erased(&send_payment(client, "hours", "hours").await);
    assert!(commit_payment(client, "default").await.is_replayed());
}

#[tokio::test]
async fn zero_period_stores_no_response_and_commits_concurrent_attempts_once() {
    const REQUEST_COUNT: i64 = 40;
    let builder = Cluster::create_builder().set_host_count(2);
    let cluster = builder.add_arguments(&["--ha"]).start_cluster().await;
    deploy_function(&cluster, "pay", "response_retention = '0s'").await;
    // Without its position, no response is erased after its commit.
    let script = "DELETE FROM clonesafe.erasure_positions";
    cluster
        .connect_database()
        .await
        .batch_execute(script)
        .await
        .unwrap();
    let send_attempts = async |index: i64| {
        let request_id = index.to_string();
        let attempts = (cluster.clients.iter()).map(|client| send_payment(client, &request_id, ""));
        let (acknowledgements, others): (Vec<_>, Vec<_>) = join_all(attempts)
            .await
            .into_iter()
            .partition(Response::is_acknowledged);
        others.iter().for_each(assert_erased);
        assert_erased(&send_payment(cluster.get_client(), &request_id, "").await);
        assert!(acknowledgements.len() <= 1, "{acknowledgements:?}");
        let value = acknowledgements.first()?.parse_json()["body"].take();
        Some(format!("('{request_id}', '{value}')"))
    };
    let rows = Vec::from_iter(
        join_all((0..REQUEST_COUNT).map(send_attempts))
            .await
            .into_iter()
            .flatten(),
    );
    assert!(!rows.is_empty());
    let query = format!(
        "SELECT count(*) FROM clonesafe.ledger_entries WHERE (request_id, entry->'value') IN ({})",
        rows.join(",")
    );
    assert_eq!(
        usize::try_from(cluster.query_count(&query).await),
        Ok(rows.len())
    );
    assert_eq!(cluster.count_ledger_entries().await, REQUEST_COUNT);
    assert_eq!(cluster.query_count(STORED_COUNT_QUERY).await, 0);
}

#[tokio::test]
async fn released_nodes_neither_execute_nor_replay_an_erased_request() {
    let mut cluster = Cluster::create_builder()
        .set_binary(Binary::Released)
        .start_cluster()
        .await;
    deploy_function(&cluster, "pay", "hedge = false").await;
    commit_payment(cluster.get_client(), "erased").await;
    let directory = cluster.write_python_function(
        "short",
        SOURCE,
        "response_retention = '0s'\nclone_check.enabled = false",
    );
    let mut deploy = Binary::Current.create_command();
    deploy
        .arg("deploy")
        .arg(directory)
        .env("CLONESAFE_CLUSTER", cluster.find_cluster_file());
    crate::harness::run_command(deploy)
        .await
        .assert_failure("upgrade the cluster first");
    cluster.restart_with_binary(Binary::Current).await;
    erase_response(&cluster, "erased").await;
    assert_erased(&send_payment(cluster.get_client(), "erased", "erased").await);

    let assert_unknown_outcome = async |client: &Client| {
        commit_payment(client, "kept").await;
        let response = client
            .invoke_function("pay", "erased", json!({"value": "erased"}))
            .await;
        assert!(matches!(response.status, 503 | 504), "{response:?}");
    };
    let gateway = cluster
        .start_node_with_binary(Binary::Released, "gateway", "released", |_| {})
        .await;
    assert_unknown_outcome(&gateway.create_client(&cluster.read_cluster_file().api_token)).await;
    drop(gateway);
    cluster.allow_error("cannot read a stored response");
    cluster.restart_with_binary(Binary::Released).await;
    assert_unknown_outcome(cluster.get_client()).await;
    assert_eq!(
        cluster.read_all_logs().matches("running <erased>").count(),
        1
    );
    assert_eq!(cluster.count_ledger_entries().await, 2);
}
