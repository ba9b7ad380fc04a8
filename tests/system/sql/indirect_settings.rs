//! Settings that are changed by code which a statement's text does not name.

use super::comparison::Comparison;
use super::programs::*;
use super::*;

/// Each statement runs `CALL`, which stands for a call of `set_config`, in another way.
const SCHEMA_SQL: &str = "
    CREATE FUNCTION mark() RETURNS text LANGUAGE sql AS $$SELECT CALL$$;
    CREATE FUNCTION mark_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM CALL; RETURN NULL; END$$;
    CREATE VIEW inline_view AS SELECT CALL;
    CREATE VIEW calling_view AS SELECT mark();
    CREATE VIEW outer_view AS TABLE calling_view;
    CREATE TABLE guarded AS SELECT 1 AS id;
    ALTER TABLE guarded ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
    CREATE POLICY marked ON guarded USING (mark() <> '');
    CREATE TABLE inline_default (note text DEFAULT CALL);
    CREATE TABLE calling_default (note text DEFAULT mark());
    CREATE TABLE checked (id integer CHECK (mark() <> ''));
    CREATE TABLE parents (id integer PRIMARY KEY);
    CREATE TABLE children (id integer REFERENCES parents);
    CREATE TRIGGER mark BEFORE UPDATE OR TRUNCATE ON children EXECUTE FUNCTION mark_row();
    CREATE TABLE skipped (id integer);
    CREATE TRIGGER mark BEFORE INSERT ON skipped FOR EACH ROW EXECUTE FUNCTION mark_row();
    CREATE TABLE routed (id integer);
    CREATE FUNCTION route_row() RETURNS trigger LANGUAGE plpgsql SET search_path FROM CURRENT AS $$BEGIN
        INSERT INTO skipped VALUES (1); RETURN NULL; END$$;
    CREATE TRIGGER route BEFORE INSERT ON routed FOR EACH ROW EXECUTE FUNCTION route_row();
    CREATE FUNCTION marked(items) RETURNS text LANGUAGE sql AS 'SELECT mark()'";

const STATEMENTS: [&str; 13] = [
    "TABLE inline_view",
    "TABLE outer_view",
    "DECLARE rows CURSOR FOR TABLE calling_view; FETCH rows",
    "TABLE guarded",
    "INSERT INTO inline_default DEFAULT VALUES",
    "INSERT INTO calling_default DEFAULT VALUES",
    "INSERT INTO checked VALUES (1)",
    "TRUNCATE parents CASCADE",
    "DO $$BEGIN UPDATE children SET id = 1; END$$",
    "SELECT run_text('UPDATE children SET id = 1')",
    "INSERT INTO routed VALUES (1)",
    "SELECT run_text('SELECT mark()')",
    "INSERT INTO items VALUES ('a'); SELECT items.marked FROM items",
];
const READ_SQL: &str = "SELECT nullif(current_setting('app.flag', true), '')";

/// Returns a program for each statement, whose block `suffix` continues.
fn format_programs(suffix: &str) -> [String; STATEMENTS.len()] {
    STATEMENTS.map(|statement| format!("a BEGIN; {statement}; {READ_SQL}{suffix}"))
}

#[tokio::test]
async fn local_value_of_indirect_code_ends_with_its_block_which_does_not_yield() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let script = SCHEMA_SQL.replace("CALL", "set_config('app.' || 'flag', 'x', true)");
    let mut comparison = Comparison::new(&cluster, &script).await;
    comparison.extend_schemas(DYNAMIC_ROUTINES_SQL).await;
    let programs = format_programs(&format!("; COMMIT\na {READ_SQL}\nb {READ_SQL}"));
    comparison.assert_programs_match(&programs).await;
    let programs = format_programs(&format!("\nb {READ_SQL}\na {READ_SQL}"));
    comparison
        .assert_programs_fail(&programs, Refusal::IdleBlock)
        .await;
}

#[tokio::test]
async fn session_value_of_indirect_code_limits_an_invocation_to_one_block() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let script = SCHEMA_SQL.replace("CALL", "set_config('app.flag', 'x', false)");
    let mut comparison = Comparison::new(&cluster, &script).await;
    comparison.extend_schemas(DYNAMIC_ROUTINES_SQL).await;
    comparison
        .assert_programs_match(&format_programs("; COMMIT"))
        .await;
    let programs = format_programs(&format!("; COMMIT\na {READ_SQL}"));
    comparison
        .assert_programs_fail(&programs, Refusal::SessionSetting)
        .await;

    // The value ends with its block, as behind a pooler.
    run_program(&cluster, json!([["a", "query", "SELECT mark()"]])).await;
    for name in ["a", "b"] {
        let results = run_program(&cluster, json!([[name, "query", READ_SQL]])).await;
        assert_eq!(results, json!(["NULL"]), "connection {name} has the value");
    }
}

/// Each definition is the schema's only one with a setting, and is added after an invocation.
#[tokio::test]
async fn session_setting_in_any_kind_of_source_is_found_after_a_migration() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let mut comparison = Comparison::new(&cluster, "").await;
    let call = "set_config('app.flag', 'x', false)";
    let insert = "INSERT INTO added DEFAULT VALUES";
    let mut cases = vec![
        ("VIEW", format!("AS SELECT {call}"), "TABLE added"),
        ("TABLE", format!("(note text DEFAULT {call})"), insert),
        ("TABLE", format!("(note text CHECK ({call} <> ''))"), insert),
        (
            "DOMAIN",
            format!("AS text CHECK ({call} <> '')"),
            "SELECT ''::added",
        ),
        (
            "FUNCTION",
            format!("() RETURNS text RETURN {call}"),
            "SELECT added()",
        ),
    ];
    for command in [
        "SET app.flag = 'x'",
        "IF true THEN SET SESSION app.flag TO 'x'; END IF",
        "SET LOCAL app.flag = 'y'; RESET app.flag",
        "PERFORM set_config('app.flag', '', true), set_config('app.flag', 'x', false)",
        "PERFORM set_config('app.flag', 'x', random() > 1)",
        "EXECUTE format('SET %I = 1', 'app.flag')",
        "EXECUTE (SELECT coalesce(min(name), '') FROM items)",
        "EXECUTE format('SET app.%1$I = %2$L', 'flag', 'x')",
    ] {
        let definition = format!("() RETURNS void LANGUAGE plpgsql AS $$BEGIN {command}; END$$");
        cases.push(("FUNCTION", definition, "SELECT added()"));
    }
    for (kind, definition, statement) in cases {
        comparison
            .assert_programs_match(&["a TABLE items\na TABLE items"])
            .await;
        comparison
            .extend_schemas(&format!("CREATE {kind} added {definition}"))
            .await;
        let programs = [format!("a {statement} -- {definition}\na {READ_SQL}")];
        comparison
            .assert_programs_fail(&programs, Refusal::SessionSetting)
            .await;
        comparison
            .extend_schemas(&format!("DROP {kind} added"))
            .await;
    }
}

/// On a server, `RESET` restores the value of the handshake, which only connection `c` has.
#[tokio::test]
async fn routine_cannot_remove_a_setting_of_the_handshake() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let mut comparison = Comparison::new(&cluster, SESSION_ROUTINES_SQL).await;
    let programs = ["c SELECT reset_tenant(); INSERT INTO items VALUES (get_tenant())"];
    comparison
        .assert_programs_fail(&programs, Refusal::ResetSetting)
        .await;
}

#[tokio::test]
async fn worker_whose_connection_may_have_a_setting_of_a_routine_is_not_reused() {
    let cluster = start_cluster_with_worker_reuse().await;
    let script = format!("SET ROLE fn_sql_programs; {SESSION_ROUTINES_SQL}");
    execute_script(&cluster, &script).await;
    let call = json!(["a", "query", "SELECT set_tenant('x')"]);
    // The host keeps the result of the probe's scan for 1 s.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    for (steps, is_reused) in [
        (json!([call]), false),
        (json!([call, ["a", "close"]]), true),
    ] {
        run_program(&cluster, steps.clone()).await;
        let next = invoke_program(&cluster, &json!([])).await;
        assert_eq!(
            !next.is_cold_start(),
            is_reused,
            "wrong worker after {steps}"
        );
    }
}

/// PostgreSQL shows neither the scope of a value nor the names of custom settings.
#[tokio::test]
#[should_panic(expected = "the results differ")]
async fn known_issue_session_setting_that_no_source_shows_ends_with_its_block() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let mut comparison = Comparison::new(&cluster, DYNAMIC_ROUTINES_SQL).await;
    let programs = ["a SELECT run_text('SET app.tenant = 1')\na SELECT get_tenant()"];
    comparison.assert_programs_match(&programs).await;
}
