//! Settings that are changed by code which a statement's text does not name.

use super::comparison::{assert_programs_match, extend_schemas, start_comparison_cluster};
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
    CREATE TABLE deferred (id integer);
    CREATE CONSTRAINT TRIGGER mark AFTER INSERT ON deferred INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION mark_row();
    CREATE FUNCTION run_text(command text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE command; END$$;
    CREATE FUNCTION marked(items) RETURNS text LANGUAGE sql AS 'SELECT mark()'";

const RELATION_STATEMENTS: [&str; 11] = [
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
];
const DEFERRED_STATEMENT: &str = "INSERT INTO deferred VALUES (1)";
/// No lock or source leads from these to the routine.
const DYNAMIC_STATEMENTS: [&str; 2] = [
    "SELECT run_text('SELECT mark()')",
    "INSERT INTO items VALUES ('a'); SELECT items.marked FROM items",
];
const READ_SQL: &str = "SELECT nullif(current_setting('app.flag', true), '')";

async fn start_marking_cluster(call: &str) -> Cluster {
    let cluster = start_comparison_cluster().await;
    // Their computed names could be any name.
    let script = "DROP FUNCTION set_context, set_local_context, set_session_context;";
    let script = format!("{script} {}", SCHEMA_SQL.replace("CALL", call));
    extend_schemas(&cluster, &script).await;
    // A superuser would bypass the policy.
    let script =
        "DROP TABLE plain.guarded; CREATE VIEW plain.guarded AS SELECT 1 WHERE plain.mark() <> ''";
    execute_script(&cluster, script).await;
    cluster
}

async fn check_constant_name(is_local: bool) {
    let cluster = start_marking_cluster(&format!("set_config('app.flag', 'x', {is_local})")).await;
    let statements =
        (RELATION_STATEMENTS.iter().chain(&DYNAMIC_STATEMENTS)).chain([&DEFERRED_STATEMENT]);
    let programs = statements.map(|statement| {
        format!(
            "a BEGIN; {statement}; {READ_SQL}\nb {READ_SQL}\na {READ_SQL}; COMMIT\nb {READ_SQL}\na {READ_SQL}"
        )
    });
    assert_programs_match(&cluster, programs).await;
}

#[tokio::test]
async fn local_value_of_indirect_code_ends_with_its_block() {
    check_constant_name(true).await;
}

#[tokio::test]
async fn session_value_of_indirect_code_stays_with_its_connection() {
    check_constant_name(false).await;
}

#[tokio::test]
async fn local_value_with_a_computed_name_ends_with_its_block() {
    let cluster = start_marking_cluster("set_config('app.' || 'flag', 'x', true)").await;
    let statements = RELATION_STATEMENTS.iter().chain([&DEFERRED_STATEMENT]);
    let programs = statements.map(|statement| {
        format!("a BEGIN; {statement}; {READ_SQL}; COMMIT\na {READ_SQL}\nb {READ_SQL}")
    });
    assert_programs_match(&cluster, programs).await;
}

#[tokio::test]
async fn session_value_of_a_deferred_trigger_outlives_the_invocation() {
    let cluster = start_marking_cluster("set_config('app.' || 'flag', 'x', false)").await;
    run_program(&cluster, json!([["a", "query", DEFERRED_STATEMENT]])).await;
    let steps = json!([["b", "query", READ_SQL], ["a", "query", READ_SQL]]);
    let results = run_program(&cluster, steps).await;
    assert_eq!(results, json!(["NULL", "x"]), "the session values differ");

    let steps = json!([
        ["b", "query", format!("BEGIN; {DEFERRED_STATEMENT}")],
        ["a", "query", DEFERRED_STATEMENT],
        ["b", "query", "COMMIT"],
    ]);
    assert_program_fails(&cluster, steps, "can change a session setting").await;
}

#[tokio::test]
async fn view_or_default_that_a_migration_adds_is_followed() {
    let cluster = start_comparison_cluster().await;
    assert_programs_match(&cluster, ["a TABLE items"]).await;
    let script = "CREATE VIEW added AS SELECT set_config('app.flag', 'x', true)";
    extend_schemas(&cluster, script).await;
    assert_programs_match(&cluster, [format!("a TABLE added\nb {READ_SQL}")]).await;
    let script = "ALTER TABLE audits ALTER note SET DEFAULT set_config('app.flag', 'x', true)";
    extend_schemas(&cluster, script).await;
    let program = format!("a BEGIN; INSERT INTO audits DEFAULT VALUES\nb {READ_SQL}\na COMMIT");
    assert_programs_match(&cluster, [program]).await;
}

#[tokio::test]
async fn last_command_of_a_routine_without_branches_decides_the_scope() {
    let cluster = start_comparison_cluster().await;
    let script = "
        CREATE FUNCTION replace_flag() RETURNS void LANGUAGE plpgsql SET search_path FROM CURRENT AS $$BEGIN
            PERFORM set_config('app.flag', '', true); PERFORM set_config('app.flag', 'y', false); END$$;
        CREATE FUNCTION bypass_flag() RETURNS void LANGUAGE plpgsql AS $$BEGIN
            SET LOCAL app.flag = 'y'; PERFORM 1; RESET app.flag; END$$";
    extend_schemas(&cluster, script).await;
    let programs = ["replace_flag", "bypass_flag"]
        .map(|name| format!("a SET app.flag = 'x'\na SELECT {name}()\na {READ_SQL}"));
    assert_programs_match(&cluster, programs).await;
}

#[tokio::test]
#[should_panic(expected = "the results differ")]
async fn known_issue_computed_name_behind_a_dynamic_call_reaches_another_connection() {
    let cluster = start_marking_cluster("set_config('app.' || 'flag', 'x', true)").await;
    let program = format!("a BEGIN; {}\nb {READ_SQL}", DYNAMIC_STATEMENTS[0]);
    assert_programs_match(&cluster, [program]).await;
}

#[tokio::test]
#[should_panic(expected = "the results differ")]
async fn known_issue_computed_name_behind_field_notation_reaches_another_connection() {
    let cluster = start_marking_cluster("set_config('app.' || 'flag', 'x', true)").await;
    let program = format!("a BEGIN; {}\nb {READ_SQL}", DYNAMIC_STATEMENTS[1]);
    assert_programs_match(&cluster, [program]).await;
}

#[tokio::test]
async fn routine_cannot_reset_a_setting_of_the_handshake() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let steps = json!([
        ["a", "connect", "options", "-c app.tenant=5"],
        ["a", "query", "SELECT reset_tenant()"],
        ["a", "query", "SHOW app.tenant"],
    ]);
    let results = run_program(&cluster, steps).await;
    assert_eq!(
        results,
        json!(["", "error 0A000", "5"]),
        "the handshake's value is lost"
    );
}

#[tokio::test]
async fn cached_plan_keeps_no_setting_of_another_connection() {
    let cluster = start_comparison_cluster().await;
    let script = "CREATE FUNCTION get_cutoff() RETURNS numeric LANGUAGE plpgsql AS $$BEGIN
        RETURN extract(epoch FROM timestamptz '2027-01-01 00:00'); END$$";
    extend_schemas(&cluster, script).await;
    let program = "a SET TIME ZONE 'Asia/Tokyo'; SELECT get_cutoff()\nb SET TIME ZONE 'UTC'; SELECT get_cutoff()";
    assert_programs_match(&cluster, [program]).await;

    let script = "CREATE FUNCTION get_tenant() RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
            RETURN current_setting('app.tenant'); END$$;
        CREATE FUNCTION copy_tenant() RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN get_tenant(); END$$";
    extend_schemas(&cluster, script).await;
    let programs =
        (0..4).map(|tenant| format!("a SET app.tenant = {tenant}; SELECT copy_tenant()"));
    assert_programs_match(&cluster, programs).await;
    let program =
        "a SELECT set_tenant('5'), copy_tenant()\nb SELECT set_tenant('6'), copy_tenant()";
    assert_programs_match(&cluster, [program]).await;
}

#[tokio::test]
async fn statement_timeout_does_not_apply_to_the_scan_of_the_catalog() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let result = "SELECT ARRAY(SELECT id FROM setters)";
    mutate_routine(
        &cluster,
        "list_setter_ids",
        result,
        &format!("{result} FROM pg_sleep(1)"),
    )
    .await;
    let steps = json!([["a", "query", "SET statement_timeout = 500; SELECT 1"]]);
    wait_until("the query has a result", async || {
        invoke_program(&cluster, &steps).await.parse_json() == json!(["1"])
    })
    .await;
}
