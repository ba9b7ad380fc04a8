//! A commit is compared with the values that nodes of release 0.1.0 have committed.

use clonesafe_protocol::rpc::{CommitItem, CommitStatus, FunctionConfig};

use crate::harness::{Host, Sql, Worker, publish_version, start_all, wait_until};

const POINTERS: [&str; 2] = ["/0", "/1"];
const LOCK_SQL: &str = "SELECT pg_advisory_xact_lock(hashtext('clonesafe.backfill_queue'), 0)";

/// Also makes the database store the attempt ID 1 as 0, which a ledger node refuses.
async fn prepare_database(url: &str, sql: &Sql) {
    let script = "
        CREATE FUNCTION clear_attempt_id() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN NEW.attempt_id := 0; RETURN NEW; END';
        CREATE TRIGGER clear_attempt_id BEFORE INSERT ON clonesafe.epoch_requests
        FOR EACH ROW WHEN (NEW.attempt_id = 1) EXECUTE FUNCTION clear_attempt_id()";
    sql.execute_script(script).await;
    let config = FunctionConfig {
        unique_fields: POINTERS.map(String::from).into(),
        ..FunctionConfig::default()
    };
    publish_version(url, config).await;
}

/// A ledger node of release 0.1.0 stores neither the attempt ID nor a value. With a pointer that
/// matches nothing, a current one stores the same rows.
fn build_item(host: &Host, worker: &Worker, value: u32, is_released: bool) -> CommitItem {
    let mut item = host.build_item(worker, &format!("{value}-{}", fastrand::u64(..)));
    item.response.as_mut().unwrap().body = format!("[{value}, {value}, NaN]").into();
    item.unique_fields = POINTERS.map(String::from).into();
    if is_released {
        item.key.as_mut().unwrap().attempt_id = 1;
        item.unique_fields = vec!["/absent".to_owned()];
    }
    item
}

async fn is_queue_empty(sql: &Sql) -> bool {
    sql.count_rows("clonesafe.backfill_queue").await == 0
}

#[tokio::test]
async fn commit_waits_for_the_values_of_a_released_node() {
    let (server, services, sql) = start_all().await;
    prepare_database(server.get_url(), &sql).await;
    let host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    let backfill_lock = sql.hold_transaction(LOCK_SQL).await;
    let first = build_item(&host, &worker, 1, true);
    assert_eq!(host.commit_item(&first).await, CommitStatus::Committed);

    let repeat = build_item(&host, &worker, 1, false);
    let commit = host.spawn_commit(0, &repeat);
    wait_until("the commit ends or both nodes wait", async || {
        commit.is_finished() || sql.count_lock_waiters().await >= 2
    })
    .await;
    let without_values = host.build_item(&worker, "without-values");
    let status = host.commit_item(&without_values).await;
    assert_eq!(status, CommitStatus::Committed);
    drop(backfill_lock);
    let status = commit.await.unwrap();
    assert_ne!(status, CommitStatus::Committed, "repeated value accepted");
    assert_eq!(host.commit_item(&repeat).await, CommitStatus::RepeatedValue);
}

#[tokio::test]
async fn commit_waits_for_the_values_from_before_the_migration() {
    const VALUE_COUNT: u32 = 2400;
    let (server, services, sql) = start_all().await;
    prepare_database(server.get_url(), &sql).await;
    let mut host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    let script = "ALTER TABLE clonesafe.epoch_requests DISABLE TRIGGER queue_for_backfill";
    sql.execute_script(script).await;
    for first in (0..VALUE_COUNT).step_by(200) {
        host.refresh_credential_key().await;
        let items = (first..first + 200).map(|value| build_item(&host, &worker, value, true));
        host.commit_batch(0, items.collect()).await.unwrap();
    }
    let script = "INSERT INTO clonesafe.backfill_position
        SELECT retention_tick, committed_at FROM clonesafe.requests ORDER BY 1 DESC, 2 DESC LIMIT 1";
    sql.execute_script(script).await;

    // The oldest request is the last to be indexed.
    wait_until("the repeat is refused", async || {
        host.refresh_credential_key().await;
        let repeat = build_item(&host, &worker, 0, false);
        let status = host.commit_item(&repeat).await;
        assert_ne!(status, CommitStatus::Committed, "repeated value accepted");
        status == CommitStatus::RepeatedValue
    })
    .await;
    let value_count = sql.count_rows("clonesafe.unique_values").await;
    assert_eq!(value_count, 2 * i64::from(VALUE_COUNT));
}

#[tokio::test]
async fn backfill_extends_the_retention_of_a_repeated_value() {
    let (server, services, sql) = start_all().await;
    prepare_database(server.get_url(), &sql).await;
    let host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    let [first, repeat] =
        [false, true].map(|is_released| build_item(&host, &worker, 1, is_released));
    assert_eq!(host.commit_item(&first).await, CommitStatus::Committed);
    assert!(is_queue_empty(&sql).await, "an indexed request is queued");
    let script = "UPDATE clonesafe.epoch_values SET retention_tick = -1000";
    sql.execute_script(script).await;

    assert_eq!(host.commit_item(&repeat).await, CommitStatus::Committed);
    wait_until("the queue is empty", async || is_queue_empty(&sql).await).await;
    let source = "clonesafe.unique_values WHERE retention_tick > 0";
    assert_eq!(sql.count_rows(source).await, 2);
}

#[tokio::test]
async fn commit_of_a_first_release_host_is_refused() {
    let (_server, services, sql) = start_all().await;
    let host = services.start_host("host").await;
    let mut item = host.build_item(&host.start_worker(0, 1).await, "request");
    item.key.as_mut().unwrap().attempt_id = 0;
    let results = host.commit_batch(0, vec![item]).await.unwrap();
    assert_eq!(results[0].status(), CommitStatus::Unspecified);
    assert_eq!(sql.count_rows("clonesafe.requests").await, 0);
}

#[tokio::test]
async fn response_under_a_lost_key_does_not_stop_the_backfill() {
    let (server, services, sql) = start_all().await;
    prepare_database(server.get_url(), &sql).await;
    let host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    let lost = build_item(&host, &worker, 1, false);
    assert_eq!(host.commit_item(&lost).await, CommitStatus::Committed);
    // The first four bytes are the key's version.
    let script =
        "UPDATE clonesafe.epoch_requests SET encrypted_response = set_byte(encrypted_response, 3, 9);
        INSERT INTO clonesafe.backfill_queue
        SELECT committed_at, function_name, request_id FROM clonesafe.requests";
    sql.execute_script(script).await;
    wait_until("the queue is empty", async || is_queue_empty(&sql).await).await;
}
