//! A request that has reached a stalled host or worker moves to another, with negative controls.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use clonesafe_database::parameters;
use clonesafe_test_support::assert_test_fails;

use crate::cluster::{Cluster, POLLER, TestResult, create_deploy_request};

#[tokio::test]
async fn request_leaves_a_paused_host_without_hedging() -> TestResult {
    let cluster = Cluster::start_nodes(2).await?;
    let mut request = create_deploy_request();
    request.config.allows_hedging = false;
    cluster.gateway.deploy_function("echo", &request).await?;
    cluster.set_handlers_blocked(true);
    let pause_first_host = async {
        let find_host = async || {
            let mut hosts = cluster.hosts.iter();
            hosts.position(|(host, _)| host.state.dispatch_count.load(SeqCst) > 0)
        };
        let index = POLLER.wait_for_value("a dispatch", find_host).await;
        let pause = cluster.hosts[index].1.pause_server();
        let (other_host, _) = &cluster.hosts[1 - index];
        other_host.state.is_blocked.send_replace(false);
        pause
    };
    let (response, _pause) =
        tokio::join!(cluster.gateway.invoke_function("a", "1"), pause_first_host);
    let status = response.status().as_u16();
    assert_eq!(status, 200, "the paused host caused status {status}");
    Ok(())
}

#[test]
fn request_stays_on_a_paused_host_that_is_not_detected() {
    assert_test_fails(
        "stalls::request_leaves_a_paused_host_without_hedging",
        "ignore_host_failure",
        "the paused host caused status 504",
    );
}

#[tokio::test]
async fn request_leaves_a_paused_worker() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    let (host, _) = &cluster.hosts[0];
    host.state.are_idle_workers_paused.store(true, SeqCst);
    let response = cluster.gateway.invoke_function("a", "1").await;
    let status = response.status().as_u16();
    assert_eq!(status, 200, "the paused worker caused status {status}");
    Ok(())
}

#[test]
fn request_stays_on_a_paused_worker_without_a_hedge() {
    assert_test_fails(
        "stalls::request_leaves_a_paused_worker",
        "skip_slow_dispatch_hedge",
        "the paused worker caused status 504",
    );
}

#[tokio::test]
async fn delivery_stays_on_a_silent_host_until_its_lease_ends() -> TestResult {
    for is_connection_closed in [false, true] {
        let cluster = Cluster::start_nodes(2).await?;
        let mut request = create_deploy_request();
        request.config.handler_timeout_ms = 600_000;
        cluster.gateway.deploy_function("echo", &request).await?;
        cluster.set_handlers_blocked(true);
        let event = (cluster.gateway).create_post_request("/2015-03-31/functions/echo/invocations");
        let event = event.header("x-amz-invocation-type", "Event").body("1");
        event.send().await?.error_for_status()?;
        cluster.wait_for_dispatches(1).await;
        let mut hosts = cluster.hosts.iter();
        let (host, node) = (hosts.find(|(host, _)| host.state.dispatch_count.load(SeqCst) > 0))
            .ok_or("no dispatch")?;
        let _pause = match is_connection_closed {
            true => {
                node.kill_server();
                None
            }
            false => Some(node.pause_server()),
        };
        // Three times the delay after which a synchronous request moves.
        tokio::time::sleep(Duration::from_secs(3)).await;
        assert_eq!(cluster.get_dispatch_count(), 1);

        let sql = "UPDATE clonesafe.hosts SET expires_at = now() WHERE host_id = $1";
        let parameters = parameters![host.id.clone()];
        cluster
            .database
            .query_rows(sql, parameters, Duration::MAX)
            .await?;
        cluster.wait_for_dispatches(2).await;
    }
    Ok(())
}
