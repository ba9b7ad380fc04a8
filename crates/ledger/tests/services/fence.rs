//! A write with a stale generation, an expired lease or a passed deadline is rejected.

use std::time::Duration;

use clonesafe_protocol::rpc::CommitStatus;
use clonesafe_protocol::time::get_unix_time_ms;

use crate::harness::{start_all, start_all_with_ttl, wait_until};

#[tokio::test]
async fn stale_generation_is_fenced_under_a_live_lease() {
    let (_server, services, sql) = start_all().await;
    let host = services.start_host("host").await;
    let stale = host.start_worker(0, 1).await;
    let current = host.start_worker(0, 2).await;
    let mut item = host.build_item(&stale, "r");
    assert_eq!(
        host.commit_item(&item).await,
        CommitStatus::Fenced,
        "stale write accepted"
    );
    assert_eq!(sql.count_entries().await, 0);

    // The generation is the reported cause, whatever else is wrong after a long pause.
    assert_eq!(
        host.commit_item(&host.build_item(&current, "r")).await,
        CommitStatus::Committed
    );
    item.deadline_unix_ms = 1;
    assert_eq!(host.commit_item(&item).await, CommitStatus::Fenced);
    assert_eq!(sql.count_entries().await, 2);
}

#[tokio::test]
async fn revoked_generation_of_an_image_is_fenced() {
    let (_server, services, _) = start_all().await;
    let host = services.start_host("host").await;
    let initializer = host.start_worker(0, 1).await;
    host.revoke_slot(&initializer).await;
    let status = host.commit_item(&host.build_item(&initializer, "r")).await;
    assert_eq!(status, CommitStatus::Fenced, "stale write accepted");
    assert_eq!(host.start_worker(0, 1).await.claims.generation, 0);

    // A delayed copy of the revocation leaves the slot's next worker alone.
    let worker = host.start_worker(0, 2).await;
    host.revoke_slot(&initializer).await;
    assert_eq!(
        host.commit_item(&host.build_item(&worker, "r")).await,
        CommitStatus::Committed
    );
}

#[tokio::test]
async fn replaced_host_process_is_fenced() {
    let (_server, services, _) = start_all().await;
    let original = services.start_host("host").await;
    let worker = original.start_worker(0, 1).await;
    services.start_host("host").await;
    let status = original
        .commit_item(&original.build_item(&worker, "r"))
        .await;
    assert_eq!(status, CommitStatus::Fenced, "stale write accepted");
}

#[tokio::test]
async fn expired_lease_is_fenced_before_the_lease_service_notices() {
    let (_server, services, sql) = start_all().await;
    let host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    // The row lock keeps the lease service from revoking the slot.
    sql.execute_script("UPDATE clonesafe.hosts SET expires_at = now()")
        .await;
    let revocation_blocker = sql
        .hold_transaction("SELECT FROM clonesafe.hosts FOR SHARE")
        .await;
    wait_until("the lease service is blocked", async || {
        sql.count_lock_waiters().await >= 1
            || sql
                .count_rows("clonesafe.slots WHERE generation IS NULL")
                .await
                == 1
    })
    .await;
    let commit = host.spawn_commit(0, &host.build_item(&worker, "r"));
    wait_until("the commit ends or waits", async || {
        commit.is_finished() || sql.count_lock_waiters().await >= 2
    })
    .await;
    drop(revocation_blocker);
    assert_eq!(
        commit.await.unwrap(),
        CommitStatus::Fenced,
        "stale write accepted"
    );
    assert_eq!(sql.count_rows("clonesafe.requests").await, 0);
}

#[tokio::test]
async fn lease_service_revokes_the_slots_of_a_silent_host() {
    let (_server, services, sql) = start_all_with_ttl(Duration::from_secs(3)).await;
    let host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    wait_until("the slot is revoked", async || {
        sql.count_rows("clonesafe.slots WHERE generation IS NULL")
            .await
            == 1
    })
    .await;
    assert_eq!(
        host.commit_item(&host.build_item(&worker, "r")).await,
        CommitStatus::Fenced
    );
    assert_eq!(
        host.renew_lease().await.unwrap_err().code(),
        tonic::Code::FailedPrecondition
    );
}

#[tokio::test]
async fn takeover_waits_for_a_write_that_passed_the_fence() {
    let (_server, services, sql) = start_all().await;
    for takeover_kind in ["grant", "revocation", "registration"] {
        let host = services.start_host(takeover_kind).await;
        let worker = host.start_worker(0, 1).await;
        let blocker = sql.hold_request_id(takeover_kind).await;
        let commit = host.spawn_commit(0, &host.build_item(&worker, takeover_kind));
        wait_until("the write is blocked", async || {
            sql.count_lock_waiters().await >= 1
        })
        .await;

        let takeover = tokio::spawn(async move {
            match takeover_kind {
                "grant" => drop(host.start_worker(0, 2).await),
                "revocation" => host.revoke_slot(&worker).await,
                _ => drop(host.register_host(host.lease.epoch).await.unwrap()),
            }
        });
        wait_until("the takeover ends or waits", async || {
            takeover.is_finished() || sql.count_lock_waiters().await >= 2
        })
        .await;
        let has_taken_over = takeover.is_finished();
        drop(blocker);
        assert_eq!(commit.await.unwrap(), CommitStatus::Committed);
        assert!(
            !has_taken_over,
            "stale write accepted after a {takeover_kind}"
        );
        takeover.await.unwrap();
    }
}

#[tokio::test]
async fn write_waits_for_an_uncommitted_takeover() {
    let (_server, services, sql) = start_all().await;
    let host = services.start_host("host").await;
    let workers = host.grant_slots(&[(0, 1), (1, 1)], 0).await.unwrap();
    let item = host.build_item(&workers[0], "r");

    // The takeover updates slot 0, and stays uncommitted while it waits for slot 1.
    let lock_slot = "SELECT FROM clonesafe.slots WHERE slot_index = 1 FOR UPDATE";
    let takeover_blocker = sql.hold_transaction(lock_slot).await;
    let granting_host = host.clone();
    let takeover =
        tokio::spawn(async move { granting_host.grant_slots(&[(0, 2), (1, 2)], 0).await });
    wait_until("the takeover is blocked", async || {
        sql.count_lock_waiters().await >= 1
    })
    .await;
    let write_blocker = sql.hold_request_id("r").await;
    let commit = host.spawn_commit(0, &item);
    wait_until("the write is blocked", async || {
        sql.count_lock_waiters().await >= 2
    })
    .await;

    drop(takeover_blocker);
    takeover.await.unwrap().unwrap();
    drop(write_blocker);
    assert_eq!(
        commit.await.unwrap(),
        CommitStatus::Fenced,
        "stale write accepted"
    );
}

#[tokio::test]
async fn deadline_that_passes_inside_the_database_rejects_the_write() {
    let (_server, services, sql) = start_all().await;
    let host = services.start_host("host").await;
    let mut item = host.build_item(&host.start_worker(0, 1).await, "r");
    let blocker = sql.hold_request_id("r").await;
    item.deadline_unix_ms = get_unix_time_ms() + 300;
    let commit = host.spawn_commit(0, &item);
    wait_until("the write is blocked past its deadline", async || {
        sql.count_lock_waiters().await >= 1 && get_unix_time_ms() > item.deadline_unix_ms
    })
    .await;
    drop(blocker);
    assert_eq!(
        commit.await.unwrap(),
        CommitStatus::DeadlineExceeded,
        "late write accepted"
    );
    assert_eq!(
        sql.count_rows("clonesafe.requests").await + sql.count_entries().await,
        0
    );
}
