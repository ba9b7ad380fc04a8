//! One member with a short table file or a damaged WAL record.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use clonesafe_page_guard::Store;
use clonesafe_postgres::MEMBER_COUNT;
use rustix::process::Signal;
use tokio_postgres::Client;
use tokio_postgres::types::PgLsn;

use crate::cluster::{Cluster, POLLER, find_primary};
use crate::processes::send_signal;
use crate::writer::start_writing;

pub async fn query_text(client: &Client, query: &str) -> String {
    client.query_one(query, &[]).await.unwrap().get(0)
}

/// Returns the path of the file that has `lsn`, and the offset in it.
pub async fn locate_lsn(client: &Client, lsn: &str) -> (PathBuf, u64) {
    let query = format!("SELECT * FROM pg_walfile_name_offset('{lsn}')");
    let row = client.query_one(&query, &[]).await.unwrap();
    let path = PathBuf::from("data/pg_wal").join(row.get::<_, &str>(0));
    (path, row.get::<_, i32>(1).try_into().unwrap())
}

pub fn invert_byte(path: PathBuf, offset: u64) {
    let file = File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[!byte[0]], offset).unwrap();
}

pub fn stop_members(cluster: &mut Cluster, indexes: &[usize]) {
    for index in indexes {
        cluster.signal_agent(*index, Signal::TERM);
        assert!(cluster.wait_for_exit(*index), "member {index} failed");
    }
}

/// Returns the versions that the member `index` has recorded for the synced pages of the file at `path`.
pub fn read_page_versions(cluster: &Cluster, index: usize, path: &str) -> Vec<u64> {
    let store = Store::new(cluster.get_directory(index).join("data"), true);
    let segment = store.locate_segment(path).unwrap();
    segment.read_synced_versions().unwrap()
}

/// Waits until each member has recorded a synced page of the file at `path`.
pub async fn wait_for_size_records(cluster: &Cluster, primary: usize, path: &str) {
    let has_record = |index| !read_page_versions(cluster, index, path).is_empty();
    let have_records = async || {
        for offset in 0..MEMBER_COUNT {
            let client = cluster
                .connect_member((primary + offset) % MEMBER_COUNT)
                .await;
            client.batch_execute("CHECKPOINT").await.unwrap();
        }
        (0..MEMBER_COUNT).all(has_record)
    };
    POLLER.wait_until("the file sizes", have_records).await;
}

#[tokio::test]
async fn member_with_a_truncated_table_is_rebuilt_and_never_elected() {
    let (mut cluster, writer, _) = start_writing("").await;
    // Among members with equal WAL, the election prefers the lowest index.
    for restarts_all in [false, true] {
        let [primary, first, second] = cluster.wait_until_healthy().await;
        let client = cluster.connect_member(primary).await;
        let table_path = query_text(&client, "SELECT pg_relation_filepath('rows')").await;
        wait_for_size_records(&cluster, primary, &table_path).await;
        let (damaged, indexes) = match restarts_all {
            false => (first.min(second), vec![first.min(second)]),
            true => (primary, vec![first, second, primary]),
        };
        indexes.iter().for_each(|index| cluster.kill_member(*index));
        let directory = cluster.get_directory(damaged);
        fs::write(directory.join("data").join(table_path), "").unwrap();
        indexes
            .iter()
            .for_each(|index| cluster.start_member(*index));
        writer.assert_recovery(&cluster).await;
        assert!(
            directory.join("data.damaged-1").exists(),
            "the damaged data was not kept"
        );
    }
}

#[tokio::test]
async fn table_that_is_truncated_under_a_running_server_is_noticed_without_a_checkpoint() {
    let (cluster, writer, [primary, standby, _]) = start_writing("").await;
    let client = cluster.connect_member(primary).await;
    client
        .batch_execute("CREATE TABLE old AS SELECT 1")
        .await
        .unwrap();
    let table_path = query_text(&client, "SELECT pg_relation_filepath('old')").await;
    wait_for_size_records(&cluster, primary, &table_path).await;
    let directory = cluster.get_directory(standby);
    fs::remove_file(directory.join("data").join(table_path)).unwrap();
    let is_replaced = async || directory.join("data.damaged-1").exists();
    POLLER.wait_until("the rebuild", is_replaced).await;
    writer.assert_recovery(&cluster).await;
}

#[tokio::test]
async fn files_that_postgresql_shortens_are_no_damage() {
    let (mut cluster, writer, [primary, first, second]) = start_writing("").await;
    let client = cluster.connect_member(primary).await;
    let run_statements = async |statements: &[&str]| {
        for statement in statements {
            client.batch_execute(statement).await.unwrap();
        }
    };
    run_statements(&[
        "CREATE DATABASE dropped",
        "CREATE TABLE dropped AS SELECT generate_series(1, 5000)",
        "CREATE TABLE rewritten AS SELECT generate_series(1, 5000)",
        "CREATE UNLOGGED TABLE unlogged AS SELECT generate_series(1, 5000)",
        "CREATE TABLE vacuumed AS SELECT generate_series(1, 5000) AS id",
    ])
    .await;
    let table_path = query_text(&client, "SELECT pg_relation_filepath('vacuumed')").await;
    wait_for_size_records(&cluster, primary, &table_path).await;
    run_statements(&[
        "DROP DATABASE dropped",
        "DROP TABLE dropped",
        "TRUNCATE rewritten, unlogged",
        "DELETE FROM vacuumed WHERE id > 1000",
        "VACUUM vacuumed",
        "VACUUM FULL pg_class",
        "SET synchronous_commit = remote_apply; CREATE TABLE last ()",
    ])
    .await;
    stop_members(&mut cluster, &[first]);
    [second, primary]
        .into_iter()
        .for_each(|index| cluster.kill_member(index));
    (0..MEMBER_COUNT).for_each(|index| cluster.start_member(index));
    writer.assert_recovery(&cluster).await;
    for log in (0..MEMBER_COUNT).map(|index| cluster.read_log(index)) {
        assert!(
            !log.contains("bytes instead of"),
            "a file counted as damaged: {log}"
        );
    }
}

#[tokio::test]
async fn member_with_a_damaged_checkpoint_record_blocks_no_election() {
    let (mut cluster, writer, [primary, standby, _]) = start_writing("").await;
    let client = cluster.connect_member(primary).await;
    let table_path = query_text(&client, "SELECT pg_relation_filepath('rows')").await;
    wait_for_size_records(&cluster, primary, &table_path).await;
    let query = "SELECT checkpoint_lsn::text FROM pg_control_checkpoint()";
    let lsn = query_text(&cluster.connect_member(standby).await, query).await;
    let (path, offset) = locate_lsn(&client, &lsn).await;
    [standby, (standby + 1) % MEMBER_COUNT, primary]
        .into_iter()
        .for_each(|index| cluster.kill_member(index));
    // The record's transaction ID, which is on the same page as its start.
    invert_byte(cluster.get_directory(standby).join(path), offset + 4);
    (0..MEMBER_COUNT).for_each(|index| cluster.start_member(index));
    writer.assert_recovery(&cluster).await;
}

#[tokio::test]
async fn standby_with_a_damaged_unreplayed_record_is_not_elected() {
    let (mut cluster, writer, [primary, damaged, behind]) = start_writing("").await;
    writer.accept_unreplayed_commits();
    writer.wait_for_writes().await;
    cluster.signal_child(damaged, "startup", Signal::STOP);
    writer.wait_for_writes().await;
    let client = cluster.connect_member(primary).await;
    // The startup process has read no page this far ahead.
    let query = "SELECT pg_logical_emit_message(true, '', repeat('x', 30000))::text";
    let (path, offset) = locate_lsn(&client, &query_text(&client, query).await).await;
    writer.wait_for_writes().await;
    cluster.isolate_standby(behind, primary).await;
    writer.wait_for_writes().await;
    cluster.kill_member(primary);
    invert_byte(cluster.get_directory(damaged).join(path), offset + 4);
    cluster.signal_member(damaged, Signal::CONT);
    cluster.signal_member(behind, Signal::CONT);
    cluster.wait_for_reason(behind, "no promotion").await;
    cluster.start_member(primary);
    writer.assert_recovery(&cluster).await;
}

#[tokio::test]
async fn former_primary_that_lost_the_end_of_its_wal_is_rebuilt() {
    let (mut cluster, writer, [former, ..]) = start_writing("").await;
    let client = cluster.connect_member(former).await;
    client.batch_execute("CHECKPOINT").await.unwrap();
    let query = "SELECT pg_logical_emit_message(true, '', '')::text";
    let (path, offset) = locate_lsn(&client, &query_text(&client, query).await).await;
    writer.wait_for_writes().await;
    let row = client.query_one("SELECT pg_current_wal_flush_lsn()", &[]);
    let flushed_lsn = u64::from(row.await.unwrap().get::<_, PgLsn>(0));
    let directory = cluster.get_directory(former);
    let is_recorded = async || {
        let text =
            fs::read_to_string(directory.join("data/global/pgsql_tmp_clonesafe_flushed_lsn"))
                .ok()?;
        (text.split_once(' ')?.1.parse::<u64>().ok()? >= flushed_lsn).then_some(())
    };
    POLLER
        .wait_for_value("the record of the flushed LSN", is_recorded)
        .await;
    cluster.kill_member(former);
    let file = File::options()
        .write(true)
        .open(directory.join(path))
        .unwrap();
    let segment_bytes = file.metadata().unwrap().len();
    file.set_len(offset)
        .and_then(|()| file.set_len(segment_bytes))
        .unwrap();
    cluster.start_member(former);
    writer.assert_recovery(&cluster).await;
    assert!(
        directory.join("data.damaged-1").exists(),
        "the member kept its data"
    );
}

#[tokio::test]
async fn commit_whose_wal_is_damaged_before_it_is_sent_is_not_acknowledged_and_lost() {
    let (mut cluster, writer, [primary, first, second]) = start_writing("").await;
    let client = cluster.connect_member(primary).await;
    let waiting_client = cluster.connect_member(primary).await;
    // Both agents stop first, so that neither starts an election.
    for index in [first, second] {
        cluster.signal_agent(index, Signal::STOP);
    }
    for index in [first, second] {
        cluster.isolate_standby(index, primary).await;
    }
    let query = "SELECT pg_logical_emit_message(false, '', '')::text";
    let (path, offset) = locate_lsn(&client, &query_text(&client, query).await).await;
    // The primary writes its last page again from memory, so the damage must be on an earlier one.
    let statement = "SELECT pg_logical_emit_message(false, '', repeat('x', 10000))";
    client.batch_execute(statement).await.unwrap();
    let commit = tokio::spawn(async move {
        let statement = "INSERT INTO rows VALUES (-1)";
        waiting_client.batch_execute(statement).await.is_ok()
    });
    let is_waiting = async || {
        let query = "SELECT count(*)::text FROM pg_stat_activity
            WHERE wait_event = 'SyncRep' AND query LIKE '%(-1)'";
        query_text(&client, query).await == "1"
    };
    POLLER.wait_until("the commit waits", is_waiting).await;
    invert_byte(cluster.get_directory(primary).join(path), offset + 4);
    // The agents stay paused, so the primary stays in place while the standbys receive the record.
    for index in [first, second] {
        let pids = cluster.list_processes(index).into_iter().skip(1);
        pids.for_each(|pid| send_signal(pid, Signal::CONT));
    }
    let has_failed = async || {
        let log = cluster.read_log(first) + &cluster.read_log(second);
        log.matches("incorrect resource manager data checksum")
            .count()
            > 10
    };
    POLLER
        .wait_until("the failures of replay", has_failed)
        .await;
    cluster.kill_member(primary);
    let is_acknowledged = commit.await.unwrap();
    for index in [first, second] {
        cluster.signal_agent(index, Signal::CONT);
    }
    cluster.start_member(primary);

    writer.assert_recovery(&cluster).await;
    let query = "SELECT count(*)::text FROM rows WHERE id = -1";
    let row_count = query_text(&cluster.connect_member(first).await, query).await;
    assert!(!is_acknowledged || row_count == "1", "the commit was lost");
}

#[tokio::test]
async fn member_whose_files_cannot_be_checked_is_rebuilt() {
    let (mut cluster, writer, [primary, first, second]) = start_writing("").await;
    let client = cluster.connect_member(primary).await;
    let table_path = query_text(&client, "SELECT pg_relation_filepath('rows')").await;
    wait_for_size_records(&cluster, primary, &table_path).await;
    for (index, is_table_removed) in [(first, false), (second, true)] {
        cluster.kill_member(index);
        let directory = cluster.get_directory(index).join("data");
        fs::remove_dir_all(directory.join("pg_wal")).unwrap();
        if is_table_removed {
            fs::remove_file(directory.join(&table_path)).unwrap();
        }
        cluster.start_member(index);
        writer.assert_recovery(&cluster).await;
    }
}

#[tokio::test]
async fn member_with_a_damaged_first_segment_of_a_new_timeline_blocks_no_election() {
    let (mut cluster, writer, indexes @ [former, ..]) = start_writing("").await;
    // The standbys' checkpoint is in the segment in which the next timeline forks.
    writer.set_paused(true);
    let client = cluster.connect_member(former).await;
    let statement = "SELECT pg_switch_wal(); CHECKPOINT";
    client.batch_execute(statement).await.unwrap();
    let query = "SELECT redo_lsn::text FROM pg_control_checkpoint()";
    let redo_lsn = query_text(&client, query).await;
    for index in &indexes[1..] {
        let client = cluster.connect_member(*index).await;
        let has_checkpoint = async || {
            client.batch_execute("CHECKPOINT").await.unwrap();
            query_text(&client, query).await == redo_lsn
        };
        POLLER.wait_until("the restartpoint", has_checkpoint).await;
    }
    cluster.kill_member(former);
    writer.set_paused(false);
    writer.wait_for_writes().await;
    writer.set_paused(true);
    let primary = cluster.wait_for_statuses("a primary", find_primary).await;
    let damaged = indexes[1] + indexes[2] - primary;
    let (path, offset) = locate_lsn(&cluster.connect_member(primary).await, &redo_lsn).await;
    cluster.kill_all_members();
    let path = cluster.get_directory(damaged).join(path);
    let file = File::options().write(true).open(path).unwrap();
    file.set_len(offset).unwrap();
    (0..MEMBER_COUNT).for_each(|index| cluster.start_member(index));
    writer.set_paused(false);
    writer.assert_recovery(&cluster).await;
}

/// Calls `damage_file` with the first segment of a new primary's timeline, after a power loss. The
/// server waits for that WAL, and does not exit.
async fn assert_recovery_without_first_segment(damage_file: fn(PathBuf)) {
    let (mut cluster, writer, [former, first, second]) = start_writing("").await;
    // The successor's last checkpoint stays on the previous timeline, in an earlier segment.
    for index in [first, second] {
        cluster.signal_child(index, "checkpointer", Signal::STOP);
    }
    let client = cluster.connect_member(former).await;
    client
        .batch_execute("SELECT pg_switch_wal()")
        .await
        .unwrap();
    writer.wait_for_writes().await;
    cluster.kill_member(former);
    writer.wait_for_writes().await;
    let primary = cluster.wait_for_statuses("a primary", find_primary).await;
    let client = cluster.connect_member(primary).await;
    let query = "SELECT pg_walfile_name(pg_switch_wal())";
    let last_name = query_text(&client, query).await;
    writer.wait_for_writes().await;
    cluster.kill_member(first + second - primary);
    let statement = "SET synchronous_commit = local; CREATE TABLE unreplicated ()";
    client.batch_execute(statement).await.unwrap();
    cluster.kill_all_members();
    let directory = cluster.get_directory(primary).join("data/pg_wal");
    let names = fs::read_dir(&directory).unwrap();
    let names = names.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let first_name = names
        .filter(|name| name.len() == last_name.len() && name[..8] == last_name[..8])
        .min();
    damage_file(directory.join(first_name.unwrap()));
    (0..MEMBER_COUNT).for_each(|index| cluster.start_member(index));
    writer.assert_recovery(&cluster).await;
}

#[tokio::test]
async fn new_primary_without_its_first_segment_blocks_no_election() {
    assert_recovery_without_first_segment(|path| fs::remove_file(path).unwrap()).await;
}

#[tokio::test]
async fn new_primary_with_a_truncated_first_segment_blocks_no_election() {
    assert_recovery_without_first_segment(|path| {
        File::options()
            .write(true)
            .open(path)
            .unwrap()
            .set_len(8192)
            .unwrap()
    })
    .await;
}
