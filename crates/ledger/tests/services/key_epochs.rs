//! A request ID or unique value commits once, whichever epoch holds it and whatever a node's filter has.

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::ops::Range;

use clonesafe_database::Database;
use clonesafe_postgres::TemporaryServer;
use clonesafe_protocol::rpc::{CommitItem, CommitStatus, LookupRequest};
use clonesafe_transport::Role;
use futures::future::join_all;
use tokio_postgres::NoTls;

use crate::harness::{Host, Services, Sql, Worker, start_all, wait_until};
use crate::retention::{add_ticks, wait_for_expiry_pass};
use crate::unique_values::build_item;

const ROTATION_SQL: &str = "CALL clonesafe.rotate_key_epoch()";
/// While a session holds this lock, only that session can rotate, seal or expire an epoch.
const MAINTENANCE_LOCK_SQL: &str = "SELECT pg_advisory_lock(hashtext('clonesafe.retention'), 0)";
const WEEK_S: i32 = 7 * 24 * 3600;

struct Scenario {
    server: TemporaryServer,
    services: Services,
    sql: Sql,
    host: Host,
    worker: Worker,
    /// The ledger node that gets the calls.
    ledger_index: usize,
}

impl Scenario {
    async fn start_services() -> Self {
        let (server, services, sql) = start_all().await;
        let host = services.start_host("host").await;
        Self {
            worker: host.start_worker(0, 1).await,
            server,
            services,
            sql,
            host,
            ledger_index: 0,
        }
    }

    /// Directs the calls to a new node, whose filter therefore covers every sealed epoch.
    async fn replace_ledger(&mut self) {
        self.ledger_index = self.services.add_ledger(self.server.get_url()).await;
        self.host = self.services.start_host("host").await;
        self.worker = self.host.start_worker(0, 1).await;
    }

    async fn wait_until_sealed(&self) {
        let source = "clonesafe.key_epochs WHERE page_count IS NULL";
        let is_sealed = async || self.sql.count_rows(source).await == 1;
        wait_until("every closed epoch is sealed", is_sealed).await;
    }

    fn build_item(&self, request_number: u32, values: [u32; 2]) -> CommitItem {
        let request_id = format!("request-{request_number}");
        build_item(&self.host, &self.worker, &request_id, values)
    }

    /// Sends one item for each number, with the request number and values that `select_keys` returns.
    async fn assert_statuses(
        &mut self,
        numbers: Range<u32>,
        select_keys: fn(u32) -> (u32, [u32; 2]),
        expected: CommitStatus,
    ) {
        for chunk in Vec::from_iter(numbers.map(select_keys)).chunks(200) {
            self.host.refresh_credential_key().await;
            let items = chunk.iter().map(|keys| self.build_item(keys.0, keys.1));
            let results = self.host.commit_batch(self.ledger_index, items.collect());
            for result in results.await.unwrap() {
                let is_repeat = result.status() == CommitStatus::Committed;
                assert!(
                    !is_repeat || result.status() == expected,
                    "key committed twice"
                );
                assert_eq!(result.status(), expected);
            }
        }
    }

    async fn commit_keys(&mut self, numbers: Range<u32>) {
        let select_keys = |number| (number, [number; 2]);
        (self.assert_statuses(numbers, select_keys, CommitStatus::Committed)).await;
    }

    async fn assert_keys_are_stored(&mut self, numbers: Range<u32>) {
        let repeat_request = |number: u32| (number, [!number; 2]);
        (self.assert_statuses(numbers.clone(), repeat_request, CommitStatus::Duplicate)).await;
        let repeat_value = |number: u32| (!number, [!number, number]);
        (self.assert_statuses(numbers.clone(), repeat_value, CommitStatus::RepeatedValue)).await;

        let numbers = [numbers.start, !numbers.start, numbers.end - 1];
        let keys = numbers.map(|number| self.build_item(number, [0; 2]).key.unwrap());
        let mut client =
            (self.services).connect_ledger(Role::Gateway, "gateway", self.ledger_index);
        let response = client.lookup(LookupRequest {
            keys: keys.into(),
            ..LookupRequest::default()
        });
        let results = response.await.unwrap().into_inner().results;
        let are_stored = results
            .iter()
            .map(|result| result.stored_response.is_some());
        assert_eq!(Vec::from_iter(are_stored), [true, false, true]);
    }
}

#[tokio::test]
async fn keys_of_an_unsealed_epoch_are_found() {
    let mut scenario = Scenario::start_services().await;
    scenario.sql.execute_script(MAINTENANCE_LOCK_SQL).await;
    for numbers in [0..10, 10..20] {
        scenario.commit_keys(numbers).await;
        scenario.sql.execute_script(ROTATION_SQL).await;
    }
    scenario.commit_keys(20..30).await;
    scenario.assert_keys_are_stored(0..30).await;
}

#[tokio::test]
async fn keys_of_sealed_epochs_are_found_through_the_filter() {
    let mut scenario = Scenario::start_services().await;
    scenario.sql.execute_script(MAINTENANCE_LOCK_SQL).await;
    // With 6 keys in a page, pages end before, at and after the last request and the last value.
    for numbers in [0..1, 1..1, 1..3, 3..9, 9..16, 16..50] {
        scenario.commit_keys(numbers).await;
        scenario.sql.execute_script(ROTATION_SQL).await;
    }
    let unsealed_epochs = "clonesafe.key_epochs WHERE page_count IS NULL";
    while scenario.sql.count_rows(unsealed_epochs).await > 1 {
        let script = "CALL clonesafe.seal_key_epoch(6)";
        scenario.sql.execute_script(script).await;
    }
    let query = "SELECT sum(length(short_hashes)) / 6 FROM clonesafe.filter_pages";
    assert_eq!(scenario.sql.query_number(query).await, 3 * 50);
    scenario.replace_ledger().await;
    scenario.assert_keys_are_stored(0..50).await;
    scenario.commit_keys(50..60).await;
}

#[tokio::test]
async fn rotation_waits_for_a_commit_that_has_read_the_open_epoch() {
    let scenario = Scenario::start_services().await;
    let (sql, host) = (&scenario.sql, &scenario.host);
    let blocker = sql.hold_request_id("request-1").await;
    let first = host.spawn_commit(0, &scenario.build_item(1, [1, 1]));
    let is_waiting = async || sql.count_lock_waiters().await == 1;
    wait_until("the first commit waits", is_waiting).await;

    let session = Sql::open_connection(scenario.server.get_url()).await;
    let rotation = tokio::spawn(async move { session.execute_script(ROTATION_SQL).await });
    let count_epoch_waiters = async || {
        let source = "pg_locks WHERE relation = 'clonesafe.key_epochs'::regclass AND NOT granted";
        sql.count_rows(source).await
    };
    wait_until("the rotation ends or waits", async || {
        rotation.is_finished() || count_epoch_waiters().await == 1
    })
    .await;
    let second = host.spawn_commit(1, &scenario.build_item(1, [2, 2]));
    wait_until("the second commit ends or waits", async || {
        second.is_finished() || count_epoch_waiters().await == 2
    })
    .await;
    drop(blocker);
    let statuses = [first.await.unwrap(), second.await.unwrap()];
    let expected = [CommitStatus::Committed, CommitStatus::Duplicate];
    assert_eq!(statuses, expected, "key committed twice");
}

#[tokio::test]
async fn damaged_filter_pages_are_written_again() {
    let mut scenario = Scenario::start_services().await;
    for numbers in [0..10, 10..20] {
        scenario.commit_keys(numbers).await;
        scenario.sql.execute_script(ROTATION_SQL).await;
    }
    for damage in [
        "UPDATE clonesafe.filter_pages SET short_hashes = set_bit(short_hashes, 0, 1 - get_bit(short_hashes, 0))",
        "UPDATE clonesafe.filter_pages SET (checksum, short_hashes) = (
            SELECT checksum, short_hashes FROM clonesafe.filter_pages WHERE epoch = 1000001)",
        "DELETE FROM clonesafe.filter_pages",
        "UPDATE clonesafe.key_epochs SET page_count = 0",
    ] {
        scenario.wait_until_sealed().await;
        let query = "SELECT sum(hashtext(short_hashes::text)::bigint * page_count)::bigint
            FROM clonesafe.filter_pages JOIN clonesafe.key_epochs USING (epoch)";
        let expected_digest = scenario.sql.query_number(query).await;
        let script = format!("{damage} WHERE epoch = 1000000");
        scenario.sql.execute_script(&script).await;
        scenario.replace_ledger().await;
        scenario.assert_keys_are_stored(0..20).await;
        scenario.wait_until_sealed().await;
        assert_eq!(scenario.sql.query_number(query).await, expected_digest);
    }
}

/// The call has left the node before the database changes, so no refresh can correct its filter.
#[tokio::test]
async fn filter_of_another_history_is_ignored() {
    let mut scenario = Scenario::start_services().await;
    // The first change gives a covered epoch other keys, and the second undoes the expiry of an epoch.
    let changes = [
        "UPDATE clonesafe.key_epochs SET content_id = gen_random_uuid() WHERE epoch = 1000001 RETURNING epoch",
        "INSERT INTO clonesafe.key_epochs VALUES (1000000, 0, 1e9, 0, gen_random_uuid()) RETURNING epoch",
    ];
    let script = format!(
        "{ROTATION_SQL}; {ROTATION_SQL}; DELETE FROM clonesafe.key_epochs WHERE epoch = 1000000"
    );
    scenario.sql.execute_script(&script).await;
    for (number, change) in (0..).zip(changes) {
        // The first node finds the pages that an earlier change has invalidated.
        for _ in 0..2 {
            scenario.wait_until_sealed().await;
            scenario.replace_ledger().await;
        }
        scenario.commit_keys(number..number + 1).await;
        let sql = &scenario.sql;
        let blocker = sql.hold_transaction("SELECT FROM clonesafe.slots FOR UPDATE");
        let blocker = blocker.await;
        let item = scenario.build_item(number, [!number; 2]);
        let commit = scenario.host.spawn_commit(scenario.ledger_index, &item);
        wait_until("the commit waits", async || {
            sql.count_lock_waiters().await > 0
        })
        .await;
        sql.execute_script(&format!(
            "WITH changed AS ({change}) UPDATE clonesafe.epoch_requests SET epoch = (TABLE changed)
            WHERE request_id = 'request-{number}'"
        ))
        .await;
        drop(blocker);
        let status = commit.await.unwrap();
        assert_eq!(status, CommitStatus::Duplicate, "key committed twice");
    }
}

#[tokio::test]
async fn expiry_drops_partitions_once_a_long_reader_has_finished() {
    let mut scenario = Scenario::start_services().await;
    scenario.commit_keys(0..10).await;
    add_ticks(&scenario.sql, WEEK_S / 2).await;
    wait_for_expiry_pass(&scenario.sql).await;
    add_ticks(&scenario.sql, 1000).await;
    scenario.commit_keys(10..20).await;

    let reader = scenario
        .sql
        .hold_transaction("TABLE clonesafe.requests")
        .await;
    add_ticks(&scenario.sql, WEEK_S - 500).await;
    let first_partitions =
        "pg_class WHERE relname ~ '^(epoch_requests|epoch_values|filter_pages)_1$'";
    wait_until("the other partitions are dropped", async || {
        let queued_locks =
            "pg_locks WHERE NOT granted AND relation = 'clonesafe.epoch_requests'::regclass";
        assert_eq!(scenario.sql.count_rows(queued_locks).await, 0);
        scenario.sql.count_rows(first_partitions).await == 1
    })
    .await;
    scenario.assert_keys_are_stored(10..20).await;
    scenario.commit_keys(0..10).await;

    drop(reader);
    let are_dropped = async || scenario.sql.count_rows(first_partitions).await == 0;
    wait_until("the last partition is dropped", are_dropped).await;
    scenario.assert_keys_are_stored(0..20).await;
    assert_eq!(scenario.sql.count_entries().await, 2 * 30);
}

#[tokio::test]
async fn concurrent_batches_commit_each_key_once_during_rotations() {
    let mut scenario = Scenario::start_services().await;
    let mut random = fastrand::Rng::with_seed(1);
    let mut committed_keys = HashSet::new();
    for round in 1..=40 {
        scenario.host.refresh_credential_key().await;
        // Half of the numbers are this round's, and the others any round's.
        let mut draw_number = || {
            let start = (round - 1) * 500 * random.u32(..2);
            random.u32(start..round * 500)
        };
        let batches = [0; 4].map(|_| [0; 40].map(|_| [0; 3].map(|_| draw_number())));
        let commits = batches.iter().enumerate().map(|(index, batch)| {
            let items = batch.map(|[request, id, nonce]| scenario.build_item(request, [id, nonce]));
            scenario.host.commit_batch(index % 2, items.into())
        });
        let script = format!(
            "SELECT pg_sleep(random() / 50); CALL clonesafe.rotate_key_epoch({})",
            round % 10 == 0
        );
        let (results, ()) = tokio::join!(join_all(commits), scenario.sql.execute_script(&script));
        let results = results.into_iter().flat_map(Result::unwrap);
        for (numbers, result) in batches.into_iter().flatten().zip(results) {
            if result.status() == CommitStatus::Committed {
                let mut keys = numbers.into_iter().enumerate();
                assert!(
                    keys.all(|key| committed_keys.insert(key)),
                    "key committed twice"
                );
            }
        }
        if round % 8 == 0 {
            scenario.wait_until_sealed().await;
        }
    }
    let sql = &scenario.sql;
    let request_count = sql.count_rows("clonesafe.requests").await;
    assert!(request_count > 2000, "only {request_count} commits");
    assert_eq!(usize::try_from(3 * request_count), Ok(committed_keys.len()));
    assert_eq!(
        sql.count_rows("clonesafe.unique_values").await,
        2 * request_count
    );
    assert_eq!(sql.count_entries().await, 2 * request_count);
    assert_eq!(
        sql.count_rows("pg_stat_database WHERE deadlocks > 0").await,
        0
    );
}

#[tokio::test]
async fn query_for_one_request_reads_no_other() {
    let mut scenario = Scenario::start_services().await;
    for start in [0, 2000, 4000] {
        scenario.commit_keys(start..start + 2000).await;
        let script = format!("CALL clonesafe.rotate_key_epoch({start} > 0)");
        scenario.sql.execute_script(&script).await;
    }
    let sql = &scenario.sql;
    sql.execute_script(
        "CREATE FUNCTION count_blocks(query text) RETURNS bigint LANGUAGE plpgsql AS $$
        DECLARE plan jsonb; BEGIN
            EXECUTE 'EXPLAIN (ANALYZE, BUFFERS, FORMAT JSON) ' || query INTO plan;
            RETURN plan[0]['Plan']['Shared Hit Blocks']::bigint + plan[0]['Plan']['Shared Read Blocks']::bigint;
        END $$; ANALYZE",
    )
    .await;
    for query in [
        "SELECT entry_index, entry
        FROM clonesafe.requests JOIN clonesafe.ledger_entries USING (function_name, request_id, committed_at)
        WHERE function_name = 'tokenize' AND request_id = 'request-17'",
        "SELECT committed_at FROM clonesafe.requests ORDER BY retention_tick DESC, committed_at DESC LIMIT 1",
    ] {
        let block_count = sql.query_number(&format!("SELECT count_blocks($${query}$$)")).await;
        assert!(block_count < 35, "{block_count} blocks for {query}");
    }
}

#[tokio::test]
async fn entries_continue_in_a_child_table_unless_they_are_published() {
    let mut scenario = Scenario::start_services().await;
    let scripts = [
        (
            "CREATE PUBLICATION entries FOR TABLE clonesafe.ledger_entries",
            20,
        ),
        ("DROP PUBLICATION entries", 10),
        ("", 10),
    ];
    scenario.commit_keys(0..5).await;
    for (start, (script, expected_count)) in (5..).step_by(5).zip(scripts) {
        wait_for_expiry_pass(&scenario.sql).await;
        let script = format!("{script}; CALL clonesafe.rotate_entry_table(1)");
        scenario.sql.execute_script(&script).await;
        scenario.commit_keys(start..start + 5).await;
        let open_count = scenario.sql.count_rows("clonesafe.open_entries").await;
        assert_eq!(open_count, expected_count);
    }
    let source = "clonesafe.requests JOIN clonesafe.ledger_entries USING (function_name, request_id, committed_at)";
    assert_eq!(scenario.sql.count_rows(source).await, 2 * 20);
    let indexes = "pg_indexes WHERE tablename ^@ 'ledger_entries'";
    assert_eq!(scenario.sql.count_rows(indexes).await, 3 * 2);
}

#[tokio::test]
async fn released_commit_that_spans_the_migration_gets_a_transient_error() {
    let server = TemporaryServer::start().await.unwrap();
    let sql = Sql::open_connection(server.get_url()).await;
    let mut scripts = BTreeMap::new();
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../database/migrations");
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        let version: u32 = name.split_once('_').unwrap().0.parse().unwrap();
        scripts.insert(version, fs::read_to_string(entry.path()).unwrap());
    }
    let released_scripts: String = scripts.into_values().take(24).collect();
    sql.execute_script(&format!(
        "CREATE SCHEMA clonesafe;
        CREATE TABLE clonesafe.migrations AS SELECT generate_series(1, 24) AS version, now() AS applied_at;
        {released_scripts};
        INSERT INTO clonesafe.hosts (host_id, expires_at) VALUES ('h', 'infinity');
        INSERT INTO clonesafe.slots VALUES ('h', 1, 1, 1, 1, 1);
        DO $$ BEGIN EXECUTE replace(pg_get_functiondef('clonesafe.parse_entries'::regproc),
            'errors :=', 'PERFORM pg_advisory_xact_lock(1); errors :='); END $$;
        SELECT pg_advisory_lock(1)"
    ))
    .await;

    let (client, connection) = tokio_postgres::connect(server.get_url(), NoTls)
        .await
        .unwrap();
    tokio::spawn(connection);
    let commit = "CALL clonesafe.commit_requests_v2('{1,1}', '{h}', '{1}', '{1}', '{9000000000000}',
        '{9000000000000}', '{f}', '{r}', '{1}', '{t}', '{0}', '{a}', '{a}', '{}', '{}', '{}', '{1}', '{a}', '{}', '{}')";
    let migrate = async {
        wait_until("the commit waits", async || {
            sql.count_lock_waiters().await == 1
        })
        .await;
        Database::connect(server.get_url()).await.unwrap();
        sql.execute_script("SELECT pg_advisory_unlock(1)").await;
    };
    let (result, ()) = tokio::join!(client.batch_execute(commit), migrate);
    assert_eq!(result.unwrap_err().code().unwrap().code(), "40001");
    client.batch_execute(commit).await.unwrap();
    assert_eq!(sql.count_rows("clonesafe.requests").await, 1);
}
