//! One function's large commits leave the ledger's connections to the others.

use std::time::Duration;

use clonesafe_protocol::rpc::{CommitStatus, LookupRequest};
use clonesafe_test_support::assert_test_fails;
use clonesafe_transport::Role;

use crate::harness::{start_all, wait_until};

#[tokio::test]
async fn small_commit_passes_the_stalled_large_commits_of_another_function() {
    let (_server, services, sql) = start_all().await;
    let host = services.start_host("host").await;
    let (large_worker, small_worker) =
        (host.start_worker(0, 1).await, host.start_worker(1, 2).await);
    let lock = sql
        .hold_transaction("SELECT FROM clonesafe.slots WHERE slot_index = 0 FOR UPDATE")
        .await;
    let large_commits = Vec::from_iter((0..6).map(|index| {
        let mut item = host.build_item(&large_worker, &index.to_string());
        item.key.as_mut().unwrap().function_name = "large".to_owned();
        item.response.as_mut().unwrap().body = vec![b'1'; 600_000].into();
        host.spawn_commit(0, &item)
    }));
    wait_until("a large commit waits", async || {
        sql.count_lock_waiters().await > 0
    })
    .await;
    let is_control = clonesafe_faults::is_injected("skip_commit_shares");
    let observation_time = Duration::from_secs(if is_control { 50 } else { 1 });
    let second_commit = wait_until("another one waits", async || {
        sql.count_lock_waiters().await > 1
    });
    let result = tokio::time::timeout(observation_time, second_commit).await;
    assert!(result.is_err(), "large commits occupy several connections");

    let item = host.build_item(&small_worker, "small");
    assert_eq!(host.commit_item(&item).await, CommitStatus::Committed);
    lock.execute_script("ROLLBACK").await;
    for commit in large_commits {
        assert_eq!(commit.await.unwrap(), CommitStatus::Committed);
    }
}

#[tokio::test]
async fn shared_lookup_leaves_a_large_response_to_a_separate_one() {
    let (_server, services, _sql) = start_all().await;
    let host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    let mut items = ["large", "small"].map(|id| host.build_item(&worker, id));
    items[0].response.as_mut().unwrap().body = vec![b'1'; 600_000].into();
    for item in &items {
        assert_eq!(host.commit_item(item).await, CommitStatus::Committed);
    }
    let request = LookupRequest {
        keys: items.iter().filter_map(|item| item.key.clone()).collect(),
        defers_large_responses: true,
    };
    let mut client = services.connect_ledger(Role::Gateway, "gateway", 0);
    let results = client.lookup(request).await.unwrap().into_inner().results;
    assert!(
        results[0].is_deferred,
        "the shared lookup has the large response"
    );
    assert!(
        results[1].stored_response.is_some(),
        "the small response is missing"
    );
    let results = services.look_up(&items[..1]).await.unwrap();
    assert!(
        results[0].stored_response.is_some(),
        "the large response is missing"
    );
    // A resent commit is recognized by its stored response.
    assert_eq!(host.commit_item(&items[0]).await, CommitStatus::Committed);
}

#[test]
fn large_commits_occupy_the_connections_without_the_shares() {
    assert_test_fails(
        "fairness::small_commit_passes_the_stalled_large_commits_of_another_function",
        "skip_commit_shares",
        "occupy several connections",
    );
}
