//! A node acknowledges a write only with a marker on its disk, and so detects its loss after a restart.

use std::fs::{self, File};
use std::process::Stdio;

use clonesafe_postgres::TemporaryServer;
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio_postgres::NoTls;

use crate::harness::{
    Cluster, build_payment, create_command, find_repository_path, run_command, wait_until,
};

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

/// A database with lease nodes, each of which has the state directory of its name.
struct LeaseNodes {
    server: TemporaryServer,
    directory: tempfile::TempDir,
}

impl LeaseNodes {
    async fn init_cluster() -> Self {
        let nodes = Self {
            server: TemporaryServer::start().await.unwrap(),
            directory: tempfile::tempdir().unwrap(),
        };
        let command = nodes.create_command("init-cluster --secrets-dir secrets");
        run_command(command).await.assert_success();
        // The first node creates the schema.
        assert!(nodes.is_database_joined("first", &[]).await);
        nodes
    }

    fn create_command(&self, arguments: &str) -> std::process::Command {
        let mut command = create_command();
        command
            .current_dir(&self.directory)
            .args(arguments.split(' '));
        command.env("CLONESAFE_DATABASE_URL", self.server.get_url());
        command
    }

    fn start_node(&self, name: &str, options: &[&str]) -> tokio::process::Child {
        let state_directory = self.directory.path().join(name);
        fs::create_dir_all(&state_directory).unwrap();
        let mut command = self.create_command("lease --secrets-dir secrets --listen 127.0.0.1:0");
        command.args(options);
        command.env("CLONESAFE_STATE_DIRECTORY", &state_directory);
        command.stderr(File::create(state_directory.join("log")).unwrap());
        let mut command = tokio::process::Command::from(command);
        command.kill_on_drop(true).spawn().unwrap()
    }

    fn read_log(&self, name: &str) -> String {
        fs::read_to_string(self.directory.path().join(name).join("log")).unwrap()
    }

    async fn wait_for_log(&self, name: &str, text: &str) {
        wait_until(text, async || self.read_log(name).contains(text)).await;
    }

    /// Starts a node, and kills it once it is ready or has refused a trial.
    async fn is_database_joined(&self, name: &str, options: &[&str]) -> bool {
        let mut node = self.start_node(name, options);
        let is_ready = || self.read_log(name).contains("service is ready");
        let has_outcome = async || is_ready() || self.read_log(name).contains("is a trial restore");
        wait_until("the node is ready or has refused", has_outcome).await;
        node.kill().await.unwrap();
        is_ready()
    }

    async fn execute_script(&self, script: &str) {
        let client = Cluster::connect_url(self.server.get_url()).await;
        client.batch_execute(script).await.unwrap();
    }

    async fn accept_restore(&self, is_trial: bool) {
        let statement = format!("CALL clonesafe.accept_restore({is_trial})");
        self.execute_script(&statement).await;
    }
}

#[tokio::test]
async fn node_of_the_original_refuses_a_trial_restore_until_it_is_live() {
    let mut nodes = LeaseNodes::init_cluster().await;
    let mut node = nodes.start_node("live", &[]);
    nodes.wait_for_log("live", "service is ready").await;

    // To the paused node, the restarted server is another one behind the same address.
    let pid = Pid::from_raw(node.id().unwrap().cast_signed()).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    nodes.server.restart_server().await.unwrap();
    nodes.accept_restore(true).await;
    kill_process(pid, Signal::CONT).unwrap();
    nodes.wait_for_log("live", "is a trial restore").await;
    node.kill().await.unwrap();
    assert!(!nodes.is_database_joined("live", &["--trial"]).await);
    let _live_node = nodes.start_node("live", &[]);
    nodes.wait_for_log("live", "is a trial restore").await;

    // A trial's node also uses the next trial.
    for _ in 0..2 {
        assert!(nodes.is_database_joined("trial", &["--trial"]).await);
        nodes.accept_restore(true).await;
    }
    nodes.accept_restore(false).await;
    nodes.wait_for_log("live", "service is ready").await;
}

#[tokio::test]
async fn node_with_an_empty_state_directory_refuses_a_trial_restore_until_it_is_live() {
    let nodes = LeaseNodes::init_cluster().await;
    nodes.accept_restore(true).await;
    // A refusal saves no marker of the trial.
    for _ in 0..2 {
        assert!(!nodes.is_database_joined("new", &[]).await);
    }
    nodes.accept_restore(false).await;
    assert!(nodes.is_database_joined("new", &[]).await);
}

#[tokio::test]
async fn node_refuses_a_trial_of_a_backup_that_precedes_its_own_restore() {
    let nodes = LeaseNodes::init_cluster().await;
    nodes.accept_restore(false).await;
    assert!(nodes.is_database_joined("live", &[]).await);
    // The backup lacks the claim of the live restore.
    let statement = "UPDATE clonesafe.image_store SET claimed_restore_us = 0";
    nodes.execute_script(statement).await;
    nodes.accept_restore(true).await;
    assert!(!nodes.is_database_joined("live", &[]).await);
}

#[tokio::test]
async fn new_node_joins_a_restore_that_precedes_the_trial_option() {
    let nodes = LeaseNodes::init_cluster().await;
    // A live restore of release 0.2.0 claimed no image store.
    let statement = "UPDATE clonesafe.history SET restored_at_us = 1";
    nodes.execute_script(statement).await;
    assert!(nodes.is_database_joined("new", &[]).await);
}

/// Only the claim of the image store distinguishes a live restore from a trial.
#[tokio::test]
#[should_panic(expected = "the node has joined the trial")]
async fn known_issue_node_refuses_a_trial_restore_that_has_accepted_an_empty_store() {
    let nodes = LeaseNodes::init_cluster().await;
    nodes.accept_restore(true).await;
    let statement = "CALL clonesafe.accept_empty_image_store()";
    nodes.execute_script(statement).await;
    let is_joined = nodes.is_database_joined("new", &[]).await;
    assert!(!is_joined, "the node has joined the trial");
}

#[tokio::test]
async fn ledger_node_acknowledges_nothing_while_its_disk_stalls_and_another_takes_over() {
    let cluster = Cluster::start_default().await;
    cluster.deploy_example(&[]).await;
    let [library_path, stall_path] = ["disk.so", "stall"].map(|name| cluster.get_path().join(name));
    let mut compiler = std::process::Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o"]).arg(&library_path);
    compiler.arg(find_repository_path("tests/history/src/inject/hung_disk.c"));
    run_command(compiler).await.assert_success();
    let node = cluster.start_extra_node("ledger", "stalled", |command| {
        command.env("LD_PRELOAD", &library_path);
        command.env("HUNG_DISK_FILE", &stall_path);
    });
    let _node = node.await;
    let client = cluster.get_client();
    let pay = async |id| {
        client
            .invoke_until_acknowledged("tokenize", id, build_payment())
            .await
    };
    cluster.signal_node("ledger-0", Signal::STOP);
    pay("before").await;

    fs::write(&stall_path, "").unwrap();
    let send_attempt = async || {
        let response = client
            .invoke_function("tokenize", "stalled", build_payment())
            .await;
        assert!(matches!(response.status, 429 | 503 | 504), "{response:?}");
    };
    // Its lookup misses, and so does not wait for the disk.
    wait_until(
        "the request commits without an acknowledgement",
        async || {
            send_attempt().await;
            cluster.count_committed_requests().await == 2
        },
    )
    .await;
    send_attempt().await;

    cluster.signal_node("ledger-0", Signal::CONT);
    assert!(pay("stalled").await.is_replayed());
    pay("after").await;
    assert_eq!(cluster.count_ledger_entries().await, 6);
    fs::remove_file(&stall_path).unwrap();
}

#[tokio::test]
async fn node_exits_when_it_cannot_write_a_marker() {
    let server = TemporaryServer::start().await.unwrap();
    let directory = tempfile::tempdir().unwrap();
    let mut init_cluster = create_command();
    init_cluster.args(["init-cluster", "--secrets-dir"]);
    init_cluster.arg(directory.path().join("secrets"));
    run_command(init_cluster).await.assert_success();
    let (node, mut command) = (create_command(), tokio::process::Command::new("sh"));
    command.args(["-c", "trap '' XFSZ; exec \"$0\" \"$@\""]);
    command.arg(node.get_program()).args(node.get_args());
    command.args(["lease", "--secrets-dir=secrets", "--listen=127.0.0.1:0"]);
    command.env("CLONESAFE_DATABASE_URL", server.get_url());
    command.env("CLONESAFE_STATE_DIRECTORY", directory.path());
    command.current_dir(&directory).stderr(Stdio::piped());
    let mut node = command.kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(node.stderr.take().unwrap()).lines();
    let mut wait_for_line = async |text| {
        while !lines.next_line().await.unwrap().expect(text).contains(text) {}
    };
    wait_for_line("service is ready").await;

    // Beyond the size limit, every write to a file fails.
    let mut prlimit = std::process::Command::new("prlimit");
    prlimit.args(["--fsize=0", &format!("--pid={}", node.id().unwrap())]);
    run_command(prlimit).await.assert_success();
    wait_for_line("cannot use this node's commit markers").await;
    assert_eq!(node.wait().await.unwrap().code(), Some(1));
}
