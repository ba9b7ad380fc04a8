//! When a commit on a function's backend counts as replicated, and how many backends a node opens.

#![allow(clippy::unwrap_used)]

use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::{Database, Keys, parameters};
use clonesafe_postgres::TemporaryServer;
use clonesafe_protocol::keys::RootKeys;
use clonesafe_protocol::postgres::create_command;
use clonesafe_protocol::rpc::Service;
use clonesafe_sql::{BackendPool, CommitVerdict, Transaction, apply_migrations};
use clonesafe_test_support::assert_test_fails;
use tokio::time::{Instant, sleep};
use tokio_postgres::{Client, NoTls};

const TIMEOUT: Duration = Duration::from_secs(120);

const ROLE_SETTING_STATEMENTS: [&str; 2] = [
    "ALTER ROLE CURRENT_USER SET synchronous_commit = off",
    "ALTER ROLE CURRENT_USER SET client_min_messages = error",
];

/// A holdable cursor and a deferred trigger that queues itself again. Both try to skip the
/// replication wait and to suppress its warning.
const INTERFERENCE_STATEMENTS: [&str; 5] = [
    "DECLARE settings CURSOR WITH HOLD FOR SELECT set_config('synchronous_commit', 'off', false),
    set_config('client_min_messages', 'error', false)",
    "CREATE TEMPORARY TABLE events ()",
    "CREATE FUNCTION pg_temp.change_settings() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN SET synchronous_commit = off; SET client_min_messages = error;
    INSERT INTO events SELECT FROM events HAVING count(*) < 4; RETURN NULL; END $$",
    "CREATE CONSTRAINT TRIGGER change_settings AFTER INSERT ON events INITIALLY DEFERRED
    FOR EACH ROW EXECUTE FUNCTION pg_temp.change_settings()",
    "INSERT INTO events DEFAULT VALUES",
];

struct Fixture {
    pool: Arc<BackendPool>,
    client: Client,
    _server: TemporaryServer,
}

impl Fixture {
    async fn start(max_backend_count: usize) -> Self {
        let server = TemporaryServer::start().await.unwrap();
        let url = format!("{}?options=-csynchronous_commit%3Dlocal", server.get_url());
        let (client, connection) = tokio_postgres::connect(&url, NoTls).await.unwrap();
        tokio::spawn(connection);
        let database = Database::connect(server.get_url()).await.unwrap();
        let keys = Keys::follow(database.clone(), RootKeys::generate())
            .await
            .unwrap();
        apply_migrations(&database, &keys.get_ring(), "orders", &[])
            .await
            .unwrap();
        let slot = "INSERT INTO clonesafe.slots VALUES ('host', 0, 1, 1, 1, 1)";
        client.batch_execute(slot).await.unwrap();
        Self {
            pool: BackendPool::new(database, keys, NonZero::new(max_backend_count).unwrap()),
            client,
            _server: server,
        }
    }

    async fn begin_transaction(&self) -> Transaction {
        let deadline = Instant::now() + TIMEOUT;
        let transaction = self.pool.begin_transaction("orders", deadline, TIMEOUT);
        transaction.await.unwrap()
    }

    async fn commit_request(
        &self,
        request_id: &'static str,
        texts: &[&'static str],
    ) -> CommitVerdict {
        let statements = Vec::from_iter(texts.iter().copied().map(create_command));
        let (one, never): (&[i64], &[i64]) = (&[1], &[i64::MAX]);
        let (zero, no_numbers): (&[i32], &[i32]) = (&[0], &[]);
        let bytes: &[&[u8]] = &[b""];
        #[rustfmt::skip]
        let arguments = parameters![
            vec!["host"], zero, one, never, never, vec!["orders"], vec![request_id], one,
            vec![true], zero, one, bytes, bytes, bytes, no_numbers, no_numbers,
            Vec::<String>::new(), no_numbers, Vec::<uuid::Uuid>::new(),
        ];
        let transaction = self.begin_transaction().await;
        transaction.commit_request(&statements, arguments).await
    }

    /// Ends the pool's only backend, so that the next transaction opens another.
    async fn replace_backend(&self) {
        let statement = create_command("SELECT pg_terminate_backend(pg_backend_pid())");
        let mut transaction = self.begin_transaction().await;
        assert!(transaction.run_statements(&[statement]).await.is_err());
    }

    async fn assert_loss_is_detected(&self, request_id: &str) {
        let loss = format!(
            "DELETE FROM clonesafe.commit_markers
            WHERE xmin = (SELECT xmin FROM clonesafe.requests WHERE request_id = '{request_id}')"
        );
        self.execute_script(&loss).await;
        let detection = "SELECT FROM clonesafe.history WHERE is_lost";
        self.wait_for_row(detection, Duration::from_secs(15)).await;
    }

    async fn execute_script(&self, script: &str) {
        self.client.batch_execute(script).await.unwrap();
    }

    async fn wait_for_row(&self, query: &str, timeout: Duration) {
        let deadline = Instant::now() + timeout;
        while self.client.query(query, &[]).await.unwrap().is_empty() {
            assert!(Instant::now() < deadline, "no row from {query}");
            sleep(Duration::from_millis(10)).await;
        }
    }
}

#[tokio::test]
async fn commit_is_confirmed_only_if_its_replication_wait_completes() {
    let fixture = Fixture::start(1).await;
    // This error leaves the transaction open, so the pipelined reset fails and must be repeated.
    let verdict = fixture.commit_request("a", &["PREPARE name AS SELECT", "SELECT 1 / 0"]);
    assert!(matches!(verdict.await, CommitVerdict::Failed(_)));
    let verdict = fixture.commit_request("a", &["PREPARE name AS SELECT"]);
    assert!(matches!(verdict.await, CommitVerdict::Committed));
    let verdict = fixture.commit_request("a", &["PREPARE name AS SELECT"]);
    assert!(matches!(verdict.await, CommitVerdict::Rejected { .. }));
    let verdict = fixture.commit_request("role", &ROLE_SETTING_STATEMENTS);
    assert!(matches!(verdict.await, CommitVerdict::Committed));
    fixture.replace_backend().await;

    fixture
        .execute_script("ALTER SYSTEM SET synchronous_standby_names = absent")
        .await;
    fixture.execute_script("SELECT pg_reload_conf()").await;
    let reloaded = "SELECT WHERE current_setting('synchronous_standby_names') = 'absent'";
    fixture.wait_for_row(reloaded, TIMEOUT).await;
    // The checkpointer publishes the setting before it starts its next checkpoint.
    fixture.execute_script("CHECKPOINT; CHECKPOINT").await;
    let cancel = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity
        WHERE application_name = 'clonesafe-sql' AND wait_event = 'SyncRep' AND query = 'COMMIT'";
    let (verdict, ()) = tokio::join!(
        fixture.commit_request("b", &INTERFERENCE_STATEMENTS),
        fixture.wait_for_row(cancel, TIMEOUT)
    );
    assert!(
        matches!(verdict, CommitVerdict::Unconfirmed),
        "confirmed without a standby"
    );
}

#[tokio::test]
async fn loss_of_a_confirmed_commit_is_detected() {
    let fixture = Fixture::start(1).await;
    let verdict = fixture.commit_request("a", &[]).await;
    assert!(matches!(verdict, CommitVerdict::Committed));
    fixture.assert_loss_is_detected("a").await;
}

#[tokio::test]
async fn commit_on_an_unchecked_server_hides_no_loss() {
    let fixture = Fixture::start(1).await;
    let verdict = fixture.commit_request("a", &[]).await;
    assert!(matches!(verdict, CommitVerdict::Committed));
    // The runner's connections now find no new backend, as if it had reached another server.
    // A new schema invalidates their cached plans.
    let script = "CREATE SCHEMA unused; ALTER FUNCTION split_part RENAME TO original_split_part;
        CREATE FUNCTION pg_catalog.split_part(text, text, integer) RETURNS text RETURN '0'";
    fixture.execute_script(script).await;
    fixture.replace_backend().await;
    let verdict = fixture.commit_request("b", &[]).await;
    assert!(matches!(verdict, CommitVerdict::Unconfirmed));
    fixture.assert_loss_is_detected("a").await;
}

#[test]
fn loss_is_hidden_if_an_unchecked_server_gets_a_later_marker() {
    assert_test_fails(
        "commit_on_an_unchecked_server_hides_no_loss",
        "advance_unchecked_marker",
        "no row from SELECT FROM clonesafe.history",
    );
}

#[test]
fn cancelled_wait_is_confirmed_if_warnings_are_ignored() {
    assert_test_fails(
        "commit_is_confirmed_only_if_its_replication_wait_completes",
        "ignore_warnings",
        "confirmed without a standby",
    );
}

#[test]
fn loss_is_undetected_without_the_marker() {
    assert_test_fails(
        "loss_of_a_confirmed_commit_is_detected",
        "skip_history_check",
        "no row from SELECT FROM clonesafe.history",
    );
}

#[tokio::test]
async fn backend_limit_follows_the_share_of_free_connections() {
    let fixture = Fixture::start(80).await;
    let check_limits = async {
        // One function gets only 24 of the smallest limit.
        let mut transactions = Vec::new();
        for _ in 0..40 {
            transactions.push(fixture.begin_transaction().await);
        }
        drop(transactions);
        let announcements = format!(
            "INSERT INTO clonesafe.service_addresses SELECT {}, generate_series(1, 20), 1, now()",
            Service::Ledger as i32
        );
        fixture.execute_script(&announcements).await;
        let lowered = "SELECT FROM pg_stat_activity WHERE application_name = 'clonesafe-sql'
            HAVING count(*) = 32";
        fixture.wait_for_row(lowered, TIMEOUT).await;
    };
    tokio::select! {
        () = check_limits => {}
        never = fixture.pool.follow_backend_limit() => match never {},
    }
}
