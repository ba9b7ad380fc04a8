//! Request IDs expire after the retention period and never before it.

use std::time::Instant;

use clonesafe_database::Database;
use clonesafe_protocol::rpc::{CommitItem, CommitStatus, FunctionConfig, ScanRequestsRequest};
use clonesafe_transport::Role;

use crate::harness::{LONG_TTL, Members, Services, Sql, publish_version, start_all, wait_until};

const DAY_S: i32 = 24 * 3600;

/// With `shifted` before `pg_catalog` in `search_path`, these replace the server's clock for all
/// SQL. A configuration reload changes the offset in open sessions too.
const SHIFTED_CLOCK: &str = "
    CREATE SCHEMA shifted;
    CREATE FUNCTION shifted.clock_timestamp() RETURNS timestamptz
    RETURN pg_catalog.clock_timestamp() + current_setting('shifted.clock_offset')::interval;
    CREATE FUNCTION shifted.now() RETURNS timestamptz RETURN shifted.clock_timestamp()";

async fn set_clock_offset(sql: &Sql, day_count: i32) {
    let offset = format!("'{day_count} days'");
    sql.execute_script(&format!("ALTER SYSTEM SET shifted.clock_offset = {offset}"))
        .await;
    sql.execute_script("SELECT pg_reload_conf()").await;
    let condition = format!("now() WHERE now - pg_catalog.now() - {offset} BETWEEN '0' AND '1h'");
    let is_shifted = async || sql.count_rows(&condition).await == 1;
    wait_until("the clock has jumped", is_shifted).await;
}

/// Stands in for the passing of `seconds`.
pub async fn add_ticks(sql: &Sql, seconds: i32) {
    sql.execute_script(&format!(
        "SELECT pg_advisory_xact_lock(hashtext('clonesafe.retention_clock'), 0);
        SELECT setval('clonesafe.retention_clock', clonesafe.get_retention_tick() + {seconds})"
    ))
    .await;
}

/// Returns once a node has added a tick, had a second to delete, and added the next.
pub async fn wait_for_expiry_pass(sql: &Sql) {
    let expected_tick = sql.get_retention_tick().await + 2;
    let has_ticked = async || sql.get_retention_tick().await >= expected_tick;
    wait_until("the retention clock advances", has_ticked).await;
}

pub async fn count_replays(services: &Services, items: &[CommitItem]) -> usize {
    let results = services.look_up(items).await.unwrap();
    let is_replayed = |(result, item): &(_, &CommitItem)| item.response == *result;
    let responses = results.into_iter().map(|result| result.stored_response);
    responses.zip(items).filter(is_replayed).count()
}

#[tokio::test]
async fn clock_jumps_and_a_failover_expire_nothing_early() {
    let settings = "search_path = 'shifted, pg_catalog'\nshifted.clock_offset = '0'";
    let (mut members, sql) = Members::start_servers(settings).await;
    sql.execute_script(SHIFTED_CLOCK).await;
    let services = Services::start_nodes(&members.get_url(), LONG_TTL).await;
    let mut items = Vec::new();
    for day_count in [0, -30] {
        set_clock_offset(&sql, day_count).await;
        let host = services.start_host(&format!("host{day_count}")).await;
        let item = host.build_item(&host.start_worker(0, 1).await, &day_count.to_string());
        assert_eq!(host.commit_item(&item).await, CommitStatus::Committed);
        items.push(item);
    }
    let assert_all_replay = async |sql: &Sql| {
        // A key expires only in a pass after the one that has closed its epoch, in a later tick.
        for _ in 0..3 {
            wait_for_expiry_pass(sql).await;
            // One node can add both ticks while the other's pass is still running.
            let lock = "SELECT pg_advisory_xact_lock(hashtext('clonesafe.retention'), 0)";
            sql.execute_script(lock).await;
        }
        let replay_count = count_replays(&services, &items).await;
        assert_eq!(replay_count, items.len(), "request ID expired early");
    };
    set_clock_offset(&sql, 30).await;
    assert_all_replay(&sql).await;

    set_clock_offset(&Sql::open_connection(members.standby.get_url()).await, 3650).await;
    members.primary.kill_server();
    let sql = members.promote_standby().await;
    assert_all_replay(&sql).await;

    // A clock that is far behind does not prevent expiry either.
    set_clock_offset(&sql, -3650).await;
    add_ticks(&sql, 7 * DAY_S + 10).await;
    let has_expired = async || count_replays(&services, &items).await == 0;
    wait_until("the request IDs expire", has_expired).await;
}

#[tokio::test]
async fn several_ledger_nodes_add_one_tick_a_second_at_most() {
    let (server, mut services, sql) = start_all().await;
    for _ in 0..2 {
        services.add_ledger(server.get_url()).await;
    }
    let start_time = Instant::now();
    let expected_tick = sql.get_retention_tick().await + 4;
    let has_ticked = async || sql.get_retention_tick().await >= expected_tick;
    wait_until("the retention clock advances", has_ticked).await;
    assert!(
        start_time.elapsed().as_secs() >= 3,
        "retention clock ran fast"
    );
}

#[tokio::test]
async fn expiry_removes_only_old_request_ids_and_keeps_the_audit_right() {
    let (server, services, sql) = start_all().await;
    let mut host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    let mut commit_new_items = async |prefix: &str, item_count: usize| {
        host.refresh_credential_key().await;
        let build_item = |index| host.build_item(&worker, &format!("{prefix}-{index}"));
        let mut items = Vec::from_iter((0..item_count).map(build_item));
        // Too large for the lookup procedure's result.
        items[1].response.as_mut().unwrap().body = vec![b'x'; 1 << 20].into();
        let results = host.commit_batch(0, items.clone()).await.unwrap();
        let is_committed = |status| status == CommitStatus::Committed;
        assert!(
            results
                .iter()
                .map(|result| result.status())
                .all(is_committed)
        );
        items
    };
    let old_items = commit_new_items("old", 600).await;
    add_ticks(&sql, 300).await;
    let recent_items = commit_new_items("recent", 3).await;
    add_ticks(&sql, 7 * DAY_S - 280).await;
    let has_expired = async || count_replays(&services, &old_items).await == 0;
    wait_until("the old request IDs expire", has_expired).await;
    wait_for_expiry_pass(&sql).await;
    assert_eq!(count_replays(&services, &recent_items).await, 3);
    assert_eq!(sql.count_entries().await, 2 * 603);

    // An expired ID is new again, once.
    commit_new_items("old", 2).await;
    let duplicate = host.build_item(&worker, "old-0");
    assert_eq!(host.commit_item(&duplicate).await, CommitStatus::Duplicate);
    sql.execute_script("VACUUM clonesafe.ledger_entries").await;
    let entries = "clonesafe.ledger_entries WHERE request_id = 'old-0'";
    sql.execute_script("SET enable_seqscan = off").await;
    assert_eq!(sql.count_rows(entries).await, 4);

    let mut client = services.connect_ledger(Role::Gateway, "gateway", 0);
    let response = client.scan_requests(ScanRequestsRequest::default()).await;
    let mut pages = response.unwrap().into_inner();
    let mut entry_counts = Vec::new();
    while let Some(page) = pages.message().await.unwrap() {
        entry_counts.extend(page.requests.iter().map(|request| request.entries.len()));
    }
    assert_eq!(entry_counts, [2; 5]);
    let database = Database::connect(server.get_url()).await.unwrap();
    let count_orphans = async || {
        database
            .find_orphan_entries(Default::default(), 1)
            .await
            .unwrap()
            .request_count
    };
    assert_eq!(count_orphans().await, 0);
    sql.execute_script("DELETE FROM clonesafe.epoch_requests WHERE request_id = 'recent-0'")
        .await;
    assert_eq!(count_orphans().await, 1);
}

#[tokio::test]
async fn request_id_outlasts_the_longest_attempt() {
    let (server, services, sql) = start_all().await;
    let config = FunctionConfig {
        handler_timeout_ms: 900_000,
        ..FunctionConfig::default()
    };
    publish_version(server.get_url(), config).await;
    sql.execute_script("UPDATE clonesafe.retention SET period_s = 60")
        .await;
    let host = services.start_host("host").await;
    let items = [host.build_item(&host.start_worker(0, 1).await, "r")];
    assert_eq!(host.commit_item(&items[0]).await, CommitStatus::Committed);
    wait_for_expiry_pass(&sql).await;
    add_ticks(&sql, 500).await;
    wait_for_expiry_pass(&sql).await;
    let replay_count = count_replays(&services, &items).await;
    assert_eq!(replay_count, 1, "request ID expired early");
    add_ticks(&sql, 420).await;
    let has_expired = async || count_replays(&services, &items).await == 0;
    wait_until("the request ID expires", has_expired).await;
}

#[tokio::test]
async fn scan_returns_exactly_its_time_range_although_the_clock_has_jumped() {
    let (_server, services, sql) = start_all().await;
    let host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    let items = (1..=40).map(|time_ms| host.build_item(&worker, &time_ms.to_string()));
    host.commit_batch(0, items.collect()).await.unwrap();
    add_ticks(&sql, 20).await;
    let script =
        "UPDATE clonesafe.epoch_requests SET retention_tick = 1 + request_id::integer * 7 % 17,
        committed_at = timestamptz 'epoch' + request_id::integer * interval '1 ms'";
    sql.execute_script(script).await;

    let mut client = services.connect_ledger(Role::Gateway, "gateway", 0);
    let mut random = fastrand::Rng::with_seed(1);
    for start_ms in 1..45 {
        let end_ms = start_ms + random.u64(1..6);
        let response = client.scan_requests(ScanRequestsRequest {
            since_unix_ms: Some(start_ms),
            until_unix_ms: Some(end_ms),
        });
        let (mut pages, mut times_ms) = (response.await.unwrap().into_inner(), Vec::<u64>::new());
        while let Some(page) = pages.message().await.unwrap() {
            times_ms.extend(
                page.requests
                    .iter()
                    .map(|request| request.request_id.parse::<u64>().unwrap()),
            );
        }
        times_ms.sort_unstable();
        assert_eq!(times_ms, Vec::from_iter(start_ms..end_ms.min(41)));
    }
}

#[tokio::test]
async fn search_for_a_time_range_skips_the_ticks_of_other_spans() {
    const TICK_COUNT: i32 = 60_000;
    let (_server, services, sql) = start_all().await;
    let host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    let item = host.build_item(&worker, "template");
    host.commit_batch(0, vec![item]).await.unwrap();
    // A request's time in seconds is its tick, but the clock is 50,000 s ahead in tick 700.
    sql.execute_script(&format!(
        "INSERT INTO clonesafe.epoch_requests SELECT copy.*
        FROM clonesafe.epoch_requests AS template, generate_series(1, {TICK_COUNT}) AS tick,
            jsonb_populate_record(template, jsonb_build_object('request_id', tick, 'retention_tick', tick,
                'committed_at', to_timestamp(CASE tick WHEN 700 THEN 50700 ELSE tick END))) AS copy"
    ))
    .await;
    add_ticks(&sql, TICK_COUNT).await;
    sql.execute_script("CALL clonesafe.rotate_key_epoch()")
        .await;
    let has_span = async || sql.count_rows("clonesafe.tick_spans").await > 0;
    wait_until("a ledger node summarizes a span", has_span).await;
    for _ in 0..TICK_COUNT / 512 {
        sql.execute_script("CALL clonesafe.summarize_tick_span()")
            .await;
    }

    for (start_s, end_s, expected_ticks) in [
        (59_990, 70_000, "(59990,60000)"),
        (30_000, 30_010, "(30000,30009)"),
        (511, 513, "(511,512)"),
        (50_700, 50_702, "(700,50701)"),
        (700, 701, "(,)"),
    ] {
        let scan_count_query = "SELECT sum(idx_scan)::bigint FROM pg_stat_xact_user_tables
            WHERE relname = 'epoch_requests_1'";
        sql.execute_script("BEGIN").await;
        let initial_scan_count = sql.query_number(scan_count_query).await;
        let source = format!(
            "clonesafe.find_tick_range(to_timestamp({start_s}), to_timestamp({end_s})) AS ticks
            WHERE ticks::text = '{expected_ticks}'"
        );
        assert_eq!(
            sql.count_rows(&source).await,
            1,
            "expected {expected_ticks}"
        );
        let scan_count = sql.query_number(scan_count_query).await - initial_scan_count;
        assert!(
            (1..3000).contains(&scan_count),
            "{scan_count} index scans for {start_s}..{end_s}"
        );
        sql.execute_script("COMMIT").await;
    }
}
