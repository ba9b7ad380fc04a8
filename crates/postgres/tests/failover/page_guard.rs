//! Damage that a server meets before its agent does, and the life cycle of the page maps.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use clonesafe_page_guard::Store;
use clonesafe_postgres::{MEMBER_COUNT, find_postgres_directory};
use rustix::process::Signal;
use tokio_postgres::Client;

use crate::auxiliary_files::assert_no_damage;
use crate::cluster::POLLER;
use crate::damaged_files::{query_text, stop_members};
use crate::damaged_pages::{Scenario, zero_first_page};

const DAMAGE_FUNCTIONS: [fn(PathBuf); 4] = [
    zero_first_page,
    |path| overwrite_file(&path, &[0; 4096]),
    truncate_file,
    |path| fs::remove_file(path).unwrap(),
];

fn truncate_file(path: PathBuf) {
    fs::write(path, "").unwrap();
}

/// Unlike `fs::write`, it never shortens the file.
pub fn overwrite_file(path: &Path, contents: &[u8]) {
    let file = File::options().write(true).open(path).unwrap();
    file.write_all_at(contents, 0).unwrap();
}

fn signal_agents(scenario: &Scenario, signal: Signal) {
    (0..MEMBER_COUNT).for_each(|index| scenario.cluster.signal_agent(index, signal));
}

fn create_command(scenario: &Scenario, program: &str) -> Command {
    let directory = find_postgres_directory(&scenario.cluster.get_directory(0).join("data"));
    Command::new(directory.unwrap().join(program))
}

/// Returns whether a base backup of the member `index` succeeds.
fn run_base_backup(scenario: &Scenario, index: usize) -> bool {
    let mut command = create_command(scenario, "pg_basebackup");
    command.args([
        "--target=blackhole",
        "--wal-method=none",
        "--checkpoint=fast",
        "--dbname",
    ]);
    command.arg(scenario.cluster.config.format_member_url(index));
    command.status().unwrap().success()
}

/// Creates a table that is larger than the buffers.
pub async fn prepare_eviction(scenario: &Scenario, client: &Client) {
    let statement = "CREATE EXTENSION pg_prewarm; CREATE EXTENSION pg_buffercache;
        CREATE TABLE filler WITH (fillfactor = 10, autovacuum_enabled = off) AS
            SELECT repeat('x', 500) FROM generate_series(1, 10000)";
    client.batch_execute(statement).await.unwrap();
    scenario.assert_amount_on_all_members("1").await;
}

pub async fn evict_relation(client: &Client, name: &str) {
    let statement = &format!(
        "DO $$ BEGIN
        WHILE EXISTS (SELECT FROM pg_buffercache WHERE relfilenode = pg_relation_filenode('{name}'))
        LOOP PERFORM pg_prewarm('filler'); END LOOP;
    END $$"
    );
    client.batch_execute(statement).await.unwrap();
}

/// PostgreSQL logs a row in a page of zeros as a new page, and one in an old page with that page's image.
/// `damage_file` also gets the file's contents from before the last checkpoint.
async fn insert_into_lost_page(fault_names: &'static str, damage_file: fn(PathBuf, &[u8])) {
    let (scenario, [primary, ..]) = Scenario::start_with_faults(fault_names).await;
    let client = scenario.cluster.connect_member(primary).await;
    prepare_eviction(&scenario, &client).await;
    client.batch_execute("CHECKPOINT").await.unwrap();
    let old_contents = fs::read(scenario.get_table_file(primary)).unwrap();
    // The agents stay paused, as between two rounds.
    signal_agents(&scenario, Signal::STOP);
    for statement in ["INSERT INTO balance VALUES (100)", "CHECKPOINT"] {
        client.batch_execute(statement).await.unwrap();
    }
    evict_relation(&client, "balance").await;
    damage_file(scenario.get_table_file(primary), &old_contents);
    let statement = "INSERT INTO balance VALUES (10)";
    let result = client.batch_execute(statement).await;
    signal_agents(&scenario, Signal::CONT);
    if result.is_err() {
        scenario.wait_for_log(primary, "is damaged").await;
        let [successor, ..] = scenario.cluster.wait_until_healthy().await;
        let client = scenario.cluster.connect_member(successor).await;
        client.batch_execute(statement).await.unwrap();
    }
    scenario.assert_amount_on_all_members("111").await;
    scenario.assert_damage_is_kept(primary);
}

#[tokio::test]
async fn primary_overwrites_no_page_that_was_just_zeroed() {
    insert_into_lost_page("", |path, _| zero_first_page(path)).await;
}

#[tokio::test]
async fn primary_overwrites_no_page_that_has_just_reverted() {
    insert_into_lost_page("", |path, contents| overwrite_file(&path, contents)).await;
}

#[tokio::test]
async fn primary_extends_no_file_that_was_just_truncated() {
    insert_into_lost_page("", |path, _| truncate_file(path)).await;
}

/// Only the server's memory then has the page's version.
#[tokio::test]
async fn primary_uses_no_file_that_has_reverted_together_with_its_map() {
    let (scenario, [primary, ..]) = Scenario::start().await;
    prepare_eviction(&scenario, &scenario.cluster.connect_member(primary).await).await;
    // The second insertion extends the file.
    for (row_count, expected_amount) in [(1, "2"), (1000, "1002")] {
        let [primary, ..] = scenario.cluster.wait_until_healthy().await;
        let client = scenario.cluster.connect_member(primary).await;
        let old_files = read_table_and_map(&scenario, primary);
        let log_offset = scenario.cluster.read_log(primary).len();
        signal_agents(&scenario, Signal::STOP);
        let statement = format!(
            "INSERT INTO balance SELECT 1 FROM generate_series(1, {row_count}); CHECKPOINT"
        );
        client.batch_execute(&statement).await.unwrap();
        evict_relation(&client, "balance").await;
        for (contents, path) in old_files {
            fs::write(path, contents).unwrap();
        }
        let result = client.batch_execute("UPDATE balance SET amount = 1").await;
        assert!(result.is_err(), "the old file was used");
        signal_agents(&scenario, Signal::CONT);
        wait_for_damage(&scenario, primary, log_offset).await;
        scenario.assert_amount_on_all_members(expected_amount).await;
    }
}

#[tokio::test]
async fn shutdown_finds_a_file_that_has_reverted_together_with_its_map() {
    let (mut scenario, [primary, ..]) = Scenario::start().await;
    let client = scenario.cluster.connect_member(primary).await;
    let old_files = read_table_and_map(&scenario, primary);
    signal_agents(&scenario, Signal::STOP);
    client
        .batch_execute("INSERT INTO balance VALUES (1); CHECKPOINT")
        .await
        .unwrap();
    for (contents, path) in old_files {
        overwrite_file(&path, &contents);
    }
    // A restart repairs this damage, which must not hide the other.
    truncate_file(format!("{}_vm", scenario.get_table_file(primary).display()).into());
    scenario.cluster.signal_agent(primary, Signal::TERM);
    signal_agents(&scenario, Signal::CONT);
    assert!(scenario.cluster.wait_for_exit(primary));
    scenario.cluster.start_member(primary);
    scenario.assert_amount_on_all_members("2").await;
    scenario.assert_damage_is_kept(primary);
}

fn read_table_and_map(scenario: &Scenario, index: usize) -> [(Vec<u8>, PathBuf); 2] {
    let store = Store::new(scenario.cluster.get_directory(index).join("data"), true);
    let segment = store.locate_segment(&scenario.table_path).unwrap();
    [segment.data_path, segment.map_path].map(|path| (fs::read(&path).unwrap(), path))
}

pub async fn wait_for_damage(scenario: &Scenario, index: usize, log_offset: usize) {
    let is_damaged = async || scenario.cluster.read_log(index)[log_offset..].contains("is damaged");
    POLLER.wait_until("the report of damage", is_damaged).await;
}

#[tokio::test]
#[should_panic(expected = "has another amount")]
async fn rows_of_a_zeroed_page_are_lost_without_the_guard() {
    insert_into_lost_page("skip_page_guard", |path, _| zero_first_page(path)).await;
}

/// `nextval` changes the page up to 32 times under one LSN.
#[tokio::test]
async fn reverted_sequence_repeats_no_value() {
    let (scenario, [primary, ..]) = Scenario::start().await;
    let client = scenario.cluster.connect_member(primary).await;
    prepare_eviction(&scenario, &client).await;
    let statement = "INSERT INTO balance VALUES (nextval('ids'))";
    client
        .batch_execute(&format!("CREATE SEQUENCE ids; {statement}"))
        .await
        .unwrap();
    let path = query_text(&client, "SELECT pg_relation_filepath('ids')").await;
    let path = scenario
        .cluster
        .get_directory(primary)
        .join("data")
        .join(path);
    evict_relation(&client, "ids").await;
    let old_contents = fs::read(&path).unwrap();
    client.batch_execute(statement).await.unwrap();
    evict_relation(&client, "ids").await;
    assert_eq!(
        fs::read(&path).unwrap()[..8],
        old_contents[..8],
        "the LSN has changed"
    );
    overwrite_file(&path, &old_contents);
    assert!(
        client.batch_execute(statement).await.is_err(),
        "a value was repeated"
    );
    scenario
        .wait_for_log(primary, "database system is shut down")
        .await;
    scenario.assert_amount_on_all_members("4").await;
}

/// PostgreSQL takes a subtransaction without a recorded parent for an aborted one.
async fn commit_after_lost_subtransaction_page(fault_names: &'static str) {
    let (scenario, [primary, ..]) = Scenario::start_with_faults(fault_names).await;
    let client = scenario.cluster.connect_member(primary).await;
    let observer = scenario.cluster.connect_member(primary).await;
    let format_inserts = |table: &str, row_count: u32| {
        format!(
            "DO $$ BEGIN FOR i IN 1..{row_count} LOOP
                BEGIN INSERT INTO {table} VALUES (1); EXCEPTION WHEN division_by_zero THEN END;
            END LOOP; END $$"
        )
    };
    // Shared memory holds 64 subtransactions of each backend, and the parents of the last 65,536.
    let statement = format!("BEGIN; {}", format_inserts("balance", 100));
    client.batch_execute(&statement).await.unwrap();
    let statement = format!(
        "CREATE TEMPORARY TABLE filler (id int); {}",
        format_inserts("filler", 80_000)
    );
    observer.batch_execute(&statement).await.unwrap();
    zero_first_page(
        scenario
            .cluster
            .get_directory(primary)
            .join("data/pg_subtrans/0000"),
    );
    let is_committed = observer.batch_execute("TABLE balance").await.is_ok()
        && client.batch_execute("COMMIT").await.is_ok();
    if !is_committed {
        scenario.wait_for_log(primary, "PostgreSQL exited").await;
    }
    scenario
        .assert_amount_on_all_members(if is_committed { "101" } else { "1" })
        .await;
    assert!(!scenario.cluster.read_log(primary).contains("is damaged"));
}

#[tokio::test]
async fn zeroed_subtransaction_page_only_restarts_the_primary() {
    commit_after_lost_subtransaction_page("").await;
}

#[tokio::test]
#[should_panic(expected = "has another amount")]
async fn rows_of_subtransactions_are_lost_without_the_guard() {
    commit_after_lost_subtransaction_page("skip_page_guard").await;
}

#[tokio::test]
async fn zeroed_page_of_a_temporary_table_is_not_used() {
    let (scenario, [primary, ..]) = Scenario::start().await;
    let client = scenario.cluster.connect_member(primary).await;
    let statement = "SET temp_buffers = 100;
        CREATE TEMPORARY TABLE batch (amount int); INSERT INTO batch SELECT 1 FROM generate_series(1, 200000)";
    client.batch_execute(statement).await.unwrap();
    let path = query_text(&client, "SELECT pg_relation_filepath('batch')").await;
    zero_first_page(
        scenario
            .cluster
            .get_directory(primary)
            .join("data")
            .join(path),
    );
    let result = client
        .batch_execute("INSERT INTO balance SELECT sum(amount) FROM batch")
        .await;
    assert!(result.is_err(), "a sum without that page was committed");
    scenario.wait_for_log(primary, "PostgreSQL exited").await;
    scenario.assert_amount_on_all_members("1").await;
    assert!(!scenario.cluster.read_log(primary).contains("is damaged"));
}

/// Damages the primary's table in each way, and asserts that `copy_files` then fails.
async fn assert_refused_copy(copy_files: impl AsyncFn(&Scenario, usize) -> bool) {
    let (scenario, _) = Scenario::start().await;
    for damage_file in DAMAGE_FUNCTIONS {
        let [primary, ..] = scenario.cluster.wait_until_healthy().await;
        assert!(
            copy_files(&scenario, primary).await,
            "intact files were refused"
        );
        let log_offset = scenario.cluster.read_log(primary).len();
        signal_agents(&scenario, Signal::STOP);
        damage_file(scenario.get_table_file(primary));
        assert!(
            !copy_files(&scenario, primary).await,
            "a damaged file was copied"
        );
        signal_agents(&scenario, Signal::CONT);
        wait_for_damage(&scenario, primary, log_offset).await;
        scenario.assert_amount_on_all_members("1").await;
    }
}

#[tokio::test]
async fn base_backup_copies_no_damaged_file() {
    assert_refused_copy(async |scenario, primary| run_base_backup(scenario, primary)).await;
}

/// A base backup reads a tablespace by its absolute path.
#[tokio::test]
async fn base_backup_copies_no_damaged_file_of_a_tablespace() {
    let (mut scenario, [primary, first, second]) = Scenario::start().await;
    let client = scenario.cluster.connect_member(primary).await;
    // Members on one machine cannot share a tablespace's directory.
    signal_agents(&scenario, Signal::STOP);
    scenario.cluster.kill_member(first);
    scenario.cluster.kill_member(second);
    let location = scenario.cluster.get_directory(primary).join("tablespace");
    fs::create_dir(&location).unwrap();
    chown(
        &location,
        Some(scenario.get_table_file(primary).metadata().unwrap().uid()),
        None,
    )
    .unwrap();
    for statement in [
        "SET synchronous_commit = local",
        &format!("CREATE TABLESPACE other LOCATION '{}'", location.display()),
        "ALTER TABLE balance SET TABLESPACE other",
    ] {
        client.batch_execute(statement).await.unwrap();
    }
    scenario.table_path = query_text(&client, "SELECT pg_relation_filepath('balance')").await;
    assert!(run_base_backup(&scenario, primary));
    zero_first_page(scenario.get_table_file(primary));
    assert!(
        !run_base_backup(&scenario, primary),
        "a damaged file was copied"
    );
}

/// `pg_rewind` lists and reads its source's files with these functions.
#[tokio::test]
async fn source_of_a_rewind_supplies_no_damaged_file() {
    assert_refused_copy(async |scenario, primary| {
        let (directory, name) = scenario.table_path.rsplit_once('/').unwrap();
        let query = format!(
            "SELECT pg_read_binary_file('{directory}/' || name, 0, 8192, true)
             FROM pg_ls_dir('{directory}', true, false) AS name WHERE name = '{name}'"
        );
        let client = scenario.cluster.connect_member(primary).await;
        client.batch_execute(&query).await.is_ok()
    })
    .await;
}

/// Starts the stopped member `index`, whose data needs `operation`, and checks the resulting maps.
async fn assert_maps_after(mut scenario: Scenario, index: usize, operation: &str) {
    let log_offset = scenario.cluster.read_log(index).len();
    scenario.cluster.start_member(index);
    scenario.assert_amount_on_all_members("1").await;
    let log = scenario.cluster.read_log(index).split_off(log_offset);
    assert!(log.contains(operation), "{log}");
    assert!(
        !log.contains("reading every page") && !log.contains("cannot rewind"),
        "{log}"
    );
    assert_no_damage(&scenario.cluster);
    assert_zeroed_page_is_found(scenario, index).await;
}

async fn assert_zeroed_page_is_found(mut scenario: Scenario, index: usize) {
    scenario.cluster.kill_member(index);
    zero_first_page(scenario.get_table_file(index));
    scenario.cluster.start_member(index);
    scenario.assert_amount_on_all_members("1").await;
    scenario.assert_damage_is_kept(index);
}

#[tokio::test]
async fn copied_pages_are_guarded_without_a_scan() {
    let (mut scenario, [_, standby, _]) = Scenario::start().await;
    scenario.cluster.kill_member(standby);
    fs::remove_dir_all(scenario.cluster.get_directory(standby)).unwrap();
    assert_maps_after(scenario, standby, "copying the data").await;
}

#[tokio::test]
async fn rewind_that_shortens_and_removes_files_keeps_the_maps_valid() {
    let (mut scenario, [former, first, second]) = Scenario::start().await;
    let client = scenario.cluster.connect_member(former).await;
    signal_agents(&scenario, Signal::STOP);
    for standby in [first, second] {
        scenario.cluster.isolate_standby(standby, former).await;
    }
    let statement = "SET synchronous_commit = local; CREATE TABLE unreplicated AS SELECT 1;
        INSERT INTO rows SELECT generate_series(-5000, -1); CHECKPOINT";
    client.batch_execute(statement).await.unwrap();
    scenario.cluster.kill_member(former);
    for standby in [first, second] {
        scenario.cluster.signal_member(standby, Signal::CONT);
    }
    scenario.writer.wait_for_writes().await;
    assert_maps_after(scenario, former, "rewinding the data").await;
}

/// An earlier release and an operator's single-user server both run without the guard.
#[tokio::test]
async fn maps_are_built_again_after_a_server_without_the_guard() {
    let (mut scenario, [primary, first, second]) = Scenario::start().await;
    stop_members(&mut scenario.cluster, &[first, second, primary]);
    let directory = scenario.cluster.get_directory(primary).join("data");
    let script_path = directory.with_file_name("script.sql");
    fs::write(&script_path, "VACUUM FULL pg_proc\n").unwrap();
    let mut command = create_command(&scenario, "postgres");
    command.args([
        "--single",
        "--wal_keep_size=64MB",
        "--max_connections=300",
        "--wal_log_hints=on",
        "-D",
    ]);
    command.arg(&directory).arg("postgres");
    command
        .uid(directory.metadata().unwrap().uid())
        .current_dir("/");
    let output = command
        .stdin(File::open(script_path).unwrap())
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    assert!(!directory.join("base/5/1255").exists(), "{output:?}");

    (0..MEMBER_COUNT).for_each(|index| scenario.cluster.start_member(index));
    scenario.assert_amount_on_all_members("1").await;
    assert_no_damage(&scenario.cluster);
    assert_zeroed_page_is_found(scenario, primary).await;
}

#[tokio::test]
async fn file_that_reuses_the_descriptor_of_a_wal_segment_is_no_damage() {
    let (scenario, [primary, ..]) = Scenario::start().await;
    let client = scenario.cluster.connect_member(primary).await;
    let query = "SELECT pg_get_wal_record_info(checkpoint_lsn), pg_read_binary_file('pg_xact/0000', 0, 8192)
        FROM pg_control_checkpoint()";
    // The second query opens no catalog between its two files.
    for statement in ["CREATE EXTENSION pg_walinspect", query, query] {
        client.batch_execute(statement).await.unwrap();
    }
    assert_no_damage(&scenario.cluster);
}

/// Each statement writes, shortens, copies or removes files in its own way.
const STATEMENTS: [&str; 22] = [
    "CREATE TABLE churn AS SELECT id, ARRAY[id] AS list, point(id, id) FROM generate_series(1, 20000) AS id",
    "CREATE INDEX churn_id ON churn (id)",
    "CREATE INDEX CONCURRENTLY ON churn USING hash (id)",
    "CREATE INDEX ON churn USING gin (list); CREATE INDEX ON churn USING brin (id)",
    "CREATE INDEX ON churn USING gist (point); CREATE INDEX ON churn USING spgist (point)",
    "CREATE UNLOGGED TABLE scratch (id serial PRIMARY KEY, point point); CREATE INDEX ON scratch USING gist (point)",
    "INSERT INTO scratch (point) SELECT point FROM churn",
    "CREATE TABLE bulk (id int); COPY bulk FROM PROGRAM 'seq 100000'",
    "CREATE DATABASE copied STRATEGY file_copy",
    "BEGIN; SELECT FROM churn FOR KEY SHARE; SAVEPOINT locked; UPDATE churn SET list = NULL WHERE id < 3000; COMMIT",
    "VACUUM FREEZE",
    "DELETE FROM churn WHERE id > 500; DELETE FROM bulk WHERE id > 500",
    "VACUUM",
    "COPY bulk FROM PROGRAM 'seq 100000'",
    "CLUSTER churn USING churn_id",
    "ALTER TABLE scratch SET LOGGED",
    "ALTER TABLE bulk SET UNLOGGED",
    "BEGIN; TRUNCATE churn; INSERT INTO churn VALUES (1); CHECKPOINT; TRUNCATE churn; ROLLBACK",
    "REINDEX TABLE CONCURRENTLY churn",
    "DROP DATABASE copied",
    "TRUNCATE churn, bulk",
    "DROP TABLE churn, bulk, scratch",
];

#[tokio::test]
async fn statements_between_crashes_are_no_damage() {
    let (mut scenario, _) = Scenario::start().await;
    for statements in STATEMENTS.chunks(8) {
        let [primary, ..] = scenario.cluster.wait_until_healthy().await;
        let client = scenario.cluster.connect_member(primary).await;
        for (index, statement) in statements.iter().enumerate() {
            client.batch_execute(statement).await.unwrap();
            if index == 2 {
                scenario.run_checkpoints().await;
            }
        }
        scenario.cluster.kill_all_members();
        (0..MEMBER_COUNT).for_each(|index| scenario.cluster.start_member(index));
        scenario.assert_amount_on_all_members("1").await;
        // A base backup reads every page through the guard.
        assert!((0..MEMBER_COUNT).all(|index| run_base_backup(&scenario, index)));
    }
    assert_no_damage(&scenario.cluster);
}

/// Deletes the rows of `balance` on all members, and returns its file on the member `index` from before.
async fn truncate_balance(scenario: &Scenario, primary: usize, index: usize) -> Vec<u8> {
    let old_contents = fs::read(scenario.get_table_file(index)).unwrap();
    let client = scenario.cluster.connect_member(primary).await;
    client.batch_execute("DELETE FROM balance").await.unwrap();
    let is_truncated = async || {
        client.batch_execute("VACUUM balance").await.unwrap();
        (0..MEMBER_COUNT).all(|index| scenario.get_table_file(index).metadata().unwrap().len() == 0)
    };
    POLLER.wait_until("the truncation", is_truncated).await;
    client.batch_execute("CHECKPOINT").await.unwrap();
    scenario.assert_amount_on_all_members("0").await;
    scenario.run_checkpoints().await;
    old_contents
}

#[tokio::test]
async fn stopped_standby_whose_truncation_is_reverted_is_rebuilt() {
    let (mut scenario, [primary, standby, _]) = Scenario::start().await;
    let old_contents = truncate_balance(&scenario, primary, standby).await;
    stop_members(&mut scenario.cluster, &[standby]);
    overwrite_file(&scenario.get_table_file(standby), &old_contents);
    scenario.cluster.start_member(standby);
    scenario.assert_amount_on_all_members("0").await;
    scenario.assert_damage_is_kept(standby);
}

#[tokio::test]
async fn primary_returns_no_row_of_a_truncation_that_was_just_reverted() {
    let (scenario, [primary, ..]) = Scenario::start().await;
    let old_contents = truncate_balance(&scenario, primary, primary).await;
    let client = scenario.cluster.connect_member(primary).await;
    signal_agents(&scenario, Signal::STOP);
    overwrite_file(&scenario.get_table_file(primary), &old_contents);
    let result = client.batch_execute("TABLE balance").await;
    signal_agents(&scenario, Signal::CONT);
    assert!(result.is_err(), "the removed page was used");
    wait_for_damage(&scenario, primary, 0).await;
    scenario.assert_amount_on_all_members("0").await;
}

#[tokio::test]
async fn lost_file_of_an_empty_table_is_created_again() {
    let (mut scenario, [primary, stopped, running]) = Scenario::start_with_faults("").await;
    let client = scenario.cluster.connect_member(primary).await;
    // The table gets a new file.
    client.batch_execute("TRUNCATE balance").await.unwrap();
    scenario.table_path = query_text(&client, "SELECT pg_relation_filepath('balance')").await;
    client.batch_execute("CHECKPOINT").await.unwrap();
    scenario.assert_amount_on_all_members("0").await;
    scenario.run_checkpoints().await;
    stop_members(&mut scenario.cluster, &[stopped]);
    fs::remove_file(scenario.get_table_file(stopped)).unwrap();
    scenario.cluster.start_member(stopped);
    scenario.assert_amount_on_all_members("0").await;

    fs::remove_file(scenario.get_table_file(running)).unwrap();
    let has_file = async || scenario.get_table_file(running).exists();
    POLLER.wait_until("the new file", has_file).await;
    scenario.assert_amount_on_all_members("0").await;
}
