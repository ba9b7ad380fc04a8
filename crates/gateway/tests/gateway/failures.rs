//! The Invoke API while workers, hosts, the ledger or the database fail.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use crate::cluster::{Cluster, INVOKE_PATH, POLLER, TestResult, assert_error, get_header};

#[tokio::test]
async fn requests_leave_a_host_that_dies() -> TestResult {
    let cluster = Cluster::start_without_limit(2).await?;
    cluster.set_handlers_blocked(true);
    let (statuses, ()) = tokio::join!(cluster.gateway.invoke_many("a", 300, "1"), async {
        cluster.wait_for_dispatches(300).await;
        cluster.hosts[0].1.kill_server();
        cluster.hosts[1].0.state.is_blocked.send_replace(false);
    });
    assert_eq!(statuses, [200; 300]);
    Ok(())
}

#[tokio::test]
async fn dead_host_does_not_hide_a_function_error() -> TestResult {
    let cluster = Cluster::start_nodes(2).await?;
    cluster.hosts[0].1.kill_server();
    let gateway = cluster.add_gateway().await?;
    for index in 0..20 {
        let response = gateway.invoke_function(&index.to_string(), "error").await;
        assert_eq!(get_header(&response, "x-amz-function-error"), "Unhandled");
    }
    Ok(())
}

#[tokio::test]
async fn paused_host_loses_traffic_until_it_continues() -> TestResult {
    let cluster = Cluster::start_without_limit(2).await?;
    let (host, node) = &cluster.hosts[0];
    let pause = node.pause_server();
    assert_eq!(cluster.gateway.invoke_many("a", 300, "1").await, [200; 300]);
    // A dispatch to the paused host could still commit, which would turn these into 503.
    let statuses = cluster.gateway.invoke_many("b", 50, "error").await;
    assert_eq!(statuses, [200; 50]);
    drop(pause);
    cluster.hosts[1].1.kill_server();
    assert_eq!(
        cluster.gateway.invoke_function("c", "1").await.status(),
        200
    );
    assert_ne!(host.state.dispatch_count.load(SeqCst), 0);
    Ok(())
}

#[tokio::test]
async fn many_paused_workers_are_routed_around() -> TestResult {
    let cluster = Cluster::start_without_limit(1).await?;
    let state = &cluster.hosts[0].0.state;
    state.are_idle_workers_paused.store(true, SeqCst);
    assert_eq!(cluster.gateway.invoke_many("a", 400, "1").await, [200; 400]);
    Ok(())
}

#[tokio::test]
async fn stalled_handlers_time_out_without_multiplying_work() -> TestResult {
    let cluster = Cluster::start_without_limit(2).await?;
    cluster.set_handlers_blocked(true);
    assert_eq!(cluster.gateway.invoke_many("a", 300, "1").await, [504; 300]);
    let dispatch_count = cluster.get_dispatch_count();
    assert!(dispatch_count < 450, "{dispatch_count}");
    Ok(())
}

#[tokio::test]
async fn refusals_and_crashes_cause_no_retry_storm() -> TestResult {
    let cluster = Cluster::start_without_limit(2).await?;
    let refusal = cluster.gateway.invoke_function("a", "refuse").await;
    assert_eq!(get_header(&refusal, "retry-after"), "1");
    assert_error(refusal, 429, "the queue is full").await;
    assert_error(
        cluster.gateway.invoke_function("b", "crash").await,
        503,
        "exited",
    )
    .await;
    assert_eq!(cluster.get_dispatch_count(), 6);

    let statuses = cluster.gateway.invoke_many("c", 300, "refuse").await;
    assert_eq!(statuses, [429; 300]);
    let statuses = cluster.gateway.invoke_many("d", 300, "crash").await;
    assert_eq!(statuses, [503; 300]);
    let dispatch_count = cluster.get_dispatch_count();
    assert!(dispatch_count < 900, "{dispatch_count}");
    Ok(())
}

#[tokio::test]
async fn only_host_is_not_retried_when_it_is_overloaded() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    let refusal = cluster.gateway.invoke_function("a", "overload").await;
    assert_error(refusal, 429, "the queue is full").await;
    assert_eq!(cluster.get_dispatch_count(), 1);
    Ok(())
}

#[tokio::test]
async fn no_handler_runs_until_the_ledger_answers() -> TestResult {
    let cluster = Cluster::start_nodes(1).await?;
    cluster.ledger.is_unavailable.store(true, SeqCst);
    let early_request = async {
        assert_error(
            cluster.gateway.invoke_function("a", "1").await,
            503,
            "ledger",
        )
        .await;
        assert_eq!(cluster.get_dispatch_count(), 0);
        cluster.ledger.is_unavailable.store(false, SeqCst);
    };
    let late_request = async {
        tokio::time::sleep(Duration::from_secs(4)).await;
        assert_eq!(
            cluster.gateway.invoke_function("b", "1").await.status(),
            200
        );
    };
    tokio::join!(early_request, late_request);
    Ok(())
}

#[tokio::test]
async fn database_outage_uses_no_old_route_and_never_gives_404() -> TestResult {
    let mut cluster = Cluster::start_nodes(1).await?;
    cluster.postgres.kill_server();
    let new_gateway = cluster.add_gateway().await?;
    let unknown_path = INVOKE_PATH.replace("echo", "absent");
    let (unknown, before_snapshot) = tokio::join!(
        cluster.gateway.create_post_request(&unknown_path).send(),
        new_gateway.invoke_function("a", "1")
    );
    assert_error(unknown?, 503, "database").await;
    assert_error(before_snapshot, 503, "database").await;
    let with_old_route = cluster.gateway.invoke_function("b", "1").await;
    assert_error(with_old_route, 503, "database").await;

    cluster.postgres.restart_server().await?;
    // Real hosts renew their leases each second, and a new gateway waits for that on a new server.
    let renewal = "UPDATE clonesafe.hosts SET expires_at = now() + '1 day'";
    POLLER
        .wait_until("the new gateway serves", async || {
            let query = cluster
                .database
                .query_rows(renewal, Vec::new(), Duration::MAX);
            query.await.expect("renewal");
            new_gateway.invoke_function("a", "1").await.status() == 200
        })
        .await;
    Ok(())
}

#[tokio::test]
async fn health_check_names_the_unreachable_dependency() -> TestResult {
    let mut cluster = Cluster::start_nodes(2).await?;
    let pause = cluster.ledger_node.pause_server();
    cluster.gateway.wait_until_unhealthy("no ledger node").await;
    drop(pause);
    cluster.gateway.wait_until_healthy().await;

    let [first_pause, _second_pause] = [0, 1].map(|index| cluster.hosts[index].1.pause_server());
    cluster.gateway.wait_until_unhealthy("no host").await;
    drop(first_pause);
    cluster.gateway.wait_until_healthy().await;

    cluster.postgres.kill_server();
    cluster.gateway.wait_until_unhealthy("the database").await;
    cluster.postgres.restart_server().await?;
    cluster.gateway.wait_until_healthy().await;
    Ok(())
}

#[tokio::test]
async fn host_that_reaches_no_ledger_node_loses_traffic_until_it_does() -> TestResult {
    let cluster = Cluster::start_without_limit(2).await?;
    let state = &cluster.hosts[0].0.state;
    state.is_ledger_unreachable.store(true, SeqCst);
    state.is_blocked.send_replace(true);
    assert_eq!(cluster.gateway.invoke_many("a", 300, "1").await, [200; 300]);
    // With no other host, a request would go to this one if the gateway did not exclude it.
    let dispatch_count = state.dispatch_count.load(SeqCst);
    cluster.hosts[1].1.kill_server();
    let (response, ()) = tokio::join!(cluster.gateway.invoke_function("b", "1"), async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(state.dispatch_count.load(SeqCst), dispatch_count);
        state.is_ledger_unreachable.store(false, SeqCst);
        state.is_blocked.send_replace(false);
    });
    assert_eq!(response.status(), 200);
    Ok(())
}

#[tokio::test]
async fn backlog_is_paced_and_new_requests_pass_it() -> TestResult {
    let cluster = Cluster::start_without_limit(1).await?;
    let state = &cluster.hosts[0].0.state;
    state.is_ledger_unreachable.store(true, SeqCst);
    cluster.gateway.invoke_function("a", "1").await;
    cluster.set_handlers_blocked(true);
    let (statuses, ()) = tokio::join!(cluster.gateway.invoke_many("b", 300, "1"), async {
        POLLER
            .wait_until("the ledger has the lookups", async || {
                cluster.ledger.looked_up_key_count.load(SeqCst) > 300
            })
            .await;
        tokio::time::sleep(Duration::from_millis(500)).await;
        state.is_ledger_unreachable.store(false, SeqCst);
        cluster.wait_for_dispatches(33).await;
        assert_eq!(
            cluster
                .gateway
                .invoke_function("c", "overload")
                .await
                .status(),
            429
        );
        assert!(cluster.get_dispatch_count() < 300);
        cluster.set_handlers_blocked(false);
    });
    assert_eq!(statuses, [200; 300]);
    Ok(())
}
