//! The values that a host of the previous release commits reach the index in the background.

use std::cell::Cell;

use clonesafe_database::Database;
use clonesafe_protocol::rpc::{CommitItem, CommitStatus, FunctionConfig, FunctionVersion};
use futures::future::join_all;

use crate::harness::{Host, Sql, Worker, start_all, wait_until};

const POINTERS: [&str; 2] = ["/0", "/1"];

async fn publish_version(url: &str) {
    let version = FunctionVersion {
        function_name: "tokenize".into(),
        version_id: 1,
        config: Some(FunctionConfig {
            unique_fields: POINTERS.map(String::from).into(),
            ..FunctionConfig::default()
        }),
        ..FunctionVersion::default()
    };
    let database = Database::connect(url).await.unwrap();
    database.publish_version(&version).await.unwrap();
}

/// A host of the previous release sends neither the attempt ID nor the pointers.
fn build_item(host: &Host, worker: &Worker, value: u32, is_previous: bool) -> CommitItem {
    let mut item = host.build_item(worker, &format!("{value}-{}", fastrand::u64(..)));
    item.response.as_mut().unwrap().body = format!("[{value}, {value}]").into();
    if !is_previous {
        item.key.as_mut().unwrap().attempt_id = 1;
        item.unique_fields = POINTERS.map(String::from).into();
    }
    item
}

async fn is_queue_empty(sql: &Sql) -> bool {
    sql.count_rows("clonesafe.backfill_queue").await == 0
}

#[tokio::test]
async fn backfill_and_commits_of_the_same_values_do_not_deadlock() {
    const VALUE_COUNT: u32 = 4000;
    let (server, services, sql) = start_all().await;
    publish_version(server.get_url()).await;
    let mut host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    let statement = "SELECT pg_advisory_xact_lock(hashtext('clonesafe.backfill_queue'), 0)";
    let backfill_lock = sql.hold_transaction(statement).await;
    for first in (0..VALUE_COUNT).step_by(200) {
        host.refresh_credential_key().await;
        let items = (first..first + 200).map(|value| build_item(&host, &worker, value, true));
        host.commit_batch(0, items.collect()).await.unwrap();
    }
    let queued_count = sql.count_rows("clonesafe.backfill_queue").await;
    assert_eq!(queued_count, i64::from(VALUE_COUNT));
    wait_until("the backfill waits", async || {
        sql.count_lock_waiters().await > 0
    })
    .await;
    drop(backfill_lock);

    let repeat_count = Cell::new(0);
    let commit_values = async |index: usize| {
        let mut host = host.clone();
        while repeat_count.get() == 0 || !is_queue_empty(&sql).await {
            host.refresh_credential_key().await;
            let values = (0..100).map(|_| fastrand::u32(..VALUE_COUNT));
            let items = values.map(|value| build_item(&host, &worker, value, false));
            for result in host.commit_batch(index % 2, items.collect()).await.unwrap() {
                repeat_count.update(|count| {
                    count + u32::from(result.status() == CommitStatus::RepeatedValue)
                });
            }
        }
    };
    join_all((0..4).map(commit_values)).await;
    assert_eq!(
        sql.count_rows("clonesafe.unique_values").await,
        2 * queued_count
    );
    assert_eq!(
        sql.count_rows("pg_stat_database WHERE deadlocks > 0").await,
        0
    );
}

#[tokio::test]
async fn backfill_extends_the_retention_of_a_repeated_value() {
    let (server, services, sql) = start_all().await;
    publish_version(server.get_url()).await;
    let host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    let [first, repeat] =
        [false, true].map(|is_previous| build_item(&host, &worker, 1, is_previous));
    assert_eq!(host.commit_item(&first).await, CommitStatus::Committed);
    assert!(is_queue_empty(&sql).await);
    let script = "UPDATE clonesafe.unique_values SET retention_tick = -1000";
    sql.execute_script(script).await;

    assert_eq!(host.commit_item(&repeat).await, CommitStatus::Committed);
    wait_until("the queue is empty", async || is_queue_empty(&sql).await).await;
    let source = "clonesafe.unique_values WHERE retention_tick > 0";
    assert_eq!(sql.count_rows(source).await, 2);
}
