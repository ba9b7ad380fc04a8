//! A pool on a database whose key ring or tables change under it.

use std::time::Duration;

use clonesafe_database::{Database, DatabaseError, Keys, parameters};
use clonesafe_postgres::TemporaryServer;
use clonesafe_protocol::keys::{KeyError, KeyPurpose, KeyRing, RootKeys};
use clonesafe_test_support::Poller;

const TIMEOUT: Duration = Duration::from_secs(90);
const POLLER: Poller = Poller::new(Duration::from_secs(60), Duration::from_millis(10));

#[tokio::test]
async fn pool_runs_no_statement_on_a_database_whose_ring_lacks_its_keys() {
    let server = TemporaryServer::start().await.unwrap();
    let administrator = Database::connect(server.get_url()).await.unwrap();
    let database = Database::connect_pool(server.get_url(), 1).await.unwrap();
    let root_keys = RootKeys::generate();
    let keys = Keys::follow(database.clone(), root_keys.clone())
        .await
        .unwrap();
    let rows = database.query_rows("SELECT pg_backend_pid()", parameters![], TIMEOUT);
    let backend_pid: i32 = rows.await.unwrap()[0].get(0);

    let sql = "UPDATE clonesafe.key_ring SET encrypted_ring = $1";
    let other_ring = root_keys.encrypt_ring(0, &KeyRing::generate());
    administrator
        .query_rows(sql, parameters![other_ring], TIMEOUT)
        .await
        .unwrap();
    // A restore ends every connection.
    // With a timeout, the server polls the PID, and fails if another user's process has reused it.
    let sql = "SELECT pg_terminate_backend($1)";
    administrator
        .query_rows(sql, parameters![backend_pid], TIMEOUT)
        .await
        .unwrap();
    let has_exited = async || {
        let sql = "SELECT FROM pg_stat_activity WHERE pid = $1";
        let rows = administrator.query_rows(sql, parameters![backend_pid], TIMEOUT);
        rows.await.unwrap().is_empty()
    };
    POLLER.wait_until("the backend's exit", has_exited).await;

    let error = keys.wait_for_failure().await;
    assert!(
        matches!(error, DatabaseError::Key(KeyError::Diverged { .. })),
        "the cause is wrong: {error}"
    );
    let result = database
        .query_rows("SELECT", parameters![], Duration::from_secs(1))
        .await;
    assert_eq!(
        result.err(),
        Some(DatabaseError::Timeout),
        "the pool used the database"
    );
}

#[tokio::test]
async fn prepared_statement_outlasts_a_change_of_its_result_type() {
    let server = TemporaryServer::start().await.unwrap();
    let database = Database::connect_pool(server.get_url(), 1).await.unwrap();
    let run_statement = async |sql| {
        database
            .query_rows(sql, parameters![], TIMEOUT)
            .await
            .unwrap()
    };
    run_statement("CREATE TABLE sample AS SELECT 1 AS first").await;
    assert_eq!(run_statement("TABLE sample").await[0].len(), 1);
    run_statement("ALTER TABLE sample ADD COLUMN second integer").await;
    assert_eq!(run_statement("TABLE sample").await[0].len(), 2);
}

#[tokio::test]
async fn server_that_cannot_report_its_timeline_is_refused_at_the_start() {
    let server = TemporaryServer::start().await.unwrap();
    let database = Database::connect(server.get_url()).await.unwrap();
    let sql = "ALTER FUNCTION pg_current_wal_insert_lsn() RENAME TO unsupported";
    database
        .query_rows(sql, parameters![], TIMEOUT)
        .await
        .unwrap();
    let result = tokio::time::timeout(TIMEOUT, Database::connect(server.get_url())).await;
    let error = result.expect("the node waits without a bound").err();
    assert!(
        matches!(error, Some(DatabaseError::UnreadableTimeline(_))),
        "the cause is wrong: {error:?}"
    );
}

#[tokio::test]
async fn default_that_disables_triggers_is_overridden_or_refused() {
    let server = TemporaryServer::start().await.unwrap();
    let run_statement = async |database: &Database, sql| {
        database
            .query_rows(sql, parameters![], TIMEOUT)
            .await
            .unwrap()
    };
    let administrator = Database::connect(server.get_url()).await.unwrap();
    for sql in [
        "ALTER DATABASE postgres SET session_replication_role = replica",
        "CREATE ROLE runner LOGIN PASSWORD 'password'",
    ] {
        run_statement(&administrator, sql).await;
    }
    let database = Database::connect(server.get_url()).await.unwrap();
    let rows = run_statement(&database, "SHOW session_replication_role").await;
    assert_eq!(rows[0].get::<_, &str>(0), "origin", "triggers are disabled");

    let (_, address) = server.get_url().rsplit_once('@').unwrap();
    let url = format!("postgresql://runner:password@{address}");
    let message = Database::connect(&url).await.err().unwrap().to_string();
    assert!(
        message.contains("session_replication_role"),
        "the setting is not named: {message}"
    );
}

#[tokio::test]
async fn every_table_can_be_updated_under_a_publication() {
    let server = TemporaryServer::start().await.unwrap();
    let database = Database::connect(server.get_url()).await.unwrap();
    // Ledger entries are only inserted.
    let sql = "SELECT relname::text FROM pg_class
        WHERE relnamespace = 'clonesafe'::regnamespace AND relkind = 'r' AND relpersistence = 'p'
            AND relname <> 'ledger_entries' AND relreplident = 'd'
            AND oid NOT IN (SELECT indrelid FROM pg_index WHERE indisprimary)";
    let rows = database
        .query_rows(sql, parameters![], TIMEOUT)
        .await
        .unwrap();
    let names = Vec::from_iter(rows.iter().map(|row| row.get::<_, &str>(0)));
    assert!(
        names.is_empty(),
        "tables have no replica identity: {names:?}"
    );
}

#[tokio::test]
async fn pool_ignores_the_servers_timeouts() {
    let server = TemporaryServer::start().await.unwrap();
    let database = Database::connect_pool(server.get_url(), 1).await.unwrap();
    let settings = "pg_settings WHERE name ~ '^(statement|lock|idle_session|transaction)_timeout$'";
    let sql = format!(
        "DO $$ DECLARE setting_name text; BEGIN FOR setting_name IN SELECT name FROM {settings} LOOP
            EXECUTE format('ALTER ROLE ALL SET %I = 3600000', setting_name);
        END LOOP; END $$"
    );
    let query = database.query_rows(&sql, parameters![], TIMEOUT);
    query.await.unwrap();
    let database = Database::connect_pool(server.get_url(), 1).await.unwrap();
    let sql = format!("SELECT ARRAY(SELECT name FROM {settings} AND setting <> '0')");
    let rows = database.query_rows(&sql, parameters![], TIMEOUT).await;
    let names: Vec<String> = rows.unwrap()[0].get(0);
    assert!(names.is_empty(), "the session has {names:?}");
}

#[tokio::test]
async fn rotation_that_another_overtakes_after_its_commit_adds_one_version() {
    let server = TemporaryServer::start().await.unwrap();
    let database = Database::connect_pool(server.get_url(), 1).await.unwrap();
    let keys = Keys::follow(database, RootKeys::generate()).await.unwrap();
    // This queues its statement, whose result it reads only after the other rotation.
    let mut rotation = std::pin::pin!(keys.rotate_key(KeyPurpose::Image));
    assert!(futures::poll!(&mut rotation).is_pending());
    keys.rotate_key(KeyPurpose::Secret).await.unwrap();
    assert_eq!(rotation.await, Ok(2), "the rotation was applied twice");
}
