//! Deploys, observes and steers `tests/functions/promises`.

use std::path::PathBuf;
use std::time::Duration;

use clonesafe_protocol::rpc::host_client::HostClient;
use clonesafe_protocol::rpc::invoke_response::Outcome;
use clonesafe_protocol::rpc::{InvokeRequest, RequestKey, RouteCall, RouteMode};
use clonesafe_transport::Role;
use tokio::task::JoinHandle;
use tonic::Status;
use tonic::transport::Channel;

use crate::harness::{Cluster, TIMEOUT, Worker, wait_for_value};

/// A manifest setting that makes every request a resume.
pub const SINGLE_USE: &str = "max_invocations_per_worker = 1";
/// A fault that lets a function deploy although its hook never finishes.
pub const SKIP_TRIAL_RESUME: &str = "skip_trial_resume";

/// `settings` are lines of the manifest.
pub async fn deploy_function(cluster: &Cluster, name: &str, settings: &[&str]) {
    let settings = format!("{}\nclone_check.enabled = false", settings.join("\n"));
    let output = cluster.try_deploy_package("promises", name, &settings);
    output.await.assert_success();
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
    pub route_mode: Option<RouteMode>,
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
            route_mode: None,
        }
    }

    pub fn build_request(&self, request_id: &str, action: &str) -> InvokeRequest {
        InvokeRequest {
            key: Some(build_request_key(&self.function_name, request_id)),
            version_id: self.version_id,
            route_call: self.route_mode.map(|mode| RouteCall {
                version_id: self.version_id,
                mode: mode.into(),
            }),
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
        attempt_id: 1,
        ..RequestKey::default()
    }
}
