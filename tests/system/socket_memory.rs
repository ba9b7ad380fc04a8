//! The memory that a guest can hold in sockets is bounded.

use serde_json::json;

use crate::harness::{Cluster, Response, wait_until};

const FUNCTION_DIRECTORY: &str = "tests/functions/socket-memory";
/// Two buffers of 512 KiB, each of which can be exceeded by one segment of 64 KiB.
const MAX_UNREAD_BYTES: u64 = 1152 << 10;
const MAX_SOCKET_COUNT: u32 = 2304;
const GUARANTEED_SOCKET_COUNT: u32 = 32;
const COUNT_MESSAGE: &str = "its limit of 2304 sockets";
const BUDGET_MESSAGE: &str = "32 sockets while the machine was short of memory";

async fn start_cluster(fault_names: &[&str]) -> Cluster {
    let cluster = Cluster::start_with_faults(fault_names).await;
    cluster.deploy_directory(FUNCTION_DIRECTORY, &[]).await;
    cluster
}

async fn try_action(cluster: &Cluster, action: &str, arguments: &[u32]) -> Response {
    let payload = json!({"action": action, "arguments": arguments});
    let (client, request_id) = (cluster.get_client(), fastrand::u64(..).to_string());
    (client.invoke_function("socket-memory", &request_id, payload)).await
}

/// Returns the most bytes that one connection of any kind accepted without being read.
async fn measure_largest_connection(cluster: &Cluster) -> u64 {
    let response = try_action(cluster, "fill_connections", &[]).await;
    let byte_counts: Vec<u64> = serde_json::from_value(response.parse_json()).unwrap();
    byte_counts.into_iter().max().unwrap()
}

/// Returns the kernel's socket count for the worker that has the most.
fn count_worker_sockets(cluster: &Cluster) -> u32 {
    let socket_counts = cluster.list_workers().into_iter().filter_map(|worker| {
        let sockstat = std::fs::read_to_string(format!("/proc/{}/net/sockstat", worker.pid));
        sockstat.ok()?.split_whitespace().nth(2)?.parse().ok()
    });
    socket_counts.max().unwrap()
}

/// Returns the number of sockets that a worker has before its function opens any.
async fn count_runtime_sockets(cluster: &Cluster) -> u32 {
    let response = try_action(cluster, "hold_connections", &[0, 0]).await;
    assert!(response.is_acknowledged(), "{response:?}");
    count_worker_sockets(cluster)
}

/// The worker stays alive through two checks of its sockets. With `hold_connections`, it can have
/// two for each connection until the closed client's FIN is acknowledged.
async fn assert_holder_survives(cluster: &Cluster, action: &str, count: u32) {
    let response = try_action(cluster, action, &[count, 2500]).await;
    let log = cluster.read_log("host-0");
    assert!(!log.contains("was killed"), "{action}({count}): {log}");
    assert!(
        response.is_acknowledged(),
        "{action}({count}): {response:?}"
    );
}

/// A worker survives with `limit` sockets, and is killed with one more.
async fn assert_exact_limit(
    cluster: &Cluster,
    limit: u32,
    runtime_socket_count: u32,
    message: &str,
) {
    let available_count = limit - runtime_socket_count;
    assert_holder_survives(cluster, "hold_sockets", available_count).await;
    assert_eq!(count_worker_sockets(cluster), limit);

    // Each 100 connections have a listener.
    let connection_count = available_count + 1 - available_count.div_ceil(101);
    // The worker can be killed before or after its response.
    try_action(cluster, "hold_connections", &[connection_count, 0]).await;
    let is_logged = async || cluster.read_log("host-0").contains(message);
    wait_until(message, is_logged).await;
}

#[tokio::test]
async fn sockets_of_a_worker_are_bounded_and_counted() {
    let check_bounds = async {
        let cluster = start_cluster(&[]).await;
        let runtime_socket_count = count_runtime_sockets(&cluster).await;
        let byte_count = measure_largest_connection(&cluster).await;
        assert!(byte_count <= MAX_UNREAD_BYTES, "{byte_count}");
        assert_holder_survives(&cluster, "hold_connections", 1100).await;
        assert_exact_limit(
            &cluster,
            MAX_SOCKET_COUNT,
            runtime_socket_count,
            COUNT_MESSAGE,
        )
        .await;
    };
    let check_shortage = async {
        let cluster = start_cluster(&["exhaust_socket_budget"]).await;
        let runtime_socket_count = count_runtime_sockets(&cluster).await;
        assert_holder_survives(&cluster, "hold_connections", 8).await;
        assert_exact_limit(
            &cluster,
            GUARANTEED_SOCKET_COUNT,
            runtime_socket_count,
            BUDGET_MESSAGE,
        )
        .await;
    };
    let check_negative_control = async {
        let cluster = start_cluster(&["exhaust_socket_budget", "skip_socket_bounds"]).await;
        let byte_count = measure_largest_connection(&cluster).await;
        assert!(byte_count > MAX_UNREAD_BYTES, "{byte_count}");
        assert_holder_survives(&cluster, "hold_connections", 2400).await;
    };
    tokio::join!(check_bounds, check_shortage, check_negative_control);
}

/// Deploys `source` as the function `queues`, with 32 MiB and no cgroups.
async fn start_polled_cluster(source: &str) -> Cluster {
    let builder = Cluster::create_builder().set_host_count(1);
    let cluster = builder.add_arguments(&["--no-cgroups"]).drop_privileges();
    let cluster = cluster.start_cluster().await;
    let settings = "memory_mib = 32\nhedge = false\nhandler_timeout = '60s'\n\
                    max_invocations_per_worker = 1\nclone_check.enabled = false";
    let directory = cluster.write_python_function("queues", source, settings);
    cluster.deploy_directory(directory, &[]).await;
    cluster
}

async fn check_polled_queues(family: &str) {
    const SOURCE: &str = "import socket, time
listener = socket.create_server(('127.0.0.1', 0))
def create_pair(family):
    if family == 'unix':
        return socket.socketpair()
    return socket.create_connection(listener.getsockname()), listener.accept()[0]
def handler(event, context):
    pairs = [create_pair(event['family']) for _ in range(400)]
    for pair in pairs:
        pair[0].send(bytes(event['length']), socket.MSG_DONTWAIT)
    time.sleep(2.5)";
    let cluster = start_polled_cluster(SOURCE).await;
    let client = cluster.get_client();
    let is_killed = || (cluster.read_log("host-0")).contains("its memory limit of 32 MiB");
    let create_payload = |length: u32| json!({"family": family, "length": length});
    (client.invoke_until_acknowledged("queues", "small", create_payload(1))).await;
    assert!(!is_killed(), "nearly empty {family} sockets were charged");
    wait_until("a worker with full sockets is killed", async || {
        let request_id = fastrand::u64(..).to_string();
        (client.invoke_function("queues", &request_id, create_payload(256 << 10))).await;
        is_killed()
    })
    .await;
}

#[tokio::test]
async fn queued_bytes_count_toward_the_polled_memory_limit() {
    tokio::join!(check_polled_queues("unix"), check_polled_queues("tcp"));
}

#[tokio::test]
#[should_panic(expected = "a worker has held more than its memory limit")]
async fn known_issue_unaccepted_connections_do_not_count_toward_the_polled_memory_limit() {
    const SOURCE: &str = "import socket, time
def handler(event, context):
    listeners, byte_count = [], 0
    for index in range(400):
        listeners.append(socket.create_server(f'/tmp/{index}', family=socket.AF_UNIX))
        with socket.socket(socket.AF_UNIX) as client:
            client.connect(f'/tmp/{index}')
            byte_count += client.send(bytes(256 << 10), socket.MSG_DONTWAIT)
    time.sleep(2.5)
    return byte_count";
    let cluster = start_polled_cluster(SOURCE).await;
    let client = cluster.get_client();
    let response = client.invoke_until_acknowledged("queues", "request", "{}");
    let byte_count = response.await.parse_json().as_u64().unwrap();
    assert!(
        byte_count <= 32 << 20,
        "a worker has held more than its memory limit: {byte_count} bytes"
    );
}
