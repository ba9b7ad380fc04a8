//! One member with pages that are zeroed, old, unreadable or newer than its WAL.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use clonesafe_postgres::MEMBER_COUNT;
use rustix::process::{Pid, Signal, kill_process};

use crate::cluster::{Cluster, POLLER};
use crate::damaged_files::{invert_byte, locate_lsn, query_text, read_page_versions};
use crate::writer::{Writer, start_writing};

/// A cluster under load, with a table of one page that no later WAL record changes.
pub struct Scenario {
    pub cluster: Cluster,
    pub writer: Writer,
    pub table_path: String,
}

impl Scenario {
    pub async fn start() -> (Self, [usize; MEMBER_COUNT]) {
        let (scenario, indexes) = Self::start_with_faults("").await;
        scenario.wait_for_records().await;
        (scenario, indexes)
    }

    /// No member need have written the table yet.
    pub async fn start_with_faults(fault_names: &'static str) -> (Self, [usize; MEMBER_COUNT]) {
        let (cluster, writer, indexes) = start_writing(fault_names).await;
        let client = cluster.connect_member(indexes[0]).await;
        let statement =
            "CREATE TABLE balance WITH (autovacuum_enabled = off) AS SELECT 1 AS amount";
        client.batch_execute(statement).await.unwrap();
        // While an older transaction of the writer is open, vacuum sets no bit, and so no standby gets a `_vm` file.
        let is_all_visible = async || {
            client.batch_execute("VACUUM FREEZE balance").await.unwrap();
            let query = "SELECT relallvisible::text FROM pg_class WHERE relname = 'balance'";
            query_text(&client, query).await == "1"
        };
        POLLER.wait_until("the frozen page", is_all_visible).await;
        let table_path = query_text(&client, "SELECT pg_relation_filepath('balance')").await;
        let scenario = Self {
            cluster,
            writer,
            table_path,
        };
        (scenario, indexes)
    }

    pub fn get_table_file(&self, index: usize) -> PathBuf {
        let directory = self.cluster.get_directory(index);
        directory.join("data").join(&self.table_path)
    }

    pub async fn run_checkpoints(&self) {
        for index in self.cluster.wait_until_healthy().await {
            let client = self.cluster.connect_member(index).await;
            client.batch_execute("CHECKPOINT").await.unwrap();
        }
    }

    /// Waits until each member has written the table's current page, and recorded its version.
    pub async fn wait_for_records(&self) {
        let [primary, ..] = self.cluster.wait_until_healthy().await;
        self.run_checkpoints().await;
        let page = fs::read(self.get_table_file(primary)).unwrap();
        let read_half = |offset: usize| u32::from_ne_bytes(page[offset..][..4].try_into().unwrap());
        let lsn = u64::from(read_half(0)) << 32 | u64::from(read_half(4));
        let has_record = |index| {
            let read_version = |path| {
                read_page_versions(&self.cluster, index, path)
                    .first()
                    .copied()
            };
            // A hint bit's record changes the LSN on a standby too.
            read_version(&self.table_path) >= Some(lsn) && read_version("pg_xact/0000") > Some(0)
        };
        let have_records = async || {
            self.run_checkpoints().await;
            (0..MEMBER_COUNT).all(has_record)
        };
        POLLER.wait_until("the page versions", have_records).await;
    }

    pub async fn wait_for_log(&self, index: usize, text: &str) {
        let has_text = async || self.cluster.read_log(index).contains(text);
        POLLER.wait_until(text, has_text).await;
    }

    pub async fn assert_amount_on_all_members(&self, expected: &str) {
        self.writer.assert_recovery(&self.cluster).await;
        for index in 0..MEMBER_COUNT {
            let client = self.cluster.connect_member(index).await;
            let query = "SELECT coalesce(sum(amount), 0)::text FROM balance";
            let amount = query_text(&client, query).await;
            assert_eq!(amount, expected, "member {index} has another amount");
        }
    }

    pub fn assert_damage_is_kept(&self, index: usize) {
        let path = self.cluster.get_directory(index).join("data.damaged-1");
        assert!(path.exists(), "member {index} was not rebuilt as damaged");
    }
}

pub fn zero_first_page(path: PathBuf) {
    let file = File::options().write(true).open(path).unwrap();
    file.write_all_at(&[0; 8192], 0).unwrap();
}

#[tokio::test]
async fn stopped_member_with_a_zeroed_page_is_rebuilt() {
    let (mut scenario, [_, first, second]) = Scenario::start().await;
    let commit_log = (scenario.cluster.get_directory(second)).join("data/pg_xact/0000");
    for (index, path) in [
        (first, scenario.get_table_file(first)),
        (second, commit_log),
    ] {
        scenario.cluster.kill_member(index);
        zero_first_page(path);
        scenario.cluster.start_member(index);
        scenario.assert_amount_on_all_members("1").await;
        scenario.assert_damage_is_kept(index);
    }
}

#[tokio::test]
async fn member_with_an_old_version_of_one_file_is_rebuilt() {
    let (mut scenario, [primary, standby, _]) = Scenario::start().await;
    let old_contents = fs::read(scenario.get_table_file(standby)).unwrap();
    let client = scenario.cluster.connect_member(primary).await;
    let statement = "UPDATE balance SET amount = 2";
    client.batch_execute(statement).await.unwrap();
    scenario.wait_for_records().await;
    scenario.cluster.kill_member(standby);
    fs::write(scenario.get_table_file(standby), old_contents).unwrap();
    scenario.cluster.start_member(standby);
    scenario.assert_amount_on_all_members("2").await;
    scenario.assert_damage_is_kept(standby);
}

#[tokio::test]
async fn standby_that_loses_a_file_as_the_primary_fails_is_not_elected() {
    let (mut scenario, [primary, damaged, behind]) = Scenario::start().await;
    // The damaged standby has the most WAL, and no round of its agent precedes the primary's failure.
    scenario.cluster.isolate_standby(behind, primary).await;
    scenario.writer.wait_for_writes().await;
    scenario.cluster.signal_agent(damaged, Signal::STOP);
    scenario.cluster.kill_member(primary);
    fs::write(scenario.get_table_file(damaged), "").unwrap();
    let log_offset = scenario.cluster.read_log(damaged).len();
    scenario.cluster.signal_member(behind, Signal::CONT);
    scenario.cluster.signal_agent(damaged, Signal::CONT);
    scenario.wait_for_log(damaged, "bytes instead of").await;
    let log = scenario.cluster.read_log(damaged).split_off(log_offset);
    assert!(!log.contains(", LSN "), "it reported a position: {log}");
    scenario.cluster.start_member(primary);
    scenario.assert_amount_on_all_members("1").await;
}

#[tokio::test]
async fn running_primary_with_a_zeroed_page_gives_way_without_a_checkpoint() {
    let (scenario, [primary, ..]) = Scenario::start().await;
    zero_first_page(scenario.get_table_file(primary));
    scenario.wait_for_log(primary, "is zeroed").await;
    scenario.assert_amount_on_all_members("1").await;
    scenario.assert_damage_is_kept(primary);
}

#[tokio::test]
async fn primary_with_an_unreadable_page_serves_until_an_empty_member_has_copied_the_standby() {
    let (mut scenario, [primary, _, emptied]) = Scenario::start().await;
    scenario.cluster.kill_member(emptied);
    invert_byte(scenario.get_table_file(primary), 8000);
    let cluster = &mut scenario.cluster;
    cluster.wait_for_reason(primary, "is unreadable").await;
    scenario.writer.wait_for_writes().await;
    cluster.replace_disk(emptied);
    let has_copied = async || {
        let log = scenario.cluster.read_log(primary);
        let later_log = log.split_once("is unreadable").unwrap().1;
        later_log.contains("copying the data")
    };
    POLLER.wait_until("the primary's copy", has_copied).await;
    scenario.assert_amount_on_all_members("1").await;
}

/// The agent reads no free space map, whose pages a crash can tear, but a base backup verifies it.
#[tokio::test]
async fn empty_member_copies_the_standby_if_the_backup_of_the_primary_fails() {
    let (mut scenario, [primary, _, emptied]) = Scenario::start().await;
    let path = format!("{}_fsm", scenario.get_table_file(primary).display());
    invert_byte(path.into(), 8000);
    scenario.cluster.replace_disk(emptied);
    scenario
        .wait_for_log(emptied, "checksum verification failed")
        .await;
    scenario.assert_amount_on_all_members("1").await;
}

#[tokio::test]
async fn page_that_replay_repairs_is_no_damage_but_another_unreadable_one_is() {
    let (mut scenario, [primary, torn, damaged]) = Scenario::start().await;
    scenario.cluster.kill_member(damaged);
    invert_byte(scenario.get_table_file(damaged), 8000);
    scenario.cluster.start_member(damaged);
    let has_copied = async || {
        let log = scenario.cluster.read_log(damaged);
        log.matches("copying the data").count() > usize::from(damaged != 0)
    };
    POLLER.wait_until("the standby's copy", has_copied).await;
    scenario.assert_amount_on_all_members("1").await;

    let client = scenario.cluster.connect_member(primary).await;
    let statement = "UPDATE balance SET amount = 2";
    client.batch_execute(statement).await.unwrap();
    scenario.assert_amount_on_all_members("2").await;
    scenario.cluster.kill_member(torn);
    invert_byte(scenario.get_table_file(torn), 8000);
    scenario.cluster.start_member(torn);
    scenario.assert_amount_on_all_members("2").await;
    scenario.wait_for_records().await;
    let log = scenario.cluster.read_log(torn);
    assert!(!log.contains("is unreadable"), "a torn page counted: {log}");
}

#[tokio::test]
async fn zero_pages_that_postgresql_leaves_are_no_damage() {
    let (mut scenario, [primary, ..]) = Scenario::start().await;
    let client = scenario.cluster.connect_member(primary).await;
    let statement = "INSERT INTO balance SELECT 0 FROM generate_series(1, 50000)";
    client.batch_execute(statement).await.unwrap();
    scenario.wait_for_records().await;
    // The file is truncated, and grows again with pages that are zero until a checkpoint writes them.
    for statement in [
        "DELETE FROM balance WHERE amount = 0",
        "VACUUM balance",
        statement,
        "BEGIN; CREATE TABLE aborted AS SELECT 1; SELECT pg_sleep(2); ROLLBACK",
    ] {
        client.batch_execute(statement).await.unwrap();
    }
    scenario.cluster.kill_all_members();
    (0..MEMBER_COUNT).for_each(|index| scenario.cluster.start_member(index));
    scenario.assert_amount_on_all_members("1").await;
    scenario.wait_for_records().await;
    for log in (0..MEMBER_COUNT).map(|index| scenario.cluster.read_log(index)) {
        let is_damaged = log.contains("is damaged") || log.contains("is unreadable");
        assert!(!is_damaged, "a page counted as damaged: {log}");
    }
}

/// Has the primary run `statements` and write their pages, crash, and lose their WAL. Returns its index.
async fn lose_wal_of_statements(scenario: &mut Scenario, statements: &[&str]) -> usize {
    let [former, first, second] = scenario.cluster.wait_until_healthy().await;
    let client = scenario.cluster.connect_member(former).await;
    let directory = scenario.cluster.get_directory(former);
    // The agent records no further LSN, and the standbys get no further WAL.
    (0..MEMBER_COUNT).for_each(|index| scenario.cluster.signal_agent(index, Signal::STOP));
    for standby in [first, second] {
        scenario.cluster.isolate_standby(standby, former).await;
    }
    let query = "SELECT pg_logical_emit_message(false, '', '')::text";
    let (path, offset) = locate_lsn(&client, &query_text(&client, query).await).await;
    let control_path = directory.join("data/global/pg_control");
    let control_file = fs::read(&control_path).unwrap();
    for statement in ["SET synchronous_commit = local"].iter().chain(statements) {
        client.batch_execute(statement).await.unwrap();
    }
    scenario.cluster.kill_member(former);
    // A checkpoint among the statements had not completed.
    fs::write(control_path, control_file).unwrap();
    invert_byte(directory.join(path), offset + 4);

    for standby in [first, second] {
        scenario.cluster.signal_member(standby, Signal::CONT);
    }
    scenario.writer.wait_for_writes().await;
    scenario.cluster.start_member(former);
    former
}

#[tokio::test]
async fn crashed_primary_with_a_page_that_is_newer_than_its_wal_is_rebuilt() {
    let (mut scenario, _) = Scenario::start().await;
    let statements = ["UPDATE balance SET amount = 2", "CHECKPOINT"];
    let former = lose_wal_of_statements(&mut scenario, &statements).await;
    scenario.assert_amount_on_all_members("1").await;
    scenario.assert_damage_is_kept(former);
}

#[tokio::test]
async fn pages_of_an_index_build_that_a_crash_has_interrupted_are_no_damage() {
    let (mut scenario, _) = Scenario::start().await;
    let statements = ["BEGIN", "CREATE INDEX ON balance (amount)"];
    let former = lose_wal_of_statements(&mut scenario, &statements).await;
    // Another primary could reuse the number of the index's file.
    scenario.wait_for_log(former, "an interrupted build").await;
    scenario.assert_amount_on_all_members("1").await;
    let log = scenario.cluster.read_log(former);
    assert!(
        !log.contains("is damaged"),
        "a page counted as damaged: {log}"
    );
}

#[tokio::test]
async fn page_that_a_hash_index_has_allocated_before_a_crash_is_no_damage() {
    let (mut scenario, [primary, ..]) = Scenario::start().await;
    let client = scenario.cluster.connect_member(primary).await;
    let statement = "CREATE TABLE keys (id int); CREATE INDEX ON keys USING hash (id)";
    client.batch_execute(statement).await.unwrap();
    let statements = ["BEGIN", "INSERT INTO keys SELECT generate_series(1, 5000)"];
    let former = lose_wal_of_statements(&mut scenario, &statements).await;
    scenario.assert_amount_on_all_members("1").await;
    let log = scenario.cluster.read_log(former);
    assert!(
        !log.contains("is damaged"),
        "a page counted as damaged: {log}"
    );
}

#[tokio::test]
async fn primary_with_orphaned_pages_skips_their_numbers_and_copies_its_successor() {
    let (mut cluster, writer, [former, first, second]) = start_writing("").await;
    let client = cluster.connect_member(former).await;
    cluster.kill_member(first);
    cluster.kill_member(second);
    let statement = "SET synchronous_commit = local; CREATE TABLE unreplicated AS SELECT 1 AS id";
    client.batch_execute(statement).await.unwrap();
    // Only the build's backend runs, so no timer and no other commit flushes its WAL.
    let backend_pid = query_text(&client, "SELECT pg_backend_pid()::text").await;
    let backend_pid = Pid::from_raw(backend_pid.parse().unwrap()).unwrap();
    cluster.signal_member(former, Signal::STOP);
    kill_process(backend_pid, Signal::CONT).unwrap();
    let statement = "BEGIN; CREATE INDEX orphan ON unreplicated (id)";
    client.batch_execute(statement).await.unwrap();
    let orphan_number = query_text(&client, "SELECT pg_relation_filenode('orphan')::text").await;
    cluster.kill_member(former);
    (0..MEMBER_COUNT).for_each(|index| cluster.start_member(index));
    writer.assert_recovery(&cluster).await;

    let client = cluster.connect_member(former).await;
    let query = format!(
        "SELECT (pg_nextoid('pg_class', 'oid', 'pg_class_oid_index')::bigint > {orphan_number} + 16384)::text"
    );
    let has_skipped = query_text(&client, &query).await;
    assert_eq!(has_skipped, "true", "the primary skipped no file numbers");
    cluster.kill_member(former);
    writer.wait_for_writes().await;
    cluster.start_member(former);
    writer.assert_recovery(&cluster).await;
    let log = cluster.read_log(former);
    assert!(
        log.contains("an interrupted build"),
        "it kept the file: {log}"
    );
}

#[tokio::test]
async fn file_whose_abort_record_a_crash_has_lost_is_no_damage() {
    let (mut scenario, [primary, ..]) = Scenario::start().await;
    let client = scenario.cluster.connect_member(primary).await;
    let statement = "BEGIN; CREATE TABLE aborted AS SELECT 1";
    client.batch_execute(statement).await.unwrap();
    let path = query_text(&client, "SELECT pg_relation_filepath('aborted')").await;
    let is_recorded = async || {
        scenario.run_checkpoints().await;
        !read_page_versions(&scenario.cluster, primary, &path).is_empty()
    };
    POLLER
        .wait_until("the record of the file", is_recorded)
        .await;
    // No commit, timer or agent flushes the record of the abort.
    scenario.writer.set_paused(true);
    (0..MEMBER_COUNT).for_each(|index| scenario.cluster.signal_agent(index, Signal::STOP));
    scenario
        .cluster
        .signal_child(primary, "walwriter", Signal::STOP);
    client.batch_execute("ROLLBACK").await.unwrap();
    scenario.cluster.kill_all_members();
    (0..MEMBER_COUNT).for_each(|index| scenario.cluster.start_member(index));
    scenario.writer.set_paused(false);
    scenario.assert_amount_on_all_members("1").await;
    let log = scenario.cluster.read_log(primary);
    assert!(
        !log.contains("is damaged"),
        "a file counted as damaged: {log}"
    );
}

#[tokio::test]
async fn files_of_aborted_transactions_are_no_damage() {
    let (scenario, [primary, ..]) = Scenario::start().await;
    // No commit and no timer flushes the records of the aborts.
    scenario.writer.set_paused(true);
    scenario
        .cluster
        .signal_child(primary, "walwriter", Signal::STOP);
    let mut tasks = tokio::task::JoinSet::new();
    for index in 0..20 {
        let client = scenario.cluster.connect_member(primary).await;
        let seconds = 2.0 + f64::from(index) * 0.4;
        let statement = format!(
            "BEGIN; CREATE TABLE aborted_{index} AS SELECT 1; SELECT pg_sleep({seconds}); ROLLBACK"
        );
        tasks.spawn(async move { client.batch_execute(&statement).await });
    }
    let results = tasks.join_all().await;
    let log = scenario.cluster.read_log(primary);
    assert!(
        results.iter().all(Result::is_ok) && !log.contains("is damaged"),
        "a file counted as damaged: {log}"
    );
}
