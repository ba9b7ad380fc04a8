//! Acknowledgements wait for replication, and the services follow the primary.

use std::time::{Duration, SystemTime};

use clonesafe_database::Database;
use clonesafe_lease::DEFAULT_LEASE_TTL;
use clonesafe_protocol::rpc::CommitStatus;
use clonesafe_protocol::time::get_unix_time_ms;

use crate::harness::{Host, LONG_TTL, Member, Members, Mode, Proxy, Services, Sql, wait_until};

async fn start_replicated(extra_settings: &str) -> (Members, Services, Host, Sql) {
    let (members, sql) = Members::start_servers(extra_settings).await;
    let services = Services::start_nodes(&members.get_url(), LONG_TTL).await;
    let host = services.start_host("host").await;
    (members, services, host, sql)
}

/// Interrupts the replication wait of one commit, which makes its rows visible but not replicated.
async fn interrupt_replication_wait(sql: &Sql, function_name: &str) {
    wait_until("the commit waits", async || {
        sql.count_replication_waiters().await >= 1
    })
    .await;
    sql.execute_script(&format!(
        "SELECT {function_name}(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
    ))
    .await;
    wait_until("the commit is visible", async || {
        sql.count_entries().await == 2
    })
    .await;
}

async fn check_interrupted_commit(extra_settings: &str, function_name: &str) {
    let (mut members, _services, host, sql) = start_replicated(extra_settings).await;
    let item = host.build_item(&host.start_worker(0, 1).await, "r");
    members.standby.shut_down_server();
    let commit = host.spawn_commit(0, &item);
    interrupt_replication_wait(&sql, function_name).await;
    wait_until("the commit ends or waits again", async || {
        commit.is_finished() || sql.count_replication_waiters().await >= 1
    })
    .await;
    assert!(!commit.is_finished(), "unreplicated commit acknowledged");

    let sql = members.fail_over_to_stopped_standby().await;
    assert_eq!(commit.await.unwrap(), CommitStatus::Committed);
    assert_eq!(sql.count_entries().await, 2);
}

#[tokio::test]
async fn cancelled_replication_wait_is_not_acknowledged() {
    // With this server setting, the only sign of the cancellation would be suppressed.
    check_interrupted_commit("client_min_messages = error", "pg_cancel_backend").await;
}

#[tokio::test]
async fn terminated_replication_wait_is_not_acknowledged() {
    check_interrupted_commit("", "pg_terminate_backend").await;
}

#[tokio::test]
async fn replay_after_a_crash_waits_for_replication() {
    let (mut members, services, host, sql) = start_replicated("").await;
    let item = host.build_item(&host.start_worker(0, 1).await, "r");
    members.standby.shut_down_server();
    let commit = host.spawn_commit(1, &item);
    wait_until("the commit waits", async || {
        sql.count_replication_waiters().await >= 1
    })
    .await;
    // Neither a client that disconnects nor crash recovery undoes the local commit.
    commit.abort();
    members.primary.kill_server();
    let sql = members.primary.start_server().await;
    assert_eq!(sql.count_entries().await, 2);

    let lookup =
        tokio::spawn(async move { (services.look_up(std::slice::from_ref(&item)).await, item) });
    let waiting_lookups = "pg_stat_activity WHERE wait_event = 'SyncRep' AND query ~ 'lookup'";
    wait_until("the lookup ends or waits", async || {
        lookup.is_finished() || sql.count_rows(waiting_lookups).await == 1
    })
    .await;
    assert!(!lookup.is_finished(), "unreplicated commit acknowledged");

    members.standby.start_server().await;
    let (results, item) = lookup.await.unwrap();
    assert_eq!(results.unwrap()[0].stored_response, item.response);
    members.primary.kill_server();
    assert_eq!(members.promote_standby().await.count_entries().await, 2);
}

#[tokio::test]
async fn servers_statement_timeout_does_not_end_a_replication_wait() {
    let (mut members, _services, host, sql) = start_replicated("statement_timeout = 1s").await;
    let item = host.build_item(&host.start_worker(0, 1).await, "r");
    members.standby.shut_down_server();
    let commit = host.spawn_commit(0, &item);
    let long_waits = "pg_stat_activity
        WHERE wait_event = 'SyncRep' AND query_start < now() - interval '1.5 s'";
    wait_until("the wait outlasts the timeout", async || {
        sql.count_rows(long_waits).await == 1
    })
    .await;
    assert_eq!(sql.count_entries().await, 0);
    members.standby.start_server().await;
    assert_eq!(commit.await.unwrap(), CommitStatus::Committed);
}

#[tokio::test]
async fn generations_do_not_repeat_after_a_crash_or_a_failover() {
    let (mut members, _services, host, sql) = start_replicated("").await;
    // Ahead of the clock, only the sequence keeps generations distinct.
    let seen = (get_unix_time_ms() + 3_600_000) * 1000;
    let first = host.grant_slots(&[(0, 1)], seen).await.unwrap().remove(0);
    drop(sql);
    members.primary.kill_server();
    let sql = members.primary.start_server().await;
    let second = host.start_worker(1, 1).await;
    assert!(second.claims.generation > first.claims.generation);

    members.standby.shut_down_server();
    let granting_host = host.clone();
    let grant = tokio::spawn(async move { granting_host.start_worker(2, 1).await });
    wait_until("the grant waits", async || {
        sql.count_replication_waiters().await >= 1
    })
    .await;
    assert!(!grant.is_finished());
    members.fail_over_to_stopped_standby().await;
    let third = grant.await.unwrap();
    assert!(third.claims.generation > second.claims.generation);
    assert!(host.start_worker(3, 1).await.claims.generation > third.claims.generation);
}

#[tokio::test]
async fn calls_in_flight_move_from_a_silent_primary_to_the_promoted_standby() {
    let (members, _) = Members::start_servers("").await;
    let proxy = Proxy::start_listener(members.primary.get_address()).await;
    let url = members
        .get_url()
        .replace(&members.primary.get_address(), &proxy.address);
    let services = Services::start_nodes(&url, LONG_TTL).await;
    let host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    assert_eq!(
        host.commit_item(&host.build_item(&worker, "before")).await,
        CommitStatus::Committed
    );

    proxy.set_mode(Mode::Silent);
    let commit = host.spawn_commit(0, &host.build_item(&worker, "during"));
    let (renewal, grant, sql) = tokio::join!(
        host.renew_lease(),
        host.grant_slots(&[(1, 1)], 0),
        members.promote_standby()
    );
    assert_eq!(commit.await.unwrap(), CommitStatus::Committed);
    assert_eq!(renewal.unwrap().epoch, host.lease.epoch);
    assert!(grant.unwrap()[0].claims.generation > worker.claims.generation);

    // The old primary returns, unaware of the promotion.
    proxy.set_mode(Mode::Forward);
    assert_eq!(
        host.commit_item(&host.build_item(&worker, "after")).await,
        CommitStatus::Committed
    );
    assert_eq!(sql.count_entries().await, 6);
}

#[tokio::test]
async fn database_outage_delays_calls_and_expires_no_lease() {
    let mut server = Member::prepare_in_memory();
    server.start_server().await;
    let services = Services::start_nodes(server.get_url(), DEFAULT_LEASE_TTL).await;
    let host = services.start_host("host").await;
    let item = host.build_item(&host.start_worker(0, 1).await, "r");
    host.renew_lease().await.unwrap();
    server.kill_server();
    let commit = host.spawn_commit(0, &item);
    let (renewal, _) = tokio::join!(host.renew_lease(), async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        server.start_server().await
    });
    assert_eq!(renewal.unwrap().epoch, host.lease.epoch);
    assert_eq!(commit.await.unwrap(), CommitStatus::Committed);
}

#[tokio::test]
async fn ledger_node_paused_between_protocol_messages_holds_no_lock() {
    let mut server = Member::prepare_directory(None);
    let sql = server.start_server().await;
    let mut services = Services::start_nodes(server.get_url(), LONG_TTL).await;
    let proxy = Proxy::start_listener(server.get_address()).await;
    let proxied_url = server
        .get_url()
        .replace(&server.get_address(), &proxy.address);
    let paused_ledger = services.add_ledger(&proxied_url).await;
    let host = services.start_host("host").await;
    let item = host.build_item(&host.start_worker(0, 1).await, "paused-request");

    proxy.set_mode(Mode::WithholdSync("paused-request"));
    let commit = host.spawn_commit(paused_ledger, &item);
    let paused_backends = "pg_stat_activity
        WHERE state = 'active' AND wait_event = 'ClientRead' AND query ~ 'commit_requests'";
    wait_until("the backend waits for Sync", async || {
        sql.count_rows(paused_backends).await == 1
    })
    .await;
    let takeover = tokio::spawn(async move { host.start_worker(0, 2).await });
    wait_until("the takeover ends or waits", async || {
        takeover.is_finished() || sql.count_lock_waiters().await >= 1
    })
    .await;
    assert!(takeover.is_finished(), "paused node blocks a takeover");

    proxy.set_mode(Mode::Forward);
    assert_eq!(commit.await.unwrap(), CommitStatus::Committed);
}

#[tokio::test]
async fn pool_needs_no_login_after_a_promotion() {
    let (mut members, _) = Members::start_servers("").await;
    let database = Database::connect_pool(&members.get_url(), 2).await.unwrap();
    let standby = Sql::open_connection(members.standby.get_url()).await;
    let sessions = "pg_stat_activity WHERE application_name = 'clonesafe'";
    // One polls, and one is for the probe of the replication wait.
    wait_until("the spare connections", async || {
        standby.count_rows(sessions).await == 4
    })
    .await;
    let failure_time = SystemTime::now();
    members.primary.kill_server();
    members.promote_standby().await;
    let query = "SELECT backend_start FROM pg_stat_activity WHERE pid = pg_backend_pid()";
    let rows = database
        .query_rows(query, Vec::new(), LONG_TTL)
        .await
        .unwrap();
    assert!(
        rows[0].get::<_, SystemTime>(0) < failure_time,
        "the pool has logged in again"
    );
}
