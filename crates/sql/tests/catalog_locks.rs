//! A function that requests the lock of a system catalog, which the lock monitor needs too.

#![allow(clippy::unwrap_used)]

use std::convert::Infallible;
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::{Database, Keys};
use clonesafe_postgres::TemporaryServer;
use clonesafe_protocol::keys::RootKeys;
use clonesafe_protocol::postgres::create_command;
use clonesafe_sql::{BackendPool, SqlError, Transaction, apply_migrations};
use clonesafe_test_support::{Poller, assert_test_fails};
use tokio::time::{Instant, timeout};
use tokio_postgres::{Client, NoTls};

const TIMEOUT: Duration = Duration::from_secs(60);
const POLLER: Poller = Poller::new(TIMEOUT, Duration::from_millis(5));

const MONITOR_QUERY: &str = "SELECT pid FROM pg_stat_activity
    WHERE usename = 'runner' AND query LIKE '%pg_lock_status%' AND state LIKE 'idle%'";

/// A runner with a running lock monitor.
struct Runner {
    administrator: Client,
    database: Database,
    keys: Keys,
    pool: Arc<BackendPool>,
    server: TemporaryServer,
}

impl Runner {
    async fn start(role_attribute: &str) -> Self {
        let server = TemporaryServer::start().await.unwrap();
        let connect = tokio_postgres::connect(server.get_url(), NoTls);
        let (administrator, connection) = connect.await.unwrap();
        tokio::spawn(connection);
        let script = format!(
            "CREATE ROLE runner LOGIN {role_attribute} PASSWORD 'password';
            GRANT CREATE ON DATABASE postgres TO runner"
        );
        administrator.batch_execute(&script).await.unwrap();
        let address = server.get_url().split_once('@').unwrap().1;
        let url = format!("postgresql://runner:password@{address}");
        let database = Database::connect(&url).await.unwrap();
        let keys = Keys::follow(database.clone(), RootKeys::generate());
        let keys = keys.await.unwrap();
        tokio::spawn(database.clone().monitor_locks());
        Self {
            administrator,
            pool: BackendPool::new(database.clone(), keys.clone(), NonZero::new(32).unwrap()),
            database,
            keys,
            server,
        }
    }

    /// Returns its PID once it has completed a check.
    async fn wait_for_monitor(&self) -> i32 {
        let find_monitor = async || {
            let row = self.administrator.query_opt(MONITOR_QUERY, &[]).await;
            Some(row.unwrap()?.get(0))
        };
        POLLER.wait_for_value("the monitor", find_monitor).await
    }

    async fn begin_transaction(&self, function_name: &str) -> Result<Transaction, SqlError> {
        let deadline = Instant::now() + TIMEOUT;
        (self.pool)
            .begin_transaction(function_name, deadline, Duration::MAX)
            .await
    }

    async fn create_function_transaction(&self, function_name: &str) -> Transaction {
        let ring = self.keys.get_ring();
        let migration =
            apply_migrations(&self.database, &ring, function_name, &[], || async { true });
        migration.await.unwrap();
        self.begin_transaction(function_name).await.unwrap()
    }

    /// A new function reads `source` in one transaction, and requests the exclusive lock of
    /// `relation` in another, so that every later request for that relation waits.
    async fn check_suspension(&self, source: &str, relation: &str) {
        let monitor_pid = self.wait_for_monitor().await;
        let (ring, function_name) = (self.keys.get_ring(), relation);
        let migration =
            apply_migrations(&self.database, &ring, function_name, &[], || async { true });
        let role_name = migration.await.unwrap().schema_name;
        // Removes the role from the monitor's cache, in case a check has seen the migration.
        let script = format!("ALTER ROLE {role_name} CONNECTION LIMIT -1");
        self.administrator.batch_execute(&script).await.unwrap();
        let mut reader = self.begin_transaction(function_name).await.unwrap();
        let mut requester = self.begin_transaction(function_name).await.unwrap();
        let read = [create_command(format!("SELECT FROM {source}"))];
        assert!(!reader.run_statements(&read).await.unwrap().has_error);

        let query = "SELECT FROM pg_stat_get_activity($1) WHERE wait_event_type = 'Lock'";
        let query = self.administrator.prepare(query).await.unwrap();
        let is_monitor_waiting = async || {
            let rows = self.administrator.query(&query, &[&monitor_pid]).await;
            !rows.unwrap().is_empty()
        };
        let watch_monitor = async || -> Infallible {
            loop {
                assert!(!is_monitor_waiting().await, "{relation} blocks the monitor");
            }
        };
        let rule = format!("CREATE RULE added AS ON INSERT TO {relation} DO NOTHING");
        let rule = [create_command(rule)];
        let result = tokio::select! {
            biased;
            never = watch_monitor() => match never {},
            result = requester.run_statements(&rule) => result,
        };
        assert!(matches!(result, Err(SqlError::Server(error)) if error.code == "57P01"));

        // The reader's backend is terminated once the suspension has committed.
        let has_failed = async || reader.run_statements(&read).await.is_err();
        POLLER.wait_until("the reader fails", has_failed).await;
        let result = self.begin_transaction(function_name).await;
        assert!(matches!(result, Err(SqlError::Suspended)));
    }
}

#[tokio::test]
async fn function_that_locks_a_catalog_cannot_block_the_monitor() {
    for role_attribute in ["SUPERUSER", "CREATEROLE"] {
        let runner = Runner::start(role_attribute).await;
        for (source, relation) in [
            ("pg_roles", "pg_authid"),
            ("pg_roles", "pg_authid_oid_index"),
            ("pg_auth_members", "pg_auth_members"),
            ("pg_class", "pg_class"),
            ("pg_stats", "pg_statistic"),
        ] {
            runner.check_suspension(source, relation).await;
        }
    }
}

#[test]
fn function_blocks_a_monitor_that_holds_no_catalog_locks() {
    let test_name = "function_that_locks_a_catalog_cannot_block_the_monitor";
    assert_test_fails(test_name, "skip_catalog_locks", "blocks the monitor");
}

#[tokio::test]
async fn monitor_releases_its_locks_for_an_administrator_and_takes_them_again() {
    let runner = Runner::start("SUPERUSER").await;
    for script in [
        "CREATE TABLE items (id integer)",
        "VACUUM FULL pg_authid",
        "REINDEX TABLE pg_class",
        "CREATE INDEX CONCURRENTLY ON items (id)",
    ] {
        runner.wait_for_monitor().await;
        let result = timeout(TIMEOUT, runner.administrator.batch_execute(script)).await;
        result.expect(script).unwrap();
    }
    runner.check_suspension("pg_roles", "pg_authid").await;
}

#[tokio::test]
async fn function_gets_no_backend_before_the_monitor_holds_its_locks() {
    let runner = Runner::start("SUPERUSER").await;
    let ring = runner.keys.get_ring();
    let migration = apply_migrations(&runner.database, &ring, "orders", &[], || async { true });
    migration.await.unwrap();
    runner.wait_for_monitor().await;
    // The monitor yields its locks, and cannot take them again. A login needs no such catalog.
    let script = "BEGIN; LOCK pg_seclabel";
    runner.administrator.batch_execute(script).await.unwrap();
    let result = timeout(Duration::from_secs(2), runner.begin_transaction("orders")).await;
    assert!(
        !matches!(result, Ok(Ok(_))),
        "a backend was opened without the monitor"
    );

    runner.administrator.batch_execute("END").await.unwrap();
    let has_backend = async || runner.begin_transaction("orders").await.is_ok();
    POLLER.wait_until("a backend is opened", has_backend).await;
}

async fn assert_success(transaction: &mut Transaction, statement: &str) {
    let commands = [create_command(statement.to_owned())];
    let result = transaction.run_statements(&commands).await;
    let has_error = result.map(|output| output.has_error);
    assert!(
        matches!(has_error, Ok(false)),
        "{statement} failed: {has_error:?}"
    );
}

/// The suspension of another function shows that a check has seen the permitted locks.
#[tokio::test]
async fn locks_that_an_administrator_has_permitted_terminate_no_backend() {
    let runner = Runner::start("SUPERUSER").await;
    let administrator = &runner.administrator;
    let script = "
        SET search_path = public;
        CREATE TABLE staged (id integer PRIMARY KEY, note text) PARTITION BY HASH (id);
        CREATE TABLE staged_0 PARTITION OF staged FOR VALUES WITH (MODULUS 1, REMAINDER 0);
        CREATE TABLE counter (number integer);
        CREATE TABLE reports (id integer);
        CREATE VIEW report_view AS TABLE reports;
        CREATE ROLE reporting LOGIN PASSWORD 'password';
        GRANT ALL ON staged, report_view TO PUBLIC;
        GRANT SELECT ON counter TO PUBLIC";
    administrator.batch_execute(script).await.unwrap();
    let mut transaction = runner.create_function_transaction("orders").await;

    let address = runner.server.get_url().split_once('@').unwrap().1;
    let url = format!("postgresql://reporting:password@{address}");
    let (other_application, connection) = tokio_postgres::connect(&url, NoTls).await.unwrap();
    tokio::spawn(connection);
    let script = "BEGIN; LOCK report_view";
    other_application.batch_execute(script).await.unwrap();
    assert_success(&mut transaction, "TRUNCATE public.staged").await;
    (runner.check_suspension("public.counter", "counter")).await;
    assert_success(&mut transaction, "SELECT 1").await;
    let result = other_application.batch_execute("END").await;
    result.expect("another application's backend was terminated");

    let script = "CREATE FUNCTION lock_counter() RETURNS void LANGUAGE sql SECURITY DEFINER
        AS 'LOCK public.counter IN EXCLUSIVE MODE'";
    administrator.batch_execute(script).await.unwrap();
    assert_success(&mut transaction, "SELECT public.lock_counter()").await;
    runner.check_suspension("pg_roles", "pg_authid").await;
    assert_success(&mut transaction, "SELECT 2").await;
}

/// Runs `statement` as a function, after an administrator's `script`.
async fn check_permitted_lock(script: &str, statement: &str) {
    let runner = Runner::start("SUPERUSER").await;
    runner.administrator.batch_execute(script).await.unwrap();
    let mut transaction = runner.create_function_transaction("orders").await;
    assert_success(&mut transaction, statement).await;
    runner.check_suspension("pg_roles", "pg_authid").await;
    assert_success(&mut transaction, "SELECT 1").await;
}

#[tokio::test]
async fn lock_of_a_trigger_in_a_private_schema_terminates_no_backend() {
    let script = "
        CREATE SCHEMA numbering;
        CREATE TABLE numbering.counter (number integer);
        CREATE FUNCTION numbering.lock_counter() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
            AS 'BEGIN LOCK numbering.counter IN EXCLUSIVE MODE; RETURN NULL; END';
        CREATE TABLE public.invoices (id integer);
        CREATE TRIGGER number AFTER INSERT ON public.invoices EXECUTE FUNCTION numbering.lock_counter();
        GRANT INSERT ON public.invoices TO PUBLIC";
    check_permitted_lock(script, "INSERT INTO public.invoices VALUES (1)").await;
}

/// Only the role `numbering` may name or lock the table.
const NUMBERING_SQL: &str = "
    CREATE ROLE numbering; CREATE SCHEMA AUTHORIZATION numbering; SET ROLE numbering;
    CREATE TABLE numbering.counter (number integer);
    CREATE FUNCTION numbering.lock_counter() RETURNS integer LANGUAGE sql SECURITY DEFINER
        AS 'LOCK numbering.counter IN EXCLUSIVE MODE; SELECT 1';
    RESET ROLE; SET search_path = public";

#[tokio::test]
async fn lock_of_a_routine_behind_another_one_terminates_no_backend() {
    let script = format!(
        "{NUMBERING_SQL}; CREATE ROLE billing; GRANT USAGE ON SCHEMA numbering TO billing;
        CREATE FUNCTION bill() RETURNS integer LANGUAGE sql SECURITY DEFINER AS 'SELECT numbering.lock_counter()';
        ALTER FUNCTION bill OWNER TO billing"
    );
    check_permitted_lock(&script, "SELECT public.bill()").await;
}

#[tokio::test]
async fn lock_of_a_routine_in_a_default_terminates_no_backend() {
    let script = format!(
        "{NUMBERING_SQL}; CREATE TABLE invoices (id integer DEFAULT numbering.lock_counter());
        GRANT INSERT ON invoices TO PUBLIC"
    );
    check_permitted_lock(&script, "INSERT INTO public.invoices DEFAULT VALUES").await;
}

#[tokio::test]
async fn lock_on_a_granted_view_terminates_no_backend() {
    let script = format!(
        "{NUMBERING_SQL}; CREATE VIEW numbering.inner_view AS TABLE numbering.counter;
        CREATE VIEW outer_view AS TABLE numbering.inner_view; GRANT UPDATE ON outer_view TO PUBLIC"
    );
    check_permitted_lock(&script, "LOCK public.outer_view").await;
}

#[tokio::test]
async fn view_whose_owner_cannot_lock_a_table_does_not_open_it() {
    let runner = Runner::start("SUPERUSER").await;
    let script =
        "SET search_path = public; CREATE TABLE counter (); GRANT SELECT ON counter TO PUBLIC;
        CREATE VIEW counter_view AS TABLE counter; GRANT ALL ON counter_view TO PUBLIC;
        CREATE ROLE reader; ALTER VIEW counter_view OWNER TO reader";
    runner.administrator.batch_execute(script).await.unwrap();
    runner.check_suspension("public.counter", "counter").await;
}
