//! A revoked version cannot commit, get a generation or get traffic.

use clonesafe_database::{Database, DatabaseError, TrafficOutcome};
use clonesafe_protocol::rpc::{CommitStatus, FunctionVersion};
use tokio::task::JoinHandle;

use crate::harness::{Sql, start_all, wait_until};

/// Publishes two versions. The harness's workers run the first.
pub async fn publish_versions(url: &str) -> (Database, [FunctionVersion; 2]) {
    let database = Database::connect(url).await.unwrap();
    let versions = [1, 2].map(|version_id| FunctionVersion {
        function_name: "tokenize".into(),
        version_id,
        ..FunctionVersion::default()
    });
    for version in &versions {
        database.publish_version(version).await.unwrap();
    }
    (database, versions)
}

#[tokio::test]
async fn only_the_revoked_version_is_fenced_and_stays_so() {
    let (server, services, sql) = start_all().await;
    let (database, versions) = publish_versions(server.get_url()).await;
    let host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;

    database.revoke_version(2).await.unwrap();
    let committed = host.build_item(&worker, "before");
    assert_eq!(host.commit_item(&committed).await, CommitStatus::Committed);
    let mut mislabeled = host.build_item(&worker, "mislabeled");
    mislabeled.response.as_mut().unwrap().version_id = 3;
    let status = host.commit_item(&mislabeled).await;
    assert_eq!(
        status,
        CommitStatus::Fenced,
        "write of another version accepted"
    );

    database.revoke_version(1).await.unwrap();
    for item in [host.build_item(&worker, "after"), mislabeled] {
        let status = host.commit_item(&item).await;
        assert_eq!(status, CommitStatus::Fenced, "revoked write accepted");
    }
    // A resent commit still learns that its first copy won.
    assert_eq!(host.commit_item(&committed).await, CommitStatus::Committed);
    assert_eq!(sql.count_entries().await, 2);

    let generation = host.start_worker(1, 2).await.claims.generation;
    assert_eq!(generation, 0, "revoked version granted");
    let outcome = database.set_traffic(3, &versions[0], None).await.unwrap();
    assert_eq!(
        outcome,
        TrafficOutcome::Unavailable,
        "revoked version routed"
    );
    database.publish_version(&versions[0]).await.unwrap();
    let retention = database.retain_version(1, std::time::Duration::from_secs(60));
    assert!(!retention.await.unwrap());
    let catalog = database.load_catalog().await.unwrap();
    assert_eq!(
        (catalog.versions, catalog.revoked_version_ids),
        (vec![], vec![1, 2])
    );
}

/// Waits until a statement is blocked, revokes version 1, and returns once that has ended or waits too.
async fn spawn_revocation_behind_waiter(
    database: Database,
    sql: &Sql,
) -> JoinHandle<Result<(), DatabaseError>> {
    wait_until("the statement is blocked", async || {
        sql.count_lock_waiters().await >= 1
    })
    .await;
    let revocation = tokio::spawn(async move { database.revoke_version(1).await });
    wait_until("the revocation ends or waits", async || {
        revocation.is_finished() || sql.count_lock_waiters().await >= 2
    })
    .await;
    revocation
}

#[tokio::test]
async fn revocation_waits_for_a_write_that_passed_the_fence() {
    let (server, services, sql) = start_all().await;
    let (database, _) = publish_versions(server.get_url()).await;
    let host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    let blocker = sql.hold_request_id("r").await;
    let commit = host.spawn_commit(0, &host.build_item(&worker, "r"));
    let revocation = spawn_revocation_behind_waiter(database, &sql).await;
    let has_returned = revocation.is_finished();
    drop(blocker);
    assert_eq!(commit.await.unwrap(), CommitStatus::Committed);
    assert!(
        !has_returned,
        "stale write accepted after the revocation returned"
    );
    revocation.await.unwrap().unwrap();
}

#[tokio::test]
async fn revocation_fences_a_grant_that_passed_its_check() {
    let (server, services, sql) = start_all().await;
    let (database, _) = publish_versions(server.get_url()).await;
    let host = services.start_host("host").await;
    let insertion = "INSERT INTO clonesafe.slots (host_id, slot_index, epoch, sequence, version_id)
        VALUES ('host', 0, 0, 0, 0)";
    let blocker = sql.hold_transaction(insertion).await;
    let granting_host = host.clone();
    let grant = tokio::spawn(async move { granting_host.start_worker(0, 1).await });
    let revocation = spawn_revocation_behind_waiter(database, &sql).await;
    drop(blocker);
    let worker = grant.await.unwrap();
    revocation.await.unwrap().unwrap();
    let status = host.commit_item(&host.build_item(&worker, "r")).await;
    assert_eq!(status, CommitStatus::Fenced, "revoked write accepted");
}
