//! The statuses and headers of the Invoke API.

use clonesafe_protocol::limits::MAX_PAYLOAD_BYTES;
use reqwest::Method;

use crate::harness::{Cluster, Response, Signal, send_signal, wait_for_value};

const INVOKE_PATH: &str = "/2015-03-31/functions/echo/invocations";

/// The function echoes each payload that does not name one of its actions.
pub async fn deploy_echo(cluster: &Cluster, name: &str) {
    let settings = "unique_fields = [\"/id\"]\n[clone_check]\nenabled = false";
    let output = cluster.try_deploy_raw_client(name, settings).await;
    output.assert_success();
}

pub async fn start_echo_cluster() -> Cluster {
    let cluster = Cluster::start_default().await;
    deploy_echo(&cluster, "echo").await;
    cluster
}

#[track_caller]
fn assert_error(response: &Response, expected_status: u16, expected_text: &str) {
    assert_eq!(response.status, expected_status, "{response:?}");
    assert!(
        response
            .get_header("x-amzn-errortype")
            .ends_with("Exception")
    );
    let message = response.parse_json()["message"].to_string();
    assert!(message.contains(expected_text), "{response:?}");
}

fn list_phases(response: &Response) -> Vec<&str> {
    let metrics = response.get_header("server-timing").split(", ");
    let metrics = metrics.map(|metric| metric.split_once(";dur=").unwrap());
    let valid_metrics = metrics.filter(|(_, duration)| duration.parse::<f64>().unwrap() >= 0.0);
    valid_metrics.map(|(name, _)| name).collect()
}

#[tokio::test]
async fn acknowledgement_names_its_worker_and_start() {
    let cluster = start_echo_cluster().await;
    let client = cluster.get_client();
    let cold = client.invoke_function("echo", "first", "1").await;
    assert!(cold.is_acknowledged() && cold.is_cold_start() && !cold.is_replayed());
    assert_eq!(cold.body, "1");
    assert_eq!(cold.get_header("clonesafe-request-id"), "first");
    let worker_id = format!("w-{:016x}", cold.get_generation());
    assert_eq!(cold.get_header("clonesafe-worker-id"), worker_id);
    assert!(list_phases(&cold).contains(&"resume"), "{cold:?}");

    // On a busy machine, a hedge on a new worker can win.
    let warm = wait_for_value("a warm worker answers", async || {
        let request = client.build_request(Method::POST, INVOKE_PATH).body("2");
        Some(Response::send_request(request).await.unwrap()).filter(|item| !item.is_cold_start())
    })
    .await;
    assert_eq!(warm.get_header("clonesafe-start"), "warm");
    let phases = list_phases(&warm);
    assert!(phases.contains(&"commit") && !phases.contains(&"resume"));
    let generated_id = warm.get_header("clonesafe-request-id");
    let retry = client.invoke_function("echo", generated_id, "2").await;
    assert!(retry.is_replayed() && !retry.is_cold_start(), "{retry:?}");
}

#[tokio::test]
async fn request_id_is_scoped_to_a_function_across_its_versions() {
    let cluster = start_echo_cluster().await;
    let client = cluster.get_client();
    let request_id: String = ('!'..='~').cycle().take(255).collect();
    let first = client.invoke_function("echo", &request_id, "1").await;
    deploy_echo(&cluster, "echo").await;
    deploy_echo(&cluster, "other").await;

    let retry = client.invoke_function("echo", &request_id, "1").await;
    assert!(retry.is_replayed() && retry.is_cold_start(), "{retry:?}");
    assert_eq!(retry.body, first.body);
    assert_eq!(retry.get_generation(), first.get_generation());
    assert_error(
        &client.invoke_function("echo", &request_id, "2").await,
        422,
        "another payload",
    );
    assert_eq!(
        client.invoke_function("other", &request_id, "2").await.body,
        "2"
    );
    let next = client.invoke_function("echo", "next", "1").await;
    let header = "x-amz-executed-version";
    assert_eq!(retry.get_header(header), first.get_header(header));
    assert_ne!(next.get_header(header), first.get_header(header));
}

#[tokio::test]
async fn failed_requests_commit_nothing() {
    let cluster = start_echo_cluster().await;
    let client = cluster.get_client();
    let rejection = client.invoke_function("echo", "key", r#""fail""#).await;
    assert!(rejection.is_function_error(), "{rejection:?}");
    assert_eq!(rejection.parse_json()["errorType"], "Rejected");
    assert_error(
        &client.invoke_function("echo", "key", r#""exit""#).await,
        503,
        "same Idempotency-Key",
    );
    assert_error(
        &client.invoke_function("echo", "two words", "1").await,
        400,
        "Idempotency-Key",
    );
    assert_error(
        &client.invoke_function("absent", "key", "1").await,
        404,
        "absent",
    );
    assert_eq!(cluster.count_committed_requests().await, 0);
    assert!(
        client
            .invoke_function("echo", "key", "1")
            .await
            .is_acknowledged()
    );
}

#[tokio::test]
async fn largest_payload_is_committed_and_replayed() {
    let cluster = start_echo_cluster().await;
    let client = cluster.get_client();
    let payload: String = (0..MAX_PAYLOAD_BYTES)
        .map(|_| fastrand::alphanumeric())
        .collect();
    let first = client
        .invoke_until_acknowledged("echo", "key", &payload)
        .await;
    assert!(first.body == payload);
    // More than the ledger service returns in one batch.
    let request_ids = ["key", "1", "2", "3", "4", "5", "6"];
    for is_retry in [false, true] {
        let requests = request_ids.map(|id| client.invoke_until_acknowledged("echo", id, &payload));
        for response in futures::future::join_all(requests).await {
            assert!(response.body == payload && (response.is_replayed() || !is_retry));
        }
    }
    assert_error(
        &client
            .invoke_function("echo", "larger", payload + "1")
            .await,
        413,
        "6291456",
    );
}

/// Returns the response to an attempt during which `node_name` is paused. Its retry commits once.
async fn invoke_while_paused(node_name: &str) -> Response {
    let cluster = start_echo_cluster().await;
    let client = cluster.get_client();
    cluster.signal_node(node_name, Signal::STOP);
    let response = client.invoke_function("echo", "key", "1").await;
    cluster.signal_node(node_name, Signal::CONT);
    assert_eq!(
        client
            .invoke_until_acknowledged("echo", "key", "1")
            .await
            .body,
        "1"
    );
    assert_eq!(cluster.count_committed_requests().await, 1);
    response
}

#[tokio::test]
async fn paused_lease_service_gives_429() {
    let response = invoke_while_paused("lease-0").await;
    assert_error(&response, 429, "lease");
    assert_eq!(response.get_header("retry-after"), "1");
}

#[tokio::test]
async fn paused_ledger_service_gives_503() {
    assert_error(&invoke_while_paused("ledger-0").await, 503, "ledger");
}

#[tokio::test]
async fn pause_of_the_only_host_gives_504() {
    assert_error(
        &invoke_while_paused("host-0").await,
        504,
        "same Idempotency-Key",
    );
}

#[tokio::test]
async fn paused_idle_workers_are_routed_around() {
    let cluster = start_echo_cluster().await;
    let client = cluster.get_client();
    let invoke_many = |prefix: &'static str, payload: &'static str| {
        futures::future::join_all((0..20).map(move |index| async move {
            client
                .invoke_function("echo", &format!("{prefix}{index}"), payload)
                .await
        }))
    };
    invoke_many("before", r#""sleep""#).await;
    let workers = cluster.list_workers();
    assert!(workers.len() > 1);
    for worker in &workers {
        send_signal(worker.pid, Signal::STOP);
    }

    for response in invoke_many("after", "1").await {
        assert!(response.is_acknowledged(), "{response:?}");
        assert!(
            workers
                .iter()
                .all(|worker| worker.generation != response.get_generation())
        );
    }
}
