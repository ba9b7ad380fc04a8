//! Generations from the ranges that lease nodes reserve never repeat, and never move a slot backward.

use std::collections::HashSet;

use clonesafe_protocol::credential::FIRST_DEFERRED_SLOT_INDEX;
use clonesafe_protocol::rpc::CommitStatus;
use clonesafe_transport::Role;

use crate::harness::{Host, LONG_TTL, Member, Services, start_all};
use crate::takeovers::apply_faults;

/// Adds the generations of 500 grants to `generations`.
async fn collect_generations(host: &Host, generations: &mut HashSet<u64>) {
    let slots = [(FIRST_DEFERRED_SLOT_INDEX, 0); 500];
    for worker in host.grant_slots(&slots, 0).await.unwrap() {
        let generation = worker.claims.generation;
        assert!(generations.insert(generation), "generation repeated");
        assert!(generation > host.lease.epoch);
    }
}

/// To the database, a node that starts after a crash is one more node.
#[tokio::test]
async fn lease_nodes_and_their_successive_ranges_share_no_generation() {
    let (server, mut services, sql) = start_all().await;
    let first_host = services.start_host("first").await;
    services.add_lease(server.get_url(), LONG_TTL).await;
    let second_host = services.start_host("second").await;
    let mut generations = HashSet::new();
    for host in [&first_host, &second_host].repeat(40) {
        collect_generations(host, &mut generations).await;
    }
    assert_eq!(sql.count_rows("clonesafe.slots").await, 0);
}

#[tokio::test]
async fn two_lease_nodes_move_one_slot_only_forward() {
    let (server, mut services, _) = start_all().await;
    let host = services.start_host("host").await;
    services.add_lease(server.get_url(), LONG_TTL).await;
    let mut rerouted_host = host.clone();
    rerouted_host.lease_client = services.connect_lease(Role::Host, "host");
    let mut predecessor = host.start_deferred_worker(0, 0).await;
    for (index, host) in [&rerouted_host, &host].repeat(3).into_iter().enumerate() {
        let floor = predecessor.claims.generation;
        let worker = host.start_deferred_worker(0, floor).await;
        let status = host
            .commit_item(&host.build_item(&worker, &index.to_string()))
            .await;
        assert_eq!(status, CommitStatus::Committed, "slot moved backward");
        assert!(!host.take_over_slot(&predecessor).await);
        predecessor = worker;
    }
}

#[tokio::test]
async fn restore_fences_late_takeovers_and_repeats_no_range() {
    let mut server = Member::prepare_directory(None);
    let sql = server.start_server().await;
    let mut services = Services::start_nodes(server.get_url(), LONG_TTL).await;
    apply_faults(&sql).await;
    // As when reservations have run ahead of the clock, it separates no generations.
    let script =
        "CREATE OR REPLACE FUNCTION clonesafe.get_unix_time_us() RETURNS bigint RETURN 1e15";
    sql.execute_script(script).await;
    let mut host = services.start_host("host").await;
    server.shut_down_server();
    let backup = Member::prepare_directory(Some(&server));
    server.start_server().await;
    let mut generations = HashSet::new();
    collect_generations(&host, &mut generations).await;
    let worker = host.start_deferred_worker(0, 0).await;

    server.kill_server();
    server.replace_disk(&backup);
    let sql = server.start_server().await;
    sql.execute_script("CALL clonesafe.accept_restore()").await;
    assert!(!host.take_over_slot(&worker).await, "late takeover applied");
    let status = host.commit_item(&host.build_item(&worker, "r")).await;
    assert_eq!(status, CommitStatus::Fenced);

    // The new host and lease node remember nothing. The old node still holds its range.
    services.add_lease(server.get_url(), LONG_TTL).await;
    collect_generations(&services.start_host("new").await, &mut generations).await;
    collect_generations(&host, &mut generations).await;
    host.lease = host.register_host(host.lease.epoch).await.unwrap();
    collect_generations(&host, &mut generations).await;
    let item = host.build_item(&host.start_deferred_worker(0, 0).await, "r");
    assert_eq!(host.commit_item(&item).await, CommitStatus::Committed);
}
