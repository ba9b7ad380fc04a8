//! `ledger_entries` returns what was staged, from any chunk and partition and from before the migration.

use std::collections::BTreeSet;

use clonesafe_database::Database;
use clonesafe_postgres::TemporaryServer;
use clonesafe_protocol::rpc::{CommitStatus, CommittedRequest, ScanRequestsRequest};
use clonesafe_transport::Role;
use futures::TryStreamExt;

use crate::harness::{Services, Sql, start_all, wait_until};
use crate::retention::add_ticks;

const RELEASED_MIGRATION_COUNT: u32 = 11;

async fn scan_requests(services: &Services, range: ScanRequestsRequest) -> Vec<CommittedRequest> {
    let mut client = services.connect_ledger(Role::Gateway, "gateway", 0);
    let pages = client.scan_requests(range).await.unwrap().into_inner();
    let requests = pages.map_ok(|page| page.requests).try_concat();
    requests.await.unwrap()
}

async fn apply_released_migrations(sql: &Sql) {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../database/migrations");
    let scripts = std::fs::read_dir(directory).unwrap().map(|file| {
        let file = file.unwrap();
        let name = file.file_name().into_string().unwrap();
        let version: u32 = name.split('_').next().unwrap().parse().unwrap();
        (version, std::fs::read_to_string(file.path()).unwrap())
    });
    let scripts =
        BTreeSet::from_iter(scripts.filter(|script| script.0 <= RELEASED_MIGRATION_COUNT));
    sql.execute_script(
        "CREATE SCHEMA clonesafe; CREATE TABLE clonesafe.migrations (version integer)",
    )
    .await;
    for (version, script) in scripts {
        let record = format!("INSERT INTO clonesafe.migrations VALUES ({version})");
        sql.execute_script(&(script + &record)).await;
    }
}

#[tokio::test]
async fn entries_of_any_size_read_back_from_each_partition() {
    let (_server, services, sql) = start_all().await;
    let mut host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    sql.execute_script("CREATE TABLE expected (request_id text, entry_index integer, entry jsonb)")
        .await;
    // A backup holds these locks for hours.
    let _reader = sql
        .hold_transaction("SELECT FROM clonesafe.ledger_entries WHERE entry = '0'")
        .await;
    let mut random = fastrand::Rng::with_seed(1);
    for partition_number in 0..3 {
        host.refresh_credential_key().await;
        let (mut items, mut rows) = (Vec::new(), Vec::new());
        for item_index in 0..100 {
            let request_id = format!("{partition_number}-{item_index}");
            let mut item = host.build_item(&worker, &request_id);
            let is_rejected = random.u8(..5) == 0;
            item.entries.clear();
            for entry_index in 0..random.choice([0, 1, 2, 2, 2, 40]).unwrap() {
                let max_length = if random.u8(..30) == 0 { 20_000 } else { 300 };
                let length = random.usize(..max_length);
                let text = String::from_iter((0..length).map(|_| random.alphanumeric()));
                let entry = format!(r#"{{"is_rejected": {is_rejected}, "text": "{text}"}}"#);
                rows.extend(
                    (!is_rejected).then(|| format!("('{request_id}', {entry_index}, '{entry}')")),
                );
                item.entries.push(entry);
            }
            if is_rejected && partition_number == 1 {
                item.entries.insert(0, "{".into());
            } else if is_rejected {
                item.deadline_unix_ms = 1;
            }
            items.push(item);
        }
        host.commit_batch(0, items).await.unwrap();
        sql.execute_script(&format!("INSERT INTO expected VALUES {}", rows.join(",")))
            .await;
        if partition_number == 0 {
            sql.execute_script("CALL clonesafe.rotate_ledger_partitions(100000)")
                .await;
        } else if partition_number == 1 {
            add_ticks(&sql, 30 * 24 * 3600).await;
        }
        let expected_count = (partition_number + 3).min(4);
        let has_rotated =
            async || sql.count_rows("clonesafe.ledger_partitions").await == expected_count;
        wait_until("a ledger node adds a partition", has_rotated).await;
        let partition = format!("clonesafe.ledger_chunks_{partition_number}");
        assert!(sql.count_rows(&partition).await > 1);
    }
    let differences =
        "clonesafe.ledger_entries AS actual FULL JOIN expected USING (request_id, entry_index)
        WHERE actual.entry IS DISTINCT FROM expected.entry OR expected.entry IS NULL";
    assert_eq!(sql.count_rows(differences).await, 0);
    assert_eq!(sql.count_entries().await, sql.count_rows("expected").await);
    let rejected_entries =
        "clonesafe.ledger_chunks, unnest(entries) AS entry WHERE entry -> 'is_rejected' = 'true'";
    assert_eq!(sql.count_rows(rejected_entries).await, 0);

    let is_complete =
        |request: &CommittedRequest| request.entries.len() == request.entry_count as usize;
    let scan_all = async || scan_requests(&services, ScanRequestsRequest::default()).await;
    assert!(scan_all().await.iter().all(is_complete));
    sql.execute_script("DELETE FROM clonesafe.ledger_chunks_2 WHERE ctid = '(0,1)'")
        .await;
    assert!(!scan_all().await.iter().all(is_complete));
}

#[tokio::test]
async fn invalid_first_entry_does_not_shift_the_entries_of_its_batch() {
    let (_server, services, sql) = start_all().await;
    let host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    let items = ["{", "1", "2"].map(|entry| {
        let mut item = host.build_item(&worker, entry);
        item.entries = vec![entry.into()];
        item
    });
    let results = host.commit_batch(0, items.into()).await.unwrap();
    assert_eq!(results[0].status(), CommitStatus::InvalidEntry);
    let right_entries = "clonesafe.ledger_entries WHERE entry::text = request_id";
    assert_eq!(sql.count_rows(right_entries).await, 2);
}

#[tokio::test]
async fn time_range_is_exact_although_the_clock_has_jumped() {
    let (server, services, sql) = start_all().await;
    let mut host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    for first in (0..3000).step_by(500) {
        host.refresh_credential_key().await;
        let items =
            (first..first + 500).map(|number| host.build_item(&worker, &number.to_string()));
        host.commit_batch(0, items.collect()).await.unwrap();
    }
    // Request N is committed at second N, and its entries are orphans. The clock jumps in both
    // directions between ticks.
    let script = "UPDATE clonesafe.ledger_commits
        SET committed_at = to_timestamp(request_id::integer), function_name = 'other';
        UPDATE clonesafe.requests SET committed_at = to_timestamp(request_id::integer),
        retention_tick = request_id::integer / 100 * 7 % 30";
    sql.execute_script(script).await;

    let database = Database::connect(server.get_url()).await.unwrap();
    for (start_s, end_s) in [
        (Some(250), Some(2750)),
        (None, Some(1)),
        (Some(2999), None),
        (Some(3000), None),
    ] {
        let range = ScanRequestsRequest {
            since_unix_ms: start_s.map(|seconds| seconds * 1000),
            until_unix_ms: end_s.map(|seconds| seconds * 1000),
        };
        let requests = scan_requests(&services, range).await;
        let numbers = requests.iter().map(|request| request.request_id.parse());
        let mut numbers: Vec<u64> = numbers.map(Result::unwrap).collect();
        numbers.sort_unstable();
        let expected = start_s.unwrap_or(0)..end_s.unwrap_or(3000);
        assert_eq!(numbers, Vec::from_iter(expected));
        let orphans = database.find_orphan_entries(range, 1).await.unwrap();
        assert_eq!(orphans.request_count, numbers.len() as u64);
    }
}

#[tokio::test]
async fn migration_keeps_rows_views_and_grants_and_blocks_no_commit_behind_a_reader() {
    let server = TemporaryServer::start().await.unwrap();
    let sql = Sql::open_connection(server.get_url()).await;
    apply_released_migrations(&sql).await;
    let script = "
        INSERT INTO clonesafe.hosts (host_id, expires_at) VALUES ('host', 'infinity');
        INSERT INTO clonesafe.slots VALUES ('host', 0, 1, 1, 1, 1);
        CREATE TABLE original AS SELECT pg_relation_filenode('clonesafe.ledger_entries') AS file_number;
        CREATE VIEW report WITH (security_barrier) AS SELECT * FROM clonesafe.ledger_entries;
        CREATE ROLE analyst;
        GRANT USAGE ON SCHEMA clonesafe TO analyst;
        GRANT SELECT ON clonesafe.ledger_entries TO analyst;
        CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM clonesafe.ledger_entries";
    sql.execute_script(script).await;
    let commit_as_released = async |request_id: u32| {
        let call = format!(
            "CALL clonesafe.commit_requests(NULL, '{{host}}', '{{0}}', '{{1}}', '{{{0}}}', '{{{0}}}',
                '{{f}}', '{{{request_id}}}', '{{1}}', '{{f}}', '{{1}}', '{{x}}', '{{x}}', '{{1}}',
                '{{0}}', '{{{request_id}}}')",
            i64::MAX
        );
        sql.execute_script(&call).await;
    };
    commit_as_released(1).await;

    let error = Database::connect(server.get_url()).await.err().unwrap();
    assert!(error.to_string().contains("view totals"), "{error}");
    sql.execute_script("DROP MATERIALIZED VIEW totals").await;

    let reader = sql.hold_transaction("SELECT FROM report").await;
    let (database, ()) = tokio::join!(Database::connect(server.get_url()), async {
        let sleepers = "pg_stat_activity WHERE wait_event = 'PgSleep'";
        wait_until("the migration waits", async || {
            sql.count_rows(sleepers).await > 0
        })
        .await;
        commit_as_released(2).await;
        drop(reader);
    });
    database.unwrap();
    commit_as_released(3).await;
    let script = "SELECT clonesafe.insert_ledger_entries(
        now(), 1, '{committed}', '{f}', '{4}', '{1}', '{1}', '{1}', '{0}', '{4}')";
    sql.execute_script(script).await;

    let same_file =
        "original WHERE file_number = pg_relation_filenode('clonesafe.unpartitioned_entries')";
    assert_eq!(sql.count_rows(same_file).await, 1);
    assert_eq!(
        sql.count_rows("report WHERE entry::text = request_id")
            .await,
        4
    );
    sql.execute_script("SET ROLE analyst").await;
    assert_eq!(sql.count_entries().await, 4);
}
