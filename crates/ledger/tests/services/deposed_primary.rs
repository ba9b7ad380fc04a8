//! What a node logs about a primary that another node has marked as lacking commits.

use std::fs;

use clonesafe_database::Database;
use tempfile::NamedTempFile;

use crate::harness::{Members, Sql, wait_until};
use crate::replication_wait::stop_idle_process;

const LOSS_MESSAGE: &str = "the primary lacks commits";
const DEPOSITION_MESSAGE: &str = "ignoring a deposed primary";

/// Returns the node's log. Its poll of the standby is stalled, and so cannot see a promotion.
async fn mark_primary_as_lost(has_successor: bool) -> String {
    let log_file = NamedTempFile::new().unwrap();
    let subscriber = tracing_subscriber::fmt().with_writer(log_file.reopen().unwrap());
    let _guard = tracing::subscriber::set_default(subscriber.finish());
    let (members, sql) = Members::start_servers("").await;
    let _database = Database::connect(&members.get_url()).await.unwrap();
    let standby = Sql::open_connection(members.standby.get_url()).await;
    let _poller = stop_idle_process(&standby, "query ~ 'pg_walfile_name'").await;
    if has_successor {
        members.promote_standby().await;
    }
    let script = "SET synchronous_commit = local; UPDATE clonesafe.history SET is_lost = true";
    sql.execute_script(script).await;
    let read_log = || fs::read_to_string(log_file.path()).unwrap();
    wait_until("the node has seen the mark", async || {
        read_log().contains(LOSS_MESSAGE) || read_log().contains(DEPOSITION_MESSAGE)
    })
    .await;
    read_log()
}

#[tokio::test]
async fn deposed_primary_is_no_loss_before_its_successor_is_polled() {
    let log = mark_primary_as_lost(true).await;
    assert!(!log.contains(LOSS_MESSAGE), "{log}");
}

#[tokio::test]
async fn primary_without_a_successor_is_reported_as_a_loss() {
    let log = mark_primary_as_lost(false).await;
    assert!(log.contains(LOSS_MESSAGE), "{log}");
}
