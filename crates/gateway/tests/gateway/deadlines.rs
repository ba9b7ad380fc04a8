//! The deadline that a dispatch carries, and that of a gateway without enough CPU time.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use clonesafe_database::parameters;
use clonesafe_protocol::time::get_unix_time_ms;

use crate::cluster::{Cluster, INVOKE_PATH, POLLER, TestResult, create_deploy_request};

#[tokio::test]
async fn dispatch_has_its_deadline_by_the_databases_clock() -> TestResult {
    const OFFSET_MS: u64 = 3_600_000;
    let cluster = Cluster::start_nodes(1).await?;
    let sql = "CREATE OR REPLACE FUNCTION clonesafe.get_unix_time_us() RETURNS bigint LANGUAGE sql
        RETURN (extract(epoch FROM clock_timestamp() + '1 hour') * 1000000)::bigint";
    let query = (cluster.database).query_rows(sql, parameters![], Duration::MAX);
    query.await?;
    let has_shifted_deadline = async || {
        let start_ms = get_unix_time_ms() + OFFSET_MS;
        let _ = cluster
            .gateway
            .create_post_request(INVOKE_PATH)
            .send()
            .await;
        let deadline_ms = cluster.hosts[0].0.state.last_deadline_ms.load(SeqCst);
        let latest_ms = get_unix_time_ms() + OFFSET_MS + 7500;
        assert!(deadline_ms <= latest_ms, "the deadline is too late");
        deadline_ms > start_ms + 5000
    };
    POLLER
        .wait_until("a deadline follows the clock", has_shifted_deadline)
        .await;
    Ok(())
}

#[tokio::test]
async fn starved_gateway_refuses_new_requests_and_replays_others() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    let mut request = create_deploy_request();
    request.config.handler_timeout_ms = 120_000;
    cluster.gateway.deploy_function("echo", &request).await?;
    let gateway = cluster.add_limited_gateway(1).await?;
    gateway.wait_until_healthy().await;
    assert_eq!(gateway.invoke_function("paid", "1").await.status(), 200);

    cluster.set_handlers_blocked(true);
    let stall_until_refused = async {
        cluster
            .wait_for_dispatches(cluster.get_dispatch_count() + 1)
            .await;
        let is_refused = async || {
            // This stalls the gateway, whose open attempt measures the lag.
            std::thread::sleep(Duration::from_millis(900));
            tokio::time::sleep(Duration::from_millis(10)).await;
            // A host would refuse this payload at once, so it is not left open.
            let response = gateway.invoke_function("new", "overload").await;
            let text = response.text().await.expect("a body");
            text.contains("short of CPU time")
        };
        POLLER.wait_until("a request is refused", is_refused).await;
        let is_replayed = async || gateway.invoke_function("paid", "1").await.status() == 200;
        POLLER.wait_until("a retry is replayed", is_replayed).await;
    };
    let open_request = gateway.create_post_request(INVOKE_PATH);
    let open_request = open_request.timeout(Duration::from_secs(120)).send();
    tokio::select! {
        result = open_request => panic!("the open attempt ended: {result:?}"),
        () = stall_until_refused => Ok(()),
    }
}
