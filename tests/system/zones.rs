//! Routing, replica selection and `status` in a cluster with zones.

use std::process::Command;

use clonesafe_protocol::status::ClusterStatus;
use futures::future::join_all;
use serde_json::json;

use crate::harness::{
    Cluster, ExtraNode, Response, create_command, run_command, wait_for_value, wait_until,
};

const SOURCE: &str =
    "import time\n\ndef handler(event, context):\n    time.sleep(event)\n    return {}\n";

async fn start_node(cluster: &Cluster, role: &str, zone: &str) -> ExtraNode {
    let configure = |command: &mut Command| {
        command.args(["--zone", zone]);
        command.args((role == "host" && zone == "a").then_some("--max-workers=1"));
    };
    (cluster.start_extra_node(role, &format!("{role}-{zone}"), configure)).await
}

fn has_served(host: &ExtraNode, response: &Response) -> bool {
    assert!(response.is_acknowledged(), "{response:?}");
    (host.list_workers().iter()).any(|worker| worker.generation == response.get_generation())
}

async fn list_zone_losses(cluster: &Cluster) -> Vec<String> {
    let status: ClusterStatus = cluster.run_json_command("status --wait=60s").await;
    let summaries = status.problems.into_iter().map(|problem| problem.summary);
    (summaries.filter(|summary| summary.starts_with("The loss of"))).collect()
}

#[tokio::test]
async fn requests_stay_in_their_zone_until_its_hosts_are_busy_or_gone() {
    let builder = Cluster::create_builder().set_host_count(0);
    let cluster = builder.start_cluster().await;
    let gateway = start_node(&cluster, "gateway", "a").await;
    let client = gateway.create_client(&cluster.get_client().api_token);
    let local_host = start_node(&cluster, "host", "a").await;
    assert_eq!(
        list_zone_losses(&cluster).await,
        ["The loss of zone a would leave 0 of 1 live hosts"]
    );
    let remote_host = start_node(&cluster, "host", "b").await;
    let is_redundant = async || list_zone_losses(&cluster).await.is_empty();
    wait_until("both zones have a host", is_redundant).await;
    let directory = cluster.write_python_function(
        "sleep",
        SOURCE,
        "hedge = false\n[clone_check]\nenabled = false",
    );
    cluster.deploy_directory(directory, &[]).await;
    let status = wait_for_value("the gateway has both hosts", async || {
        let request = client.build_request(reqwest::Method::GET, "/v1/status");
        let status: ClusterStatus = request.send().await.ok()?.json().await.ok()?;
        (status.versions.first()?.ready_host_count == 2).then_some(status)
    })
    .await;
    let zones = Vec::from_iter(status.hosts.iter().map(|host| host.zone.as_deref()));
    assert_eq!(zones, [Some("a"), Some("b")]);
    assert!(
        status
            .nodes
            .iter()
            .any(|node| node.zone.as_deref() == Some("a"))
    );
    let mut summaries = status.problems.iter().map(|problem| &problem.summary);
    assert!(summaries.any(|summary| summary.starts_with("Nodes without a zone")));

    // The second request waits for the local host's only worker, and the host reports that.
    let invoke_later = async |index: u32| {
        tokio::time::sleep(std::time::Duration::from_millis(250) * index).await;
        (client.invoke_function("sleep", &format!("long-{index}"), json!(1.5))).await
    };
    let responses = join_all((0..6).map(invoke_later)).await;
    let remote_count = (responses
        .iter()
        .filter(|response| has_served(&remote_host, response)))
    .count();
    assert!(
        (3..6).contains(&remote_count),
        "{remote_count} remote requests"
    );

    // The remote host has idle workers now. A stall of the local host would divert one request.
    let mut local_count = 0;
    for index in 0..40 {
        let response = (client.invoke_function("sleep", &format!("short-{index}"), json!(0))).await;
        local_count += usize::from(has_served(&local_host, &response));
    }
    let was_stalled = cluster
        .read_log("extra-gateway-a")
        .contains("host is unresponsive");
    assert!(
        local_count == 40 || was_stalled,
        "{local_count} local requests"
    );

    drop(local_host);
    let response = client.invoke_function("sleep", "last", json!(0)).await;
    assert!(has_served(&remote_host, &response));
}

#[tokio::test]
async fn invalid_zone_is_refused() {
    let mut command = create_command();
    command.args(["lease", "--secrets-dir=secrets", "--zone=EU West"]);
    let output = run_command(command).await;
    assert_eq!(output.exit_code, Some(2));
    assert!(
        output.stderr.contains("zone \"EU West\" is invalid"),
        "{output:?}"
    );
}
