//! The takeover of a deferred grant fails if it arrives late, alone or with the worker's first commit.

use clonesafe_postgres::TemporaryServer;
use clonesafe_protocol::credential::FIRST_DEFERRED_SLOT_INDEX;
use clonesafe_protocol::rpc::CommitStatus;
use futures::future::{join_all, try_join_all};

use crate::harness::{Services, Sql, start_all, wait_until};
use crate::revocation::publish_versions;

/// Each of these scripts ends the workers of the host `host`.
const REGISTRATION: &str =
    "CALL clonesafe.register_hosts(NULL, '{host}', '{new}', '{0}', '{address}', 600000)";
const DRAIN: &str =
    "DO $$ DECLARE marker bigint[]; host_epoch bigint := (SELECT epoch FROM clonesafe.hosts);
    BEGIN CALL clonesafe.release_host(marker, 'host', host_epoch); END $$";
const HOST_REVOCATION: &str = "
    INSERT INTO clonesafe.host_keys VALUES ('key', 'host', '', 'active', now(), 1, now());
    CALL clonesafe.set_host_state(NULL, 'host', 'revoked')";
const VERSION_REVOCATION: &str = "CALL clonesafe.revoke_version(NULL, 1)";

/// The name of a fault, and the routine, the text and the replacement of its mutation.
#[rustfmt::skip]
const FAULTS: [[&str; 4]; 9] = [
    ["skip_takeover_order", "take_over_slot", "< new_generation", "<> new_generation"],
    ["skip_takeover_epoch", "take_over_slot", "AND epoch = new_epoch", ""],
    ["skip_takeover_lease", "take_over_slot", "AND isfinite(expires_at)", ""],
    ["skip_takeover_lease", "take_over_slot", "NOT is_live", "false"],
    ["skip_takeover_version", "take_over_slot", "versions WHERE", "versions WHERE false AND"],
    ["skip_takeover_lock", "lock_hosts_for_takeovers", "epoch > 0", "false"],
    ["skip_takeover_sorting", "commit_batch", "\"C\", slot_indexes[index], generations[index] DESC", "\"C\", index"],
    ["skip_restore_gap", "accept_restore", "600000000", "1"],
    ["trust_previous_release", "commit_requests", ">= 1 << 30", "< 0"],
];

pub async fn apply_faults(sql: &Sql) {
    for [fault_name, routine_name, original, replacement] in FAULTS {
        sql.apply_fault(fault_name, routine_name, original, replacement)
            .await;
    }
}

async fn start_services() -> (TemporaryServer, Services, Sql) {
    let (server, services, sql) = start_all().await;
    publish_versions(server.get_url()).await;
    apply_faults(&sql).await;
    (server, services, sql)
}

/// Of the four slots, the first two have a row when `script` runs.
async fn check_takeovers_after(script: &str) {
    let (_server, services, sql) = start_services().await;
    let host = services.start_host("host").await;
    let mut workers = Vec::new();
    for slot_offset in 0..4 {
        if slot_offset < 2 {
            let predecessor = host.start_deferred_worker(slot_offset, 0).await;
            assert!(host.take_over_slot(&predecessor).await);
        }
        workers.push(host.start_deferred_worker(slot_offset, 0).await);
    }
    sql.execute_script(script).await;
    for pair in workers.chunks(2) {
        assert!(
            !host.take_over_slot(&pair[0]).await,
            "late takeover applied"
        );
        let status = host.commit_item(&host.build_item(&pair[1], "r")).await;
        assert_eq!(status, CommitStatus::Fenced, "late takeover applied");
    }
    assert_eq!(sql.count_entries().await, 0);
    assert_eq!(count_held_slots(&sql).await, 0);
}

async fn count_held_slots(sql: &Sql) -> i64 {
    sql.count_rows("clonesafe.slots WHERE generation IS NOT NULL")
        .await
}

#[tokio::test]
async fn takeover_after_a_new_epoch_fails() {
    check_takeovers_after(REGISTRATION).await;
}

#[tokio::test]
async fn takeover_after_the_lease_expired_fails() {
    check_takeovers_after("UPDATE clonesafe.hosts SET expires_at = now()").await;
}

#[tokio::test]
async fn takeover_after_a_drain_fails() {
    check_takeovers_after(DRAIN).await;
}

#[tokio::test]
async fn takeover_after_the_hosts_revocation_fails() {
    check_takeovers_after(HOST_REVOCATION).await;
}

#[tokio::test]
async fn takeover_after_the_versions_revocation_fails() {
    check_takeovers_after(VERSION_REVOCATION).await;
}

#[tokio::test]
async fn takeover_after_its_successors_fails() {
    let (_server, services, _) = start_services().await;
    let host = services.start_host("host").await;
    let mut items = Vec::new();
    for request_id in ["early", "late", "same-batch", "current"] {
        items.push(host.build_item(&host.start_deferred_worker(0, 0).await, request_id));
    }
    assert_eq!(host.commit_item(&items[0]).await, CommitStatus::Committed);
    let results = host.commit_batch(0, items[2..].to_vec()).await.unwrap();
    assert_eq!(results[1].status(), CommitStatus::Committed);
    for status in [results[0].status(), host.commit_item(&items[1]).await] {
        assert_eq!(status, CommitStatus::Fenced, "late takeover applied");
    }
    // A resent commit learns that its first copy won, and leaves the slot to its successor.
    assert_eq!(host.commit_item(&items[0]).await, CommitStatus::Committed);
    items[3].takes_over_slot = false;
    items[3].key.as_mut().unwrap().request_id = "next".into();
    assert_eq!(host.commit_item(&items[3]).await, CommitStatus::Committed);
}

#[tokio::test]
async fn revocations_wait_for_a_takeover_that_adds_the_slots_row() {
    let (server, services, sql) = start_services().await;
    for script in [REGISTRATION, DRAIN, HOST_REVOCATION, VERSION_REVOCATION] {
        sql.execute_script("DELETE FROM clonesafe.host_keys; DELETE FROM clonesafe.requests")
            .await;
        let host = services.start_host("host").await;
        sql.execute_script("DELETE FROM clonesafe.slots").await;
        let worker = host.start_deferred_worker(0, 0).await;
        let blocker = sql.hold_request_id("r").await;
        let commit = host.spawn_commit(0, &host.build_item(&worker, "r"));
        let has_waiters = async |count| sql.count_lock_waiters().await == count;
        wait_until("the takeover is uncommitted", async || has_waiters(1).await).await;
        let session = Sql::open_connection(server.get_url()).await;
        let revocation = tokio::spawn(async move { session.execute_script(script).await });
        let has_stopped = async || revocation.is_finished() || has_waiters(2).await;
        wait_until("the revocation ends or waits", has_stopped).await;
        assert!(!revocation.is_finished(), "revocation missed a takeover");
        drop(blocker);
        assert_eq!(commit.await.unwrap(), CommitStatus::Committed);
        revocation.await.unwrap();
        assert_eq!(count_held_slots(&sql).await, 0, "{script}");
    }
}

/// A ledger node of that release calls `commit_requests`, without the takeover.
#[tokio::test]
async fn previous_release_reports_no_takeover_as_fenced() {
    let (_server, services, sql) = start_services().await;
    let host = services.start_host("host").await;
    let worker = host.start_deferred_worker(0, 0).await;
    let (slot_index, generation) = (worker.claims.slot_index, worker.claims.generation);
    let script = format!(
        "DO $$ DECLARE
            marker bigint[]; outcomes text[]; errors text[]; deadlines bigint[] := ARRAY[1e18];
        BEGIN
            CALL clonesafe.commit_requests(marker, '{{host}}', '{{{slot_index}}}', '{{{generation}}}',
                deadlines, deadlines, '{{tokenize}}', '{{r}}', '{{1}}', '{{true}}', '{{0}}', '{{a}}',
                '{{a}}', '{{}}', '{{}}', '{{}}', outcomes, errors);
            ASSERT outcomes = '{{deadline_exceeded}}', 'rejection is not final';
        END $$"
    );
    sql.execute_script(&script).await;
    let status = host.commit_item(&host.build_item(&worker, "r")).await;
    assert_eq!(status, CommitStatus::Committed);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn takeovers_registrations_and_revocations_do_not_deadlock() {
    let (_server, services, sql) = start_services().await;
    // The pool would resend the victim of a deadlock. Without detection, its calls time out.
    sql.execute_script("ALTER SYSTEM SET deadlock_timeout = '1h'")
        .await;
    sql.execute_script("SELECT pg_reload_conf()").await;
    let slots = Vec::from_iter((0..24).map(|index| (FIRST_DEFERRED_SLOT_INDEX + index % 12, 0)));
    let run_host = async |seed: u64| {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut host = services.start_host(&format!("host-{seed}")).await;
        let session = sql.hold_transaction("COMMIT").await;
        for round in 1..=20 {
            let mut workers = host.grant_slots(&slots, 0).await.unwrap();
            workers.push(host.start_worker(0, round).await);
            let batches = Vec::from_iter((0..4).map(|index| {
                random.shuffle(&mut workers);
                let items = (workers[..16].iter())
                    .map(|worker| host.build_item(worker, &random.u64(..).to_string()));
                host.commit_batch(index % 2, items.collect())
            }));
            let (results, lease, ..) = tokio::join!(
                // Fails at once, because the revocation would wait for the deadlock without a timeout.
                async { try_join_all(batches).await.expect("batch timed out") },
                async {
                    host.take_over_slot(&workers[0]).await;
                    host.register_host(host.lease.epoch).await
                },
                session.execute_script("CALL clonesafe.revoke_version(NULL, 2)"),
            );
            for result in results.into_iter().flatten() {
                assert!([CommitStatus::Committed, CommitStatus::Fenced].contains(&result.status()));
            }
            host.lease = lease.unwrap();
        }
    };
    join_all((0..4).map(run_host)).await;
    assert_ne!(sql.count_entries().await, 0);
    assert_eq!(count_held_slots(&sql).await, 0);
}
