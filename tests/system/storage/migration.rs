//! A populated database of release 0.2.0 is migrated while that release's nodes commit.

use std::cell::Cell;
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{StreamExt, stream};

use super::*;
use crate::harness::{Binary, wait_until};

const CLIENT_COUNT: usize = 4;
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);
/// Adds 200,000 requests and as many unique values.
const POPULATION_SCRIPT: &str = "
    INSERT INTO clonesafe.requests
    SELECT copy.* FROM (SELECT request FROM clonesafe.requests AS request LIMIT 1) AS original,
        generate_series(1, 200000) AS number,
        jsonb_populate_record(request, jsonb_build_object('request_id', 'copy-' || number)) AS copy;
    INSERT INTO clonesafe.unique_values (hash, retention_tick)
    SELECT gen_random_uuid(), clonesafe.get_retention_tick() FROM generate_series(1, 200000)";

#[tokio::test]
async fn released_database_migrates_under_load_and_keeps_every_request_and_value() {
    let mut cluster = Cluster::create_builder()
        .set_binary(Binary::Released)
        .start_cluster()
        .await;
    deploy_function(&cluster, "pay", "").await;
    commit_payment(cluster.get_client(), "first").await;
    let database = cluster.connect_database().await;
    database.batch_execute(POPULATION_SCRIPT).await.unwrap();

    let (commit_count, is_finished) = (Cell::new(0), Cell::new(false));
    let max_latency = Cell::new(Duration::ZERO);
    let send_load = async |client_index| {
        let mut commits = Vec::new();
        while !is_finished.get() {
            let (request_id, start_time) =
                (format!("{client_index}-{}", commits.len()), Instant::now());
            commits.push((
                commit_payment(cluster.get_client(), &request_id).await,
                request_id,
            ));
            max_latency.set(max_latency.get().max(start_time.elapsed()));
            commit_count.set(commit_count.get() + 1);
            // One client never pauses, so it meets every stall.
            tokio::time::sleep(REQUEST_INTERVAL * u32::from(client_index > 0)).await;
        }
        commits
    };
    let wait_for_commits = async || {
        let expected_count = commit_count.get() + 50;
        wait_until("requests commit", async || {
            commit_count.get() >= expected_count
        })
        .await;
    };
    let migrate_database = async {
        wait_for_commits().await;
        let usual_latency = max_latency.take();
        let node = cluster.start_extra_node("ledger", "current", |_| {}).await;
        let query = "SELECT count(to_regclass('clonesafe.key_epochs'))";
        wait_until("the schema is migrated", async || {
            cluster.query_count(query).await == 1
        })
        .await;
        wait_for_commits().await;
        is_finished.set(true);
        println!(
            "longest request: {usual_latency:?} before the migration, {:?} during it",
            max_latency.get()
        );
        node
    };
    let (commits, node) =
        tokio::join!(join_all((0..CLIENT_COUNT).map(send_load)), migrate_database);
    drop(node);

    cluster.restart_with_binary(Binary::Current).await;
    let query = "SELECT count(page_count) FROM clonesafe.key_epochs WHERE epoch = 0";
    wait_until("the released keys are sealed", async || {
        cluster.query_count(query).await == 1
    })
    .await;
    let check_commit = async |(expected, request_id): (Response, String)| {
        let replay = commit_payment(cluster.get_client(), &request_id).await;
        assert!(replay.is_replayed(), "{replay:?}");
        assert_eq!(
            (replay.get_generation(), &replay.body),
            (expected.get_generation(), &expected.body)
        );
        assert_value_is_refused(cluster.get_client(), &request_id).await;
    };
    stream::iter(commits.into_iter().flatten())
        .for_each_concurrent(32, check_commit)
        .await;
    assert_eq!(cluster.count_ledger_entries().await, commit_count.get() + 1);
}
