//! Each migration applies once, in order, and with the result that `psql` gives it.

#![allow(clippy::unwrap_used)]

mod migration_runner;

use migration_runner::Runner;

const SCHEMA: (&str, &str) = (
    "1.sql",
    "CREATE TABLE notes (id serial, note text); INSERT INTO notes (note) VALUES ('a')",
);

impl Runner {
    async fn has_note(&self, expression: &str) -> bool {
        let sql = format!("SELECT FROM fn_pay.notes WHERE note = {expression}");
        self.count_rows(&sql).await == 1
    }

    async fn run_in_new_session(&self, script: &str) -> tokio_postgres::Client {
        let connect = tokio_postgres::connect(self.server.get_url(), tokio_postgres::NoTls);
        let (client, connection) = connect.await.unwrap();
        tokio::spawn(connection);
        client.batch_execute(script).await.unwrap();
        client
    }
}

#[tokio::test]
async fn renamed_file_is_refused_after_an_edit() {
    let runner = Runner::start_database().await;
    let script = "UPDATE notes SET note = note || 'b'";
    let apply_file = async |name, script| runner.apply_files(&[SCHEMA, (name, script)]).await;
    assert_eq!(apply_file("2026_03_fee.sql", script).await, Ok(2));
    assert_eq!(apply_file("2026_04_charge.sql", script).await, Ok(0));
    let edited_script = format!("-- The annual fee\n{script}");
    let result = apply_file("2026_04_charge.sql", &edited_script).await;
    assert!(runner.has_note("'ab'").await, "{result:?}");
    assert!(result.unwrap_err().contains("has changed"));
}

#[tokio::test]
async fn file_sees_no_temporary_table_and_every_default_of_the_previous_file() {
    let runner = Runner::start_database().await;
    let first = "CREATE TEMP TABLE notes (note text); ALTER ROLE CURRENT_USER SET work_mem = '7MB'";
    let second = "INSERT INTO notes (note) VALUES (current_setting('work_mem'))";
    let files = [SCHEMA, ("2.sql", first), ("3.sql", second)];
    assert_eq!(runner.apply_files(&files).await, Ok(3));
    assert!(runner.has_note("'7MB'").await);
}

#[tokio::test]
async fn carriage_return_in_a_string_is_data_unless_every_line_ends_with_one() {
    let runner = Runner::start_database().await;
    let mut files = [
        SCHEMA,
        ("2.sql", "INSERT INTO notes (note)\nVALUES ('b\r\nb');\n"),
        ("3.sql", "INSERT INTO notes (note) VALUES ('c\r\nc')"),
        (
            "4.sql",
            "INSERT INTO notes (note)\r\nVALUES ('d\r\nd');\r\n",
        ),
    ];
    assert_eq!(runner.apply_files(&files).await, Ok(4));
    for expression in [r"E'b\r\nb'", r"E'c\r\nc'", r"E'd\nd'"] {
        assert!(runner.has_note(expression).await, "{expression}");
    }
    files[3].1 = "INSERT INTO notes (note)\nVALUES ('d\nd');\n";
    assert_eq!(runner.apply_files(&files).await, Ok(0));
}

#[tokio::test]
async fn concurrent_command_applies_no_file_before_a_lower_one() {
    let runner = Runner::start_database().await;
    runner.apply_files(&[SCHEMA]).await.unwrap();
    runner.count_rows("CREATE TABLE fn_pay.releases ()").await;
    (runner.count_rows("GRANT SELECT ON fn_pay.releases TO fn_pay")).await;
    let slow_script = "
        DO 'BEGIN WHILE NOT EXISTS (SELECT FROM releases) LOOP PERFORM pg_sleep(0.01); END LOOP; END';
        UPDATE notes SET note = note || '2'";
    let slow_files = [SCHEMA, ("2.sql", slow_script)];
    let later_files = [SCHEMA, ("3.sql", "UPDATE notes SET note = note || '3'")];
    let apply_later_file = async {
        (runner.wait_for_row("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'")).await;
        let release_slow_file = async {
            let sql = "SELECT FROM pg_locks WHERE NOT granted
                UNION SELECT FROM fn_pay.clonesafe_migrations WHERE name = '3.sql'";
            runner.wait_for_row(sql).await;
            (runner.count_rows("INSERT INTO fn_pay.releases DEFAULT VALUES")).await;
        };
        tokio::join!(runner.apply_files(&later_files), release_slow_file).0
    };
    let results = tokio::join!(runner.apply_files(&slow_files), apply_later_file);
    assert_eq!(results, (Ok(1), Ok(1)));
    assert!(runner.has_note("'a23'").await);
}

#[tokio::test]
async fn setting_applies_to_the_next_statement() {
    let runner = Runner::start_database().await;
    let script = r"
        SET standard_conforming_strings = off;
        INSERT INTO notes (note) VALUES ('b\nb');
        RESET standard_conforming_strings;
        INSERT INTO notes (note) VALUES ('c\nc')";
    let mut files = vec![SCHEMA, ("2.sql", script)];
    assert_eq!(runner.apply_files(&files).await, Ok(2));
    assert!(runner.has_note(r"E'b\nb'").await && runner.has_note(r"'c\nc'").await);

    let script = "SET statement_timeout = '100ms'; SELECT pg_sleep(20)";
    files.push(("3.sql", script));
    let message = runner.apply_files(&files).await.unwrap_err();
    assert!(message.contains("SQLSTATE 57014"), "{message}");

    files[2].1 = r"SET standard_conforming_strings = off; SELECT 'O\'Brien'";
    let message = runner.apply_files(&files).await.unwrap_err();
    assert!(message.contains("backslash before a quote"), "{message}");
}

#[tokio::test]
async fn script_can_only_shorten_its_lock_timeout() {
    let runner = Runner::start_database().await;
    let record = "INSERT INTO notes (note) VALUES (current_setting('lock_timeout'))";
    let script = format!(
        "SET lock_timeout = '10s'; {record}; SET LOCAL lock_timeout TO 0; {record};
        SELECT set_config('lock_timeout', '1min', false); {record}; SET lock_timeout = 400; {record}"
    );
    assert_eq!(
        runner.apply_files(&[SCHEMA, ("2.sql", &script)]).await,
        Ok(2)
    );
    let sql = "SELECT FROM fn_pay.notes WHERE note = '500ms'";
    assert_eq!(runner.count_rows(sql).await, 3);
    assert!(runner.has_note("'400ms'").await);
}

#[tokio::test]
async fn rollback_undoes_setval() {
    let runner = Runner::start_database().await;
    let routine =
        "CREATE FUNCTION start_year() RETURNS bigint RETURN setval('notes_id_seq', 1, false)";
    let apply_script = async |script: &str| {
        let files = [SCHEMA, ("2.sql", routine), ("3.sql", script)];
        runner.apply_files(&files).await
    };
    for statement in [
        "SELECT setval('notes_id_seq', 1, false)",
        "DO $$ BEGIN PERFORM SETVAL(pg_get_serial_sequence('notes', 'id'), 1, false); END $$",
        "SELECT pg_catalog.setval(pg_get_serial_sequence('notes', 'id'), 1, false)",
        "SELECT setval('notes' || '_id_seq', 1, false)",
        "SELECT start_year()",
    ] {
        let script = format!("SELECT; {statement}; DELETE FROM notes");
        let message = apply_script(&script).await.unwrap_err();
        assert!(message.contains("deletes rows"), "{message}");
        let sql = "SELECT FROM fn_pay.notes_id_seq WHERE is_called";
        assert_eq!(runner.count_rows(sql).await, 1, "{statement}");
    }
    assert_eq!(
        apply_script("SELECT setval('notes_id_seq', 70)").await,
        Ok(1)
    );
    let sql = "SELECT WHERE nextval('fn_pay.notes_id_seq') = 71";
    assert_eq!(runner.count_rows(sql).await, 1);
}

const INDIRECT_SETVAL: (&str, &str) = (
    "2.sql",
    "CREATE FUNCTION start_year() RETURNS bigint RETURN setval('notes_id_seq', 1, false);
    CREATE FUNCTION close_year() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN start_year(); END';
    CREATE FUNCTION on_change() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM close_year(); RETURN NULL; END';
    CREATE TABLE years (id integer) PARTITION BY LIST (id);
    CREATE TABLE other_years PARTITION OF years DEFAULT;
    CREATE TRIGGER started AFTER INSERT ON other_years FOR EACH ROW EXECUTE FUNCTION on_change();
    CREATE PROCEDURE add_year() LANGUAGE sql AS 'INSERT INTO years VALUES (1)';
    CREATE TABLE books (id integer PRIMARY KEY); INSERT INTO books VALUES (1);
    CREATE TABLE pages (book_id integer REFERENCES books ON DELETE CASCADE); INSERT INTO pages VALUES (1);
    CREATE TRIGGER removed AFTER DELETE ON pages FOR EACH ROW EXECUTE FUNCTION on_change();
    CREATE VIEW \"first (id)\" AS SELECT close_year();
    CREATE TABLE resets (id bigint DEFAULT setval('notes_id_seq', 1, false))",
);

#[tokio::test]
async fn rollback_undoes_indirect_setval() {
    let runner = Runner::start_database().await;
    for statement in [
        "SELECT close_year()",
        "INSERT INTO other_years VALUES (1)",
        "insert into fn_pay.YEARS values (1)",
        "CALL add_year()",
        "DELETE FROM books",
        "TABLE \"first (id)\"",
        "INSERT INTO resets DEFAULT VALUES",
    ] {
        let script = format!("{statement}; SELECT 1 / 0");
        let files = [SCHEMA, INDIRECT_SETVAL, ("3.sql", &script)];
        let message = runner.apply_files(&files).await.unwrap_err();
        assert!(
            message.contains("3.sql") && message.contains("22012"),
            "{message}"
        );
        let sql = "SELECT FROM fn_pay.notes_id_seq WHERE is_called";
        assert_eq!(runner.count_rows(sql).await, 1, "{statement}");
    }
}

/// Runs the superuser's `setup_script`, and then a file that fails after `statement`.
async fn check_setval_rollback(setup_script: &str, statement: &str) {
    let runner = Runner::start_database().await;
    let mut files = vec![SCHEMA, INDIRECT_SETVAL];
    runner.apply_files(&files).await.unwrap();
    runner.run_in_new_session(setup_script).await;
    let script = format!("{statement}; SELECT 1 / 0");
    files.push(("3.sql", &script));
    let message = runner.apply_files(&files).await.unwrap_err();
    assert!(message.contains("22012"), "{message}");
    let sql = "SELECT FROM fn_pay.notes_id_seq WHERE is_called";
    assert_eq!(runner.count_rows(sql).await, 1, "the setval has remained");
}

#[tokio::test]
#[should_panic(expected = "the setval has remained")]
async fn known_issue_rollback_undoes_setval_on_the_sequence_of_another_role() {
    let setup_script = "ALTER TABLE fn_pay.notes OWNER TO CURRENT_USER;
        GRANT ALL ON fn_pay.notes_id_seq TO fn_pay";
    check_setval_rollback(setup_script, "SELECT setval('notes_id_seq', 1, false)").await;
}

#[tokio::test]
#[should_panic(expected = "the setval has remained")]
async fn known_issue_rollback_undoes_setval_behind_a_computed_name() {
    let statement = "DO $$BEGIN EXECUTE format('SELECT %s_year()', 'start'); END$$";
    check_setval_rollback("", statement).await;
}

#[tokio::test]
#[should_panic(expected = "the setval has remained")]
async fn known_issue_rollback_undoes_setval_behind_a_renamed_table() {
    let statement = "ALTER TABLE years RENAME TO periods; INSERT INTO periods VALUES (1)";
    check_setval_rollback("", statement).await;
}

#[tokio::test]
#[should_panic(expected = "the setval has remained")]
async fn known_issue_rollback_undoes_setval_behind_a_comment_with_a_semicolon() {
    check_setval_rollback("", "INSERT /* ; */ INTO years VALUES (1)").await;
}

#[tokio::test]
async fn script_that_reaches_no_setval_locks_no_sequence() {
    let runner = Runner::start_database().await;
    let mut files = vec![SCHEMA, INDIRECT_SETVAL];
    runner.apply_files(&files).await.unwrap();
    let script = "BEGIN; SELECT nextval('fn_pay.notes_id_seq')";
    let _holder = runner.run_in_new_session(script).await;
    let script = r#"ALTER TABLE years ADD "assetValue" text; UPDATE years SET "assetValue" = 'a';
        CREATE FUNCTION get_value() RETURNS text LANGUAGE sql AS 'SELECT "assetValue" FROM years';
        SELECT setval(pg_get_serial_sequence('absent', 'id'), 5) WHERE to_regclass('absent') IS NOT NULL;
        SET standard_conforming_strings TO DEFAULT; UPDATE notes SET note = E'it\'s'"#;
    files.extend([("3.sql", script), ("4.sql", "SELECT get_value()")]);
    assert_eq!(runner.apply_files(&files).await, Ok(2));
}

#[tokio::test]
async fn script_with_setval_is_repeated_after_a_lock_timeout() {
    let runner = Runner::start_database().await;
    let mut files = vec![SCHEMA, INDIRECT_SETVAL];
    runner.apply_files(&files).await.unwrap();
    let indirect = "INSERT INTO years VALUES (1); LOCK notes";
    let direct = "SELECT setval('notes_id_seq', last_value + 10) FROM notes_id_seq; LOCK notes";
    for (name, script, lock) in [
        ("3.sql", indirect, "SELECT nextval('fn_pay.notes_id_seq')"),
        ("4.sql", indirect, "TABLE fn_pay.notes"),
        ("5.sql", direct, "TABLE fn_pay.notes"),
    ] {
        let holder = runner.run_in_new_session(&format!("BEGIN; {lock}")).await;
        let release_lock = async {
            let waiters = "SELECT FROM pg_locks WHERE NOT granted";
            runner.wait_for_row(waiters).await;
            (runner.wait_for_row(&format!("SELECT WHERE NOT EXISTS ({waiters})"))).await;
            holder.batch_execute("COMMIT").await.unwrap();
            std::future::pending().await
        };
        files.push((name, script));
        let result = tokio::select! {
            result = runner.apply_files(&files) => result,
            never = release_lock => never,
        };
        assert_eq!(result, Ok(1), "{name}");
    }
    let sql = "SELECT FROM fn_pay.notes_id_seq WHERE last_value = 11";
    assert_eq!(runner.count_rows(sql).await, 1);
}

#[tokio::test]
async fn setval_of_a_named_sequence_locks_no_other() {
    let runner = Runner::start_database().await;
    runner.apply_files(&[SCHEMA]).await.unwrap();
    let script = "BEGIN; SELECT nextval('fn_pay.notes_id_seq')";
    let _holder = runner.run_in_new_session(script).await;
    let script = "CREATE TABLE items (id serial); SELECT setval('items_id_seq'::regclass, 5);
        SELECT setval(pg_get_serial_sequence('items', 'id'), 7)";
    let result = runner.apply_files(&[SCHEMA, ("2.sql", script)]).await;
    assert_eq!(result, Ok(1));
}

#[tokio::test]
async fn later_segment_is_repeated_after_a_lock_timeout() {
    let runner = Runner::start_database().await;
    runner.apply_files(&[SCHEMA]).await.unwrap();
    let holder = runner.run_in_new_session("BEGIN; TABLE fn_pay.notes").await;
    let script = "CREATE TABLE items (id serial); INSERT INTO items DEFAULT VALUES;
        SET lock_timeout = 100; ALTER TABLE notes ADD amount integer";
    let release_lock = async {
        let waiters = "SELECT FROM pg_locks WHERE NOT granted";
        runner.wait_for_row(waiters).await;
        (runner.wait_for_row(&format!("SELECT WHERE NOT EXISTS ({waiters})"))).await;
        holder.batch_execute("COMMIT").await.unwrap();
    };
    let files = [SCHEMA, ("2.sql", script)];
    assert_eq!(
        tokio::join!(runner.apply_files(&files), release_lock).0,
        Ok(1)
    );
}

#[tokio::test]
async fn edits_that_the_runner_asks_for_are_no_change() {
    let runner = Runner::start_database().await;
    let files = [("1.sql", "SELECT 'public';")];
    assert_eq!(runner.apply_files(&files).await, Ok(1));
    for script in [
        "SELECT 'public';\n-- clonesafe: allow-data-loss\n",
        "SELECT 'public';\r\n-- clonesafe: allow-data-loss",
        "SELECT U&'public';",
    ] {
        assert_eq!(runner.apply_files(&[("1.sql", script)]).await, Ok(0));
    }
}

#[tokio::test]
async fn dump_with_row_security_needs_a_decision_for_the_owner() {
    let runner = Runner::start_database().await;
    let dump = "--\n-- PostgreSQL database dump\n--\nCREATE TABLE public.\"Notes\" (note text);
        ALTER TABLE public.\"Notes\" ENABLE ROW LEVEL SECURITY;";
    let message = runner.apply_files(&[("1.sql", dump)]).await.unwrap_err();
    assert!(message.contains("\"Notes\" FORCE ROW LEVEL"), "{message}");
    for (name, clause) in [("2.sql", "FORCE"), ("3.sql", "NO FORCE")] {
        let script = format!("ALTER TABLE \"Notes\" {clause} ROW LEVEL SECURITY");
        let files = [("1.sql", dump), (name, &script)];
        runner.apply_files(&files).await.unwrap();
    }
}
