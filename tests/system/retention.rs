//! `clonesafe retention`, and the expiry of request IDs as a client sees it.

use crate::harness::{Cluster, build_payment, wait_until};

const TICK_QUERY: &str = "SELECT clonesafe.get_retention_tick()::bigint";

#[tokio::test]
async fn request_id_replays_for_the_configured_period_and_its_entries_stay() {
    let cluster = Cluster::start_default().await;
    cluster.deploy_example(&[]).await;
    let run_retention = async |options: &[&str]| {
        cluster
            .run_client(&[&["retention"], options].concat())
            .await
    };
    let output = run_retention(&["--json"]).await.assert_success();
    assert_eq!(output.stdout.trim(), r#"{"period_s":604800}"#);
    let output = run_retention(&["--set=30s", "--force"]).await;
    output.assert_failure("from 1 minute to 10 years");
    let output = run_retention(&["--set=14d"]).await.assert_success();
    assert!(output.stdout.contains("14days"), "{}", output.stdout);

    let payment = build_payment();
    let invoke = async || {
        let client = cluster.get_client();
        client
            .invoke_until_acknowledged("tokenize", "order-1", &payment)
            .await
    };
    let first_response = invoke().await;
    let eight_days_later = "SELECT pg_advisory_xact_lock(hashtext('clonesafe.retention_clock'), 0);
        SELECT setval('clonesafe.retention_clock', clonesafe.get_retention_tick() + 8 * 86400)";
    let database = cluster.connect_database().await;
    database.batch_execute(eight_days_later).await.unwrap();
    run_retention(&["--set=7d"]).await.assert_failure("force");
    let expected_tick = cluster.query_count(TICK_QUERY).await + 2;
    let has_ticked = async || cluster.query_count(TICK_QUERY).await >= expected_tick;
    wait_until("expiry has run", has_ticked).await;
    assert_eq!(invoke().await.body, first_response.body);

    let output = run_retention(&["--set=7d", "--force"]).await;
    output.assert_success();
    let has_expired = async || cluster.count_committed_requests().await == 0;
    wait_until("the request ID expires", has_expired).await;
    let second_response = invoke().await;
    assert_ne!(second_response.body, first_response.body);
    assert_eq!(invoke().await.body, second_response.body);
    let query = "SELECT count(*) FROM clonesafe.ledger_entries WHERE request_id = 'order-1'";
    assert_eq!(cluster.query_count(query).await, 4);
    let report = cluster.run_client(&["request", "order-1"]).await.stdout;
    let counts = ["entry ", "(of an expired commit)"].map(|text| report.matches(text).count());
    assert_eq!(counts, [4, 2], "the report omits a payment: {report}");
    let output = cluster.run_client(&["request", "order-2"]).await;
    output.assert_failure("within the retention period of 7days");
    let output = cluster.run_client(&["audit"]).await.assert_success();
    assert!(output.stdout.contains("1 requests and 2 ledger entries"));
}
