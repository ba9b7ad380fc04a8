//! A node with default settings detects the loss of its last commit after a restart.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Stdio;

use clonesafe_postgres::TemporaryServer;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio_postgres::NoTls;

use crate::harness::{Cluster, create_command, run_command, wait_until};

const O_DSYNC: u32 = 0o10000;

#[tokio::test]
async fn killed_node_without_a_configured_directory_detects_the_loss_of_its_last_commit() {
    let server = TemporaryServer::start().await.unwrap();
    let directory = tempfile::tempdir().unwrap();
    let create_local_command = |arguments: &str| {
        let mut command = create_command();
        command.current_dir(&directory).args(arguments.split(' '));
        command.env("CLONESAFE_DATABASE_URL", server.get_url());
        command.env("XDG_STATE_HOME", directory.path().join("state"));
        command
    };
    let init_cluster = create_local_command("init-cluster --secrets-dir secrets");
    run_command(init_cluster).await.assert_success();
    let create_node_command =
        || create_local_command("lease --secrets-dir secrets --listen 127.0.0.1:0");
    let run_node_until = async |text: &str| {
        let log_path = directory.path().join("log");
        let mut command = tokio::process::Command::from(create_node_command());
        command.stderr(File::create(&log_path).unwrap());
        let mut node = command.kill_on_drop(true).spawn().unwrap();
        let has_text = async || fs::read_to_string(&log_path).unwrap().contains(text);
        wait_until(text, has_text).await;
        node.kill().await.unwrap();
    };

    fs::write(directory.path().join("state"), "").unwrap();
    let output = run_command(create_node_command()).await;
    output.assert_failure("set CLONESAFE_STATE_DIRECTORY");
    fs::remove_file(directory.path().join("state")).unwrap();

    run_node_until("service is ready").await;
    run_node_until("service is ready").await;
    // This file is written once a second, so it can lack the last commit.
    for entry in fs::read_dir(directory.path().join("state/clonesafe")).unwrap() {
        let _ = fs::remove_file(entry.unwrap().path().join("commit-marker.json"));
    }
    let (client, connection) = tokio_postgres::connect(server.get_url(), NoTls)
        .await
        .unwrap();
    tokio::spawn(connection);
    let script = "DELETE FROM clonesafe.commit_markers;
        UPDATE clonesafe.cluster_identity SET cluster_id = -cluster_id";
    client.batch_execute(script).await.unwrap();
    run_node_until("markers of another database").await;
    let row = client
        .query_one("SELECT is_lost FROM clonesafe.history", &[])
        .await;
    assert!(
        !row.unwrap().get::<_, bool>(0),
        "a node of another cluster has stopped this one"
    );

    let statement = "UPDATE clonesafe.cluster_identity SET cluster_id = -cluster_id";
    client.batch_execute(statement).await.unwrap();
    run_node_until("lacks commits that were acknowledged").await;
}

#[tokio::test]
async fn node_syncs_each_write_of_a_marker() {
    let cluster = Cluster::start_default().await;
    let process_path = PathBuf::from(format!("/proc/{}", cluster.get_node("ledger-0").pid));
    let read_flags = |entry: fs::DirEntry| {
        (fs::read_link(entry.path()).ok()).filter(|path| path.ends_with("commit-markers"))?;
        let text = fs::read_to_string(process_path.join("fdinfo").join(entry.file_name())).ok()?;
        let digits = text.split_once("flags:")?.1.split_whitespace().next()?;
        u32::from_str_radix(digits, 8).ok()
    };
    let entries = fs::read_dir(process_path.join("fd")).unwrap().flatten();
    let flags = Vec::from_iter(entries.filter_map(read_flags));
    assert!(
        !flags.is_empty() && flags.iter().all(|value| value & O_DSYNC != 0),
        "the marker log is not synced: {flags:?}"
    );
}

#[tokio::test]
#[should_panic(expected = "the loss was not detected")]
async fn known_issue_node_that_cannot_write_a_marker_acknowledges_its_commit() {
    let server = TemporaryServer::start().await.unwrap();
    let directory = tempfile::tempdir().unwrap();
    let mut init_cluster = create_command();
    init_cluster.args(["init-cluster", "--secrets-dir"]);
    init_cluster.arg(directory.path().join("secrets"));
    run_command(init_cluster).await.assert_success();
    // Returns whether the node refuses the database. Beyond the size limit, every write to a file fails.
    let run_node = async |max_file_size: &str| {
        let (node, mut command) = (create_command(), tokio::process::Command::new("sh"));
        let script = format!("trap '' XFSZ; ulimit -f {max_file_size}; exec \"$0\" \"$@\"");
        command.args(["-c", &script]);
        command.arg(node.get_program()).args(node.get_args());
        command.args(["lease", "--secrets-dir=secrets", "--listen=127.0.0.1:0"]);
        command.env("CLONESAFE_DATABASE_URL", server.get_url());
        command.env("CLONESAFE_STATE_DIRECTORY", directory.path());
        command.current_dir(&directory).stderr(Stdio::piped());
        let mut node = command.kill_on_drop(true).spawn().unwrap();
        let mut lines = BufReader::new(node.stderr.take().unwrap()).lines();
        loop {
            let line = lines
                .next_line()
                .await
                .unwrap()
                .expect("the node has exited");
            let is_refused = line.contains("lacks commits that were acknowledged");
            if is_refused || line.contains("service is ready") {
                node.kill().await.unwrap();
                return is_refused;
            }
        }
    };
    assert!(!run_node("0").await, "a new database was refused");
    let (client, connection) = tokio_postgres::connect(server.get_url(), NoTls)
        .await
        .unwrap();
    tokio::spawn(connection);
    let statement = "DELETE FROM clonesafe.commit_markers";
    client.batch_execute(statement).await.unwrap();
    assert!(run_node("unlimited").await, "the loss was not detected");
}
