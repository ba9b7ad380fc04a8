//! A guest's `connect` reports the outcome of the host's.

use std::io::ErrorKind;
use std::time::Duration;

use serde_json::json;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::sleep;

use super::endings::{assert_messages, send_messages, start_function};
use super::{SINGLE_USE, assert_error, invoke_function};
use crate::harness::{Cluster, wait_until};

const SOURCE: &str = r#"
import asyncio
import socket

ADDRESS = ("api.example.test", 80)


async def send_message():
    _, writer = await asyncio.open_connection(socket.gethostbyname(ADDRESS[0]), 80)
    await asyncio.sleep(0.5)
    writer.write(b"paid")
    writer.close()
    await writer.wait_closed()


async def send_messages(message_count):
    await asyncio.gather(*(send_message() for _ in range(message_count)))


def handler(event, context):
    if "concurrency" in event:
        return asyncio.run(send_messages(event["concurrency"]))
    try:
        for _ in range(event.get("count", 1)):
            with socket.create_connection(ADDRESS, event.get("timeout")) as connection:
                connection.sendall(b"paid" * event.get("repeat_count", 1))
    except OSError as error:
        if event.get("handles_error"):
            return str(error)
        raise
"#;

/// Returns a destination that refuses connections until it listens.
async fn deploy_client(cluster: &Cluster, settings: &str) -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let settings = format!(
        "handler_timeout = '60s'\nclone_check.enabled = false\n{settings}\n[[outbound]]\n\
         destination = 'api.example.test:80'\nconnect_to = '{}'",
        socket.local_addr().unwrap()
    );
    let directory = cluster.write_python_function("client", SOURCE, &settings);
    cluster.deploy_directory(directory, &[]).await;
    socket
}

/// Returns the connection that fills the backlog.
async fn fill_backlog(listener: &TcpListener) -> TcpStream {
    rustix::net::listen(listener, 0).unwrap();
    let address = listener.local_addr().unwrap();
    TcpStream::connect(address).await.unwrap()
}

async fn free_backlog(listener: &TcpListener) {
    rustix::net::listen(listener, 128).unwrap();
    listener.accept().await.unwrap();
}

#[tokio::test]
async fn refused_connection_fails_connect_and_the_handler_decides() {
    let builder = Cluster::create_builder().drop_privileges();
    let cluster = builder.start_cluster().await;
    for settings in ["", SINGLE_USE] {
        let socket = deploy_client(&cluster, settings).await;
        // With a timeout, Python's `connect` is non-blocking.
        for timeout in [None, Some(60)] {
            let payload = json!({"timeout": timeout});
            assert_error(&cluster, "client", payload, "ConnectionRefusedError").await;
            let payload = json!({"timeout": timeout, "handles_error": true});
            let response = invoke_function(&cluster, "client", payload).await;
            assert_eq!(response.parse_json(), "[Errno 111] Connection refused");
        }
        let listener = socket.listen(128).unwrap();
        invoke_function(&cluster, "client", json!({})).await;
        assert_messages(&listener, 1).await;
    }
}

async fn is_message_acknowledged_without_connection(fault_names: &[&str]) -> bool {
    let cluster = Cluster::start_with_faults(fault_names).await;
    let listener = deploy_client(&cluster, "").await.listen(128).unwrap();
    let _queued_stream = fill_backlog(&listener).await;
    // This exceeds the timeout of the host's own attempt.
    let (client, payload) = (cluster.get_client(), json!({"timeout": 3}));
    let response = client.invoke_function("client", "1", payload).await;
    assert_eq!(response.status, 200, "{response:?}");
    assert_eq!(
        response.is_function_error(),
        response.body.contains("timed out"),
        "{response:?}"
    );
    !response.is_function_error()
}

#[tokio::test]
async fn one_way_message_is_not_acknowledged_without_a_connection() {
    let results = tokio::join!(
        is_message_acknowledged_without_connection(&[]),
        is_message_acknowledged_without_connection(&["admit_before_connecting"])
    );
    assert_eq!(results, (false, true));
}

#[tokio::test]
async fn messages_reach_a_destination_whose_backlog_was_full() {
    let (cluster, listener) = start_function("").await;
    let _queued_stream = fill_backlog(&listener).await;
    tokio::join!(send_messages(&cluster, 5), async {
        sleep(Duration::from_secs(10)).await;
        free_backlog(&listener).await;
    });
    assert_messages(&listener, 5).await;
}

/// Runs a request that abandons five connects, at a pace of one a second.
async fn abandon_connects(fault_names: &[&str]) -> (Cluster, TcpListener) {
    let cluster = Cluster::start_with_faults(fault_names).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let settings = format!(
        "idle_timeout = '1h'\nclone_check.enabled = false\n[[outbound]]\n\
         destination = 'api.example.test:80'\nconnect_to = '{}'\nconnections_per_second = 1",
        listener.local_addr().unwrap()
    );
    let source = "import socket\n\
        def handler(event, context):\n  \
          if event: return socket.create_connection(('api.example.test', 80)).sendall(b'paid')\n  \
          for _ in range(5):\n    \
            with socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as connection:\n      \
              connection.connect_ex(('api.example.test', 80))";
    let directory = cluster.write_python_function("client", source, &settings);
    cluster.deploy_directory(directory, &[]).await;
    invoke_function(&cluster, "client", json!({})).await;
    (cluster, listener)
}

#[tokio::test]
async fn abandoned_connects_use_no_turn() {
    let (cluster, listener) = abandon_connects(&[]).await;
    invoke_function(&cluster, "client", json!({"sends_message": true})).await;
    for _ in 0..5 {
        let (mut stream, _) = listener.accept().await.unwrap();
        if stream.read_u8().await.is_ok() {
            return;
        }
    }
    panic!("every abandoned connect reached the destination");
}

#[tokio::test]
async fn connection_of_an_abandoned_connect_is_reset() {
    // Without the fault, the guest must close its socket during the host's own handshake.
    let (_cluster, listener) = abandon_connects(&["keep_abandoned_connects"]).await;
    // The last one waits 3.9 s for the pace, so the guest has closed its socket by then.
    for _ in 0..4 {
        listener.accept().await.unwrap();
    }
    let (mut stream, _) = listener.accept().await.unwrap();
    let error = stream.read_u8().await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::ConnectionReset);
}

#[tokio::test]
async fn concurrent_connections_beyond_the_limit_wait_for_their_turn() {
    let cluster = Cluster::start_default().await;
    let listener = deploy_client(&cluster, "").await.listen(1024).unwrap();
    let invoke = invoke_function(&cluster, "client", json!({"concurrency": 300}));
    tokio::join!(invoke, assert_messages(&listener, 300));
}

#[tokio::test]
async fn resumes_are_refused_while_ended_workers_have_too_many_pending_bytes() {
    let cluster = Cluster::start_default().await;
    let socket = deploy_client(&cluster, SINGLE_USE).await;
    socket.set_recv_buffer_size(4096).unwrap();
    let listener = socket.listen(4096).unwrap();
    let (client, payload) = (
        cluster.get_client(),
        json!({"count": 100, "repeat_count": 100_000}),
    );
    wait_until("a resume is refused", async || {
        let request_id = fastrand::u64(..).to_string();
        let response = client
            .invoke_function("client", &request_id, payload.clone())
            .await;
        response.status == 429
            && cluster
                .read_log("host-0")
                .contains("outbound bytes of earlier")
    })
    .await;
    drop(listener);
    invoke_function(&cluster, "client", json!({"count": 0})).await;
}
