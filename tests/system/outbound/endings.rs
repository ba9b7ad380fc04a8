//! How a connection's end on one side reaches the other.

use std::io::ErrorKind;
use std::time::Duration;

use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use super::invoke_function;
use crate::harness::{Cluster, wait_until};

const SOURCE: &str = r#"
import os
import select
import signal
import socket
import threading


def find_write_error(data):
    try:
        connection.sendall(data)
    except OSError as error:
        return type(error).__name__


def handler(event, context):
    global connection
    if event["action"] == "abandon":
        for _ in range(200):
            with socket.create_connection(("api.example.test", 80)) as connection:
                assert connection.recv(1) == b"!"
        return None
    if event["action"] == "close":
        with socket.create_connection(("api.example.test", 80)) as connection:
            connection.sendall(bytes(event["byte_count"]))
        assert not event.get("fails")
        return None
    if event["action"] == "append":
        if "connection" not in globals():
            connection = socket.create_connection(("api.example.test", 80))
        connection.sendall(bytes(event["byte_count"]))
        assert not event.get("fails")
        return None
    if event["action"] == "reconnect":
        for _ in range(2):
            try:
                socket.create_connection(("api.example.test", 80)).recv(1)
            except OSError as error:
                print(type(error).__name__, flush=True)
        return None
    if event["action"] == "receive":
        return socket.create_connection(("api.example.test", 80)).recv(1).decode()
    if event["action"] == "notify":
        for _ in range(event["count"]):
            with socket.create_connection(("api.example.test", 80)) as connection:
                connection.sendall(b"paid")
        if event["leaves_thread"]:
            connection = socket.create_connection(("api.example.test", 80))
            connection.sendall(b"pa")
            threading.Thread(target=threading.Event().wait, daemon=True).start()
        return None
    connection = socket.create_connection(("api.example.test", 80))
    # The destination's greeting stays unread.
    select.select([connection], [], [])
    if event["action"] == "crash":
        connection.recv(1)
        connection.sendall(b"a part")
        connection.recv(1)
        os.kill(os.getpid(), signal.SIGSEGV)
        os._exit(1)
    if event["action"] == "write_after_close":
        assert connection.recv(1) == b""
        connection.sendall(b"lost")
        poller = select.poll()
        poller.register(connection, select.POLLERR)
        poller.poll(30_000)
        return find_write_error(b"next")
    if event["action"] == "write_without_reading":
        connection.settimeout(40)
        return find_write_error(bytes(64 << 20))
    if event["action"] == "cork":
        connection.sendall(b"amount_minor=12")
        if event["uses_option"]:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        return connection.sendall(b"50", 0 if event["uses_option"] else socket.MSG_MORE)
    if event["action"] == "record":
        # An exchange makes the host delay its acknowledgements, so Nagle holds the last write.
        for _ in range(40):
            connection.recv(1)
            connection.sendall(b"?")
        select.select([connection], [], [])
        if event["reads_input"]:
            connection.recv(1)
        connection.sendall(b"amount_minor=12")
        return connection.sendall(b"50")
    if event.get("reads_input"):
        connection.recv(1)
    # This fills the buffers up to the destination, which is not reading yet.
    connection.settimeout(0.5)
    byte_count = 0
    try:
        while True:
            byte_count += connection.send(bytes(65536))
    except socket.timeout:
        if event.get("closes"):
            connection.close()
        if event.get("leaves_thread"):
            threading.Thread(target=threading.Event().wait, daemon=True).start()
        assert not event.get("fails"), f"<{byte_count}>"
        if event["action"] == "publish":
            return byte_count
    print("the upload is blocked")
    connection.settimeout(None)
    try:
        while connection.recv(1):
            pass
    except ConnectionResetError:
        return "reset"
    return "end of file"
"#;

pub async fn start_function(settings: &str) -> (Cluster, TcpListener) {
    start_paced_function(settings, 500).await
}

pub async fn start_paced_function(settings: &str, rate: u32) -> (Cluster, TcpListener) {
    let cluster = Cluster::start_default().await;
    let listener = deploy_paced_function(&cluster, settings, rate).await;
    (cluster, listener)
}

pub async fn deploy_paced_function(cluster: &Cluster, settings: &str, rate: u32) -> TcpListener {
    // Other tests' nodes keep calling the ports of ended nodes on 127.0.0.1.
    let listener = TcpListener::bind("127.0.0.2:0").await.unwrap();
    let settings = format!(
        "handler_timeout = '60s'\nclone_check.enabled = false\n{settings}\n[[outbound]]\n\
         destination = 'api.example.test:80'\nconnect_to = '{}'\nconnections_per_second = {rate}",
        listener.local_addr().unwrap()
    );
    let directory = cluster.write_python_function("client", SOURCE, &settings);
    cluster.deploy_directory(directory, &[]).await;
    listener
}

pub async fn accept_and_greet(listener: &TcpListener) -> TcpStream {
    let (mut stream, _) = listener.accept().await.unwrap();
    stream.write_all(b"!").await.unwrap();
    stream
}

#[tokio::test]
async fn last_bytes_arrive_although_the_worker_left_input_unread() {
    let (cluster, listener) = start_function(super::SINGLE_USE).await;
    let invoke = invoke_function(&cluster, "client", json!({"action": "publish"}));
    let (response, mut stream) = tokio::join!(invoke, accept_and_greet(&listener));
    let mut bytes = Vec::new();
    let result = stream.read_to_end(&mut bytes).await;
    assert!(result.is_ok(), "the connection was cut: {result:?}");
    assert_eq!(response.parse_json(), bytes.len(), "bytes were dropped");
}

#[tokio::test]
async fn last_small_write_arrives() {
    let (cluster, listener) = start_function(super::SINGLE_USE).await;
    for reads_input in [true, false] {
        let receive_record = async {
            let mut stream = accept_and_greet(&listener).await;
            for _ in 0..40 {
                stream.read_u8().await.unwrap();
                stream.write_all(b"!").await.unwrap();
            }
            let mut record = String::new();
            stream.read_to_string(&mut record).await.unwrap();
            record
        };
        let payload = json!({"action": "record", "reads_input": reads_input});
        let invoke = invoke_function(&cluster, "client", payload);
        let (_, record) = tokio::join!(invoke, receive_record);
        assert_eq!(record, "amount_minor=1250", "the last write was dropped");
    }
}

#[tokio::test]
async fn corked_write_arrives_although_the_worker_left_input_unread() {
    let (cluster, listener) = start_function(super::SINGLE_USE).await;
    for uses_option in [true, false] {
        let payload = json!({"action": "cork", "uses_option": uses_option});
        let invoke = invoke_function(&cluster, "client", payload);
        let (_, mut stream) = tokio::join!(invoke, accept_and_greet(&listener));
        let mut record = String::new();
        stream.read_to_string(&mut record).await.unwrap();
        assert_eq!(record, "amount_minor=1250", "the corked write was dropped");
    }
}

#[tokio::test]
async fn crash_of_a_worker_resets_its_connection() {
    let (cluster, listener) = start_function("").await;
    let client = cluster.get_client();
    let invoke = client.invoke_until_acknowledged("client", "1", json!({"action": "crash"}));
    // A relay that passes the kernel's FIN on can still lose the race with the worker's removal.
    let check_endings = async {
        for _ in 0..9 {
            let mut stream = accept_and_greet(&listener).await;
            stream.read_exact(&mut [0; 6]).await.unwrap();
            stream.write_all(b"!").await.unwrap();
            let ending = stream.read(&mut [0]).await.map_err(|error| error.kind());
            assert_eq!(ending, Err(ErrorKind::ConnectionReset), "no reset");
        }
    };
    tokio::select! {
        response = invoke => panic!("a crashed handler was acknowledged: {response:?}"),
        () = check_endings => {}
    }
}

#[tokio::test]
async fn reset_during_a_blocked_write_reaches_the_worker() {
    let (cluster, listener) = start_function("").await;
    for upload_count in 1..=5 {
        let reset = async {
            let stream = accept_and_greet(&listener).await;
            wait_until("the upload is blocked", async || {
                cluster.read_log("host-0").matches("is blocked").count() == upload_count
            })
            .await;
            stream.set_zero_linger().unwrap();
        };
        let invoke = invoke_function(&cluster, "client", json!({"action": "upload"}));
        let (response, ()) = tokio::join!(invoke, reset);
        assert_eq!(response.parse_json(), "reset", "the reset was hidden");
    }
}

#[tokio::test]
async fn second_write_to_a_closed_destination_fails() {
    let (cluster, listener) = start_function("").await;
    let invoke = invoke_function(&cluster, "client", json!({"action": "write_after_close"}));
    let (response, ()) = tokio::join!(invoke, async { drop(listener.accept().await) });
    assert_eq!(response.parse_json(), "BrokenPipeError");
}

#[tokio::test]
async fn reset_ends_a_blocked_write_of_a_worker_with_unread_input() {
    let (cluster, listener) = start_function("").await;
    let fill_buffers_and_reset = async {
        let (mut stream, _) = listener.accept().await.unwrap();
        let bytes = vec![0; 65_536];
        while (timeout(Duration::from_secs(1), stream.write_all(&bytes)).await).is_ok() {}
        stream.set_zero_linger().unwrap();
    };
    let payload = json!({"action": "write_without_reading"});
    let invoke = invoke_function(&cluster, "client", payload);
    let (response, ()) = tokio::join!(invoke, fill_buffers_and_reset);
    assert_eq!(response.parse_json(), "ConnectionResetError");
}

#[tokio::test]
async fn closed_connections_to_a_stalled_destination_block_no_new_one() {
    let (cluster, listener) = start_function("").await;
    let hold_connections = async {
        let mut streams = Vec::new();
        while streams.len() < 200 {
            streams.push(accept_and_greet(&listener).await);
        }
        streams
    };
    let invoke = invoke_function(&cluster, "client", json!({"action": "abandon"}));
    let (_, streams) = tokio::join!(invoke, hold_connections);
    assert_eq!(streams.len(), 200);
}

/// Returns the bytes of the next connection, and how it ended.
async fn receive_message(listener: &TcpListener) -> (Vec<u8>, Result<(), ErrorKind>) {
    let accept = timeout(Duration::from_secs(60), listener.accept()).await;
    let (mut stream, _) = accept.expect("a message was dropped").unwrap();
    let mut bytes = Vec::new();
    let result = stream.read_to_end(&mut bytes).await;
    (bytes, result.map(drop).map_err(|error| error.kind()))
}

#[tokio::test]
async fn messages_beyond_the_connection_limit_wait_for_their_turn() {
    let (cluster, listener) = start_paced_function("", 50).await;
    let payload = json!({"action": "notify", "count": 300, "leaves_thread": false});
    tokio::join!(invoke_function(&cluster, "client", payload), async {
        for _ in 0..300 {
            let message = receive_message(&listener).await;
            assert_eq!(message, (b"paid".into(), Ok(())), "a message was cut");
        }
    });
}

#[tokio::test]
async fn worker_with_an_unfinished_thread_delivers_closed_connections_and_resets_open_ones() {
    // The last two connections wait for 0.25 and 0.5 s.
    let (cluster, listener) = start_paced_function("[sql]", 4).await;
    let payload = json!({"action": "notify", "count": 2, "leaves_thread": true});
    let (_, mut messages) = tokio::join!(invoke_function(&cluster, "client", payload), async {
        let mut messages = Vec::new();
        while messages.len() < 3 {
            messages.push(receive_message(&listener).await);
        }
        messages
    });
    messages.sort();
    let endings = Vec::from_iter(messages.iter().map(|(_, ending)| *ending));
    assert_eq!(
        endings,
        [Err(ErrorKind::ConnectionReset), Ok(()), Ok(())],
        "a closed connection was cut, or an open one looks complete: {messages:?}"
    );
    assert!(
        messages[1..].iter().all(|(bytes, _)| bytes == b"paid"),
        "bytes were dropped: {messages:?}"
    );
}

pub async fn send_messages(cluster: &Cluster, message_count: usize) {
    let payload = json!({"action": "notify", "count": message_count, "leaves_thread": false});
    invoke_function(cluster, "client", payload).await;
}

pub async fn assert_messages(listener: &TcpListener, message_count: usize) {
    for _ in 0..message_count {
        let message = receive_message(listener).await;
        assert_eq!(message, (b"paid".into(), Ok(())), "a message was cut");
    }
}

#[tokio::test]
async fn worker_delivers_waiting_messages_at_its_idle_timeout() {
    // The second connection waits for 0.9 s.
    let (cluster, listener) = start_paced_function("idle_timeout = '300ms'", 1).await;
    send_messages(&cluster, 2).await;
    assert_messages(&listener, 2).await;
}

#[tokio::test]
async fn evicted_worker_delivers_waiting_messages() {
    let builder = Cluster::create_builder().add_arguments(&["--max-workers=1"]);
    let cluster = builder.set_host_count(1).start_cluster().await;
    let source = "def handler(event, context): pass";
    let directory = cluster.write_python_function("other", source, "clone_check.enabled = false");
    cluster.deploy_directory(directory, &[]).await;
    // The second connection waits for 0.9 s.
    let listener = deploy_paced_function(&cluster, "", 1).await;
    send_messages(&cluster, 2).await;
    invoke_function(&cluster, "other", json!({})).await;
    assert_messages(&listener, 2).await;
}

#[tokio::test]
async fn paced_messages_of_a_single_use_worker_arrive() {
    // The last connection waits for 5.9 s.
    let (cluster, listener) = start_paced_function(super::SINGLE_USE, 1).await;
    send_messages(&cluster, 7).await;
    for _ in 0..7 {
        let (bytes, _) = receive_message(&listener).await;
        assert_eq!(bytes, b"paid", "a message was dropped");
    }
}
