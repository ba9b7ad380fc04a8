//! A node with default settings detects the loss of its last commit after a restart.

use std::fs::{self, File};

use clonesafe_postgres::TemporaryServer;
use tokio_postgres::NoTls;

use crate::harness::{create_command, run_command, wait_until};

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
