//! Failing hosts and versions are named in the status, and such hosts lose their traffic.

use std::sync::atomic::Ordering::SeqCst;

use clonesafe_protocol::status::{ClusterStatus, Problem};
use clonesafe_test_support::assert_test_fails;
use reqwest::Method;
use tokio::time::Instant;

use crate::cluster::{Cluster, POLLER, TestResult, create_deploy_request};

async fn find_problem(cluster: &Cluster, text: &str) -> Option<Problem> {
    let response = cluster
        .gateway
        .create_request(Method::GET, "/v1/status")
        .send()
        .await;
    let status: ClusterStatus = response
        .expect("a response")
        .json()
        .await
        .expect("a status");
    for problem in &status.problems {
        assert!(!problem.remedy.contains("NAME"), "{problem:?}");
    }
    status
        .problems
        .into_iter()
        .find(|problem| problem.summary.contains(text))
}

#[tokio::test]
async fn failing_host_leaves_the_rotation_until_it_recovers() -> TestResult {
    let cluster = Cluster::start_nodes(8).await?;
    let payloads = ["error", "crash", "refuse", "unknown"];
    let failing_hosts = || cluster.hosts.iter().map(|(host, _)| host).zip(payloads);
    for (host, payload) in failing_hosts() {
        *host.state.forced_payload.lock() = Some(payload);
    }
    let send_requests = async || {
        cluster
            .gateway
            .invoke_many(&fastrand::u64(..).to_string(), 8, "1")
            .await
    };
    for (host, _) in failing_hosts() {
        let text = format!("echo version 1 while others serve them: {}", host.id);
        POLLER
            .wait_until("the status names the host", async || {
                send_requests().await;
                let count = host.state.dispatch_count.load(SeqCst);
                assert!(count < 300, "{} keeps its traffic", host.id);
                find_problem(&cluster, &text).await.is_some()
            })
            .await;
    }

    let count_dispatches = || {
        failing_hosts()
            .map(|(host, _)| host.state.dispatch_count.load(SeqCst) as u64)
            .sum::<u64>()
    };
    let (start_time, initial_count) = (Instant::now(), count_dispatches());
    for _ in 0..50 {
        send_requests().await;
    }
    let max_probe_count = 4 * (1 + start_time.elapsed().as_secs() / 5);
    let probe_count = count_dispatches() - initial_count;
    assert!(probe_count <= max_probe_count, "{probe_count} probes");

    failing_hosts().for_each(|(host, _)| *host.state.forced_payload.lock() = None);
    POLLER
        .wait_until("the hosts are healthy again", async || {
            assert_eq!(send_requests().await, [200; 8]);
            find_problem(&cluster, "while others serve them")
                .await
                .is_none()
        })
        .await;
    Ok(())
}

#[test]
fn failing_host_keeps_its_traffic_without_detection() {
    assert_test_fails(
        "status::failing_host_leaves_the_rotation_until_it_recovers",
        "ignore_failing_hosts",
        "host-0 keeps its traffic",
    );
}

#[tokio::test]
async fn failing_canary_is_named() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    let mut request = create_deploy_request();
    request.traffic_percent = Some(1.0);
    cluster.gateway.deploy_function("echo", &request).await?;
    // The canary fails 43% of its requests, which are under 1% of all.
    for (version, payload, count) in [(1, "1", 700), (2, "1", 8), (2, "error", 6)] {
        let path = format!("/2015-03-31/functions/echo:{version}/invocations");
        for _ in 0..count {
            cluster
                .gateway
                .create_post_request(&path)
                .body(payload)
                .send()
                .await?
                .error_for_status()?;
        }
    }
    let text = "6 of 14 requests to echo version 2 (the canary) in the last 60 s ended in a function error";
    let problem = POLLER
        .wait_for_value("the canary's problem", async || {
            find_problem(&cluster, text).await
        })
        .await;
    assert!(
        problem.remedy.contains("`clonesafe rollback echo`"),
        "{problem:?}"
    );
    assert!(find_problem(&cluster, "echo version 1").await.is_none());

    cluster
        .gateway
        .create_request(Method::PUT, "/v1/functions/echo/pause")
        .send()
        .await?
        .error_for_status()?;
    let problem = POLLER
        .wait_for_value("the pause's problem", async || {
            find_problem(&cluster, "Paused").await
        })
        .await;
    assert!(
        problem.remedy.contains("`clonesafe unpause echo`"),
        "{problem:?}"
    );
    Ok(())
}
