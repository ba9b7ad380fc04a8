//! `clonesafe up` on a database directory that is missing, old or restored.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;

use clonesafe_postgres::find_postgres_directory;

use crate::harness::{Cluster, Signal, run_command, wait_until};

async fn back_up_database(cluster: &Cluster, backup_path: &Path) {
    let data_path = cluster.get_data_directory().join("postgres/data");
    let mut command = Command::new(
        find_postgres_directory(&data_path)
            .unwrap()
            .join("pg_basebackup"),
    );
    let url = cluster.read_cluster_file().database_url;
    command
        .args(["--checkpoint=fast", "--dbname", &url, "--pgdata"])
        .arg(backup_path);
    run_command(command).await.assert_success();
}

async fn replace_data(data_path: &Path, backup_path: &Path) {
    let mut command = Command::new("chown");
    command
        .args(["-R", "--reference"])
        .arg(data_path)
        .arg(backup_path);
    run_command(command).await.assert_success();
    fs::remove_dir_all(data_path).unwrap();
    fs::rename(backup_path, data_path).unwrap();
}

#[tokio::test]
async fn missing_database_is_refused_and_keeps_its_password() {
    let mut cluster = Cluster::start_default().await;
    cluster.stop_nodes();
    let directory = cluster.get_data_directory();
    let moved_path = cluster.get_path().join("volume");
    for name in ["postgres/data", "postgres"] {
        fs::rename(directory.join(name), &moved_path).unwrap();
        let output = run_command(cluster.create_up_command()).await;
        output.assert_failure("its database (postgres/data) is missing");
        fs::rename(&moved_path, directory.join(name)).unwrap();
    }
    cluster.restart_nodes().await;
}

#[tokio::test]
async fn nodes_that_restart_refuse_an_old_disk_and_a_backup_is_accepted() {
    let mut cluster = Cluster::start_default().await;
    let directory = cluster.get_data_directory();
    let (data_path, backup_path) = (
        directory.join("postgres/data"),
        cluster.get_path().join("backup"),
    );
    back_up_database(&cluster, &backup_path).await;
    cluster.restart_nodes().await;
    // A marker that is saved from now on belongs to a process that started after the backup.
    let marker_path = directory.join("state/lease-0/commit-marker.json");
    let _ = fs::remove_file(&marker_path);
    wait_until("a marker is saved", async || marker_path.exists()).await;
    cluster.stop_nodes();

    fs::write(
        backup_path.join("postgresql.auto.conf"),
        "archive_mode = on",
    )
    .unwrap();
    replace_data(&data_path, &backup_path).await;
    let marker = fs::read(&marker_path).unwrap();
    cluster.restart_nodes().await;
    let events = cluster.run_client(&["events"]).await;
    assert!(
        events.stdout.contains(r#""action":"restore""#),
        "no restore was logged"
    );
    let query = "SELECT count(*) WHERE current_setting('archive_mode') = 'on'";
    assert_eq!(
        cluster.query_count(query).await,
        0,
        "the restored database archives its WAL"
    );

    // The same marker in the current history is a commit that the database has lost.
    let mut lost_marker: serde_json::Value = serde_json::from_slice(&marker).unwrap();
    let query = "SELECT restored_at_us FROM clonesafe.history";
    lost_marker["restored_at_us"] = cluster.query_count(query).await.into();
    cluster.allow_error("lacks commits that were acknowledged");
    // The node can replace the file before it is killed.
    let is_refused = async || {
        let is_refused = cluster
            .read_log("lease-0")
            .contains("lacks commits that were acknowledged");
        if !is_refused && fs::read(&marker_path).unwrap() != lost_marker.to_string().as_bytes() {
            fs::write(&marker_path, lost_marker.to_string()).unwrap();
            cluster.kill_node("lease-0").await;
        }
        is_refused
    };
    wait_until("the restarted node refuses the database", is_refused).await;
}

/// Restarts `cluster` with its lease node on another port, and returns a listener on the earlier one.
pub async fn move_lease_node(cluster: &mut Cluster) -> TcpListener {
    let address = cluster.get_node("lease-0").address.unwrap();
    cluster.stop_nodes();
    // This is the live node to a copy of the data directory.
    let listener = TcpListener::bind(address).unwrap();
    let ports_path = cluster.get_data_directory().join("ports.json");
    let mut ports: BTreeMap<String, u16> =
        serde_json::from_slice(&fs::read(&ports_path).unwrap()).unwrap();
    ports.remove("lease-0");
    fs::write(ports_path, serde_json::to_vec(&ports).unwrap()).unwrap();
    cluster.restart_nodes().await;
    listener
}

#[tokio::test]
async fn cluster_on_other_ports_does_not_contact_its_earlier_addresses() {
    let mut cluster = Cluster::start_default().await;
    let listener = move_lease_node(&mut cluster).await;
    listener.set_nonblocking(true).unwrap();
    assert!(
        listener.accept().is_err(),
        "a node used the earlier address"
    );
}

#[tokio::test]
async fn unreadable_archive_is_refused_and_a_recovery_target_ends_the_recovery() {
    let mut cluster = Cluster::start_default().await;
    let directory = cluster.get_data_directory().join("postgres");
    let (data_path, backup_path) = (directory.join("data"), directory.join("backup"));
    back_up_database(&cluster, &backup_path).await;
    cluster.stop_nodes();
    replace_data(&data_path, &backup_path).await;
    fs::write(data_path.join("recovery.signal"), "").unwrap();
    let settings_path = data_path.join("postgresql.auto.conf");
    fs::write(&settings_path, "restore_command = 'cp unmounted/%f %p'").unwrap();
    let output = run_command(cluster.create_up_command()).await;
    output.assert_failure("the backup's first WAL segment");

    let settings = "restore_command = 'cp pg_wal/%f %p'\nrecovery_target = immediate";
    fs::write(&settings_path, settings).unwrap();
    cluster.restart_nodes().await;
    cluster.restart_nodes().await;
    let settings = fs::read_to_string(settings_path).unwrap();
    assert!(
        !settings.contains("recovery_target"),
        "the next backup would have the target"
    );
}

#[tokio::test]
async fn recovery_that_ends_at_a_missing_segment_is_refused_at_each_start() {
    let mut cluster = Cluster::start_default().await;
    let directory = cluster.get_data_directory().join("postgres");
    let (data_path, backup_path) = (directory.join("data"), directory.join("backup"));
    back_up_database(&cluster, &backup_path).await;
    let client = cluster.connect_database().await;
    let mut segment_names = Vec::<String>::new();
    for _ in 0..3 {
        client
            .batch_execute("SELECT pg_logical_emit_message(false, '', '')")
            .await
            .unwrap();
        let row = client.query_one("SELECT pg_walfile_name(pg_switch_wal())", &[]);
        segment_names.push(row.await.unwrap().get(0));
    }
    // The archive has the backup's own segments, and of the later ones only the last.
    let last_path = backup_path.join("archive").join(&segment_names[2]);
    let mut command = Command::new("cp");
    command
        .arg("-a")
        .args(["pg_wal", "archive"].map(|name| backup_path.join(name)));
    run_command(command).await.assert_success();
    fs::copy(data_path.join("pg_wal").join(&segment_names[2]), last_path).unwrap();
    cluster.stop_nodes();
    fs::write(backup_path.join("recovery.signal"), "").unwrap();
    let settings = "restore_command = 'cp archive/%f %p'";
    fs::write(backup_path.join("postgresql.auto.conf"), settings).unwrap();
    replace_data(&data_path, &backup_path).await;
    for _ in 0..2 {
        let output = run_command(cluster.create_up_command()).await;
        output.assert_failure("which the archive lacks although it has later WAL");
    }
}

#[tokio::test]
async fn postmaster_that_gets_sigterm_is_restarted() {
    let cluster = Cluster::start_default().await;
    let pid = cluster.get_node("database-0").pid;
    cluster.signal_node("database-0", Signal::TERM);
    wait_until("the restart", async || {
        cluster.get_node("database-0").pid != pid
    })
    .await;
}

#[tokio::test]
async fn copy_of_a_running_cluster_does_not_use_its_database() {
    let mut cluster = Cluster::start_default().await;
    cluster.stop_nodes();
    let (directory, copy_directory) = (
        cluster.get_data_directory(),
        cluster.create_directory("copy"),
    );
    let mut command = Command::new("cp");
    command.arg("-a").arg(&directory).arg(&copy_directory);
    run_command(command).await.assert_success();
    let ports_json = fs::read(directory.join("ports.json")).unwrap();
    let ports: serde_json::Value = serde_json::from_slice(&ports_json).unwrap();
    let database_port = serde_json::json!({"database-0": ports["database-0"]});
    fs::write(
        copy_directory.join("data/ports.json"),
        database_port.to_string(),
    )
    .unwrap();
    cluster.restart_nodes().await;

    let mut command = cluster.create_up_command();
    command.current_dir(copy_directory).arg("--database-only");
    // The copy's own server can fail first, and reports that the address is in use.
    run_command(command).await.assert_failure("database-0");
}
