//! Nodes and `up` keep serving when their logs cannot be written.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::symlink;
use std::process::Stdio;

use rustix::fs::{CWD, Mode, OFlags, mkfifoat};
use serde_json::json;

use crate::harness::{Cluster, Signal, send_signal, wait_for_value, wait_until};

const SOURCE: &str = r#"
def handler(event, context):
    for _ in range(event["line_count"]):
        print("x" * 1000, flush=True)
    return {}
"#;

async fn start_cluster_with_function() -> Cluster {
    let cluster = Cluster::start_default().await;
    let settings = "[[probes]]\npayload = '{\"line_count\": 0}'";
    let directory = cluster.write_python_function("printer", SOURCE, settings);
    cluster.deploy_directory(directory, &[]).await;
    cluster
}

async fn print_lines(cluster: &Cluster, request_id: &str, line_count: usize) {
    let payload = json!({ "line_count": line_count });
    let client = cluster.get_client();
    client
        .invoke_until_acknowledged("printer", request_id, payload)
        .await;
}

/// Opens both ends of a new named pipe, and fills it.
fn create_full_pipe(path: &std::path::Path) -> File {
    mkfifoat(CWD, path, Mode::RUSR | Mode::WUSR).unwrap();
    let pipe = rustix::fs::open(
        path,
        OFlags::RDWR | OFlags::NONBLOCK | OFlags::CLOEXEC,
        Mode::empty(),
    )
    .unwrap();
    while rustix::io::write(&pipe, &[b'\n'; 4096]).is_ok() {}
    pipe.into()
}

#[tokio::test]
async fn nodes_serve_with_a_full_disk_a_stalled_reader_and_no_log_directory() {
    let cluster = start_cluster_with_function().await;
    let log_directory = cluster.get_data_directory().join("logs");
    let pipe_path = cluster.get_path().join("pipe");
    let _pipe = create_full_pipe(&pipe_path);
    let missing_path = cluster.get_path().join("missing/log");
    cluster.allow_error("starts without a log");
    let targets = ["/dev/full".into(), pipe_path, missing_path];
    for (index, target) in targets.iter().enumerate() {
        let mut nodes = Vec::new();
        for name in ["lease-0", "ledger-0", "gateway-0", "host-0"] {
            let log_path = log_directory.join(format!("{name}.log"));
            let _ = fs::remove_file(&log_path);
            symlink(target, &log_path).unwrap();
            nodes.push(cluster.kill_node(name).await);
            // The harness reads every log to its end, and these have none.
            fs::remove_file(&log_path).unwrap();
        }
        print_lines(&cluster, &index.to_string(), 10).await;
        for node in nodes {
            assert_eq!(
                cluster.get_node(&node.name),
                node,
                "a node exited with its log at {target:?}"
            );
        }
    }
}

#[tokio::test]
async fn supervisor_restarts_nodes_and_stops_when_its_own_log_fails() {
    let mut cluster = Cluster::start_default().await;
    cluster.stop_nodes();
    let pipe_path = cluster.get_path().join("pipe");
    let _pipe = create_full_pipe(&pipe_path);
    for target in ["/dev/full".into(), pipe_path] {
        let log = File::options().write(true).open(&target).unwrap();
        let mut command = cluster.create_up_command();
        let mut supervisor = command.stderr(log).spawn().unwrap();
        wait_until("the cluster is ready", async || {
            cluster.find_cluster_file().exists()
        })
        .await;
        let node = cluster.get_node("gateway-0");
        send_signal(node.pid, Signal::KILL);
        wait_until("the gateway is restarted", async || {
            cluster.get_node("gateway-0") != node
        })
        .await;
        send_signal(supervisor.id(), Signal::TERM);
        let status =
            wait_for_value("`up` has exited", async || supervisor.try_wait().unwrap()).await;
        assert!(
            status.success(),
            "`up` failed with its log at {target:?}: {status}"
        );
    }
}

#[tokio::test]
async fn dropped_lines_are_counted_once_the_log_accepts_writes_again() {
    let mut cluster = Cluster::start_default().await;
    cluster.stop_nodes();
    let pipe_path = cluster.get_path().join("pipe");
    mkfifoat(CWD, &pipe_path, Mode::RUSR | Mode::WUSR).unwrap();
    let open_both_ends = || {
        File::options()
            .read(true)
            .write(true)
            .open(&pipe_path)
            .unwrap()
    };
    // Once the first reader is closed, every write fails with EPIPE.
    let first_reader = open_both_ends();
    let log = File::options().write(true).open(&pipe_path).unwrap();
    drop(first_reader);
    let mut command = cluster.create_up_command();
    let mut supervisor = command.stdout(Stdio::null()).stderr(log).spawn().unwrap();
    drop(command);
    wait_until("the cluster is ready", async || {
        cluster.find_cluster_file().exists()
    })
    .await;
    let reader = BufReader::new(File::open(&pipe_path).unwrap());
    send_signal(supervisor.id(), Signal::TERM);
    let lines = Vec::from_iter(reader.lines().map(Result::unwrap));
    supervisor.wait().unwrap();
    assert!(
        lines
            .iter()
            .any(|line| line.contains("dropped log lines") && line.contains("line_count=")),
        "no line reports the dropped lines: {lines:?}"
    );
}
