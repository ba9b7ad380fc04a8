//! What the database enforces, with the endpoint's own recognition of commands turned off.

use serde_json::json;

use super::programs::*;
use super::*;

/// Each tries to commit the item `early`. The connection `prepared` uses the extended protocol.
fn list_early_commits() -> Vec<Value> {
    let insert = insert_item("early");
    let mut attempts = vec![
        json!([["prepared", insert], ["prepared", "COMMIT"]]),
        json!([["prepared", format!("{insert}; COMMIT")]]),
        json!(["CALL commit_item('early')"]),
        json!([format!("DO $$ BEGIN {insert}; COMMIT; END $$")]),
        json!([insert, "SET CONSTRAINTS ALL IMMEDIATE", "COMMIT"]),
        json!([insert, "SET session_replication_role = replica", "COMMIT"]),
        json!([insert, "DELETE FROM clonesafe.transaction_guards", "COMMIT"]),
    ];
    for end in [
        "COMMIT",
        "END",
        "COMMIT AND CHAIN",
        "/* ' */ cOmMiT -- '",
        "PREPARE TRANSACTION 'name'",
    ] {
        attempts.push(json!([format!("{insert}; {end}")]));
    }
    for end in ["ROLLBACK", "ROLLBACK AND CHAIN", "ABORT AND CHAIN"] {
        attempts.push(json!([end, insert, "COMMIT"]));
        attempts.push(json!([format!("{end}; {insert}; COMMIT")]));
        attempts.push(json!([end, "CALL commit_item('early')"]));
    }
    // The endpoint and the server disagree about where this literal ends.
    attempts.push(json!([
        "SET standard_conforming_strings = off",
        format!("SELECT '\\''; {insert}; COMMIT; --'")
    ]));
    attempts
}

/// Runs `steps` in an invocation that then fails, and returns whether they committed an item.
async fn commits_early(cluster: &Cluster, steps: &Value) -> bool {
    let payload = json!({"steps": steps, "raises": true});
    let response = invoke_until_answered(cluster, FUNCTION_NAME, payload).await;
    assert!(response.is_function_error(), "{steps}: {response:?}");
    !take_items(cluster).await.is_empty()
}

#[tokio::test]
async fn function_cannot_commit_early() {
    let mut cluster = start_cluster(Cluster::create_builder()).await;
    execute_script(&cluster, SCHEMA_GRANT_SQL).await;
    for fault_names in [&[][..], &["skip_sql_parsing"]] {
        if !fault_names.is_empty() {
            restart_with_faults(&mut cluster, fault_names).await;
        }
        for steps in list_early_commits() {
            assert!(!commits_early(&cluster, &steps).await, "{steps}");
        }
    }

    let insert = insert_item("early");
    execute_script(
        &cluster,
        "ALTER TABLE clonesafe.transaction_guards DISABLE TRIGGER guard_transaction",
    )
    .await;
    assert!(commits_early(&cluster, &json!([insert, "COMMIT"])).await);
    execute_script(
        &cluster,
        "ALTER TABLE clonesafe.transaction_guards ENABLE TRIGGER guard_transaction",
    )
    .await;
    restart_with_faults(
        &mut cluster,
        &["skip_sql_parsing", "skip_transaction_check"],
    )
    .await;
    assert!(
        commits_early(
            &cluster,
            &json!([format!("ROLLBACK AND CHAIN; {insert}; COMMIT")])
        )
        .await
    );
}

/// Three connections send without waiting for an answer, cancel their statements and close.
fn generate_concurrent_program(seed: u64) -> Value {
    let mut random = fastrand::Rng::with_seed(seed);
    let insert = "INSERT INTO items VALUES (gen_random_uuid())";
    let texts = [
        insert,
        insert,
        insert,
        "BEGIN",
        "COMMIT",
        "COMMIT AND CHAIN",
        "ROLLBACK",
        "ROLLBACK AND CHAIN",
        "SAVEPOINT clonesafe_0",
        "RELEASE clonesafe_0",
        "ROLLBACK TO U&\"clonesafe_0\"",
        "RELEASE U&\"clonesafe_0\"",
        "CLOSE ALL",
        "SELECT pg_sleep(0.01)",
        "SET CONSTRAINTS ALL IMMEDIATE",
        "DO $$BEGIN COMMIT; END$$",
    ];
    let names = ["a", "b", "c"];
    let mut steps = Vec::from_iter((0..30).map(|_| {
        let (name, text) = (random.choice(names), random.choice(texts));
        match random.u8(..12) {
            0 => json!([name, "cancel"]),
            1 => json!([name, "connect"]),
            2 => json!([name, "sleep", 0.005]),
            3 => json!([name, "send", ["sync"]]),
            4..7 => json!([
                name,
                "send",
                ["parse", "", text],
                ["bind", "", "", [], []],
                ["execute", "", 0]
            ]),
            _ => json!([name, "send", ["query", text]]),
        }
    }));
    steps.extend(names.map(|name| json!([name, "send", ["sync"], ["query", "COMMIT"]])));
    steps.into()
}

#[tokio::test]
async fn pipelined_and_cancelled_statements_of_a_failed_invocation_never_commit() {
    let mut cluster = start_program_cluster(Cluster::create_builder()).await;
    for fault_names in [&[][..], &["skip_sql_parsing"]] {
        if !fault_names.is_empty() {
            restart_with_faults(&mut cluster, fault_names).await;
        }
        for seed in 0..40 {
            let payload = json!({"steps": generate_concurrent_program(seed), "raises": true});
            let response = invoke_until_answered(&cluster, PROGRAM_FUNCTION, payload).await;
            assert!(response.is_function_error(), "seed {seed}: {response:?}");
            run_program(&cluster, json!([["a", "query", insert_item("next")]])).await;
            assert_eq!(take_program_items(&cluster).await, ["next"], "seed {seed}");
        }
    }
}

#[tokio::test]
async fn function_reaches_neither_the_runner_nor_the_next_worker() {
    let mut cluster = start_cluster(Cluster::create_builder()).await;
    execute_script(&cluster, SCHEMA_GRANT_SQL).await;
    restart_with_faults(
        &mut cluster,
        &["skip_sql_parsing", "skip_sql_last_block_check"],
    )
    .await;
    check_privileges(&cluster).await;
    check_final_statements(&cluster).await;
    assert_eq!(list_inherited_state(&cluster).await, [""; 0]);
    assert_eq!(get_hook_write_result(&cluster).await, "error 25006");
    let fault_names = [
        "skip_sql_parsing",
        "skip_sql_last_block_check",
        "skip_session_reset",
        "skip_sql_read_only",
    ];
    restart_with_faults(&mut cluster, &fault_names).await;
    // Without the read-only mode, the write seems to succeed and is rolled back.
    assert_eq!(get_hook_write_result(&cluster).await, "INSERT 0 1");
    assert_eq!(take_items(&cluster).await, [""; 0]);
    assert_eq!(
        list_inherited_state(&cluster).await,
        ["setting", "table", "statement", "lock", "channel", "seed"]
    );
}

/// Returns the result of the insert that the worker's after-restore hook has tried.
async fn get_hook_write_result(cluster: &Cluster) -> Value {
    let payload = json!({"action": "use_image"});
    let response = invoke_until_answered(cluster, FUNCTION_NAME, payload).await;
    response.parse_json()[1][3].clone()
}

async fn check_privileges(cluster: &Cluster) {
    let call_fence = "CALL clonesafe_api.authorize_transaction('guess',
        '(,,,,,,{sql-python},,,,,,,,,,,,,,,,,,)')";
    let call_released_fence =
        "SELECT clonesafe_api.authorize_commit('guess', '{}', '{}', '{}', '{}', '{}',
        '{sql-python}', '{}', '{}', '{}', '{}', '{}', '{}', '{}', '{}', '{}')";
    let attach_guard = "CREATE TRIGGER guard AFTER INSERT ON items
        FOR EACH ROW EXECUTE FUNCTION clonesafe.guard_transaction()";
    let steps = json!([
        call_fence,
        call_released_fence,
        attach_guard,
        "SELECT commit_secret_hash FROM clonesafe.sql_functions",
        "SELECT count(*) FROM clonesafe.ledger_entries",
        "UPDATE clonesafe.slots SET generation = 1",
        "CREATE TABLE clonesafe.added ()",
        "SET ROLE clonesafe",
        "SET SESSION AUTHORIZATION clonesafe",
    ]);
    assert_eq!(
        run_steps(cluster, steps).await,
        json!(vec!["error 42501"; 9])
    );
    let accessible_tables = "SELECT count(*) FROM pg_class WHERE relnamespace = 'clonesafe'::regnamespace
        AND relkind IN ('r', 'p', 'v') AND has_table_privilege(oid, 'SELECT, INSERT, UPDATE, DELETE, TRUNCATE, TRIGGER')";
    let privileged_routines = "SELECT string_agg(proname, ' ' ORDER BY proname) FROM pg_proc
        WHERE prosecdef AND has_function_privilege(oid, 'EXECUTE')";
    assert_eq!(
        run_steps(cluster, json!([accessible_tables, privileged_routines])).await,
        json!([
            0,
            "authorize_commit authorize_request authorize_transaction begin_invocation begin_transaction lock_request queue_trigger_round"
        ])
    );

    // PostgreSQL has no privilege that hides a name from some of the roles that read a catalog.
    let script = "CREATE SCHEMA other; CREATE TABLE other.hidden_rows AS SELECT 1 AS value;
        ANALYZE other.hidden_rows";
    execute_script(cluster, script).await;
    let steps = json!([
        "SELECT tablename FROM pg_tables WHERE schemaname = 'other'",
        "SELECT count(*) FROM pg_stats WHERE schemaname = 'other'",
        "TABLE other.hidden_rows",
    ]);
    let expected = json!(["hidden_rows", 0, "error 42501"]);
    assert_eq!(run_steps(cluster, steps).await, expected);

    let privileges = "SELECT, UPDATE ON clonesafe.slots, clonesafe.ledger_entries";
    execute_script(cluster, &format!("GRANT {privileges} TO fn_sql_python")).await;
    let steps = json!([
        accessible_tables,
        "SELECT count(*) >= 0 FROM clonesafe.ledger_entries",
        "UPDATE clonesafe.slots SET generation = 1 WHERE false",
    ]);
    assert_eq!(
        run_steps(cluster, steps).await,
        json!([2, true, "UPDATE 0"])
    );
    execute_script(cluster, &format!("REVOKE {privileges} FROM fn_sql_python")).await;

    for (routine_name, statement) in [
        ("authorize_transaction", call_fence),
        ("authorize_commit", call_released_fence),
    ] {
        let original = mutate_routine(
            cluster,
            routine_name,
            "commit_secret_hash",
            "sha256(secret)",
        )
        .await;
        let payload = json!({"steps": [statement], "raises": true});
        let response = invoke_until_answered(cluster, FUNCTION_NAME, payload).await;
        assert!(!response.body.contains("42501"), "{response:?}");
        execute_script(cluster, &original).await;
    }
}

/// Leaves code and settings behind that take effect during the runner's COMMIT.
const INTERFERENCE_SQL: &str = "
    CREATE FUNCTION pg_temp.interfere(name text) RETURNS void LANGUAGE sql AS $$
        SELECT set_config('synchronous_commit', 'off', false), set_config('client_min_messages', 'error', false);
        INSERT INTO fn_sql_python.items SELECT name || ' after the fence' FROM pg_catalog.pg_locks
        WHERE pid = pg_backend_pid() AND relation = 'clonesafe.slots'::regclass ON CONFLICT DO NOTHING $$;
    CREATE TEMPORARY TABLE rounds (round integer);
    CREATE FUNCTION pg_temp.repeat_round() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN
        PERFORM pg_temp.interfere('trigger');
        INSERT INTO pg_temp.rounds SELECT NEW.round + 1 WHERE NEW.round < 3;
        RETURN NULL;
    END $$;
    CREATE CONSTRAINT TRIGGER repeat_round AFTER INSERT ON rounds INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION pg_temp.repeat_round();
    INSERT INTO rounds VALUES (0);
    DECLARE held CURSOR WITH HOLD FOR SELECT pg_temp.interfere('cursor');
    CREATE OR REPLACE FUNCTION clock_timestamp() RETURNS timestamptz RETURN timestamptz '2000-01-01';
    CREATE TEMPORARY TABLE text ();
    DEALLOCATE ALL;
    SET synchronous_commit = off;
    SET search_path = fn_sql_python, pg_catalog;
    SET client_min_messages = error";

/// Records the settings with which the runner's own statements run.
const OBSERVER_SQL: &str = "
    CREATE FUNCTION public.observe() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN
        INSERT INTO fn_sql_python.items SELECT name || ' is ' || current_setting(name)
        FROM unnest(ARRAY['client_min_messages', 'search_path', 'synchronous_commit']) AS name;
        RETURN NULL;
    END $$;
    CREATE TRIGGER observe AFTER INSERT ON clonesafe.epoch_requests FOR EACH ROW EXECUTE FUNCTION public.observe()";

async fn check_final_statements(cluster: &Cluster) {
    let observe_commit = async || {
        assert_eq!(
            run_steps(cluster, json!([INTERFERENCE_SQL])).await,
            json!(["SET"])
        );
        take_items(cluster).await
    };
    execute_script(cluster, OBSERVER_SQL).await;
    let expected = [
        "client_min_messages is notice",
        "search_path is pg_catalog, pg_temp",
        "synchronous_commit is on",
    ];
    assert_eq!(observe_commit().await, expected);
    let backdated = "SELECT count(*) FROM clonesafe.requests WHERE committed_at < '2001-01-01'";
    assert_eq!(cluster.query_count(backdated).await, 0);

    for (protection, replacement, expected_item) in [
        (
            "next_command_id <> NEW.cmin::text::bigint + 1",
            "false",
            "trigger after the fence",
        ),
        ("EXECUTE 'CLOSE ALL';", "", "cursor after the fence"),
        (
            "SET LOCAL synchronous_commit TO DEFAULT;",
            "",
            "synchronous_commit is off",
        ),
        (
            "SET LOCAL client_min_messages TO DEFAULT;",
            "",
            "client_min_messages is error",
        ),
        (
            "SET search_path TO 'pg_catalog', 'pg_temp'",
            "SET search_path TO pg_catalog, public, pg_temp",
            "search_path is pg_catalog, public, pg_temp",
        ),
    ] {
        let original = mutate_routine(cluster, "guard_transaction", protection, replacement).await;
        let items = observe_commit().await;
        assert!(items.iter().any(|item| item == expected_item), "{items:?}");
        execute_script(cluster, &original).await;
    }
    execute_script(cluster, "DROP FUNCTION public.observe CASCADE").await;
}

/// Returns the kinds of session state that a later invocation finds on the same backend.
async fn list_inherited_state(cluster: &Cluster) -> Vec<&'static str> {
    let leave_state = "CREATE TEMPORARY TABLE IF NOT EXISTS left_behind (); DEALLOCATE ALL;
        PREPARE left_behind AS SELECT 1; LISTEN left_behind; SELECT pg_advisory_lock_shared(7),
        setseed(0.5), set_config('app.left_behind', 'value', false); SELECT pg_backend_pid()";
    let checks = [
        (
            "setting",
            "SELECT coalesce(current_setting('app.left_behind', true), '') = 'value'",
        ),
        ("table", "SELECT to_regclass('left_behind') IS NOT NULL"),
        (
            "statement",
            "SELECT count(*) > 0 FROM pg_prepared_statements",
        ),
        (
            "lock",
            "SELECT count(*) > 0 FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()",
        ),
        (
            "channel",
            "SELECT count(*) > 0 FROM pg_listening_channels()",
        ),
        (
            "seed",
            "SELECT first = random() FROM (SELECT random() AS first, setseed(0.5) OFFSET 0) AS drawn",
        ),
    ];
    // An inherited table or lock would fail a second block.
    let subqueries = checks.map(|(_, query)| format!("({query})")).join(", ");
    let query = format!("SELECT json_build_array({subqueries}, pg_backend_pid())");
    crate::harness::wait_for_value("two invocations use one backend", async || {
        let pid = run_steps(cluster, json!([leave_state])).await[0].take();
        let results = run_steps(cluster, json!([query])).await[0].take();
        let found = (0..checks.len()).filter(|index| results[index] != false);
        (results[checks.len()] == pid).then(|| found.map(|index| checks[index].0).collect())
    })
    .await
}
