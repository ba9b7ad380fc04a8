//! Without cgroups, the unread bytes in a worker's pipes count toward its memory limit.

use serde_json::json;

use crate::harness::{Cluster, lock_descriptor_passing, wait_until};

/// Closes one end of most pipes, and answers whether the other end then behaves as on Linux.
const SOURCE: &str = "import os, time
def is_broken(writer):
    try:
        return not os.write(writer, b'x')
    except BrokenPipeError:
        return True
def handler(event, context):
    pipes = [os.pipe2(os.O_NONBLOCK) for _ in range(480)]
    for _, writer in pipes:
        os.write(writer, bytes(event['length']))
    for (reader, _), (_, writer) in zip(pipes[::2], pipes[1::2]):
        os.close(reader)
        os.close(writer)
    time.sleep(2.5)
    return all(is_broken(writer) for _, writer in pipes[::2]) and all(
        len(os.read(reader, 1 << 16)) == event['length'] for reader, _ in pipes[1::2])";

#[tokio::test]
async fn unread_bytes_in_pipes_count_toward_the_polled_memory_limit() {
    // Without subordinate IDs, the pipes count toward the quota of a user whom other tests share.
    let _lock = lock_descriptor_passing();
    let builder = Cluster::create_builder().set_host_count(1);
    let cluster = builder.add_arguments(&["--no-cgroups"]).drop_privileges();
    let cluster = cluster.start_cluster().await;
    let settings = "memory_mib = 24\nhedge = false\nhandler_timeout = '60s'\n\
                    max_invocations_per_worker = 1\nclone_check.enabled = false";
    let directory = cluster.write_python_function("pipes", SOURCE, settings);
    cluster.deploy_directory(directory, &[]).await;
    let client = cluster.get_client();
    let is_killed = || (cluster.read_log("host-0")).contains("its memory limit of 24 MiB");
    let response = client.invoke_until_acknowledged("pipes", "small", json!({"length": 1}));
    assert_eq!(response.await.parse_json(), true, "a pipe has changed");
    assert!(!is_killed(), "nearly empty pipes were charged");
    wait_until("a worker with full pipes is killed", async || {
        let request_id = fastrand::u64(..).to_string();
        (client.invoke_function("pipes", &request_id, json!({"length": 1 << 16}))).await;
        is_killed()
    })
    .await;
}
