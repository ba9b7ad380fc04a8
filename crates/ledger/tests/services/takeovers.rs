//! The takeover of a deferred grant fails if it arrives late, alone or with the worker's first commit.

use clonesafe_postgres::TemporaryServer;
use clonesafe_protocol::rpc::CommitStatus;
use clonesafe_test_support::format_routine_mutation;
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
    CALL clonesafe.set_host_state_in_order(NULL, 'host', 'revoked', clonesafe.get_unix_time_us())";
const VERSION_REVOCATION: &str = "CALL clonesafe.revoke_version(NULL, 1)";

/// The name of a fault, and the routine, the text and the replacement of its mutation.
#[rustfmt::skip]
const FAULTS: [[&str; 4]; 10] = [
    ["skip_takeover_order", "apply_takeovers", "slot.sequence <", "slot.sequence <>"],
    ["skip_takeover_epoch", "apply_takeovers", "AND epoch = item.epoch", ""],
    ["skip_takeover_lease", "apply_takeovers", "AND isfinite(expires_at)", ""],
    ["skip_takeover_lease", "apply_takeovers", "expires_at > clock_timestamp()", "true"],
    ["skip_takeover_version", "apply_takeovers", "state = 'revoked'", "false"],
    ["accept_lost_version", "apply_takeovers", "requested_id < (", "false AND requested_id < ("],
    ["skip_takeover_lock", "apply_takeovers", "WHERE epoch IS NOT NULL", "WHERE false"],
    ["lock_takeovers_first", "apply_takeovers", "FOR SHARE", ""],
    ["skip_range_reservation", "reserve_generations", "(count, highest", "(1, 0 * highest"],
    ["skip_restore_gap", "accept_restore", "clonesafe.skip_lost_counters(highest_known_generation)", "0"],
];

pub async fn apply_faults(sql: &Sql) {
    for [fault_name, routine_name, original, replacement] in FAULTS {
        if clonesafe_faults::is_injected(fault_name) {
            let script = format_routine_mutation(routine_name, original, replacement);
            sql.execute_script(&script).await;
        }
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
    for slot_index in 0..4 {
        if slot_index < 2 {
            let predecessor = host.start_deferred_worker(slot_index, 1).await;
            assert!(host.take_over_slot(&predecessor).await);
        }
        workers.push(host.start_deferred_worker(slot_index, 2).await);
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
    for (sequence, request_id) in (1..).zip(["early", "late", "same-batch", "current"]) {
        items.push(host.build_item(&host.start_deferred_worker(0, sequence).await, request_id));
    }
    assert_eq!(host.commit_item(&items[0]).await, CommitStatus::Committed);
    let results = host.commit_batch(0, items[2..].to_vec()).await.unwrap();
    assert_eq!(results[1].status(), CommitStatus::Committed);
    for status in [results[0].status(), host.commit_item(&items[1]).await] {
        assert_eq!(status, CommitStatus::Fenced, "late takeover applied");
    }
    // A resent commit learns that its first copy won, and leaves the slot to its successor.
    assert_eq!(host.commit_item(&items[0]).await, CommitStatus::Committed);
    items[3].takeover_sequence = 0;
    items[3].key.as_mut().unwrap().request_id = "next".into();
    assert_eq!(host.commit_item(&items[3]).await, CommitStatus::Committed);
}

#[tokio::test]
async fn revocations_wait_for_a_takeover_that_adds_the_slots_row() {
    let (server, services, sql) = start_services().await;
    for script in [REGISTRATION, DRAIN, HOST_REVOCATION, VERSION_REVOCATION] {
        let request_id = fastrand::u64(..).to_string();
        sql.execute_script("DELETE FROM clonesafe.host_keys").await;
        let host = services.start_host("host").await;
        sql.execute_script("DELETE FROM clonesafe.slots").await;
        let worker = host.start_deferred_worker(0, 1).await;
        let blocker = sql.hold_request_id(&request_id).await;
        let commit = host.spawn_commit(0, &host.build_item(&worker, &request_id));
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

#[tokio::test]
async fn takeover_for_a_version_that_a_restore_lost_fails() {
    let (server, services, sql) = start_all().await;
    apply_faults(&sql).await;
    sql.execute_script("CALL clonesafe.accept_restore(false)")
        .await;
    let host = services.start_host("host").await;
    let workers = host
        .request_grants(&[(0, 1), (1, 1)], 0, true)
        .await
        .unwrap();
    let item = host.build_item(&workers[1], "r");
    assert!(
        !host.take_over_slot(&workers[0]).await,
        "late takeover applied"
    );
    assert_eq!(host.commit_item(&item).await, CommitStatus::Fenced);

    // The rejection holds for a copy that finds the version.
    publish_versions(server.get_url()).await;
    assert_eq!(host.commit_item(&item).await, CommitStatus::Fenced);
    let item = host.build_item(&host.start_deferred_worker(1, 2).await, "r");
    assert_eq!(host.commit_item(&item).await, CommitStatus::Committed);
}

/// Each batch has a takeover of the slot for which the other has a write.
#[tokio::test]
async fn batches_lock_the_slots_of_takeovers_and_writes_in_one_order() {
    let (_server, services, sql) = start_services().await;
    disable_deadlock_detection(&sql).await;
    let host = services.start_host("host").await;
    let workers = host
        .grant_slots(&[(0, 1), (1, 1), (2, 1)], 0)
        .await
        .unwrap();
    let lock_slot = "SELECT FROM clonesafe.slots WHERE slot_index = 1 FOR UPDATE";
    let blocker = sql.hold_transaction(lock_slot).await;
    let mut commits = Vec::new();
    for (ledger_index, slot_index) in [0, 2].into_iter().enumerate() {
        let mut workers = workers.clone();
        workers[slot_index as usize] = host.start_deferred_worker(slot_index, 2).await;
        let build_item = |worker| host.build_item(worker, &fastrand::u64(..).to_string());
        let (items, host) = (workers.iter().map(build_item).collect(), host.clone());
        commits.push(tokio::spawn(async move {
            host.commit_batch(ledger_index, items).await
        }));
        let is_blocked =
            async || sql.count_lock_waiters().await == i64::try_from(commits.len()).unwrap();
        wait_until("the batch is blocked", is_blocked).await;
    }
    drop(blocker);
    for result in join_all(commits).await {
        result.unwrap().expect("batch timed out");
    }
}

/// The pool would resend the victim of a deadlock. Without detection, its calls time out.
async fn disable_deadlock_detection(sql: &Sql) {
    sql.execute_script("ALTER SYSTEM SET deadlock_timeout = '1h'")
        .await;
    sql.execute_script("SELECT pg_reload_conf()").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn takeovers_registrations_and_revocations_do_not_deadlock() {
    let (_server, services, sql) = start_services().await;
    disable_deadlock_detection(&sql).await;
    let slots = Vec::from_iter((1..=24).map(|index| (index % 12, u64::from(index))));
    let run_host = async |seed: u64| {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut host = services.start_host(&format!("host-{seed}")).await;
        let session = sql.hold_transaction("COMMIT").await;
        for round in 1..=20 {
            let mut workers = host.request_grants(&slots, 0, true).await.unwrap();
            workers.push(host.start_worker(12, round).await);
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
                assert!(
                    [CommitStatus::Committed, CommitStatus::Fenced].contains(&result.status()),
                    "{result:?}"
                );
            }
            host.lease = lease.unwrap();
        }
    };
    join_all((0..4).map(run_host)).await;
    assert_ne!(sql.count_entries().await, 0);
    assert_eq!(count_held_slots(&sql).await, 0);
}
