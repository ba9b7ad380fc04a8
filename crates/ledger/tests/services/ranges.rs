//! Generations from the ranges that lease nodes reserve never repeat, and never move a slot backward.

use std::collections::HashSet;
use std::time::Instant;

use clonesafe_protocol::rpc::{CommitStatus, FunctionConfig};
use clonesafe_transport::Role;

use crate::harness::{
    Host, LONG_TTL, Member, Members, Services, Sql, publish_version, start_all, wait_until,
};
use crate::takeovers::apply_faults;

const GRANT_COUNT: usize = 500;
const COUNTER_QUERY: &str = "SELECT last_value FROM clonesafe.generations";

/// Adds the generations of `GRANT_COUNT` deferred grants to `generations`.
async fn collect_generations(host: &Host, generations: &mut HashSet<u64>) {
    let grants = host.request_grants(&[(0, 1); GRANT_COUNT], 0, true);
    for worker in grants.await.unwrap() {
        let generation = worker.claims.generation;
        assert!(generations.insert(generation), "generation repeated");
        assert!(generation > host.lease.epoch);
    }
}

/// As when the counter is ahead of the clock, the clock then separates no generations.
async fn stop_clock(sql: &Sql) {
    let now_us = sql
        .query_number("SELECT clonesafe.get_unix_time_us()")
        .await;
    sql.execute_script(&format!(
        "CREATE OR REPLACE FUNCTION clonesafe.get_unix_time_us() RETURNS bigint RETURN {now_us} + 6e8"
    ))
    .await;
    apply_faults(sql).await;
}

/// To the database, a node that starts after a crash is one more node.
#[tokio::test]
async fn lease_nodes_share_no_generation_and_skip_few() {
    let (server, mut services, sql) = start_all().await;
    stop_clock(&sql).await;
    let first_host = services.start_host("first").await;
    services.add_lease(server.get_url(), LONG_TTL).await;
    let second_host = services.start_host("second").await;
    let (mut generations, initial_counter) =
        (HashSet::new(), sql.query_number(COUNTER_QUERY).await);
    for host in [[&first_host; 2], [&first_host, &second_host]]
        .map(|hosts| hosts.repeat(80))
        .concat()
    {
        collect_generations(host, &mut generations).await;
    }
    assert_eq!(sql.count_rows("clonesafe.slots").await, 0);
    let increase = sql.query_number(COUNTER_QUERY).await - initial_counter;
    assert!(
        increase < 5 * i64::try_from(generations.len()).unwrap(),
        "the counter skipped generations: it increased by {increase}"
    );
}

/// Each grant invalidates the other node's range. After a restore, the next one is safe while the
/// counter increases by less than two for each microsecond.
#[tokio::test]
async fn two_lease_nodes_move_one_slot_forward_and_more_slowly_than_the_clock() {
    let (server, mut services, sql) = start_all().await;
    sql.execute_script("CALL clonesafe.accept_restore(false)")
        .await;
    publish_version(server.get_url(), FunctionConfig::default()).await;
    let host = services.start_host("host").await;
    services.add_lease(server.get_url(), LONG_TTL).await;
    let mut rerouted_host = host.clone();
    rerouted_host.lease_client = services.connect_lease(Role::Host, "host");
    let start_time = Instant::now();
    rerouted_host.start_deferred_worker(0, 1).await;
    let mut predecessor = host.start_deferred_worker(0, 2).await;
    let initial_counter = sql.query_number(COUNTER_QUERY).await;
    for (sequence, host) in (3..).zip([&rerouted_host, &host].repeat(20)) {
        let (floor, slots) = (predecessor.claims.generation, [(0, sequence)]);
        let worker = host
            .request_grants(&slots, floor, true)
            .await
            .unwrap()
            .remove(0);
        assert!(worker.claims.generation > floor, "slot moved backward");
        assert!(host.take_over_slot(&worker).await);
        assert!(!host.take_over_slot(&predecessor).await);
        predecessor = worker;
    }
    let increase = sql.query_number(COUNTER_QUERY).await - initial_counter;
    let elapsed_us = i64::try_from(start_time.elapsed().as_micros()).unwrap();
    assert!(
        increase < elapsed_us / 10,
        "the counter outran the clock: it increased by {increase} in {elapsed_us} µs"
    );
}

#[tokio::test]
async fn range_is_replicated_before_its_first_grant_and_survives_a_failover() {
    let (mut members, sql) = Members::start_servers("").await;
    let mut services = Services::start_nodes(&members.get_url(), LONG_TTL).await;
    stop_clock(&sql).await;
    let host = services.start_host("host").await;
    members.standby.shut_down_server();
    let granting_host = host.clone();
    let grant = tokio::spawn(async move { granting_host.start_deferred_worker(0, 1).await });
    let waiters = "pg_stat_activity WHERE wait_event = 'SyncRep' AND query ~ 'reserve_generations'";
    wait_until("the reservation waits", async || {
        sql.count_rows(waiters).await > 0
    })
    .await;
    assert!(!grant.is_finished());
    members.standby.start_server().await;
    let mut generations = HashSet::from([grant.await.unwrap().claims.generation]);

    members.standby.shut_down_server();
    members.fail_over_to_stopped_standby().await;
    services.add_lease(&members.get_url(), LONG_TTL).await;
    collect_generations(&services.start_host("new").await, &mut generations).await;
    collect_generations(&host, &mut generations).await;
}

#[tokio::test]
async fn restore_fences_late_takeovers_and_repeats_no_range() {
    let mut server = Member::prepare_directory(None);
    let sql = server.start_server().await;
    let mut services = Services::start_nodes(server.get_url(), LONG_TTL).await;
    publish_version(server.get_url(), FunctionConfig::default()).await;
    stop_clock(&sql).await;
    let mut host = services.start_host("host").await;
    server.shut_down_server();
    let backup = Member::prepare_directory(Some(&server));
    server.start_server().await;
    let mut generations = HashSet::new();
    collect_generations(&host, &mut generations).await;
    let worker = host.start_deferred_worker(0, 2).await;

    server.kill_server();
    server.replace_disk(&backup);
    let sql = server.start_server().await;
    sql.execute_script("CALL clonesafe.accept_restore(false)")
        .await;
    assert!(!host.take_over_slot(&worker).await, "late takeover applied");
    let status = host.commit_item(&host.build_item(&worker, "r")).await;
    assert_eq!(status, CommitStatus::Fenced);

    // The new host and lease node remember nothing. The old node still holds its range.
    services.add_lease(server.get_url(), LONG_TTL).await;
    collect_generations(&services.start_host("new").await, &mut generations).await;
    collect_generations(&host, &mut generations).await;
    host.lease = host.register_host(host.lease.epoch).await.unwrap();
    collect_generations(&host, &mut generations).await;
    let mut item = host.build_item(&host.start_deferred_worker(0, 1).await, "r");
    item.deadline_unix_ms = u64::MAX;
    assert_eq!(host.commit_item(&item).await, CommitStatus::Committed);
}
