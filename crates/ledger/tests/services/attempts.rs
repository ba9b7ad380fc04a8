//! What the ledger tells an attempt about the other attempts of its request.

use clonesafe_protocol::rpc::{CommitItem, CommitStatus, LookupResult};

use crate::harness::{LONG_TTL, Members, Services, start_all, wait_until};

#[tokio::test]
async fn equal_execution_of_another_attempt_is_a_duplicate() {
    let (_server, services, _sql) = start_all().await;
    let host = services.start_host("host").await;
    let first = host.build_item(&host.start_worker(0, 1).await, "r");
    let mut second = first.clone();
    second.key.as_mut().unwrap().attempt_id ^= 1 << 63;
    assert_eq!(host.commit_item(&first).await, CommitStatus::Committed);
    let result = host.commit_batch(1, vec![second]).await.unwrap().remove(0);
    let status = result.status();
    assert_eq!(status, CommitStatus::Duplicate, "two attempts committed");
    assert_eq!(result.stored_response, first.response);
    assert_eq!(host.commit_item(&first).await, CommitStatus::Committed);
}

#[tokio::test]
async fn payloads_are_equal_if_either_digest_is() {
    let (_server, services, _sql) = start_all().await;
    let host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    let build_item = |request_id, digests: [&'static str; 2]| -> CommitItem {
        let mut item = host.build_item(&worker, request_id);
        let key = item.key.as_mut().unwrap();
        [key.payload_digest, key.canonical_digest] = digests.map(Into::into);
        item
    };
    let items = [("json", ["bytes", "value"]), ("released", ["bytes", ""])];
    for (request_id, digests) in items {
        let item = build_item(request_id, digests);
        assert_eq!(host.commit_item(&item).await, CommitStatus::Committed);
    }
    for (request_id, digests, expected_status) in [
        ("json", ["other", "value"], CommitStatus::Duplicate),
        ("json", ["bytes", ""], CommitStatus::Duplicate),
        ("json", ["other", "other"], CommitStatus::Conflict),
        ("json", ["value", ""], CommitStatus::Conflict),
        ("released", ["bytes", "value"], CommitStatus::Duplicate),
        ("released", ["other", "value"], CommitStatus::Conflict),
        ("released", ["other", ""], CommitStatus::Conflict),
    ] {
        let status = host.commit_item(&build_item(request_id, digests)).await;
        assert_eq!(status, expected_status, "{request_id} {digests:?}");
    }
}

#[tokio::test]
async fn deposed_primary_reports_no_request_as_absent() {
    let (members, sql) = Members::start_servers("").await;
    // These nodes reach only the old primary.
    let minority = Services::start_nodes(members.primary.get_url(), LONG_TTL).await;
    let host = minority.start_host("minority").await;
    let items = [host.build_item(&host.start_worker(0, 1).await, "r")];
    let results = minority.look_up(&items).await.unwrap();
    assert_eq!(results, [LookupResult::default()]);

    members.promote_standby().await;
    let majority = Services::start_nodes(members.standby.get_url(), LONG_TTL).await;
    let host = majority.start_host("majority").await;
    let item = host.build_item(&host.start_worker(0, 1).await, "r");
    assert_eq!(host.commit_item(&item).await, CommitStatus::Committed);

    let lookup = tokio::spawn(async move { minority.look_up(&items).await });
    let waiting_lookups = "pg_stat_activity WHERE wait_event = 'SyncRep' AND query ~ 'lookup'";
    wait_until("the lookup ends or waits", async || {
        lookup.is_finished() || sql.count_rows(waiting_lookups).await > 0
    })
    .await;
    let is_answered = lookup.is_finished() && lookup.await.unwrap().is_ok();
    assert!(!is_answered, "deposed primary believed");
}
