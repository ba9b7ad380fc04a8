//! The memory that a guest can hold in sockets is bounded.

use serde_json::json;

use crate::harness::{Cluster, Response, wait_until};

const FUNCTION_DIRECTORY: &str = "tests/functions/socket-memory";
/// Two buffers of 512 KiB, each of which can be exceeded by one segment of 64 KiB.
const MAX_UNREAD_BYTES: u64 = 1152 << 10;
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

/// The worker stays alive through two checks of its sockets. For a moment it can have two for each
/// connection.
async fn assert_holder_survives(cluster: &Cluster, connection_count: u32) {
    let response = try_action(cluster, "hold_connections", &[connection_count, 2500]).await;
    assert!(response.is_acknowledged(), "{response:?}");
    assert!(!cluster.read_log("host-0").contains("was killed"));
}

async fn assert_holder_is_killed(cluster: &Cluster, connection_count: u32, message: &str) {
    // The worker can be killed before or after its response.
    try_action(cluster, "hold_connections", &[connection_count, 0]).await;
    let is_logged = async || cluster.read_log("host-0").contains(message);
    wait_until(message, is_logged).await;
}

#[tokio::test]
async fn sockets_of_a_worker_are_bounded_and_counted() {
    let check_bounds = async {
        let cluster = start_cluster(&[]).await;
        let byte_count = measure_largest_connection(&cluster).await;
        assert!(byte_count <= MAX_UNREAD_BYTES, "{byte_count}");
        assert_holder_survives(&cluster, 1100).await;
        assert_holder_is_killed(&cluster, 2400, COUNT_MESSAGE).await;
    };
    let check_shortage = async {
        let cluster = start_cluster(&["exhaust_socket_budget"]).await;
        assert_holder_survives(&cluster, 8).await;
        assert_holder_is_killed(&cluster, 100, BUDGET_MESSAGE).await;
    };
    let check_negative_control = async {
        let cluster = start_cluster(&["exhaust_socket_budget", "skip_socket_bounds"]).await;
        let byte_count = measure_largest_connection(&cluster).await;
        assert!(byte_count > MAX_UNREAD_BYTES, "{byte_count}");
        assert_holder_survives(&cluster, 2400).await;
    };
    tokio::join!(check_bounds, check_shortage, check_negative_control);
}
