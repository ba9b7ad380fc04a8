//! Each request ID commits once, and every copy of it gets the right answer.

use std::collections::HashMap;

use clonesafe_database::Database;
use clonesafe_protocol::limits::MAX_RESPONSE_BYTES;
use clonesafe_protocol::rpc::{CommitStatus, LookupResult, ScanRequestsRequest, StoredResponse};
use clonesafe_protocol::time::get_unix_time_ms;
use clonesafe_transport::Role;
use futures::future::join_all;

use crate::harness::{start_all, wait_until};

#[tokio::test]
async fn concurrent_duplicates_commit_once_with_one_body() {
    let (_server, services, sql) = start_all().await;
    let host = services.start_host("host").await;
    let slots = Vec::from_iter((0..100).map(|index| (index, 1)));
    let workers = host.grant_slots(&slots, 0).await.unwrap();
    let items = Vec::from_iter(workers.iter().map(|worker| host.build_item(worker, "r")));
    let commits = (items.iter().enumerate())
        .map(|(index, item)| host.commit_batch(index % 2, vec![item.clone()]));
    let results = join_all(commits).await;

    assert_eq!(
        sql.count_entries().await,
        2,
        "entry count differs from one commit"
    );
    let stored = services
        .look_up(&items[..1])
        .await
        .unwrap()
        .remove(0)
        .stored_response;
    for (item, result) in items.iter().zip(results) {
        let result = result.unwrap().remove(0);
        if item.response == stored {
            assert_eq!(result.status(), CommitStatus::Committed);
        } else {
            assert_eq!(result.status(), CommitStatus::Duplicate);
            assert_eq!(result.stored_response, stored);
        }
    }
    let plaintext = "clonesafe.requests WHERE position('plaintext' IN encrypted_response) > 0";
    assert_eq!(sql.count_rows(plaintext).await, 0);
}

#[tokio::test]
async fn acknowledged_commit_survives_a_database_crash() {
    let (mut server, services, _) = start_all().await;
    let host = services.start_host("host").await;
    let item = host.build_item(&host.start_worker(0, 1).await, "r");
    assert_eq!(host.commit_item(&item).await, CommitStatus::Committed);
    server.kill_server();
    server.restart_server().await.unwrap();
    let stored = services
        .look_up(std::slice::from_ref(&item))
        .await
        .unwrap()
        .remove(0);
    assert_eq!(stored.stored_response, item.response);
    assert_eq!(host.renew_lease().await.unwrap().epoch, host.lease.epoch);
}

#[tokio::test]
async fn blocked_commit_is_not_acknowledged() {
    let (_server, services, sql) = start_all().await;
    let host = services.start_host("host").await;
    let blocker = sql.hold_request_id("r").await;
    let commit = host.spawn_commit(0, &host.build_item(&host.start_worker(0, 1).await, "r"));
    wait_until("the write is blocked", async || {
        sql.count_lock_waiters().await >= 1
    })
    .await;
    assert!(!commit.is_finished(), "acknowledged before the commit");
    drop(blocker);
    assert_eq!(commit.await.unwrap(), CommitStatus::Committed);
}

#[tokio::test]
async fn another_payload_conflicts_within_one_function_only() {
    let (_server, services, sql) = start_all().await;
    let host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    let mut item = host.build_item(&worker, "r");
    assert_eq!(
        services.look_up(&[item.clone()]).await.unwrap(),
        [LookupResult::default()]
    );
    assert_eq!(host.commit_item(&item).await, CommitStatus::Committed);
    assert_eq!(
        host.commit_item(&host.build_item(&worker, "r")).await,
        CommitStatus::Duplicate
    );

    item.key.as_mut().unwrap().payload_digest = vec![8; 32].into();
    assert_eq!(host.commit_item(&item).await, CommitStatus::Conflict);
    let expected = LookupResult {
        is_conflict: true,
        ..LookupResult::default()
    };
    assert_eq!(services.look_up(&[item.clone()]).await.unwrap(), [expected]);
    assert_eq!(sql.count_entries().await, 2);

    item.key.as_mut().unwrap().function_name = "other".into();
    assert_eq!(host.commit_item(&item).await, CommitStatus::Committed);
}

#[tokio::test]
async fn resent_commit_is_reported_as_committed_even_after_a_takeover() {
    let (_server, services, sql) = start_all().await;
    let host = services.start_host("host").await;
    let item = host.build_item(&host.start_worker(0, 1).await, "r");
    let results = host
        .commit_batch(0, vec![item.clone(), item.clone()])
        .await
        .unwrap();
    assert!(
        results
            .iter()
            .all(|result| result.status() == CommitStatus::Committed)
    );
    assert_eq!(
        host.spawn_commit(1, &item).await.unwrap(),
        CommitStatus::Committed
    );
    host.start_worker(0, 2).await;
    assert_eq!(
        host.spawn_commit(1, &item).await.unwrap(),
        CommitStatus::Committed
    );
    assert_eq!(sql.count_entries().await, 2);
}

#[tokio::test]
async fn late_resend_agrees_with_a_copy_that_is_still_committing() {
    let (_server, services, sql) = start_all().await;
    let host = services.start_host("host").await;
    let mut item = host.build_item(&host.start_worker(0, 1).await, "r");
    // The first copy stops after its deadline check, where it writes its entries.
    let blocker = sql.hold_transaction("LOCK clonesafe.ledger_entries").await;
    item.deadline_unix_ms = get_unix_time_ms() + 1000;
    let first_copy = host.spawn_commit(0, &item);
    wait_until("the first copy is blocked past its deadline", async || {
        sql.count_lock_waiters().await >= 1 && get_unix_time_ms() > item.deadline_unix_ms
    })
    .await;
    let second_copy = host.spawn_commit(1, &item);
    wait_until("the second copy ends or waits", async || {
        second_copy.is_finished() || sql.count_lock_waiters().await >= 2
    })
    .await;
    drop(blocker);
    let status = first_copy.await.unwrap();
    assert_eq!(second_copy.await.unwrap(), status);
    assert_eq!(
        sql.count_entries().await == 2,
        status == CommitStatus::Committed
    );
}

#[tokio::test]
async fn rejected_items_do_not_affect_the_rest_of_their_batch() {
    let (_server, services, sql) = start_all().await;
    let host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    let nested = "[".repeat(200_000) + &"]".repeat(200_000);
    let invalid_entries = [
        r#""4111\u0000""#,
        r#""4111\ud800""#,
        "4111e99999999999",
        "4111e1000000",
        "{4111",
        "\0",
        "",
        &nested,
    ];
    let mut items = vec![host.build_item(&worker, "not valid\0")];
    for (index, entry) in invalid_entries.into_iter().enumerate() {
        let mut item = host.build_item(&worker, &format!("r{index}"));
        item.entries[1] = entry.into();
        items.push(item);
    }
    let invalid_count = items.len();
    let mut replayed_item = host.build_item(&worker, "shared");
    replayed_item.entries[1] = invalid_entries[0].into();
    items.push(replayed_item);
    let mut late_item = host.build_item(&worker, "shared");
    late_item.deadline_unix_ms = 1;
    let mut empty_item = host.build_item(&worker, "empty");
    empty_item.entries.clear();
    items.extend([late_item, host.build_item(&worker, "shared"), empty_item]);

    let results = host.commit_batch(0, items.clone()).await.unwrap();
    for result in &results[1..invalid_count] {
        assert!(result.message.contains("ledger entry 1"), "{result:?}");
        assert!(!result.message.contains("4111"), "{result:?}");
    }
    let mut expected = vec![CommitStatus::InvalidEntry; invalid_count];
    expected.extend([
        CommitStatus::Duplicate,
        CommitStatus::DeadlineExceeded,
        CommitStatus::Committed,
        CommitStatus::Committed,
    ]);
    assert_eq!(
        Vec::from_iter(results.iter().map(|result| result.status())),
        expected
    );
    assert_eq!(sql.count_entries().await, 2);
    assert_eq!(
        services.look_up(&items[..1]).await.unwrap(),
        [LookupResult::default()]
    );
}

#[tokio::test]
async fn lookup_defers_responses_that_do_not_fit_into_one_message() {
    let (_server, services, _) = start_all().await;
    let host = services.start_host("host").await;
    let mut item = host.build_item(&host.start_worker(0, 1).await, "r");
    item.response.as_mut().unwrap().body = vec![1; MAX_RESPONSE_BYTES].into();
    assert_eq!(host.commit_item(&item).await, CommitStatus::Committed);
    let results = services.look_up(&vec![item.clone(); 20]).await.unwrap();
    assert!(!results[0].is_deferred && results[19].is_deferred);
    assert!(
        results
            .iter()
            .all(|result| result.is_deferred || result.stored_response == item.response)
    );
}

#[tokio::test]
async fn lookup_returns_small_and_large_responses_in_the_order_of_their_keys() {
    let (_server, services, _) = start_all().await;
    let host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    let (mut items, mut expected) = (Vec::new(), Vec::new());
    let sizes = [None, Some(1 << 20), Some(1), None, Some(40_000), Some(0)];
    for (index, size) in (0_u8..).zip(sizes) {
        let mut item = host.build_item(&worker, &index.to_string());
        if let Some(size) = size {
            item.response.as_mut().unwrap().body = vec![index; size].into();
            assert_eq!(host.commit_item(&item).await, CommitStatus::Committed);
        }
        expected.push(LookupResult {
            stored_response: size.and(item.response.clone()),
            ..LookupResult::default()
        });
        items.push(item);
    }
    assert!(services.look_up(&items).await.unwrap() == expected);
}

#[tokio::test]
async fn overlapping_batches_and_takeovers_never_deadlock() {
    let (server, services, sql) = start_all().await;
    let mut hosts = join_all(["a", "b"].map(|host_id| services.start_host(host_id))).await;
    let mut random = fastrand::Rng::with_seed(1);
    let mut acknowledged = HashMap::new();
    for round in 0..15 {
        let mut shuffle_slots = |sequence| {
            let mut slots = Vec::from_iter((0..200).map(|index| (index, sequence)));
            random.shuffle(&mut slots);
            slots
        };
        let slot_orders = [0, 1, 1, 1].map(|offset| shuffle_slots(round * 3 + offset + 1));
        for host in &mut hosts {
            host.refresh_credential_key().await;
        }
        let mut batches = Vec::new();
        for host in &hosts {
            let mut workers = host.grant_slots(&slot_orders[0], 0).await.unwrap();
            for ledger_index in [0, 1, 0, 1] {
                random.shuffle(&mut workers);
                let mut items =
                    Vec::from_iter((workers.iter().enumerate()).map(|(index, worker)| {
                        host.build_item(worker, &format!("r{round}-{index}"))
                    }));
                random.shuffle(&mut items);
                batches.push((host, ledger_index, items));
            }
        }
        let commits = batches
            .iter()
            .map(|(host, index, items)| host.commit_batch(*index, items.clone()));
        let takeovers = slot_orders[1..]
            .iter()
            .map(|slots| hosts[0].grant_slots(slots, 0));
        let (results, takeovers) = tokio::join!(join_all(commits), join_all(takeovers));
        assert!(takeovers.iter().all(Result::is_ok));
        for ((_, _, items), results) in batches.into_iter().zip(results) {
            for (item, result) in items.into_iter().zip(results.unwrap()) {
                if result.status() == CommitStatus::Committed {
                    // The scan omits the attempt ID.
                    let response = item.response.map(|response| StoredResponse {
                        attempt_id: 0,
                        ..response
                    });
                    assert!(
                        acknowledged
                            .insert(item.key.unwrap().request_id, response)
                            .is_none()
                    );
                }
            }
        }
    }
    assert_eq!(acknowledged.len(), 15 * 200);

    // The audit's scan returns exactly what was acknowledged, over several pages.
    let mut client = services.connect_ledger(Role::Gateway, "gateway", 0);
    let mut pages = client
        .scan_requests(ScanRequestsRequest::default())
        .await
        .unwrap()
        .into_inner();
    while let Some(page) = pages.message().await.unwrap() {
        for request in page.requests {
            let generation = request.response.as_ref().unwrap().generation;
            let entries = request
                .entries
                .iter()
                .map(|entry| (entry.entry_index, entry.generation));
            assert_eq!(Vec::from_iter(entries), [(0, generation), (1, generation)]);
            assert_eq!(
                acknowledged.remove(&request.request_id),
                Some(request.response)
            );
        }
    }
    assert!(acknowledged.is_empty());
    let database = Database::connect(server.get_url()).await.unwrap();
    assert_eq!(
        database
            .find_orphan_entries(Default::default(), 1)
            .await
            .unwrap()
            .request_count,
        0
    );
    assert_eq!(
        sql.count_rows("pg_stat_database WHERE deadlocks > 0").await,
        0
    );
}
