//! A value of `unique_fields` commits once for each function and pointer.

use std::collections::HashSet;

use clonesafe_protocol::rpc::{CommitItem, CommitResult, CommitStatus};
use futures::future::join_all;

use crate::harness::{Host, Worker, start_all, wait_until};
use crate::retention::{add_ticks, wait_for_expiry_pass};

pub fn build_item(host: &Host, worker: &Worker, request_id: &str, values: [u32; 2]) -> CommitItem {
    let mut item = host.build_item(worker, request_id);
    let [id, nonce] = values;
    let body = format!(r#"{{"id": {id}, "proof": {{"nonce": "{nonce:024x}"}}, "memo": null}}"#);
    item.response.as_mut().unwrap().body = body.into();
    let pointers = ["/id", "/memo", "/missing", "/proof/nonce", "/id"];
    item.unique_fields = pointers.map(String::from).into();
    item
}

fn describe_result(result: &CommitResult) -> String {
    format!("{:?}{}", result.status(), result.message)
}

#[tokio::test]
async fn repeated_value_is_refused_and_its_item_stores_nothing() {
    let (_server, services, sql) = start_all().await;
    let host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    let build_item = |request_id, values| build_item(&host, &worker, request_id, values);
    let first = build_item("first", [1, 1]);
    assert_eq!(host.commit_item(&first).await, CommitStatus::Committed);

    let mut items = vec![
        first,
        build_item("first", [2, 1]),
        build_item("repeats-nonce", [3, 1]),
        // Its ID is free, because the item that held it is rejected.
        build_item("follows-a-rejection", [3, 4]),
        build_item("wins", [5, 5]),
        build_item("loses", [5, 6]),
        build_item("late", [7, 7]),
        build_item("other-function", [1, 1]),
        build_item("malformed", [1, 1]),
    ];
    items[6].deadline_unix_ms = 1;
    items[7].key.as_mut().unwrap().function_name = "other".into();
    items[8].response.as_mut().unwrap().body = r#" {"id": 1,}"#.into();
    let results = host.commit_batch(1, items).await.unwrap();
    let expected = [
        "Committed",
        "Duplicate",
        "RepeatedValue/proof/nonce",
        "Committed",
        "Committed",
        "RepeatedValue/id",
        "DeadlineExceeded",
        "Committed",
    ];
    let descriptions = Vec::from_iter(results.iter().map(describe_result));
    assert_eq!(descriptions[..8], expected, "repeated value accepted");
    assert!(
        descriptions[8].contains("not valid JSON"),
        "{descriptions:?}"
    );
    assert_eq!(sql.count_rows("clonesafe.requests").await, 4);
    assert_eq!(sql.count_rows("clonesafe.unique_values").await, 8);
    assert_eq!(sql.count_entries().await, 8);
    for item in [build_item("loses", [2, 6]), build_item("late", [7, 7])] {
        assert_eq!(host.commit_item(&item).await, CommitStatus::Committed);
    }
}

#[tokio::test]
async fn concurrent_batches_commit_each_value_once_without_a_deadlock() {
    let (_server, services, sql) = start_all().await;
    let mut hosts = join_all(["a", "b", "c", "d"].map(|name| services.start_host(name))).await;
    let workers = join_all(hosts.iter().map(|host| host.start_worker(0, 1))).await;
    let mut random = fastrand::Rng::with_seed(1);
    let (mut committed, mut refused) = (HashSet::new(), Vec::new());
    for round in 0..20 {
        join_all(hosts.iter_mut().map(Host::refresh_credential_key)).await;
        let range = round * 1000..round * 1000 + 400;
        let mut draw_values = || [0; 60].map(|_| [0; 2].map(|_| random.u32(range.clone())));
        let batches = [0; 4].map(|_| draw_values());
        let commits = batches.iter().enumerate().map(|(index, batch)| {
            let items = batch.iter().zip(0..).map(|(values, number)| {
                let request_id = format!("{round}-{index}-{number}");
                build_item(&hosts[index], &workers[index], &request_id, *values)
            });
            hosts[index].commit_batch(index % 2, items.collect())
        });
        let results = join_all(commits).await.into_iter().flat_map(Result::unwrap);
        for ([id, nonce], result) in batches.into_iter().flatten().zip(results) {
            let values = [("/id", id), ("/proof/nonce", nonce)];
            match result.status() {
                CommitStatus::Committed => {
                    let are_new = values.map(|value| committed.insert(value));
                    assert_eq!(are_new, [true; 2], "repeated value accepted");
                }
                CommitStatus::RepeatedValue => {
                    refused.extend(values.into_iter().find(|value| value.0 == result.message));
                }
                // A long chain of rejected items outlasts the node's rounds, and the host resends.
                status => assert_eq!(status, CommitStatus::Unspecified),
            }
        }
    }
    assert!(refused.len() > 1000 && refused.iter().all(|value| committed.contains(value)));
    let value_count = sql.count_rows("clonesafe.unique_values").await;
    assert_eq!(usize::try_from(value_count), Ok(committed.len()));
    assert_eq!(sql.count_entries().await, value_count);
    let deadlocked_databases = "pg_stat_database WHERE deadlocks > 0";
    assert_eq!(sql.count_rows(deadlocked_databases).await, 0);
}

#[tokio::test]
async fn value_expires_after_the_retention_period_unless_it_was_repeated() {
    let (_server, services, sql) = start_all().await;
    let host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    let commit_values = async |request_id, values| {
        let item = build_item(&host, &worker, request_id, values);
        host.commit_item(&item).await
    };
    assert_eq!(commit_values("old", [1, 1]).await, CommitStatus::Committed);
    let script = "INSERT INTO clonesafe.epoch_values
        SELECT epoch, gen_random_uuid(), first_tick FROM clonesafe.key_epochs, generate_series(1, 60000)";
    sql.execute_script(script).await;
    add_ticks(&sql, 400_000).await;
    wait_for_expiry_pass(&sql).await;
    let mut host = host.clone();
    host.refresh_credential_key().await;
    let items = [("repeat", [1, 2]), ("recent", [3, 3])];
    let items = items.map(|(request_id, values)| build_item(&host, &worker, request_id, values));
    let results = host.commit_batch(0, items.into()).await.unwrap();
    let descriptions = Vec::from_iter(results.iter().map(describe_result));
    assert_eq!(descriptions, ["RepeatedValue/id", "Committed"]);

    sql.execute_script("UPDATE clonesafe.retention SET period_s = 60")
        .await;
    let count_values = async || sql.count_rows("clonesafe.unique_values").await;
    wait_until("the old values expire", async || count_values().await <= 3).await;
    assert_eq!(count_values().await, 3);
}

#[tokio::test]
async fn rejected_commit_renews_a_committed_value_and_no_fence() {
    let (_server, _services, sql) = start_all().await;
    // Only this session can now rotate or expire an epoch.
    sql.execute_script("SELECT pg_advisory_lock(hashtext('clonesafe.retention'), 0)")
        .await;
    for is_epoch_closed in [false, true] {
        let [fence, tag, committed] =
            [0, 1, 2].map(|number| format!("{:031}{number}", u8::from(is_epoch_closed)));
        let insert_values = async |hashes: &str| {
            let script = format!(
                "SELECT clonesafe.insert_unique_values('{{committed}}', array_fill(1, ARRAY[cardinality(hashes)]), hashes,
                    clonesafe.find_value_ticks(
                        hashes, ARRAY(SELECT epoch FROM clonesafe.key_epochs WHERE last_tick IS NOT NULL), NULL, NULL, 0),
                    (SELECT max(epoch) FROM clonesafe.key_epochs), clonesafe.get_retention_tick())
                FROM (SELECT '{{{hashes}}}'::uuid[]) AS parameter (hashes)"
            );
            sql.execute_script(&script).await;
        };
        insert_values(&committed).await;
        sql.execute_script(&format!(
            "CALL clonesafe.reserve_unique_values(NULL, '{{{fence},{tag}}}', '{{true}}', NULL, NULL, NULL, NULL)"
        ))
        .await;
        if is_epoch_closed {
            sql.execute_script("CALL clonesafe.rotate_key_epoch()")
                .await;
        }
        add_ticks(&sql, 4 * 86_400).await;
        let tick = sql.get_retention_tick().await;
        insert_values(&format!("{fence},{committed}")).await;
        for (hash, expected_count) in [(fence, 0), (committed, 1)] {
            let source = format!(
                "clonesafe.epoch_values WHERE hash = '{hash}' AND retention_tick >= {tick}"
            );
            assert_eq!(sql.count_rows(&source).await, expected_count, "{hash}");
        }
    }
}
