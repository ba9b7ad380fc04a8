//! A migration that destroys data needs a comment that allows it.

#![allow(clippy::unwrap_used)]

mod migration_runner;

use std::time::Duration;

use clonesafe_database::parameters;
use migration_runner::Runner;

const SCHEMA: &str = "
    CREATE TABLE payments (id integer PRIMARY KEY, amount integer);
    INSERT INTO payments VALUES (1, 10), (2, 20);
    CREATE INDEX by_amount ON payments (amount);
    CREATE TABLE hidden AS TABLE payments;
    ALTER TABLE hidden ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
    CREATE TABLE events (id integer) PARTITION BY RANGE (id);
    CREATE TABLE all_events PARTITION OF events DEFAULT;
    INSERT INTO events VALUES (1);
    CREATE SEQUENCE numbers;
    CREATE TYPE price AS (amount integer, currency text);
    CREATE TYPE unused_price AS (amount integer, currency text);
    CREATE DOMAIN prices AS price[];
    CREATE TABLE offers (prices prices);
    SELECT lo_from_bytea(4711, 'receipt');
    CREATE TABLE queue AS SELECT 1 AS id;
    DELETE FROM queue";

impl Runner {
    /// Applies [`SCHEMA`] and `script`, and returns how many of the two were new.
    async fn apply_script(&self, script: &str) -> Result<usize, String> {
        self.apply_files(&[("1.sql", SCHEMA), ("2.sql", script)])
            .await
    }

    async fn count_payments(&self) -> usize {
        self.count_rows("SELECT amount FROM fn_pay.payments").await
    }
}

#[tokio::test]
async fn migration_that_destroys_data_is_rolled_back() {
    let runner = Runner::start_database().await;
    for (script, expected) in [
        (
            "-- +mig Up\nSELECT;\n-- +mig Down\nDROP INDEX by_amount;\nDROP TABLE payments;",
            "drops table payments",
        ),
        (
            "DO $$ BEGIN EXECUTE 'DR' || 'OP TABLE payments'; END $$",
            "drops table payments",
        ),
        (
            "DROP TABLE payments; CREATE TABLE payments AS SELECT 1 AS amount",
            "drops table payments",
        ),
        (
            "ALTER TABLE payments DROP amount, ADD amount bigint",
            "drops column amount",
        ),
        (
            "DELETE FROM payments WHERE id = 1",
            "deletes rows of table payments",
        ),
        (
            "SET search_path = ''; TRUNCATE fn_pay.payments",
            "truncates table payments",
        ),
        ("TRUNCATE queue", "truncates table queue"),
        (
            "TRUNCATE payments; INSERT INTO payments VALUES (3, 30)",
            "truncates table payments",
        ),
        (
            "ALTER TABLE payments DISABLE TRIGGER USER; TRUNCATE payments;
            ALTER TABLE payments ENABLE ALWAYS TRIGGER clonesafe_refuse_truncation",
            "truncates table payments",
        ),
        ("RESET ALL; TRUNCATE payments", "truncates table payments"),
        (
            "ALTER TYPE price DROP ATTRIBUTE currency",
            "drops column currency of type price",
        ),
        ("SELECT lo_unlink(4711)", "pg_largeobject"),
        ("DROP SEQUENCE numbers", "drops sequence numbers"),
        ("TRUNCATE hidden", "truncates table hidden"),
        ("TRUNCATE events", "truncates table all_events"),
        (
            "SELECT '-- clonesafe: allow-data-loss'; DELETE FROM payments",
            "deletes rows",
        ),
        (
            "CREATE FUNCTION purge() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN DELETE FROM payments; RETURN NULL; END';
            CREATE CONSTRAINT TRIGGER purge AFTER INSERT ON queue INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION purge();
            INSERT INTO queue VALUES (1)",
            "deletes rows of table payments",
        ),
    ] {
        let message = runner.apply_script(script).await.expect_err(script);
        assert!(message.contains(expected), "{script}: {message}");
        assert!(message.contains("allow-data-loss"), "{message}");
        assert_eq!(runner.count_payments().await, 2, "{script}");
    }
}

#[tokio::test]
async fn tables_of_another_owner_are_checked_too() {
    let runner = Runner::start_database().await;
    runner.apply_script("SELECT 1 / 0").await.unwrap_err();
    let sql = "DO 'BEGIN
        CREATE TABLE fn_pay.imported AS SELECT 1;
        CREATE TABLE public.orders AS SELECT 1;
        GRANT DELETE, TRUNCATE ON public.orders TO fn_pay; END'";
    let query = runner
        .database
        .query_rows(sql, parameters![], Duration::MAX);
    query.await.unwrap();
    for script in [
        "DROP TABLE imported",
        "DELETE FROM public.orders",
        "TRUNCATE public.orders",
    ] {
        let message = runner.apply_script(script).await.expect_err(script);
        assert!(message.contains("allow-data-loss"), "{message}");
    }
}

#[tokio::test]
async fn migration_that_keeps_all_data_is_applied() {
    let runner = Runner::start_database().await;
    let script = "
        ALTER TABLE payments ALTER amount TYPE bigint, ADD created_at timestamptz DEFAULT clock_timestamp();
        ALTER TABLE payments RENAME id TO payment_id;
        UPDATE payments SET amount = amount * 100;
        DROP INDEX by_amount;
        ALTER TYPE unused_price DROP ATTRIBUTE currency;
        ALTER TABLE hidden RENAME TO archive;
        ALTER TABLE queue ALTER id TYPE bigint;
        CREATE TABLE scratch AS SELECT ':script';
        DELETE FROM scratch;
        DROP TABLE scratch";
    assert_eq!(runner.apply_script(script).await, Ok(2));
    assert_eq!(runner.count_payments().await, 2);
}

#[tokio::test]
async fn comment_allows_the_loss_and_is_no_change_of_an_applied_migration() {
    let runner = Runner::start_database().await;
    let script = "DELETE FROM payments WHERE id = 1;\n";
    let allowed_script = format!("\u{feff} --Clonesafe: Allow-Data-Loss \r\n{script}");
    assert_eq!(runner.apply_script(&allowed_script).await, Ok(2));
    assert_eq!(runner.count_payments().await, 1);
    assert_eq!(runner.apply_script(script).await, Ok(0));
}

#[tokio::test]
async fn first_row_that_is_committed_during_a_migration_is_not_truncated() {
    let runner = Runner::start_database().await;
    runner.apply_script("SELECT 1 / 0").await.unwrap_err();
    for statements in [
        "TRUNCATE queue; ALTER TABLE queue ADD amount integer",
        "DO $$ BEGIN EXECUTE 'TRUN' || 'CATE queue'; END $$; ALTER TABLE queue ADD amount integer",
        "DO $$ BEGIN EXECUTE 'TRUN' || 'CATE queue'; END $$; ALTER TABLE queue ALTER id TYPE bigint",
    ] {
        runner.count_rows("DELETE FROM fn_pay.queue").await;
        runner
            .count_rows("ALTER SEQUENCE fn_pay.numbers RESTART")
            .await;
        let script = format!(
            "SELECT nextval('numbers');
            DO 'BEGIN WHILE NOT EXISTS (SELECT FROM queue) LOOP PERFORM pg_sleep(0.01); END LOOP; END';
            {statements}"
        );
        let insert_row = async {
            runner
                .wait_for_row("SELECT FROM fn_pay.numbers WHERE is_called")
                .await;
            runner
                .count_rows("INSERT INTO fn_pay.queue VALUES (1)")
                .await
        };
        let (result, _) = tokio::join!(runner.apply_script(&script), insert_row);
        let row_count = runner.count_rows("SELECT FROM fn_pay.queue").await;
        assert_eq!(row_count, 1, "{statements}");
        let message = result.unwrap_err();
        assert!(message.contains("truncates table queue"), "{message}");
    }
}

#[tokio::test]
async fn migration_is_repeated_after_a_lock_timeout_only_if_it_used_no_sequence() {
    let runner = Runner::start_database().await;
    runner.apply_script("SELECT 1 / 0").await.unwrap_err();
    let connect = tokio_postgres::connect(runner.server.get_url(), tokio_postgres::NoTls);
    let (client, connection) = connect.await.unwrap();
    tokio::spawn(connection);
    // Like a table of release 0.2.0, it has no trigger.
    let sql = "DROP TRIGGER IF EXISTS clonesafe_refuse_truncation ON fn_pay.queue";
    runner.count_rows(sql).await;
    let sql = "BEGIN; INSERT INTO fn_pay.queue VALUES (1)";
    client.batch_execute(sql).await.unwrap();
    for (statement, expected_value) in [
        ("SELECT nextval('numbers')", 1_i64),
        (
            "-- clonesafe: allow-data-loss\nSELECT nextval('numbers')",
            2,
        ),
        ("SELECT nextval('numbers'); SELECT setval('numbers', 50)", 3),
    ] {
        let script = format!("{statement}; ALTER TABLE queue ADD amount integer");
        let message = runner.apply_script(&script).await.unwrap_err();
        let row = client.query_one("SELECT last_value FROM fn_pay.numbers", &[]);
        let value: i64 = row.await.unwrap().get(0);
        assert_eq!(value, expected_value, "{statement}");
        assert!(message.contains("used the sequence numbers"), "{message}");
    }

    let script = "
        PREPARE statement AS SELECT 1;
        CREATE TABLE items (id serial);
        INSERT INTO items DEFAULT VALUES;
        ALTER TABLE queue ALTER id TYPE bigint";
    // The first attempt times out. The second gets the lock, but has no trigger. The third has both.
    let release_lock = async {
        let waiter_sql = "SELECT FROM pg_locks WHERE mode = 'AccessExclusiveLock' AND NOT granted";
        runner.wait_for_row(waiter_sql).await;
        let sql = "SELECT FROM pg_locks WHERE mode = 'ShareRowExclusiveLock' AND NOT granted";
        runner.wait_for_row(sql).await;
        runner.wait_for_row(waiter_sql).await;
        client.batch_execute("COMMIT").await.unwrap();
    };
    let (result, ()) = tokio::join!(runner.apply_script(script), release_lock);
    assert_eq!(result, Ok(1));
    assert_eq!(runner.count_rows("SELECT FROM fn_pay.queue").await, 1);
}

#[tokio::test]
async fn migration_that_rewrites_an_empty_table_runs_once() {
    let runner = Runner::start_database().await;
    let script = "
        ALTER TABLE queue ALTER id TYPE bigint;
        PREPARE statement AS SELECT 1;
        SELECT nextval('numbers')";
    assert_eq!(runner.apply_script(script).await, Ok(2));
    let sql = "SELECT FROM fn_pay.numbers WHERE is_called AND last_value = 1";
    let query = runner
        .database
        .query_rows(sql, parameters![], Duration::MAX);
    assert_eq!(query.await.unwrap().len(), 1);
}

#[tokio::test]
async fn truncation_by_a_routine_is_not_classified_as_a_rewrite() {
    let runner = Runner::start_database().await;
    runner.apply_script("SELECT 1 / 0").await.unwrap_err();
    let sql = "CREATE PROCEDURE fn_pay.clear_queue() LANGUAGE sql AS 'TRUNCATE fn_pay.queue'";
    let query = runner
        .database
        .query_rows(sql, parameters![], Duration::MAX);
    query.await.unwrap();
    let script = "
        CALL clear_queue();
        DROP PROCEDURE clear_queue;
        ALTER TABLE queue ALTER id TYPE bigint";
    let message = runner.apply_script(script).await.unwrap_err();
    assert!(message.contains("truncates table queue"), "{message}");
}
