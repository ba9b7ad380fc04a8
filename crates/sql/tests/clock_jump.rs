//! A statement that times out because the server's clock has jumped forward.

#![allow(clippy::unwrap_used)]

use std::num::NonZero;
use std::time::Duration;

use clonesafe_database::{Database, Keys, parameters};
use clonesafe_postgres::TemporaryServer;
use clonesafe_protocol::keys::RootKeys;
use clonesafe_protocol::postgres::create_command;
use clonesafe_sql::{BackendPool, SqlError, apply_migrations};
use clonesafe_test_support::assert_test_fails;
use tokio::time::Instant;

const TIMEOUT: Duration = Duration::from_secs(60);

/// The runner's `search_path` lists `public` before `pg_catalog`, so this replaces its clock.
async fn set_clock_offset(database: &Database, offset: Duration) {
    let sql = format!(
        "CREATE OR REPLACE FUNCTION public.clock_timestamp() RETURNS timestamptz
        RETURN pg_catalog.clock_timestamp() + interval '{} s'",
        offset.as_secs()
    );
    database
        .query_rows(&sql, parameters![], TIMEOUT)
        .await
        .unwrap();
}

/// The server's timers do not use the replaced clock, so a short timeout stands in for an early one.
#[tokio::test]
async fn timeout_is_the_functions_own_unless_the_server_clock_has_passed_the_deadline() {
    let server = TemporaryServer::start().await.unwrap();
    let url = format!(
        "{}?options=-csearch_path%3Dpublic,pg_catalog",
        server.get_url()
    );
    let database = Database::connect(&url).await.unwrap();
    set_clock_offset(&database, Duration::ZERO).await;
    let keys = Keys::follow(database.clone(), RootKeys::generate());
    let keys = keys.await.unwrap();
    apply_migrations(&database, &keys.get_ring(), "orders", &[], || async {
        true
    })
    .await
    .unwrap();
    let pool = BackendPool::new(database.clone(), keys, NonZero::<usize>::MIN);

    for first_statement in ["SELECT", "SAVEPOINT frame"] {
        let exceed_timeout = async |offset| {
            set_clock_offset(&database, offset).await;
            let transaction =
                pool.begin_transaction("orders", Instant::now() + TIMEOUT, Duration::MAX);
            let mut transaction = transaction.await.unwrap();
            let statements = [
                first_statement,
                "SET statement_timeout = 20",
                "SELECT pg_sleep(600)",
            ];
            transaction
                .run_statements(&statements.map(create_command))
                .await
        };
        assert!(exceed_timeout(Duration::ZERO).await.unwrap().has_error);
        let result = exceed_timeout(2 * TIMEOUT).await;
        assert!(
            matches!(result, Err(SqlError::Deadline)),
            "the function saw the runner's timeout"
        );
    }
}

#[test]
fn function_sees_the_runners_timeout_without_the_check() {
    assert_test_fails(
        "timeout_is_the_functions_own_unless_the_server_clock_has_passed_the_deadline",
        "skip_server_clock_check",
        "the function saw the runner's timeout",
    );
}
