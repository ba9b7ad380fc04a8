//! The locks of a transaction whose ledger node sends nothing more.

#![allow(clippy::unwrap_used)]

use std::num::NonZero;
use std::time::Duration;

use clonesafe_database::{Database, Keys, parameters};
use clonesafe_postgres::TemporaryServer;
use clonesafe_protocol::keys::RootKeys;
use clonesafe_protocol::postgres::create_command;
use clonesafe_sql::{BackendPool, apply_migrations};
use tokio::time::{Instant, sleep_until};

/// The last statement runs after half of it, which leaves seconds on each side of the check.
const TIMEOUT: Duration = Duration::from_secs(24);
const CHECK_DELAY: Duration = Duration::from_secs(4);

async fn assert_lock_ends_with_deadline(last_statement: &'static str) {
    let server = TemporaryServer::start().await.unwrap();
    let database = Database::connect(server.get_url()).await.unwrap();
    let keys = Keys::follow(database.clone(), RootKeys::generate());
    let keys = keys.await.unwrap();
    let ring = keys.get_ring();
    let migration = apply_migrations(&database, &ring, "orders", &[], || async { true });
    migration.await.unwrap();
    let pool = BackendPool::new(database.clone(), keys, NonZero::<usize>::MIN);
    let count_locks = async || {
        let sql = "SELECT FROM pg_locks WHERE locktype = 'advisory' AND classid = 0 AND objid = 42";
        let rows = database.query_rows(sql, parameters![], TIMEOUT);
        rows.await.unwrap().len()
    };

    let deadline = Instant::now() + TIMEOUT;
    let transaction = pool.begin_transaction("orders", deadline, Duration::MAX);
    let mut transaction = transaction.await.unwrap();
    let statements = ["SELECT pg_advisory_xact_lock(42)", "SAVEPOINT frame"].map(create_command);
    transaction.run_statements(&statements).await.unwrap();
    sleep_until(deadline - TIMEOUT / 2).await;
    let statements = [create_command(last_statement)];
    transaction.run_statements(&statements).await.unwrap();
    assert_eq!(count_locks().await, 1, "the transaction has no lock");
    sleep_until(deadline + CHECK_DELAY).await;
    assert_eq!(count_locks().await, 0, "the lock outlived the deadline");
}

#[tokio::test]
async fn lock_ends_with_the_deadline() {
    assert_lock_ends_with_deadline("SELECT 1").await;
}

#[tokio::test]
#[should_panic(expected = "the lock outlived the deadline")]
async fn known_issue_lock_outlives_the_deadline_after_an_error_in_a_savepoint() {
    assert_lock_ends_with_deadline("SELECT 1 / 0").await;
}
