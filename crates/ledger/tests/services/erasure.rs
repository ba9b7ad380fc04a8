//! Commits and lookups of requests whose responses are erased.

use clonesafe_protocol::rpc::{CommitStatus, LookupResult};

use crate::harness::{publish_version, start_all, wait_until};

const STORED_RESPONSES: &str = "clonesafe.requests WHERE octet_length(encrypted_response) > 8";

#[tokio::test]
async fn only_the_execution_that_committed_without_a_response_is_acknowledged() {
    let (_server, services, sql) = start_all().await;
    let host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    let mut first = host.build_item(&worker, "r");
    first.response_tombstone = Some(1);
    let mut second = first.clone();
    second.response_tombstone = Some(2);
    for _ in 0..2 {
        assert_eq!(host.commit_item(&first).await, CommitStatus::Committed);
        assert_eq!(host.commit_item(&second).await, CommitStatus::Erased);
    }
    assert_eq!(sql.count_rows(STORED_RESPONSES).await, 0);
    assert_eq!(sql.count_entries().await, 2);
    let expected = LookupResult {
        is_deferred: true,
        erased_attempt_id: first.key.as_ref().map(|key| key.attempt_id),
        ..LookupResult::default()
    };
    assert_eq!(services.look_up(&[second]).await.unwrap(), [expected]);
}

#[tokio::test]
async fn resent_commit_is_not_rejected_after_its_erasure() {
    let (_server, services, sql) = start_all().await;
    let host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    let item = host.build_item(&worker, "r");
    assert_eq!(host.commit_item(&item).await, CommitStatus::Committed);
    let name = &item.key.as_ref().unwrap().function_name;
    (sql.execute_script(&format!(
        "CALL clonesafe.erase_response(NULL, '{name}', 'r')"
    )))
    .await;
    host.revoke_slot(&worker).await;
    assert_eq!(host.commit_item(&item).await, CommitStatus::Erased);
}

#[tokio::test]
async fn commit_that_becomes_visible_after_its_period_is_erased() {
    let (server, services, sql) = start_all().await;
    publish_version(server.get_url(), Default::default()).await;
    let host = services.start_host("host").await;
    let item = host.build_item(&host.start_worker(0, 1).await, "r");
    let holder = sql
        .hold_transaction("LOCK clonesafe.ledger_entries IN SHARE MODE")
        .await;
    let run_erasure = async || {
        sql.execute_script("CALL clonesafe.erase_due_responses('{1}', '{0}')")
            .await
    };
    let delay_commit = async {
        wait_until("the commit waits", async || {
            sql.count_lock_waiters().await > 0
        })
        .await;
        let end_tick = sql.get_retention_tick().await + 3;
        wait_until("the commit's tick is due", async || {
            run_erasure().await;
            sql.get_retention_tick().await >= end_tick
        })
        .await;
        holder.execute_script("ROLLBACK").await;
    };
    assert_eq!(
        tokio::join!(host.commit_item(&item), delay_commit).0,
        CommitStatus::Committed
    );
    wait_until("the response is erased", async || {
        run_erasure().await;
        sql.count_rows(STORED_RESPONSES).await == 0
    })
    .await;
}
