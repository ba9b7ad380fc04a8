//! A restore repeats no generation, version or event ID, and grants no lost version.

use std::collections::HashSet;

use clonesafe_database::Database;
use clonesafe_protocol::rpc::FunctionConfig;

use crate::harness::{LONG_TTL, Member, Services, Sql, publish_version};

const WEEK_US: i64 = 7 * 24 * 3600 * 1_000_000;

async fn start_backup() -> (Member, Member) {
    let mut server = Member::prepare_directory(None);
    server.start_server().await;
    Database::connect(server.get_url()).await.unwrap();
    let backup = back_up(&mut server);
    (server, backup)
}

fn back_up(server: &mut Member) -> Member {
    server.shut_down_server();
    Member::prepare_directory(Some(server))
}

/// Restores `backup` on a server whose clock reads `now_us`, and uses each counter 20 times.
/// Returns each value with its counter's index.
async fn restore_and_count(
    server: &mut Member,
    backup: &Member,
    now_us: i64,
    floor: i64,
) -> Vec<(usize, i64)> {
    server.shut_down_server();
    server.replace_disk(backup);
    let sql = server.start_server().await;
    sql.execute_script(&format!(
        "CREATE OR REPLACE FUNCTION clonesafe.get_unix_time_us() RETURNS bigint LANGUAGE sql RETURN {now_us}"
    ))
    .await;
    sql.execute_script(&format!("CALL clonesafe.accept_restore(false, {floor})"))
        .await;
    let mut values = Vec::new();
    for _ in 0..20 {
        let call_id = fastrand::i64(..);
        let queries = [
            "SELECT clonesafe.allocate_generations(1, 0)".to_owned(),
            "SELECT nextval('clonesafe.version_ids')".to_owned(),
            format!("SELECT clonesafe.assign_version_number({call_id}, 'pay')::bigint"),
            format!("CALL clonesafe.append_event(NULL, {call_id}, '{{}}')"),
        ];
        for (index, query) in queries.iter().enumerate().take(3) {
            values.push((index, sql.query_number(query).await));
        }
        sql.execute_script(&queries[3]).await;
        values.push((
            3,
            sql.query_number("SELECT max(event_id) FROM clonesafe.events")
                .await,
        ));
    }
    values
}

#[tokio::test]
async fn counters_do_not_repeat_after_a_floor_or_with_a_clock_that_is_behind() {
    let (mut server, first_backup) = start_backup().await;
    let start_us = 1_800_000_000_000_000;
    let mut values =
        restore_and_count(&mut server, &first_backup, start_us, start_us + WEEK_US).await;
    let second_backup = back_up(&mut server);
    // The second backup is restored twice with a correct clock, and then with a clock before its own restore.
    for now_us in [
        start_us + WEEK_US / 7,
        start_us + WEEK_US / 2,
        start_us - WEEK_US,
    ] {
        values.extend(restore_and_count(&mut server, &second_backup, now_us, 0).await);
    }
    values.extend(restore_and_count(&mut server, &first_backup, start_us + WEEK_US, 0).await);
    let distinct_values = HashSet::<_>::from_iter(&values);
    assert_eq!(
        distinct_values.len(),
        values.len(),
        "a value repeats: {values:?}"
    );
}

#[tokio::test]
async fn version_that_the_backup_lacks_gets_no_grant() {
    let (mut server, _) = start_backup().await;
    let sql = server.start_server().await;
    sql.execute_script("CALL clonesafe.accept_restore(false)")
        .await;
    let services = Services::start_nodes(server.get_url(), LONG_TTL).await;
    let host = services.start_host("host").await;
    let workers = host.grant_slots(&[(0, 1)], 0).await.unwrap_or_default();
    assert!(
        workers.iter().all(|worker| worker.claims.generation == 0),
        "a lost version was granted"
    );

    publish_version(server.get_url(), FunctionConfig::default()).await;
    assert_ne!(
        host.start_worker(0, 2).await.claims.generation,
        0,
        "a stored version was refused"
    );
    let events = Database::connect(server.get_url())
        .await
        .unwrap()
        .list_events(0)
        .await
        .unwrap();
    assert_eq!(events[0].event.action, "restore");
}

#[tokio::test]
async fn host_whose_certificate_was_valid_in_the_backup_is_known_after_the_restore() {
    let (mut server, _) = start_backup().await;
    let sql = server.start_server().await;
    // The backup is 30 days old, and only the first certificate was valid then.
    sql.execute_script(
        "INSERT INTO clonesafe.hosts (host_id, expires_at) VALUES ('valid', now() - interval '30 days');
        INSERT INTO clonesafe.host_keys
            (public_key, host_id, token_id, authority_version, state_changed_at, certificate_expires_at)
        SELECT name::bytea, name, '', 1, now() - interval '60 days', now() - age
        FROM (VALUES ('valid', interval '25 days'), ('expired', interval '35 days')) AS keys (name, age)",
    )
    .await;
    sql.execute_script("CALL clonesafe.accept_restore(false)")
        .await;
    for (name, expected_count) in [("valid", 1), ("expired", 0)] {
        let keys = format!(
            "clonesafe.host_keys WHERE host_id = '{name}' AND certificate_expires_at > now()"
        );
        assert_eq!(
            sql.count_rows(&keys).await,
            expected_count,
            "the expiry of {name} is wrong"
        );
    }
}

#[tokio::test]
async fn restored_database_lists_no_node_of_the_cluster_that_it_came_from() {
    let (mut server, _) = start_backup().await;
    let sql = server.start_server().await;
    let script = "INSERT INTO clonesafe.service_addresses VALUES (1, 'live:1', 1, now())";
    sql.execute_script(script).await;
    sql.execute_script("CALL clonesafe.accept_restore(false)")
        .await;
    let address_count = sql.count_rows("clonesafe.service_addresses").await;
    assert_eq!(address_count, 0, "an address of the backup is still listed");
}

#[tokio::test]
async fn generations_do_not_continue_from_a_lost_one_that_a_host_has_seen() {
    let (mut server, backup) = start_backup().await;
    let start_us = 1_800_000_000_000_000;
    let values = restore_and_count(&mut server, &backup, start_us, 4_000_000_000_000_000).await;
    let lost_generations = Vec::from_iter(
        values
            .iter()
            .filter(|entry| entry.0 == 0)
            .map(|entry| entry.1),
    );
    restore_and_count(&mut server, &backup, start_us + WEEK_US, 0).await;
    let sql = Sql::open_connection(server.get_url()).await;
    let query = format!(
        "SELECT clonesafe.allocate_generations(1, {})",
        lost_generations[0]
    );
    let generation = sql.query_number(&query).await;
    assert!(
        lost_generations.iter().all(|lost| *lost < generation),
        "{generation} repeats"
    );
}

#[tokio::test]
async fn original_does_not_continue_from_a_generation_of_its_restore() {
    let (mut server, _) = start_backup().await;
    let sql = server.start_server().await;
    let query = "SELECT clonesafe.allocate_generations(1, seen) - seen
        FROM (SELECT 2 * clonesafe.get_unix_time_us() AS seen) AS host";
    let step = sql.query_number(query).await;
    assert!(
        step > 1 << 30,
        "other hosts can have seen the generation {step} later"
    );
}
