//! Bytes that are still queued when their worker ends.

use std::io::ErrorKind;
use std::time::Duration;

use reqwest::Method;
use serde_json::{Value, json};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::time::sleep;

use super::endings::{accept_and_greet, deploy_paced_function};
use super::{SINGLE_USE, invoke_function};
use crate::harness::{Cluster, Response, Signal, send_signal, wait_until};

const STALL_DURATION: Duration = Duration::from_secs(10);
const RESET: Result<(), ErrorKind> = Err(ErrorKind::ConnectionReset);

/// The destination's end of a connection whose buffers an acknowledged request has filled.
struct Upload {
    stream: TcpStream,
    byte_count: usize,
}

impl Upload {
    /// Returns whether all bytes arrive after the stall, and how the connection ends.
    async fn read_after_stall(mut self) -> (bool, Result<(), ErrorKind>) {
        sleep(STALL_DURATION).await;
        let mut bytes = Vec::new();
        let result = self.stream.read_to_end(&mut bytes).await;
        let ending = result.map(drop).map_err(|error| error.kind());
        (bytes.len() == self.byte_count, ending)
    }
}

async fn start_upload(settings: &str, fault_names: &[&str]) -> (Cluster, Upload) {
    let cluster = Cluster::start_with_faults(fault_names).await;
    let listener = deploy_paced_function(&cluster, settings, 500).await;
    // Linux discards the send queue of a killed process that has unread input.
    let payload = json!({"action": "publish", "reads_input": settings.is_empty()});
    let invoke = invoke_function(&cluster, "client", payload);
    let (response, stream) = tokio::join!(invoke, accept_and_greet(&listener));
    let byte_count = response.body.parse().unwrap();
    (cluster, Upload { stream, byte_count })
}

async fn read_upload_of_killed_worker(fault_names: &[&str]) -> (bool, Result<(), ErrorKind>) {
    let (cluster, upload) = start_upload("", fault_names).await;
    for worker in cluster.list_workers() {
        send_signal(worker.pid, Signal::KILL);
    }
    upload.read_after_stall().await
}

#[tokio::test]
async fn bytes_of_a_killed_worker_arrive_before_the_reset() {
    let results = tokio::join!(
        read_upload_of_killed_worker(&[]),
        read_upload_of_killed_worker(&["skip_outbound_delivery"])
    );
    assert_eq!(results, ((true, RESET), (false, RESET)));
}

/// Reads a closed and an open connection, each only after its worker has ended with full buffers.
async fn read_uploads_of_ended_workers(
    settings: &str,
    fault_names: &[&str],
) -> Vec<(bool, Result<(), ErrorKind>)> {
    let cluster = Cluster::start_with_faults(fault_names).await;
    let listener = deploy_paced_function(&cluster, settings, 500).await;
    let mut readers = Vec::new();
    for closes in [true, false] {
        let payload = json!({"action": "publish", "reads_input": true, "closes": closes, "leaves_thread": true});
        let invoke = invoke_function(&cluster, "client", payload);
        let (response, stream) = tokio::join!(invoke, accept_and_greet(&listener));
        cluster.wait_until_no_worker_is_left().await;
        let byte_count = response.body.parse().unwrap();
        readers.push(Upload { stream, byte_count }.read_after_stall());
    }
    futures::future::join_all(readers).await
}

#[tokio::test]
async fn bytes_outlive_a_single_use_worker_and_one_with_an_unfinished_thread() {
    let (single_use, unfinished_thread, control) = tokio::join!(
        read_uploads_of_ended_workers(SINGLE_USE, &[]),
        read_uploads_of_ended_workers("[sql]", &[]),
        read_uploads_of_ended_workers("[sql]", &["skip_outbound_delivery"])
    );
    assert_eq!(single_use, [(true, Ok(())); 2]);
    assert_eq!(unfinished_thread, [(true, Ok(())), (true, RESET)]);
    assert_eq!(control, [(false, RESET); 2]);
}

#[tokio::test]
async fn drain_waits_for_the_bytes_of_an_idle_worker_with_unread_input() {
    let (cluster, upload) = start_upload("idle_timeout = '1h'", &[]).await;
    let drain = cluster.run_client(&["hosts", "drain", "host-0"]);
    let (output, result) = tokio::join!(drain, upload.read_after_stall());
    output.assert_success();
    assert_eq!(result, (true, RESET));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn stop_waits_for_the_bytes_of_an_ended_worker() {
    let (mut cluster, upload) = start_upload(SINGLE_USE, &[]).await;
    let reader = tokio::spawn(upload.read_after_stall());
    assert!(cluster.stop_nodes());
    assert_eq!(reader.await.unwrap(), (true, Ok(())));
}

async fn assert_upload_is_dropped(cluster: &Cluster, upload: Upload, cause: &str) {
    wait_until(cause, async || cluster.read_log("host-0").contains(cause)).await;
    assert_eq!(upload.read_after_stall().await, (false, RESET));
    wait_until("the host counts the drop", async || {
        let path = "/v1/nodes/metrics?role=host&node=host-0";
        let request = cluster.get_client().build_request(Method::GET, path);
        let metrics = Response::send_request(request).await.unwrap().body;
        metrics.contains("clonesafe_host_outbound_drops_total 1")
    })
    .await;
}

#[tokio::test]
async fn delivery_to_a_destination_that_never_reads_times_out() {
    let (cluster, upload) = start_upload(SINGLE_USE, &[]).await;
    assert_upload_is_dropped(&cluster, upload, "the delivery timed out").await;
}

#[tokio::test]
async fn revocation_drops_the_bytes_of_an_ended_worker() {
    let (cluster, upload) = start_upload(SINGLE_USE, &[]).await;
    (cluster.run_client(&["revoke", "client", "1"]).await).assert_success();
    assert_upload_is_dropped(&cluster, upload, "the version is revoked").await;
}

#[tokio::test]
async fn revocation_drops_the_queued_bytes_of_a_closed_connection() {
    let cluster = Cluster::start_default().await;
    let listener = deploy_paced_function(&cluster, "idle_timeout = '1h'", 500).await;
    // This exceeds the destination's receive buffer, and fits into the host's send buffer.
    let byte_count = 500_000;
    let payload = json!({"action": "close", "byte_count": byte_count});
    let response = invoke_function(&cluster, "client", payload).await;
    assert!(response.is_acknowledged(), "{response:?}");
    let (stream, _) = listener.accept().await.unwrap();
    (cluster.run_client(&["revoke", "client", "1"]).await).assert_success();
    let upload = Upload { stream, byte_count };
    assert_eq!(upload.read_after_stall().await, (false, RESET));
}

#[tokio::test]
async fn revocation_resets_and_refuses_the_connections_of_a_running_handler() {
    revoke_running_handler(false).await;
}

#[tokio::test]
async fn revocation_reaches_the_handler_of_a_version_that_the_host_has_dropped() {
    revoke_running_handler(true).await;
}

#[tokio::test]
async fn reset_by_a_revocation_causes_no_function_error() {
    let cluster = Cluster::start_default().await;
    let listener = deploy_paced_function(&cluster, "", 500).await;
    let payload = json!({"action": "receive"});
    let invoke = (cluster.get_client()).invoke_function("client", "request", payload);
    let revoke = async {
        let (stream, _) = listener.accept().await.unwrap();
        (cluster.run_client(&["revoke", "client", "1"]).await).assert_success();
        stream
    };
    let (response, _stream) = tokio::join!(invoke, revoke);
    assert!(!response.is_function_error(), "{response:?}");
}

async fn revoke_running_handler(is_superseded: bool) {
    let cluster = Cluster::start_default().await;
    let listener = deploy_paced_function(&cluster, "", 500).await;
    let payload = json!({"action": "reconnect"});
    let invoke = (cluster.get_client()).invoke_function("client", "request", payload);
    let revoke = async {
        let (mut stream, _) = listener.accept().await.unwrap();
        if is_superseded {
            deploy_paced_function(&cluster, "", 500).await;
            let is_dropped = async || cluster.read_log("host-0").contains("dropped an image");
            wait_until("the host has dropped version 1", is_dropped).await;
        }
        (cluster.run_client(&["revoke", "client", "1"]).await).assert_success();
        let result = stream.read_u8().await.map(drop);
        assert_eq!(result.map_err(|error| error.kind()), RESET);
        wait_until("the second connection is refused", async || {
            (cluster.read_log("host-0")).contains("ConnectionRefusedError")
        })
        .await;
    };
    tokio::join!(invoke, revoke);
}

async fn expire_lease(cluster: &Cluster) {
    super::pause_host_until_its_lease_expires(cluster).await;
    cluster.signal_node("host-0", Signal::CONT);
    cluster.wait_until_no_worker_is_left().await;
}

/// Returns the body of the function error.
async fn invoke_failing_handler(cluster: &Cluster, mut payload: Value) -> String {
    payload["fails"] = true.into();
    let client = cluster.get_client();
    let response = client.invoke_function("client", "failing", payload).await;
    assert!(response.is_function_error(), "{response:?}");
    response.body
}

#[tokio::test]
async fn lease_expiry_drops_the_uncommitted_bytes_of_an_ended_worker() {
    let cluster = Cluster::start_default().await;
    let listener = deploy_paced_function(&cluster, SINGLE_USE, 500).await;
    let invoke = invoke_failing_handler(&cluster, json!({"action": "publish"}));
    let (body, stream) = tokio::join!(invoke, accept_and_greet(&listener));
    let byte_count = body.split(['<', '>']).nth(1).unwrap().parse().unwrap();
    expire_lease(&cluster).await;
    let upload = Upload { stream, byte_count };
    assert_upload_is_dropped(&cluster, upload, "the host's lease has ended").await;
}

#[tokio::test]
async fn lease_expiry_drops_the_uncommitted_bytes_of_a_closed_connection() {
    let cluster = Cluster::start_default().await;
    let listener = deploy_paced_function(&cluster, "idle_timeout = '1h'", 500).await;
    let byte_count = 500_000;
    let payload = json!({"action": "close", "byte_count": byte_count});
    invoke_failing_handler(&cluster, payload).await;
    let (stream, _) = listener.accept().await.unwrap();
    expire_lease(&cluster).await;
    let upload = Upload { stream, byte_count };
    assert_eq!(upload.read_after_stall().await, (false, RESET));
}

#[tokio::test]
async fn committed_bytes_outlive_the_lease() {
    let read_upload = async |settings, closes| {
        let cluster = Cluster::start_default().await;
        let listener = deploy_paced_function(&cluster, settings, 500).await;
        let payload = json!({"action": "publish", "reads_input": true, "closes": closes});
        let invoke = invoke_function(&cluster, "client", payload);
        let (response, stream) = tokio::join!(invoke, accept_and_greet(&listener));
        let byte_count = response.body.parse().unwrap();
        expire_lease(&cluster).await;
        Upload { stream, byte_count }.read_after_stall().await
    };
    let results = tokio::join!(
        read_upload(SINGLE_USE, false),
        read_upload("idle_timeout = '1h'", true),
        read_upload("idle_timeout = '1h'", false)
    );
    assert_eq!(results, ((true, Ok(())), (true, Ok(())), (true, RESET)));
}

#[tokio::test]
async fn lease_expiry_truncates_a_reused_connection_at_its_last_commit() {
    let builder = Cluster::create_builder().add_arguments(&["--max-workers=1"]);
    let cluster = builder.set_host_count(1).start_cluster().await;
    let listener = deploy_paced_function(&cluster, "idle_timeout = '1h'", 500).await;
    let payload = json!({"action": "append", "byte_count": 250_000});
    for _ in 0..2 {
        invoke_function(&cluster, "client", payload.clone()).await;
    }
    invoke_failing_handler(&cluster, payload).await;
    let (stream, _) = listener.accept().await.unwrap();
    expire_lease(&cluster).await;
    let byte_count = 500_000;
    let upload = Upload { stream, byte_count };
    assert_eq!(upload.read_after_stall().await, (true, RESET));
}
