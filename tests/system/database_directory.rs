//! `clonesafe up` on a database directory that is missing, old or restored.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::process::Command;

use crate::backups::{back_up_database, install_backup, restore_to_printed_end, run_clonesafe};
use crate::harness::{Cluster, Signal, run_command, wait_until};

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
    let backup_path = cluster.get_path().join("backup");
    back_up_database(&cluster).await;
    cluster.restart_nodes().await;
    // The gateway now has a marker on its disk that the backup lacks.
    cluster.create_join_token().await;
    cluster.stop_nodes();

    fs::write(
        backup_path.join("postgresql.auto.conf"),
        "archive_mode = on",
    )
    .unwrap();
    install_backup(&mut cluster).await;
    restore_to_printed_end(&cluster, "--data-dir data --live").await;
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

    // Such a marker in the current history is a commit that the database has lost.
    let query =
        "SELECT json_build_object('writer_id', 1, 'sequence', 1, 'restored_at_us', restored_at_us,
        'cluster_id', cluster_id)::text FROM clonesafe.history, clonesafe.cluster_identity";
    let row = cluster.connect_database().await.query_one(query, &[]).await;
    let marker_path = directory.join("state/lease-0/commit-marker.json");
    fs::write(marker_path, row.unwrap().get::<_, &str>(0)).unwrap();
    let message = "lacks commits that were acknowledged";
    cluster.allow_error(message);
    cluster.kill_node("lease-0").await;
    let is_refused = async || cluster.read_log("lease-0").contains(message);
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

    run_clonesafe(&cluster, "accept-move copy/data")
        .await
        .assert_success();
    let mut command = cluster.create_up_command();
    command.current_dir(copy_directory).arg("--database-only");
    // The copy's own server can fail first, and reports that the address is in use.
    run_command(command).await.assert_failure("database-0");
}
