//! Local connections, directory listings, resource limits and signals continue as without a checkpoint.

use serde_json::{Value, json};

use crate::harness::Cluster;

const SETTINGS: &str = "max_invocations_per_worker = 1\nclone_check.enabled = false";
/// More than the host keeps spare slots, so slots are reused.
const WORKER_COUNT: usize = 12;

async fn assert_workers_respond(source: &str, expected: Value) {
    let cluster = Cluster::create_builder()
        .set_host_count(1)
        .start_cluster()
        .await;
    let directory = cluster.write_python_function("state", source, SETTINGS);
    cluster.deploy_directory(directory, &[]).await;
    for request_id in (0..WORKER_COUNT).map(|index| index.to_string()) {
        let response = cluster
            .get_client()
            .invoke_until_acknowledged("state", &request_id, "{}");
        assert_eq!(response.await.parse_json(), expected);
    }
}

#[tokio::test]
async fn local_connections_keep_their_data_and_addresses() {
    const SOURCE: &str = r#"
import socket, struct

listener = socket.socket()
listener.bind(("127.0.0.1", 0))
listener.listen()

def connect():
    return socket.create_connection(listener.getsockname()), listener.accept()[0]

closed, finished, corked, reset = (connect() for _ in range(4))
closed[1].sendall(b"reply")
closed[1].close()
for end in finished:
    end.sendall(b"last")
    end.shutdown(socket.SHUT_WR)
reset[1].setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
reset[1].close()
list_addresses = lambda: [(end.getsockname(), end.getpeername()) for end in corked]
image_addresses = list_addresses()
corked[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
corked[0].sendall(b"corked")

def read_to_end(end):
    try:
        return end.makefile().read()
    except ConnectionResetError:
        return "reset"

def handler(event, context):
    has_addresses = list_addresses() == image_addresses
    corked[0].close()
    return [has_addresses, *map(read_to_end, [closed[0], *finished, corked[1], reset[0]]), len(connect())]
"#;
    let expected = json!([true, "reply", "last", "last", "corked", "reset", 2]);
    assert_workers_respond(SOURCE, expected).await;
}

#[tokio::test]
async fn resource_limits_and_a_buffered_listing_continue() {
    const SOURCE: &str = r#"
import os, resource

for name in "abcdef":
    open(f"/tmp/{name}", "w").close()
os.unlink("/tmp/c")
entries = os.scandir("/tmp")
first_name = next(entries).name
resource.setrlimit(resource.RLIMIT_NOFILE, (100, 200))
resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 8192))

def handler(event, context):
    names = "".join(sorted([first_name, *(entry.name for entry in entries)]))
    return [names, *map(resource.getrlimit, [resource.RLIMIT_NOFILE, resource.RLIMIT_FSIZE])]
"#;
    assert_workers_respond(SOURCE, json!(["abdef", [100, 200], [4096, 8192]])).await;
}

/// A signal that the main thread blocks goes to another thread, which the kernel then remembers.
#[tokio::test]
async fn alarm_interrupts_the_main_thread_after_a_signal_went_to_another() {
    const SOURCE: &str = r#"
import os, signal, threading, time

def raise_timeout(*_):
    raise TimeoutError

threading.Thread(target=threading.Event().wait, daemon=True).start()
signal.signal(signal.SIGALRM, raise_timeout)
signal.signal(signal.SIGUSR1, lambda *_: None)

def handler(event, context):
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    os.kill(os.getpid(), signal.SIGUSR1)
    while signal.sigpending():
        time.sleep(0.001)
    try:
        signal.setitimer(signal.ITIMER_REAL, 0.05)
        time.sleep(3600)
    except TimeoutError:
        return "interrupted"
"#;
    assert_workers_respond(SOURCE, json!("interrupted")).await;
}

#[tokio::test]
async fn state_that_would_change_is_refused_by_name() {
    let cluster = Cluster::start_default().await;
    for (name, source, expected_message) in [
        (
            "listing",
            "for index in range(3000): open(f'/tmp/{index}', 'w').close()\n\
             entries = os.scandir('/tmp')\nnext(entries)",
            "a partly read directory, /tmp,",
        ),
        (
            "socket",
            "os.chdir('/tmp')\nserver = socket.socket(socket.AF_UNIX)\nserver.bind('server')\n\
             os.mkdir('other')\nos.chdir('other')",
            "a Unix socket at \"server\"",
        ),
    ] {
        let source = format!("import os, socket\n{source}\nhandler = print");
        let directory = cluster.write_python_function(name, &source, SETTINGS);
        (cluster.try_deploy(directory, &[]).await).assert_failure(expected_message);
    }
}

#[tokio::test]
async fn private_file_mappings_and_a_socket_file_continue() {
    const SOURCE: &str = r#"
import mmap, os, socket, tempfile

listener = socket.socket(socket.AF_UNIX)
listener.bind("/tmp/events")
os.chmod("/tmp/events", 0o600)
files = [open("/tmp/rates", "w+b", buffering=0), tempfile.TemporaryFile(buffering=0)]
for file in files:
    file.write(b"o" * 4 * mmap.PAGESIZE)
tables = [mmap.mmap(file.fileno(), 0, flags=mmap.MAP_PRIVATE, offset=mmap.PAGESIZE) for file in files]
for table in tables:
    table[mmap.PAGESIZE] = ord("w")

def handler(event, context):
    results = [oct(os.stat("/tmp/events").st_mode & 0o777)]
    for file, table in zip(files, tables):
        results.append(table[:: mmap.PAGESIZE].decode())
        for page in range(4):
            os.pwrite(file.fileno(), str(page).encode(), page * mmap.PAGESIZE)
        table[1] = ord("x")
        results.append((table[:: mmap.PAGESIZE] + os.pread(file.fileno(), 1, mmap.PAGESIZE + 1)).decode())
        table.madvise(mmap.MADV_DONTNEED, 0, mmap.PAGESIZE)
        results.append(table[:2].decode())
    return results
"#;
    let expected = json!(["0o600", "owo", "1w3o", "1o", "owo", "1w3o", "1o"]);
    assert_workers_respond(SOURCE, expected).await;
}

#[tokio::test]
#[should_panic(expected = "the mapping has missed the write")]
async fn known_issue_private_file_mapping_shows_a_write_after_256_unwritten_ranges() {
    const SOURCE: &str = r#"
import mmap, os

file = open("/tmp/rates", "w+b", buffering=0)
file.write(b"o" * 600 * mmap.PAGESIZE)
table = mmap.mmap(file.fileno(), 0, flags=mmap.MAP_PRIVATE)
table[:: 2 * mmap.PAGESIZE] = b"w" * 300

def handler(event, context):
    offsets = [mmap.PAGESIZE, 599 * mmap.PAGESIZE]
    for offset in offsets:
        os.pwrite(file.fileno(), b"n", offset)
    return [chr(table[offset]) for offset in offsets]
"#;
    let cluster = Cluster::start_default().await;
    let directory = cluster.write_python_function("state", SOURCE, SETTINGS);
    cluster.deploy_directory(directory, &[]).await;
    let response = (cluster.get_client()).invoke_until_acknowledged("state", "write", "{}");
    let values = response.await.parse_json();
    assert_eq!(values[0], "n");
    assert_eq!(values[1], "n", "the mapping has missed the write");
}

#[tokio::test]
async fn unread_datagram_and_partial_receive_are_refused() {
    const SOURCE: &str = r#"
import os, socket, select, threading, time

receiver = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
receiver.bind("/tmp/events")
reader, writer = socket.socketpair()
receive = reader.recvmsg if os.environ["STATE"] == "recvmsg" else reader.recv
arguments = (4, 0, socket.MSG_WAITALL) if os.environ["STATE"] == "recvmsg" else (4, socket.MSG_WAITALL)
threading.Thread(target=receive, args=arguments, daemon=True).start()
if os.environ["STATE"] == "datagram":
    socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM).sendto(b"", "/tmp/events")
elif os.environ["STATE"] != "idle":
    writer.send(b"12")
    while select.select([reader], [], [], 0)[0]:
        time.sleep(0.01)

handler = print
"#;
    let cluster = Cluster::start_default().await;
    let directory = cluster.write_python_function("state", SOURCE, SETTINGS);
    for (option, expected) in [
        ("--env=STATE=datagram", "an unread datagram"),
        ("--env=STATE=recv", "2 of 4 bytes with MSG_WAITALL"),
        ("--env=STATE=recvmsg", "2 of 4 bytes with MSG_WAITALL"),
    ] {
        (cluster.try_deploy(&directory, &[option]).await).assert_failure(expected);
    }
    (cluster.deploy_directory(&directory, &["--env=STATE=idle"])).await;
}
