//! Deploys, observes and steers `tests/functions/promises`.

use std::path::PathBuf;
use std::time::Duration;

use clonesafe_protocol::rpc::host_client::HostClient;
use clonesafe_protocol::rpc::invoke_response::Outcome;
use clonesafe_protocol::rpc::{InvokeRequest, RequestKey};
use clonesafe_transport::Role;
use reqwest::Method;
use tokio::task::JoinHandle;
use tonic::Status;
use tonic::transport::Channel;

use crate::harness::{Cluster, Node, Response, TIMEOUT, Worker, wait_for_value};

/// A manifest setting that makes every request a resume.
pub const SINGLE_USE: &str = "max_invocations_per_worker = 1";

/// `settings` are lines of the manifest.
pub async fn deploy_function(cluster: &Cluster, name: &str, settings: &[&str]) {
    let settings = format!("{}\nclone_check.enabled = false", settings.join("\n"));
    let output = cluster.try_deploy_package("promises", name, &settings);
    output.await.assert_success();
}

/// Deploys Python `source`, which can import `psycopg`.
pub async fn deploy_sql_function(
    cluster: &Cluster,
    name: &str,
    source: &str,
    settings: &str,
    migration: &str,
) {
    let settings = format!("{settings}\n[sql]\nmigrations = 'migrations'");
    let directory = cluster.write_python_function(name, source, &settings);
    let requirements = include_str!("../../functions/sql-python/requirements.txt");
    std::fs::write(directory.join("requirements.txt"), requirements).unwrap();
    std::fs::create_dir(directory.join("migrations")).unwrap();
    std::fs::write(directory.join("migrations/1_schema.sql"), migration).unwrap();
    cluster.deploy_directory(directory, &[]).await;
}

/// `series` is a metric's name with its labels.
pub async fn read_metric(cluster: &Cluster, node: &Node, series: &str) -> f64 {
    let (role, address) = (&node.role, node.address.as_ref().unwrap());
    let node_id = if role == "host" { &node.name } else { address };
    let path = format!("/v1/nodes/metrics?role={role}&node={node_id}");
    let request = cluster.get_client().build_request(Method::GET, &path);
    let metrics = Response::send_request(request).await.unwrap().body;
    let value = metrics.lines().find_map(|line| line.strip_prefix(series));
    value.expect(&metrics).trim().parse().unwrap()
}

/// Returns how often a handler has started for a request ID that begins with `prefix`.
pub fn count_executions(cluster: &Cluster, prefix: &str) -> usize {
    let logs = cluster.read_all_logs();
    logs.matches(&format!("running <{prefix}")).count()
}

pub fn find_barrier_path(worker: &Worker) -> PathBuf {
    format!("/proc/{}/root/tmp/barrier", worker.pid).into()
}

pub fn is_at_barrier(worker: &Worker) -> bool {
    find_barrier_path(worker).exists()
}

/// Returns whether `worker` was waiting.
pub fn release_barrier(worker: &Worker) -> bool {
    std::fs::remove_file(find_barrier_path(worker)).is_ok()
}

pub async fn wait_for_barrier(list_workers: impl Fn() -> Vec<Worker>) -> Worker {
    wait_for_value("a worker is at its barrier", async || {
        list_workers().into_iter().find(is_at_barrier)
    })
    .await
}

/// Calls `visit` repeatedly for each worker of `cluster` until `future` completes.
pub async fn visit_workers_during<T>(
    cluster: &Cluster,
    mut visit: impl FnMut(&Worker),
    future: impl Future<Output = T>,
) -> T {
    let mut future = std::pin::pin!(future);
    loop {
        cluster.list_workers().iter().for_each(&mut visit);
        if let Ok(output) = tokio::time::timeout(Duration::from_millis(20), &mut future).await {
            return output;
        }
    }
}

pub async fn release_barriers_during<T>(cluster: &Cluster, future: impl Future<Output = T>) -> T {
    visit_workers_during(cluster, |worker| _ = release_barrier(worker), future).await
}

/// Calls one host in the role of a gateway, so that no hedge or retry hides an outcome.
pub struct Dispatcher {
    pub host: HostClient<Channel>,
    function_name: String,
    version_id: u64,
}

impl Dispatcher {
    /// `function_name` must be that of the latest deployment.
    pub async fn connect_host(cluster: &Cluster, host_address: &str, function_name: &str) -> Self {
        let channel = cluster
            .connect_node((Role::Gateway, "test"), Role::Host, host_address)
            .await;
        Self {
            host: HostClient::new(channel),
            function_name: function_name.to_owned(),
            version_id: cluster.find_latest_version_id().await,
        }
    }

    pub fn build_request(&self, request_id: &str, action: &str) -> InvokeRequest {
        InvokeRequest {
            key: Some(build_request_key(&self.function_name, request_id)),
            version_id: self.version_id,
            payload: action.to_owned().into(),
            timeout_ms: TIMEOUT.as_millis().try_into().unwrap(),
            ..InvokeRequest::default()
        }
    }

    pub fn spawn_dispatch(
        &self,
        request_id: &str,
        action: &str,
    ) -> JoinHandle<Result<Outcome, Status>> {
        let request = self.build_request(request_id, action);
        let mut host = self.host.clone();
        tokio::spawn(async move { Ok(host.invoke(request).await?.into_inner().outcome.unwrap()) })
    }
}

pub fn build_request_key(function_name: &str, request_id: &str) -> RequestKey {
    RequestKey {
        function_name: function_name.to_owned(),
        request_id: request_id.to_owned(),
        payload_digest: vec![0; 32].into(),
        ..RequestKey::default()
    }
}
