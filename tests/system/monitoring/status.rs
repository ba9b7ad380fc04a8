//! `clonesafe status`

use clonesafe_protocol::status::ClusterStatus;
use serde_json::json;

use super::{CARD_NUMBER, cause_refusal, send_requests};
use crate::harness::{Cluster, Signal, wait_for_value, wait_until};

pub async fn wait_for_status(
    cluster: &Cluster,
    description: &str,
    condition: impl Fn(&ClusterStatus) -> bool,
) -> ClusterStatus {
    wait_for_value(description, async || {
        let output = cluster.run_client(&["status", "--json"]).await;
        Some(serde_json::from_str(&output.stdout).unwrap()).filter(&condition)
    })
    .await
}

pub async fn check_sum_over_gateways(cluster: &Cluster) {
    let status = wait_for_status(cluster, "no problem is left", |status| {
        status.problems.is_empty()
    })
    .await;
    assert_eq!((status.nodes.len(), status.hosts.len()), (3, 2));
    assert!(status.hosts.iter().all(|host| host.image_count == 2));
    let rollouts = status.versions.iter();
    let rollouts =
        rollouts.map(|item| (&*item.function, item.traffic_percent, item.ready_host_count));
    assert_eq!(
        Vec::from_iter(rollouts),
        [("cold", 100.0, 2), ("warm", 100.0, 2)]
    );
    assert!(status.database.unwrap().size_bytes > 0);

    let gateway = cluster.start_extra_node("gateway", "second", |_| {}).await;

    let second_client = gateway.create_client(&cluster.get_client().api_token);
    send_requests(cluster.get_client(), 2).await;
    send_requests(&second_client, 3).await;
    for _ in 0..2 {
        second_client
            .invoke_until_acknowledged("cold", "twice", json!({}))
            .await;
    }
    let response = second_client
        .invoke_function(CARD_NUMBER, "absent", json!({}))
        .await;
    assert_eq!(response.status, 404);
    let status = wait_for_status(cluster, "the last request is counted", |status| {
        let counts = &status.traffic.outcome_counts;
        (counts["committed"], counts["replayed"], counts["invalid"]) == (11, 1, 1)
    });
    let traffic = status.await.traffic;
    let cold_seconds = traffic.seconds.iter().filter_map(|second| second.cold);
    let cold_count: u64 = cold_seconds.map(|latency| latency.count).sum();
    assert!((7..=11).contains(&cold_count), "{cold_count}");
    let total = traffic.phases.last().unwrap().cold.unwrap();
    for phase in &traffic.phases {
        let latency = phase.cold.unwrap();
        assert!(
            latency.count == cold_count && latency.p99_ms <= total.p99_ms,
            "{phase:?}"
        );
    }
}

pub async fn check_fenced_write(cluster: &Cluster) {
    let database = cluster.connect_database().await;
    wait_until("a warm worker's write is fenced", async || {
        // The idle workers of `warm` now hold outdated generations.
        let sql = "UPDATE clonesafe.slots SET generation = generation + 1000000000";
        database.execute(sql, &[]).await.unwrap();
        send_requests(cluster.get_client(), 1).await;
        cluster.read_log("ledger-0").contains("fenced a commit")
    })
    .await;
    wait_for_status(cluster, "it is counted", |status| {
        let logged_count = cluster
            .read_log("ledger-0")
            .matches("fenced a commit")
            .count();
        status.fenced_commit_count == logged_count as u64
    })
    .await;
}

pub async fn check_problems(cluster: &Cluster) {
    cause_refusal(cluster).await;
    wait_until("a refusal is a warning", async || {
        let output = cluster.run_client(&["status"]).await;
        output.stdout.contains("were refused") && output.exit_code == Some(0)
    })
    .await;

    let address = cluster.get_node("ledger-0").address.unwrap();
    cluster.signal_node("ledger-0", Signal::STOP);
    let output = wait_for_value("a stopped ledger node is critical", async || {
        Some(cluster.run_client(&["status"]).await).filter(|output| output.exit_code != Some(0))
    })
    .await;
    cluster.signal_node("ledger-0", Signal::CONT);
    let output = output.assert_failure("critical problem");
    let expected = format!(
        "CRITICAL: The ledger node at {address} is unhealthy: it does not answer.\n  Check that it runs"
    );
    assert!(output.stdout.contains(&expected), "{}", output.stdout);
}
