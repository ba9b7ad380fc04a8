//! What a connection keeps from one invocation to the next, and what its driver is told.

use super::programs::*;
use super::*;

/// Runs each invocation's steps, which are paired with their expected results, on one worker.
async fn assert_invocations(cluster: &Cluster, invocations: &[Value]) {
    for pairs in invocations {
        let [steps, expected] = split_pairs(pairs);
        assert_eq!(
            run_program(cluster, steps).await,
            expected,
            "the results differ: {pairs}"
        );
    }
}

#[tokio::test]
async fn settings_last_as_on_a_server_and_are_reported() {
    let cluster = start_cluster_with_worker_reuse().await;
    let first = json!([
        [
            [
                "a",
                "connect",
                "client_encoding",
                "latin1",
                "options",
                "-c timezone=asia/tokyo",
                "application_name",
                "billing"
            ],
            ""
        ],
        [["a", "get_parameter", "client_encoding"], "LATIN1"],
        [["a", "get_parameter", "TimeZone"], "Asia/Tokyo"],
        [
            [
                "a",
                "query",
                "SET TIME ZONE 'UTC'; SET TIME ZONE DEFAULT; SHOW timezone"
            ],
            "Asia/Tokyo"
        ],
        [
            ["a", "query", "BEGIN; SET LOCAL TIME ZONE 'Europe/Rome'"],
            ""
        ],
        [["a", "get_parameter", "TimeZone"], "Europe/Rome"],
        [["a", "query", "COMMIT"], ""],
        [["a", "get_parameter", "TimeZone"], "Asia/Tokyo"],
        [
            [
                "b",
                "exchange",
                ["parse", "", "SELECT set_config($1, $2, $3)"],
                ["bind", "", "", ["TimeZone", "Asia/Tbilisi", "f"], []],
                ["execute", "", 0]
            ],
            "Asia/Tbilisi"
        ],
        [
            [
                "b",
                "query",
                "SELECT set_config('default_transaction_isolation', 'serializable', false)"
            ],
            "error 0A000"
        ],
        [["b", "query", "SET seed = 0.5"], ""],
    ]);
    let second = json!([
        [["b", "query", "SHOW timezone"], "Asia/Tbilisi"],
        [
            [
                "b",
                "query",
                "SELECT first = random() FROM (SELECT random() AS first, setseed(0.5) OFFSET 0) AS drawn"
            ],
            "f"
        ],
        [
            ["a", "query", "SHOW timezone; SHOW application_name"],
            "Asia/Tokyo billing"
        ],
    ]);
    assert_invocations(&cluster, &[first, second]).await;
}

#[tokio::test]
async fn open_block_that_has_only_read_continues_in_the_next_invocation() {
    let cluster = start_cluster_with_worker_reuse().await;
    let first = json!([
        [["b", "query", "BEGIN; SELECT get_balance(1)"], "100"],
        [["a", "query", format!("BEGIN; {}", insert_item("a"))], ""],
        [["a", "query", "COMMIT"], ""],
    ]);
    assert_invocations(
        &cluster,
        &[first, json!([[["b", "query", "SELECT 1"], "1"]])],
    )
    .await;
}

#[tokio::test]
async fn portal_has_the_snapshot_of_its_bind_and_evaluates_only_fetched_rows() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let total = json!(["a", "query", "SELECT sum(balance) FROM accounts"]);
    let pairs = json!([
        [["a", "query", "BEGIN"], ""],
        [
            [
                "a",
                "exchange",
                [
                    "parse",
                    "pay",
                    "SELECT add_amount(id, 1) FROM generate_series(1, 9) AS id"
                ],
                ["bind", "pay", "pay", [], []],
                ["execute", "pay", 1]
            ],
            "101"
        ],
        [total, "901"],
        [["a", "exchange", ["execute", "pay", 2]], "101 101"],
        [total, "903"],
        [
            [
                "a",
                "exchange",
                ["parse", "", "SELECT balance FROM accounts WHERE id = 9"],
                ["bind", "plain", "", [], []],
                [
                    "parse",
                    "",
                    "SELECT abs(balance) FROM accounts WHERE id = 9"
                ],
                ["bind", "call", "", [], []]
            ],
            ""
        ],
        [["a", "query", "UPDATE accounts SET balance = 0"], ""],
        [
            [
                "a",
                "exchange",
                ["execute", "plain", 5],
                ["execute", "call", 5]
            ],
            "100 100"
        ],
        [["a", "query", "COMMIT"], ""],
        [["a", "query", "TRUNCATE accounts"], ""],
    ]);
    assert_invocations(&cluster, &[pairs]).await;
}

#[tokio::test]
async fn cancelled_statement_is_rolled_back() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let pairs = json!([
        [["a", "query", insert_item("kept")], ""],
        [["a", "cancel"], null],
        [["a", "query", "BEGIN; LOCK accounts"], ""],
        [
            [
                "b",
                "send",
                [
                    "query",
                    format!("{}; UPDATE accounts SET balance = 0", insert_item("b"))
                ]
            ],
            null
        ],
        [["b", "cancel"], null],
        [["b", "read"], "error 57014"],
        [["a", "query", "COMMIT"], ""],
    ]);
    assert_invocations(&cluster, &[pairs]).await;
    assert_eq!(
        take_program_items(&cluster).await,
        ["kept"],
        "a cancelled block has committed"
    );
}

#[tokio::test]
async fn statement_that_was_described_as_a_portal_is_not_misread_after_a_migration() {
    let cluster = start_cluster_with_worker_reuse().await;
    let execute = |formats: Value| {
        json!([
            "a",
            "exchange",
            ["bind", "", "all", [], formats],
            ["execute", "", 0]
        ])
    };
    let prepare = json!([[
        "a",
        "exchange",
        ["parse", "all", "SELECT * FROM accounts WHERE id = 1"],
        ["bind", "", "all", [], []],
        ["describe", ""],
        ["execute", "", 0]
    ]]);
    // After a change of a type, another worker serves the request. It has not prepared the statement.
    for (change, formats, expected) in [
        ("ADD note text", json!([0, 0]), "1"),
        ("ADD other_note text", json!([0, 0, 1]), "1"),
        ("ALTER id TYPE numeric", json!([]), "error 26000"),
    ] {
        let steps = json!([["a", "connect"], prepare[0]]);
        run_program(&cluster, steps).await;
        execute_script(
            &cluster,
            &format!("ALTER TABLE fn_sql_programs.accounts {change}"),
        )
        .await;
        let results = run_program(&cluster, json!([execute(formats)])).await;
        assert_eq!(results[0], expected, "wrong result after {change}");
    }
}

/// The endpoint finds the new result type only after the statement has run.
#[tokio::test]
async fn write_that_a_driver_prepares_again_after_a_migration_applies_once() {
    let cluster = start_cluster_with_worker_reuse().await;
    let text = "UPDATE accounts SET balance = balance + 1 WHERE id = 1 RETURNING balance";
    let (bind, execute) = (
        |name| json!(["bind", "", name, [], []]),
        json!(["execute", "", 0]),
    );
    let prepare = |name| {
        json!([
            "a",
            "exchange",
            ["parse", name, text],
            bind(name),
            ["describe", ""],
            execute
        ])
    };
    run_program(&cluster, json!([prepare("old")])).await;
    execute_script(
        &cluster,
        "ALTER TABLE fn_sql_programs.accounts ALTER balance TYPE bigint",
    )
    .await;
    let steps = json!([["a", "exchange", bind("old"), execute], prepare("new")]);
    assert_eq!(
        run_program(&cluster, steps).await,
        json!(["error 0A000", "102"])
    );
}

#[tokio::test]
async fn worker_terminates_if_its_writes_are_rolled_back() {
    let cluster = start_cluster_with_worker_reuse().await;
    let unbalanced = "SET app.tenant = 'x'; INSERT INTO postings (amount, tenant) VALUES (1, 'x')";
    for (text, raises, is_terminated) in [
        (insert_item("a").as_str(), false, false),
        (insert_item("b").as_str(), true, true),
        (unbalanced, false, true),
    ] {
        let payload = json!({"steps": [["a", "query", text]], "raises": raises});
        invoke_until_answered(&cluster, PROGRAM_FUNCTION, payload).await;
        let next = invoke_program(&cluster, &json!([])).await;
        assert_eq!(
            next.is_cold_start(),
            is_terminated,
            "wrong worker after {text}"
        );
    }
}

#[tokio::test]
async fn deferred_trigger_refuses_a_commit_by_the_settings_of_its_block() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let block = "BEGIN; SET LOCAL app.tenant = 'x'; INSERT INTO postings (amount, tenant) VALUES (1, 'x'); COMMIT";
    let correction = block.replace("(1, ", "(-1, ");
    let claims = "INSERT INTO claims VALUES ('a'), ('a')";
    for (block, last_statement, expected_message) in [
        (block, "", "SQLSTATE 23514"),
        (block, "SELECT 1", "deferrable trigger"),
        (block, &correction, "deferrable trigger"),
        (claims, "DELETE FROM claims", "SQLSTATE 23505"),
    ] {
        let steps = json!([["a", "query", block], ["b", "query", last_statement]]);
        assert_program_fails(&cluster, steps, expected_message).await;
    }
}

#[tokio::test]
async fn session_lock_that_a_routine_keeps_is_refused() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    for text in [
        "SELECT take_lock(-5)",
        "DO $$BEGIN PERFORM pg_advisory_lock_shared(1); END$$",
        "BEGIN; SELECT take_lock(-5); ROLLBACK",
    ] {
        let steps = json!([["a", "query", insert_item("a")], ["a", "query", text]]);
        assert_program_fails(&cluster, steps, "a block has left a session lock").await;
    }
    let text =
        "SELECT pg_try_advisory_xact_lock(-5); SELECT take_lock(-5); SELECT release_lock(-5)";
    assert_invocations(&cluster, &[json!([[["a", "query", text], "t t t"]])]).await;
}

/// Each case follows a commit, whose scan has found no stored code.
#[tokio::test]
async fn locks_are_read_only_if_a_statement_or_stored_code_can_take_a_session_lock() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let reset_script = "DROP SCHEMA fn_sql_programs CASCADE;
        CREATE SCHEMA fn_sql_programs AUTHORIZATION fn_sql_programs;
        SET ROLE fn_sql_programs; CREATE TABLE items (name text, is_locked boolean)";
    let insert = "INSERT INTO items VALUES ('a')";
    let call = "pg_try_advisory_lock(5)";
    for (script, statement) in [
        (
            format!("CREATE FUNCTION take() RETURNS boolean RETURN {call}"),
            "SELECT take()",
        ),
        (format!("CREATE VIEW taken AS SELECT {call}"), "TABLE taken"),
        (
            format!("ALTER TABLE items ALTER is_locked SET DEFAULT {call}"),
            insert,
        ),
        (format!("ALTER TABLE items ADD CHECK ({call})"), insert),
        (
            format!(
                "ALTER TABLE items ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
                CREATE POLICY taken ON items USING ({call})"
            ),
            insert,
        ),
        (String::new(), r#"SELECT "pg_try_advisory_lock"(5)"#),
        (
            String::new(),
            "SELECT query_to_xml('SELECT pg_try_advisory' || '_lock(5)', true, true, '')",
        ),
        (
            String::new(),
            "DO $$BEGIN EXECUTE 'SELECT pg_try_advisory' || '_lock(5)'; END$$",
        ),
    ] {
        execute_script(&cluster, reset_script).await;
        wait_for_commit_without_lock_check(&cluster).await;
        execute_script(&cluster, &format!("SET ROLE fn_sql_programs; {script}")).await;
        let steps = json!([["a", "query", statement]]);
        assert_program_fails(&cluster, steps, "a block has left a session lock").await;
    }
}

async fn wait_for_commit_without_lock_check(cluster: &Cluster) {
    let call = "PERFORM clonesafe_api.refuse_session_locks()";
    let failure = "RAISE feature_not_supported";
    let restore_script = mutate_routine(cluster, "check_last_block", call, failure).await;
    wait_until("a commit does not read pg_locks", async || {
        let steps = json!([["a", "query", "SELECT 1"]]);
        invoke_program(cluster, &steps).await.is_acknowledged()
    })
    .await;
    execute_script(cluster, &restore_script).await;
}

#[tokio::test]
async fn session_lock_of_the_last_block_ends_with_its_connection_or_a_reset() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    for last_step in [
        json!(["a", "close"]),
        json!(["a", "query", "SELECT pg_advisory_unlock_all()"]),
        json!(["a", "query", "DISCARD ALL"]),
    ] {
        let steps = json!([["a", "query", "SELECT take_lock(5)"], last_step]);
        assert_eq!(run_program(&cluster, steps).await[0], "t");
        let query = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objid = 5";
        wait_until("the lock is released", async || {
            cluster.query_count(query).await == 0
        })
        .await;
    }
}

#[tokio::test]
async fn handshake_has_the_order_and_the_escapes_of_a_server() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let options = r"-c timezone=Asia/Tbilisi --datestyle=German -capp.user=corp\\nino\ b";
    let query = "SHOW timezone; SHOW datestyle; SELECT current_setting('app.user')";
    let pairs = json!([
        [
            [
                "a",
                "connect",
                "TimeZone",
                "UTC",
                "DateStyle",
                "ISO",
                "options",
                options
            ],
            ""
        ],
        [["a", "query", query], r"UTC ISO, DMY corp\nino b"],
        [["b", "connect", "options", "-e"], "error 0A000"],
    ]);
    assert_invocations(&cluster, &[pairs]).await;
}

/// The JDBC driver keeps the description of its first execution, even if that fails.
#[tokio::test]
async fn description_of_a_failed_execution_is_checked_after_a_migration() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let script =
        "SET ROLE fn_sql_programs; CREATE TABLE fees (id integer UNIQUE, fee integer DEFAULT 50);
        INSERT INTO fees VALUES (1)";
    execute_script(&cluster, script).await;
    let parse = json!([
        "parse",
        "insert",
        "INSERT INTO fees (id) VALUES ($1) RETURNING *"
    ]);
    let bind = |id: &str| json!(["bind", "", "insert", [id], []]);
    let execute = json!(["execute", "", 0]);
    let steps = json!([
        ["a", "connect"],
        ["a", "exchange", parse, bind("1"), ["describe", ""], execute],
        [
            "a",
            "query",
            "ALTER TABLE fees DROP fee, ADD amount integer"
        ],
        ["a", "exchange", bind("2"), execute],
        ["a", "exchange", bind("3"), ["describe", ""], execute],
    ]);
    let results = run_program(&cluster, steps).await;
    assert_eq!(results, json!(["", "error 23505", "", "error 0A000", "3"]));
}

#[tokio::test]
async fn stricter_default_of_the_role_the_database_or_the_server_is_refused() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let steps = json!([["a", "query", insert_item("a")]]);
    let database = cluster.connect_database().await;
    let name: String = database
        .query_one("SELECT current_database()::text", &[])
        .await
        .unwrap()
        .get(0);
    let database_target = format!("DATABASE {name}");
    let alter = async |target: &str, action: &str| {
        database
            .batch_execute(&format!("ALTER {target} {action}"))
            .await
            .unwrap();
    };
    let role = "ROLE fn_sql_programs";
    alter(role, "SET default_transaction_read_only = on").await;
    run_program(&cluster, json!([["a", "query", "TABLE items"]])).await;
    for (target, setting, value) in [
        (role, "default_transaction_read_only", "on"),
        (role, "default_transaction_isolation", "serializable"),
        (
            &database_target,
            "default_transaction_isolation",
            "'repeatable read'",
        ),
    ] {
        alter(target, &format!("SET {setting} = {value}")).await;
        assert_program_fails(&cluster, steps.clone(), setting).await;
        alter(target, &format!("RESET {setting}")).await;
    }
    alter("SYSTEM", "SET default_transaction_isolation = serializable").await;
    execute_script(&cluster, "SELECT pg_reload_conf()").await;
    let query = json!([["a", "query", "SHOW transaction_isolation"]]);
    wait_until("the server's default is refused", async || {
        invoke_program(&cluster, &query)
            .await
            .body
            .contains("SQL rule 1")
    })
    .await;
    alter(role, "SET default_transaction_isolation = 'read committed'").await;
    assert_eq!(run_program(&cluster, query).await[0], "read committed");
}

/// Returns whether a new statement's parameter has `current_type`. The invocation then changes the type.
async fn describes_current_type(cluster: &Cluster, [current_type, next_type]: [&str; 2]) -> bool {
    const DESCRIBE_STATEMENT: &str = "44000000065300";
    let text = "SELECT pg_typeof($1) FROM (SELECT coalesce($1, id) FROM typed) AS source";
    let steps = json!([
        [
            "a",
            "exchange",
            ["parse", "", text],
            ["bytes", DESCRIBE_STATEMENT],
            ["bind", "", "", ["1"], []],
            ["execute", "", 0]
        ],
        [
            "a",
            "query",
            format!("ALTER TABLE typed ALTER id TYPE {next_type}")
        ],
    ]);
    run_program(cluster, steps).await[0] == current_type
}

/// A description is shared for 1 s, so each part repeats until two invocations are that close.
#[tokio::test]
async fn shared_description_is_never_used_after_its_schema_has_changed() {
    let mut cluster = start_program_cluster(Cluster::create_builder()).await;
    let script = "SET ROLE fn_sql_programs; CREATE TABLE typed AS SELECT 1 AS id";
    execute_script(&cluster, script).await;
    let mut types = ["integer", "bigint"];
    wait_until("an execution is aborted", async || {
        assert!(describes_current_type(&cluster, types).await);
        types.reverse();
        cluster
            .read_all_logs()
            .contains("has changed the description")
    })
    .await;
    restart_with_faults(&mut cluster, &["trust_shared_descriptions"]).await;
    wait_until("the negative control has an effect", async || {
        let is_current = describes_current_type(&cluster, types).await;
        types.reverse();
        !is_current
    })
    .await;
}
