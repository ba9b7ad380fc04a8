//! Metrics, health, traces and the status page, with a real Prometheus and a real browser.

mod canaries;
mod nodes;
mod prometheus;
mod status;
mod status_page;
mod traces;
mod versions;

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};

use reqwest::Method;
use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::json;

use crate::harness::{CARD_NUMBER, Client, Cluster, Response};

/// Has the functions `warm`, and `cold`, which resumes a worker for each request.
async fn start_cluster() -> Cluster {
    let cluster = Cluster::create_builder()
        .set_host_count(2)
        .start_cluster()
        .await;
    let directory = cluster.get_path().join("app");
    let arguments = ["init", directory.to_str().unwrap(), "--language=python"];
    cluster.run_client(&arguments).await.assert_success();
    // The checks count commits and spans, and a hedge can turn a commit into a replay.
    let manifest_path = directory.join("function.toml");
    let manifest = fs::read_to_string(&manifest_path).unwrap();
    fs::write(manifest_path, format!("hedge = false\n{manifest}")).unwrap();
    tokio::join!(
        cluster.deploy_directory(&directory, &["--name=warm"]),
        cluster.deploy_directory(
            &directory,
            &["--name=cold", "--max-invocations-per-worker=1"]
        ),
    );
    cluster
}

/// Commits `request_count` requests to each function.
async fn send_requests(client: &Client, request_count: usize) {
    for name in ["warm", "cold"].repeat(request_count) {
        let request_id = format!("{CARD_NUMBER}-{}", fastrand::u64(..));
        let payload = json!({"pan": CARD_NUMBER});
        client
            .invoke_until_acknowledged(name, &request_id, payload)
            .await;
    }
}

/// Pauses `warm` for one request.
async fn cause_refusal(cluster: &Cluster) {
    cluster
        .run_client(&["pause", "warm"])
        .await
        .assert_success();
    let response = cluster
        .get_client()
        .invoke_function("warm", "refused", json!({}))
        .await;
    assert_eq!(response.status, 429);
    cluster
        .run_client(&["unpause", "warm"])
        .await
        .assert_success();
}

async fn fetch_path(client: &Client, path: &str) -> Response {
    let request = client.build_request(Method::GET, path);
    Response::send_request(request).await.unwrap()
}

/// A tool that `make setup` installs. Dropping it kills its process group.
struct ToolProcess(Child);

impl ToolProcess {
    /// Its output goes to the log `name` of `cluster`.
    fn spawn_command(cluster: &Cluster, name: &str, command: &mut Command) -> Self {
        let log = File::create(cluster.get_path().join(format!("{name}.log"))).unwrap();
        command.stdout(log.try_clone().unwrap()).stderr(log);
        let child = command.process_group(0).spawn();
        Self(child.unwrap_or_else(|error| panic!("cannot start {name}; run `make setup`: {error}")))
    }
}

impl Drop for ToolProcess {
    fn drop(&mut self) {
        let _ = kill_process_group(Pid::from_child(&self.0), Signal::KILL);
        let _ = self.0.wait();
    }
}

/// The steps share one cluster, and count its requests, so their order matters.
#[tokio::test]
async fn cluster_reports_its_traffic_and_its_problems() {
    let cluster = start_cluster().await;
    status::check_sum_over_gateways(&cluster).await;
    status::check_fenced_write(&cluster).await;
    traces::check_traces(&cluster).await;
    nodes::check_proxied_endpoints(&cluster).await;
    nodes::check_listeners_and_json_logs(&cluster).await;
    nodes::check_leak_control(&cluster).await;
    status::check_problems(&cluster).await;
}

#[tokio::test]
async fn prometheus_and_a_browser_monitor_a_cluster() {
    let cluster = start_cluster().await;
    send_requests(cluster.get_client(), 2).await;
    tokio::join!(
        prometheus::check_queries(&cluster),
        status_page::check_page(&cluster)
    );
}
