//! A restore from a WAL archive that has a gap in its timelines.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use clonesafe_postgres::{MEMBER_COUNT, accept_data_loss};

use crate::cluster::{Cluster, POLLER};
use crate::restore::restore_member;
use crate::writer::Writer;

/// Pauses `writer`, and waits until `archive` has its rows. Returns the primary's index and the segment.
async fn archive_rows(cluster: &Cluster, writer: &Writer, archive: &Path) -> (usize, String) {
    writer.set_paused(false);
    writer.wait_for_writes().await;
    writer.set_paused(true);
    let [primary, ..] = cluster.wait_until_healthy().await;
    let client = cluster.connect_member(primary).await;
    // A row that is still in flight would be acknowledged after the switch.
    let statement = "ALTER TABLE rows ADD CONSTRAINT is_closed CHECK (false) NOT VALID";
    client.batch_execute(statement).await.unwrap();
    let row = client.query_one("SELECT pg_walfile_name(pg_switch_wal())", &[]);
    let name: String = row.await.unwrap().get(0);
    let is_archived = async || archive.join(&name).exists();
    POLLER.wait_until("the segment's copy", is_archived).await;
    (primary, name)
}

async fn resume_writes(cluster: &Cluster) {
    let [primary, ..] = cluster.wait_until_healthy().await;
    let client = cluster.connect_member(primary).await;
    let statement = "ALTER TABLE rows DROP CONSTRAINT is_closed";
    client.batch_execute(statement).await.unwrap();
}

#[tokio::test]
async fn consent_on_a_running_member_turns_archiving_off() {
    let mut cluster = Cluster::start("").await;
    let [survivor, others @ ..] = cluster.wait_until_healthy().await;
    let client = cluster.connect_member(survivor).await;
    let statement = "ALTER SYSTEM SET archive_mode = on";
    client.batch_execute(statement).await.unwrap();
    (0..MEMBER_COUNT).for_each(|index| cluster.kill_member(index));
    for index in others {
        fs::remove_dir_all(cluster.get_directory(index)).unwrap();
    }
    (0..MEMBER_COUNT).for_each(|index| cluster.start_member(index));
    cluster.wait_for_reason(survivor, "accept-data-loss").await;
    accept_data_loss(&cluster.get_directory(survivor)).unwrap();
    assert_archiving_is_off(&cluster).await;
}

async fn assert_archiving_is_off(cluster: &Cluster) {
    for index in cluster.wait_until_healthy().await {
        let client = cluster.connect_member(index).await;
        let row = client.query_one("SHOW archive_mode", &[]).await.unwrap();
        assert_eq!(
            row.get::<_, &str>(0),
            "off",
            "the restored database archives its WAL"
        );
    }
}

#[tokio::test]
async fn restore_replays_the_archive_across_a_skipped_timeline() {
    restore_from_archive(false).await;
}

#[tokio::test]
async fn restore_replays_the_archive_onto_a_snapshot_of_a_whole_member() {
    restore_from_archive(true).await;
}

async fn start_archiving_cluster(archive: &Path) -> Cluster {
    fs::set_permissions(archive, Permissions::from_mode(0o777)).unwrap();
    let mut cluster = Cluster::start("").await;
    let command = format!("cp %p {0}/part && mv {0}/part {0}/%f", archive.display());
    for index in 0..MEMBER_COUNT {
        let client = cluster.connect_member(index).await;
        for setting in ["mode = on", &format!("command = '{command}'")] {
            let statement = format!("ALTER SYSTEM SET archive_{setting}");
            client.batch_execute(&statement).await.unwrap();
        }
    }
    cluster.kill_all_members();
    (0..MEMBER_COUNT).for_each(|index| cluster.start_member(index));
    cluster
}

#[tokio::test]
#[should_panic(expected = "the archive has a gap")]
async fn known_issue_failover_leaves_a_gap_in_the_archive_with_archive_mode_on() {
    let archive_directory = tempfile::tempdir().unwrap();
    let archive = archive_directory.path();
    let mut cluster = start_archiving_cluster(archive).await;
    let [primary, ..] = cluster.wait_until_healthy().await;
    let writer = Writer::start(&cluster).await;
    // `archive_command` fails until the primary is lost.
    fs::set_permissions(archive, Permissions::from_mode(0o555)).unwrap();
    let client = cluster.connect_member(primary).await;
    let row = client.query_one("SELECT pg_walfile_name(pg_switch_wal())", &[]);
    let segment_name: String = row.await.unwrap().get(0);
    // This commit is in a later segment, so the next timeline does not start in `segment_name`.
    client.batch_execute("CREATE TABLE later ()").await.unwrap();
    cluster.kill_member(primary);
    fs::remove_dir_all(cluster.get_directory(primary)).unwrap();
    fs::set_permissions(archive, Permissions::from_mode(0o777)).unwrap();
    cluster.start_member(primary);
    archive_rows(&cluster, &writer, archive).await;
    assert!(
        archive.join(&segment_name).exists(),
        "the archive has a gap at {segment_name}"
    );
}

async fn restore_from_archive(has_member_files: bool) {
    let archive_directory = tempfile::tempdir().unwrap();
    let archive = archive_directory.path();
    let mut cluster = start_archiving_cluster(archive).await;
    let [primary, ..] = cluster.wait_until_healthy().await;
    let writer = Writer::start(&cluster).await;
    let client = cluster.connect_member(primary).await;
    client.batch_execute("CHECKPOINT").await.unwrap();
    cluster.take_snapshot(primary);
    let backup_directory = cluster.get_directory(primary).with_extension("old");

    let mut segment_names = Vec::new();
    for _ in 0..2 {
        let (primary, name) = archive_rows(&cluster, &writer, archive).await;
        segment_names.push(name);
        cluster.kill_member(primary);
        cluster.start_member(primary);
        resume_writes(&cluster).await;
    }
    archive_rows(&cluster, &writer, archive).await;
    cluster.kill_all_members();
    // To the search for the latest timeline, this is a term that promoted nobody.
    fs::remove_file(archive.join(format!("{}.history", &segment_names[1][..8]))).unwrap();

    (0..MEMBER_COUNT).for_each(|index| fs::remove_dir_all(cluster.get_directory(index)).unwrap());
    let directory = cluster.get_directory(0);
    if has_member_files {
        fs::rename(backup_directory, &directory).unwrap();
    } else {
        // A base backup lacks the member's records.
        fs::create_dir(&directory).unwrap();
        fs::rename(backup_directory.join("data"), directory.join("data")).unwrap();
    }
    let settings = format!(
        "archive_mode = on\nmax_connections = 400\nrestore_command = 'cp {}/%f %p'\n",
        archive.display()
    );
    fs::write(directory.join("data/postgresql.auto.conf"), settings).unwrap();
    fs::write(directory.join("data/recovery.signal"), "").unwrap();
    restore_member(&directory).await;
    (0..MEMBER_COUNT).for_each(|index| cluster.start_member(index));
    resume_writes(&cluster).await;
    writer.set_paused(false);
    writer.assert_recovery(&cluster).await;
    assert_archiving_is_off(&cluster).await;
}
