//! A routine's cached plan keeps constants, so no other connection or invocation may use it.

use super::comparison::*;
use super::programs::*;
use super::*;

#[tokio::test]
async fn connections_share_no_constant_of_a_cached_plan() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let script = "SET ROLE fn_sql_programs;
        CREATE FUNCTION draw_id() RETURNS uuid IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN gen_random_uuid(); END$$;
        CREATE FUNCTION get_id() RETURNS uuid LANGUAGE plpgsql AS $$BEGIN RETURN draw_id(); END$$;
        CREATE FUNCTION is_current() RETURNS boolean LANGUAGE plpgsql AS $$BEGIN RETURN timestamptz 'now' = now(); END$$";
    execute_script(&cluster, script).await;
    for _ in 0..4 {
        let steps = json!([
            ["a", "connect"],
            ["a", "query", "SELECT is_current()"],
            ["a", "query", "SELECT get_id()"],
            ["b", "query", "SELECT get_id()"],
        ]);
        let results = run_program(&cluster, steps).await;
        assert_eq!(results[1], "t", "two invocations share a cached plan");
        assert_ne!(
            results[2], results[3],
            "two connections share a cached plan"
        );
    }
}

#[tokio::test]
async fn deferred_trigger_uses_no_plan_of_another_connection() {
    let cluster = start_comparison_cluster().await;
    let script = "CREATE FUNCTION get_tenant() RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
            RETURN current_setting('app.tenant'); END$$;
        CREATE FUNCTION copy_tenant() RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN get_tenant(); END$$;
        CREATE OR REPLACE FUNCTION book_deposit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
            INSERT INTO audits (note) VALUES (copy_tenant()); RETURN NULL; END$$";
    extend_schemas(&cluster, script).await;
    let programs = ["", "b SELECT copy_tenant()"].map(|last_line| {
        format!(
            "a SET app.tenant = 'a'
            b SET app.tenant = 'b'
            a BEGIN; INSERT INTO deposits VALUES (1)
            b SELECT copy_tenant()
            a COMMIT
            {last_line}"
        )
    });
    assert_programs_match(&cluster, programs).await;
}
