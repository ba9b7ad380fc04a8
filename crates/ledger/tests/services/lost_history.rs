//! A primary that lacks an acknowledged commit is refused until an operator accepts the loss.

use std::time::Duration;

use clonesafe_database::{Database, parameters};
use clonesafe_protocol::rpc::{CommitItem, CommitStatus, FunctionConfig};
use tonic::Code;

use crate::harness::{
    Host, LONG_TTL, Member, Members, Services, Sql, TIMEOUT, publish_version, wait_until,
};

/// Resends `item`, which `sql`'s server lacks, and checks that it does not commit a second time.
async fn assert_refused(host: &Host, item: &CommitItem, sql: &Sql) {
    let commit = host.spawn_commit(0, item);
    wait_until("the loss is recorded or the commit ends", async || {
        commit.is_finished() || sql.count_rows("clonesafe.history WHERE is_lost").await == 1
    })
    .await;
    assert_eq!(
        sql.count_entries().await,
        0,
        "primary with lost history used"
    );
    assert!(!commit.is_finished());
}

#[tokio::test]
async fn promoted_standby_that_lacks_one_commit_is_refused() {
    let (mut members, _) = Members::start_servers("").await;
    let services = Services::start_nodes(&members.get_url(), LONG_TTL).await;
    let mut host = services.start_host("host").await;
    let worker = host.start_worker(0, 1).await;
    members.second_standby.kill_server();
    members.standby.kill_server();
    let old_disk = Member::prepare_directory(Some(&members.standby));
    members.standby.start_server().await;
    host.refresh_credential_key().await;
    let item = host.build_item(&worker, "r");
    assert_eq!(host.commit_item(&item).await, CommitStatus::Committed);

    members.standby.kill_server();
    members.standby.replace_disk(&old_disk);
    let sql = members.fail_over_to_stopped_standby().await;
    members.second_standby.start_server().await;
    assert_refused(&host, &item, &sql).await;
}

#[tokio::test]
async fn primary_with_an_old_disk_is_refused_until_the_restore_is_accepted() {
    let mut server = Member::prepare_directory(None);
    server.start_server().await;
    let services = Services::start_nodes(server.get_url(), LONG_TTL).await;
    let catalog = Database::connect(server.get_url()).await.unwrap();
    publish_version(server.get_url(), FunctionConfig::default()).await;
    let mut host = services.start_host("host").await;
    let old_worker = host.start_worker(0, 1).await;
    server.kill_server();
    let backup = Member::prepare_directory(Some(&server));
    server.start_server().await;
    host.refresh_credential_key().await;
    let item = host.build_item(&old_worker, "r");
    assert_eq!(host.commit_item(&item).await, CommitStatus::Committed);
    let lost_worker = host.start_worker(0, 2).await;
    let lost_version_id = catalog.reserve_version_id().await.unwrap();

    server.kill_server();
    server.replace_disk(&backup);
    let sql = server.start_server().await;
    assert_refused(&host, &item, &sql).await;
    // A process that starts now remembers nothing, and must refuse the database too.
    let connection = Database::connect(server.get_url());
    assert!(
        tokio::time::timeout(Duration::from_secs(1), connection)
            .await
            .is_err()
    );

    sql.execute_script("CALL clonesafe.accept_restore(false)")
        .await;
    // In the backup, the slot still holds the generation that was replaced later.
    assert_eq!(host.commit_item(&item).await, CommitStatus::Fenced);
    assert_eq!(
        host.renew_lease().await.unwrap_err().code(),
        Code::FailedPrecondition
    );
    host.lease = host.register_host(host.lease.epoch).await.unwrap();
    let worker = host.start_worker(0, 1).await;
    assert!(worker.claims.generation > lost_worker.claims.generation);
    assert_eq!(
        host.commit_item(&host.build_item(&worker, "r")).await,
        CommitStatus::Committed
    );
    assert!(catalog.reserve_version_id().await.unwrap() > lost_version_id);
}

/// Passes a marker that no database has, as a node with `restored_at_us` would. Returns `is_lost`.
async fn check_history(database: &Database, restored_at_us: i64) -> bool {
    let sql = format!("CALL clonesafe.check_history_v2('{{7}}', '{{1}}', {restored_at_us}, 0)");
    let rows = database.query_rows(&sql, parameters![], TIMEOUT).await;
    rows.unwrap()[0].get("is_lost")
}

#[tokio::test]
async fn restore_with_a_clock_that_is_behind_is_accepted_by_a_second_call() {
    let (_server, url, sql) = start_database().await;
    let database = Database::connect(&url).await.unwrap();
    let earlier_restore_us = sql
        .query_number("SELECT clonesafe.get_unix_time_us()")
        .await
        + 3_600_000_000;
    sql.execute_script("CALL clonesafe.accept_restore(false)")
        .await;
    // Once the loss is recorded, the pool has no primary.
    let check =
        format!("CALL clonesafe.check_history_v2('{{7}}', '{{1}}', {earlier_restore_us}, 0)");
    sql.execute_script(&check).await;
    assert_eq!(
        sql.count_rows("clonesafe.history WHERE is_lost").await,
        1,
        "the loss was not detected"
    );

    sql.execute_script("CALL clonesafe.accept_restore(false)")
        .await;
    let is_lost = check_history(&database, earlier_restore_us).await;
    assert!(!is_lost, "the node still refuses the database");
    let generation = sql
        .query_number("SELECT first_generation FROM clonesafe.history")
        .await;
    assert!(
        generation > 2 * earlier_restore_us + (1 << 39),
        "the generations of the earlier restore would repeat"
    );
}

#[tokio::test]
async fn saved_marker_of_a_later_restore_stops_no_other_node_and_dates_the_next_restore() {
    let (_server, url, sql) = start_database().await;
    Database::connect(&url).await.unwrap();
    let trial_us = sql
        .query_number("SELECT clonesafe.get_unix_time_us() + 3600000000")
        .await;
    let cluster_id = sql
        .query_number("SELECT cluster_id FROM clonesafe.cluster_identity")
        .await;
    let check =
        format!("CALL clonesafe.check_history_v2('{{7}}', '{{1}}', {trial_us}, {cluster_id})");
    sql.execute_script(&check).await;
    let lost_count = sql.count_rows("clonesafe.history WHERE is_lost").await;
    assert_eq!(lost_count, 0, "a trial's marker has stopped the cluster");

    sql.execute_script("CALL clonesafe.accept_restore(false)")
        .await;
    let history = format!("clonesafe.history WHERE restored_at_us > {trial_us} AND NOT is_lost");
    assert_eq!(
        sql.count_rows(&history).await,
        1,
        "the node would still refuse the database"
    );
}

async fn start_database() -> (Member, String, Sql) {
    let mut server = Member::prepare_directory(None);
    let sql = server.start_server().await;
    let url = server.get_url().to_owned();
    (server, url, sql)
}
