//! Damage to the files in `pgsql_tmp` and `pg_twophase`, which have no page maps.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use clonesafe_postgres::MEMBER_COUNT;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::auxiliary_files::assert_no_damage;
use crate::cluster::{Cluster, POLLER};
use crate::damaged_files::{query_text, stop_members};
use crate::writer::Writer;

const CREATE_PAYMENTS: &str = "CREATE TABLE payments AS
        SELECT id, id % 7 AS amount, repeat('x', 100) AS note FROM generate_series(1, 20000) AS id;
    ANALYZE payments; SET work_mem = 64";
const USE_PARALLEL_WORKERS: &str = "SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0;
    SET min_parallel_table_scan_size = 0; SET enable_mergejoin = off; SET enable_nestloop = off";

const DAMAGE_FUNCTIONS: [fn(PathBuf); 4] = [
    change_last_note,
    |path| fs::write(path, "").unwrap(),
    |path| fs::write(&path, vec![0; fs::read(&path).unwrap().len()]).unwrap(),
    // A sort reuses blocks, so a lost write leaves another block's rows.
    |path| {
        let contents = fs::read(&path).unwrap();
        let file = File::options().write(true).open(path).unwrap();
        file.write_all_at(&contents[..contents.len() / 2], 8192)
            .unwrap();
    },
];

fn change_last_note(path: PathBuf) {
    let mut contents = fs::read(&path).unwrap();
    if let Some(index) = contents.windows(8).rposition(|text| text == b"xxxxxxxx") {
        contents[index] = b'y';
    }
    fs::write(path, contents).unwrap();
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    Vec::from_iter(paths.flat_map(|path| match path.is_dir() {
        true => list_files(&path),
        false => vec![path],
    }))
}

struct Session {
    cluster: Cluster,
    primary_index: usize,
    client: Client,
}

impl Session {
    async fn start(fault_names: &'static str) -> Self {
        let cluster = Cluster::start(fault_names).await;
        let [primary_index, ..] = cluster.wait_until_healthy().await;
        let client = cluster.connect_member(primary_index).await;
        client.batch_execute(CREATE_PAYMENTS).await.unwrap();
        Self {
            cluster,
            primary_index,
            client,
        }
    }

    /// Copies the payments that `query` returns, and damages every temporary file after its first row.
    async fn assert_failed_copy(&self, query: &str, damage_file: fn(PathBuf)) {
        let observer = self.cluster.connect_member(self.primary_index).await;
        observer
            .batch_execute("SELECT pg_advisory_lock(1)")
            .await
            .unwrap();
        let statement = format!(
            "CREATE OR REPLACE FUNCTION wait_for_lock(text) RETURNS text STABLE PARALLEL SAFE LANGUAGE plpgsql
                AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN $1; END';
            CREATE TABLE copy AS SELECT id, amount, wait_for_lock(note) AS note FROM ({query}) AS source"
        );
        let damage_files = async {
            let query = "SELECT ((bool_or(wait_event = 'advisory')
                    AND bool_and(wait_event_type IN ('Lock', 'IPC') IS TRUE)) IS TRUE)::text
                FROM pg_stat_activity WHERE query LIKE '%wait_for_lock%' AND pid <> pg_backend_pid()";
            let is_waiting = async || query_text(&observer, query).await == "true";
            POLLER.wait_until("the first row", is_waiting).await;
            let directory = self.cluster.get_directory(self.primary_index);
            let paths = list_files(&directory.join("data/base/pgsql_tmp"));
            assert!(!paths.is_empty(), "no temporary file for {query}");
            paths.into_iter().for_each(damage_file);
            observer
                .batch_execute("SELECT pg_advisory_unlock(1)")
                .await
                .unwrap();
        };
        let (result, ()) = tokio::join!(self.client.batch_execute(&statement), damage_files);
        if result.is_ok() {
            let query = "SELECT count(*)::text FROM (TABLE payments EXCEPT TABLE copy) AS lost";
            assert_eq!(
                query_text(&observer, query).await,
                "0",
                "a copy without some rows was committed"
            );
        }
        let error = result.expect_err(query);
        assert_eq!(
            error.code(),
            Some(&SqlState::IO_ERROR),
            "{query}: {error:?}"
        );
    }
}

async fn copy_through_damaged_files(fault_names: &'static str) {
    let session = Session::start(fault_names).await;
    let statement = "CREATE FUNCTION list_payments() RETURNS SETOF payments LANGUAGE plpgsql
        AS 'BEGIN RETURN QUERY TABLE payments; END'";
    session.client.batch_execute(statement).await.unwrap();
    for damage_file in DAMAGE_FUNCTIONS {
        session
            .assert_failed_copy("SELECT * FROM list_payments()", damage_file)
            .await;
    }
    // With this much memory, the sort's only merge reads every block.
    session
        .client
        .batch_execute("SET work_mem = 1024")
        .await
        .unwrap();
    for damage_file in DAMAGE_FUNCTIONS.into_iter().skip(1) {
        session
            .assert_failed_copy("SELECT * FROM payments ORDER BY amount", damage_file)
            .await;
    }
    assert_no_damage(&session.cluster);
}

#[tokio::test]
async fn damaged_file_of_a_tuplestore_or_a_sort_fails_only_its_statement() {
    copy_through_damaged_files("").await;
}

#[tokio::test]
#[should_panic(expected = "a copy without some rows was committed")]
async fn rows_of_a_temporary_file_are_lost_without_the_guard() {
    copy_through_damaged_files("skip_page_guard").await;
}

#[tokio::test]
async fn damaged_or_missing_file_of_parallel_workers_fails_their_statement() {
    let session = Session::start("").await;
    session
        .client
        .batch_execute(USE_PARALLEL_WORKERS)
        .await
        .unwrap();
    let query = "SELECT id, first.amount, second.note FROM payments AS first JOIN payments AS second USING (id)";
    for damage_file in DAMAGE_FUNCTIONS {
        session.assert_failed_copy(query, damage_file).await;
    }
    session
        .assert_failed_copy(query, |path| fs::remove_file(path).unwrap())
        .await;
}

/// Each reads or writes its files in its own way: at unaligned offsets, backward, or from several processes.
const SPILLING_QUERIES: [&str; 6] = [
    "SELECT id, row_number() OVER (ORDER BY amount, id) FROM payments",
    "SELECT id, lead(id, 1500) OVER (ORDER BY id), lag(id, 1500) OVER (ORDER BY id), note FROM payments",
    "SELECT id, count(note) FROM payments GROUP BY id",
    "SELECT * FROM payments AS first JOIN payments AS second USING (id)",
    "WITH stored AS MATERIALIZED (TABLE payments) SELECT * FROM stored JOIN stored AS other USING (id)",
    "SELECT percentile_disc(0.9) WITHIN GROUP (ORDER BY id), percentile_disc(0.1) WITHIN GROUP (ORDER BY id) FROM payments",
];

#[tokio::test]
async fn intact_temporary_files_give_the_same_results_as_memory() {
    let Session {
        cluster,
        primary_index,
        client,
    } = Session::start("").await;
    let mut results = Vec::new();
    for settings in [
        "SET work_mem = '64MB'",
        "SET work_mem = 64; SET log_temp_files = 0",
        USE_PARALLEL_WORKERS,
    ] {
        client.batch_execute(settings).await.unwrap();
        let mut hashes = Vec::new();
        for query in SPILLING_QUERIES {
            let query =
                format!("SELECT sum(hashtext(source::text))::text FROM ({query}) AS source");
            hashes.push(query_text(&client, &query).await);
        }
        results.push(hashes);
    }
    assert!(
        results.iter().all(|hashes| *hashes == results[0]),
        "{results:?}"
    );
    let statement = "SET maintenance_work_mem = '128MB'; CREATE INDEX notes ON payments (note, id);
        CREATE EXTENSION amcheck; SELECT bt_index_check('notes', true);
        DECLARE sorted SCROLL CURSOR FOR SELECT * FROM payments ORDER BY amount;
        MOVE ALL sorted; MOVE BACKWARD ALL sorted";
    client.batch_execute(statement).await.unwrap();
    let log = cluster.read_log(primary_index);
    assert!(
        log.contains(".fileset/") && !log.contains("page guard:"),
        "{log}"
    );
}

/// PostgreSQL forgets a prepared transaction whose file in `pg_twophase` is missing at a start.
#[tokio::test]
async fn prepared_transactions_cannot_be_enabled() {
    let mut cluster = Cluster::start("").await;
    raise_prepared_transaction_limit(&mut cluster).await;
    let [primary, ..] = cluster.wait_until_healthy().await;
    let client = cluster.connect_member(primary).await;
    let error = client
        .batch_execute("BEGIN; PREPARE TRANSACTION 'payment'")
        .await
        .unwrap_err();
    assert_eq!(
        error.as_db_error().unwrap().message(),
        "prepared transactions are disabled"
    );
}

async fn raise_prepared_transaction_limit(cluster: &mut Cluster) {
    let [primary, first, second] = cluster.wait_until_healthy().await;
    for index in 0..MEMBER_COUNT {
        let client = cluster.connect_member(index).await;
        client
            .batch_execute("ALTER SYSTEM SET max_prepared_transactions = 5")
            .await
            .unwrap();
    }
    stop_members(cluster, &[first, second, primary]);
    (0..MEMBER_COUNT).for_each(|index| cluster.start_member(index));
}

/// A standby exits unless it has its primary's limit.
#[tokio::test]
async fn upgraded_standby_follows_a_primary_with_prepared_transactions() {
    let mut cluster = Cluster::start_released().await;
    raise_prepared_transaction_limit(&mut cluster).await;
    let [_, standby, _] = cluster.wait_until_healthy().await;
    let writer = Writer::start(&cluster).await;
    cluster.kill_member(standby);
    cluster.is_released[standby] = false;
    cluster.start_member(standby);
    writer.assert_recovery(&cluster).await;
    let client = cluster.connect_member(standby).await;
    assert_eq!(
        query_text(&client, "SHOW max_prepared_transactions").await,
        "5"
    );
}

#[tokio::test]
async fn member_refuses_a_file_size_limit_that_its_tables_would_exceed() {
    let mut cluster = Cluster::start("").await;
    cluster.kill_member(2);
    let directory = cluster.get_directory(2);
    let mut command = Command::new("prlimit");
    command.args(["--fsize=1099511627776", env!("CARGO_BIN_EXE_test-member")]);
    command
        .arg("--config")
        .arg(directory.with_file_name("config.json"));
    command
        .args(["--member-index", "2", "--data-dir"])
        .arg(directory);
    let output = command.output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && message.contains("RLIMIT_FSIZE is 1099511627776 bytes"),
        "{output:?}"
    );
}
