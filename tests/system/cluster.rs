//! The contract of `clonesafe up`.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::process::Command;

use crate::harness::{
    Client, Cluster, ProcessSet, Signal, build_payment, create_command, is_running,
    list_descendants, run_command, send_signal, wait_for_value, wait_until,
};

const NODE_NAMES: [&str; 5] = ["database-0", "gateway-0", "host-0", "lease-0", "ledger-0"];

/// Returns the generation of the worker that answered.
async fn deploy_and_invoke_example(cluster: &Cluster) -> u64 {
    cluster.deploy_example(&[]).await;
    let response = cluster
        .get_client()
        .invoke_function("tokenize", "first", build_payment())
        .await;
    assert!(response.is_acknowledged(), "{response:?}");
    response.get_generation()
}

async fn start_cluster_with_worker() -> Cluster {
    let cluster = Cluster::start_default().await;
    let generation = deploy_and_invoke_example(&cluster).await;
    let workers = cluster.list_workers();
    assert!(workers.iter().any(|worker| worker.generation == generation));
    cluster
}

/// Stops every node with SIGSTOP, and returns all processes of the cluster.
fn pause_all_nodes(cluster: &Cluster) -> ProcessSet {
    for name in NODE_NAMES {
        cluster.signal_node(name, Signal::STOP);
    }
    list_processes(cluster)
}

fn list_processes(cluster: &Cluster) -> ProcessSet {
    ProcessSet::from_pids(&list_descendants(cluster.get_supervisor_pid()))
}

#[tokio::test]
async fn cluster_file_is_private_and_describes_running_nodes() {
    let cluster = Cluster::create_builder()
        .set_host_count(2)
        .start_cluster()
        .await;
    let metadata = fs::metadata(cluster.find_cluster_file()).unwrap();
    assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
    let file = cluster.read_cluster_file();
    let roles: Vec<&str> = file.nodes.iter().map(|node| node.role.as_str()).collect();
    assert_eq!(
        roles,
        ["database", "gateway", "host", "host", "lease", "ledger"]
    );

    let password = file.database_url.split([':', '@']).nth(2).unwrap();
    let logs = cluster.read_all_logs();
    assert!(!logs.contains(password) && !logs.contains(&file.api_token));
    for node in &file.nodes {
        let command_line = fs::read_to_string(format!("/proc/{}/cmdline", node.pid)).unwrap();
        assert!(command_line.contains(&node.role.replace("database", "postgres")));
        assert!(!command_line.contains(password) && !command_line.contains(&file.api_token));
        assert!(node.address.as_ref().unwrap().starts_with("127.0.0.1:"));
    }

    let mut psql = Command::new("psql");
    psql.args([
        "--no-psqlrc",
        "-At",
        "-c",
        "SELECT count(*) FROM clonesafe.ledger_entries",
        &file.database_url,
    ]);
    assert_eq!(run_command(psql).await.assert_success().stdout, "0\n");
}

#[tokio::test]
async fn killed_nodes_are_restarted_and_a_stopped_node_is_left_alone() {
    let cluster = start_cluster_with_worker().await;
    for name in NODE_NAMES {
        let node = cluster.kill_node(name).await;
        assert!(
            is_running(node.pid),
            "the new process of {name} exited at once"
        );
        let client = cluster.get_client();
        client
            .invoke_until_acknowledged("tokenize", name, build_payment())
            .await;
    }
    assert_eq!(
        cluster.count_ledger_entries().await,
        12,
        "the ledger does not have two entries for each of six payments"
    );

    let ledger = cluster.get_node("ledger-0");
    cluster.signal_node("ledger-0", Signal::STOP);
    for _ in 0..4 {
        cluster.kill_node("lease-0").await;
    }
    assert_eq!(
        cluster.get_node("ledger-0"),
        ledger,
        "`up` replaced the stopped node"
    );
    let status = fs::read_to_string(format!("/proc/{}/status", ledger.pid)).unwrap();
    assert!(
        status.contains("State:\tT"),
        "the stopped node is no longer stopped: {status}"
    );
}

#[tokio::test]
async fn sigterm_ends_every_process_and_a_restart_keeps_urls_functions_and_data() {
    let mut cluster = start_cluster_with_worker().await;
    let (client, database_url) = (cluster.get_client().clone(), cluster.database_url.clone());
    let first_response = client
        .invoke_function("tokenize", "first", build_payment())
        .await;
    let processes = pause_all_nodes(&cluster);
    assert!(cluster.stop_nodes());
    assert!(!cluster.find_cluster_file().exists());
    processes.wait_for_exits().await;

    cluster.restart_nodes().await;
    assert_eq!(cluster.database_url, database_url);
    let client = Client::new(&client.gateway_url, &client.api_token);
    let response = client
        .invoke_function("tokenize", "second", build_payment())
        .await;
    assert!(
        response.is_acknowledged() && response.is_cold_start(),
        "{response:?}"
    );
    let replay = client
        .invoke_function("tokenize", "first", build_payment())
        .await;
    assert!(replay.is_replayed());
    assert_eq!(replay.body, first_response.body);
}

#[tokio::test]
async fn sigint_stops_the_cluster() {
    let mut cluster = Cluster::start_default().await;
    let supervisor_pid = cluster.get_supervisor_pid();
    let nodes = cluster.read_cluster_file().nodes;
    send_signal(supervisor_pid, Signal::INT);
    wait_until("`up` has exited", async || !is_running(supervisor_pid)).await;
    assert!(cluster.stop_nodes());
    assert!(!nodes.iter().any(|node| is_running(node.pid)));
    assert!(!cluster.read_log("up").contains("killing"));
}

#[tokio::test]
async fn sigkill_of_the_supervisor_leaves_no_process() {
    let mut cluster = start_cluster_with_worker().await;
    let processes = pause_all_nodes(&cluster);
    send_signal(cluster.get_supervisor_pid(), Signal::KILL);
    processes.wait_for_exits().await;

    cluster.restart_nodes().await;
    let response = cluster
        .get_client()
        .invoke_function("tokenize", "second", build_payment())
        .await;
    assert!(response.is_acknowledged(), "{response:?}");
    assert_eq!(cluster.count_ledger_entries().await, 4);
}

#[tokio::test]
async fn locked_directory_and_occupied_port_are_refused() {
    let cluster = Cluster::start_default().await;
    let output = run_command(cluster.create_up_command()).await;
    output.assert_failure("another `clonesafe up` is using");
    assert!(cluster.find_cluster_file().exists());

    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    let mut command = create_command();
    command.args(["up", "--port", &port.to_string(), "--data-dir"]);
    command.arg(cluster.get_path().join("other"));
    run_command(command)
        .await
        .assert_failure(&format!("cannot use port {port}"));
}

#[tokio::test]
async fn picked_port_that_another_process_takes_is_replaced() {
    let mut cluster = Cluster::start_default().await;
    cluster.stop_nodes();
    cluster.allow_error("Address already in use");
    let directory = cluster.get_data_directory();
    let [ports_path, log_path] = ["ports.json", "logs/lease-0.log"].map(|p| directory.join(p));
    fs::remove_file(&ports_path).unwrap();
    // The lease node starts only once its log has a reader.
    fs::remove_file(&log_path).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &log_path, rustix::fs::Mode::RWXU).unwrap();
    let read_port = || {
        let ports: serde_json::Value = serde_json::from_slice(&fs::read(&ports_path).ok()?).ok()?;
        u16::try_from(ports["lease-0"].as_u64()?).ok()
    };
    let take_port = async {
        let port = wait_for_value("the ports are picked", async || read_port()).await;
        let listener = TcpListener::bind(("127.0.0.1", port)).unwrap();
        let log = fs::File::options().read(true).write(true).open(&log_path);
        fs::remove_file(&log_path).unwrap();
        (listener, log.unwrap())
    };
    let ((), (listener, _log)) = tokio::join!(cluster.restart_nodes(), take_port);
    assert_ne!(read_port(), Some(listener.local_addr().unwrap().port()));
    deploy_and_invoke_example(&cluster).await;
}

#[tokio::test]
async fn lost_root_key_is_not_replaced() {
    let mut cluster = Cluster::start_default().await;
    cluster.stop_nodes();
    fs::remove_file(cluster.get_data_directory().join("secrets/root-key")).unwrap();
    run_command(cluster.create_up_command())
        .await
        .assert_failure("root-key");
}

#[tokio::test]
async fn database_that_cannot_start_is_reported_with_its_log() {
    let mut cluster = Cluster::start_default().await;
    cluster.stop_nodes();
    fs::remove_file(
        cluster
            .get_data_directory()
            .join("postgres/data/global/pg_control"),
    )
    .unwrap();
    let output = run_command(cluster.create_up_command()).await;
    output
        .assert_failure("database-0 cannot start")
        .assert_failure("pg_control");
}

#[tokio::test]
async fn ordinary_user_runs_a_cluster() {
    let cluster = Cluster::create_builder()
        .drop_privileges()
        .start_cluster()
        .await;
    for node in cluster.read_cluster_file().nodes {
        let status = fs::read_to_string(format!("/proc/{}/status", node.pid)).unwrap();
        assert!(!status.contains("Uid:\t0\t"), "{} runs as root", node.name);
    }
    assert_ne!(fs::metadata(cluster.find_cluster_file()).unwrap().uid(), 0);
    deploy_and_invoke_example(&cluster).await;
}

#[tokio::test]
async fn ha_cluster_lists_its_replicas_and_survives_the_loss_of_one_of_each() {
    let mut cluster = Cluster::create_builder()
        .add_arguments(&["--ha"])
        .start_cluster()
        .await;
    for (role, node_count) in [("gateway", 2), ("lease", 2), ("ledger", 2), ("database", 3)] {
        assert_eq!(cluster.list_nodes(role).len(), node_count, "{role}");
    }
    cluster
        .deploy_example(&["--max-invocations-per-worker=1"])
        .await;
    for name in ["gateway-0", "lease-0", "ledger-0"] {
        cluster.signal_node(name, Signal::STOP);
    }
    let payment = build_payment().to_string();
    let invoke = [
        "invoke",
        "tokenize",
        "--request-id=first",
        "--payload",
        &payment,
    ];
    let first_output = cluster.run_client(&invoke).await.assert_success();

    let find_primary = async || {
        let query = "SELECT inet_server_port() WHERE NOT pg_is_in_recovery()";
        let mut psql = Command::new("psql");
        psql.args(["--no-psqlrc", "-At", "-c", query, &cluster.database_url]);
        let address = format!("127.0.0.1:{}", run_command(psql).await.stdout.trim());
        let mut members = cluster.list_nodes("database").into_iter();
        members.find(|member| member.address.as_ref() == Some(&address))
    };
    let primary = find_primary().await.unwrap();
    let new_process = cluster.kill_node(&primary.name).await;
    let program = fs::read_to_string(format!("/proc/{}/comm", new_process.pid)).unwrap();
    assert_eq!(program, "postgres\n");
    let client = &cluster.clients[1];
    client
        .invoke_until_acknowledged("tokenize", "second", &payment)
        .await;
    assert!(find_primary().await.is_some());

    let processes = list_processes(&cluster);
    assert!(cluster.stop_nodes());
    processes.wait_for_exits().await;
    let mut command = create_command();
    command
        .args(["up", "--data-dir"])
        .arg(cluster.get_data_directory());
    run_command(command)
        .await
        .assert_failure("was created with --ha");
    cluster.restart_nodes().await;
    assert_eq!(
        cluster.run_client(&invoke).await.stdout,
        first_output.stdout
    );
    assert_eq!(cluster.count_ledger_entries().await, 4);
}
