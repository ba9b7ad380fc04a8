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

/// `get_tenant` is wrongly immutable, so the plan of `copy_tenant` has its result.
#[tokio::test]
async fn cached_plan_keeps_no_setting_of_another_connection_or_invocation() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let script = "
        CREATE OR REPLACE FUNCTION get_tenant() RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
            RETURN current_setting('app.tenant'); END$$;
        CREATE FUNCTION copy_tenant() RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN get_tenant(); END$$;
        CREATE OR REPLACE FUNCTION book_deposit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
            INSERT INTO audits (note) VALUES (copy_tenant()); RETURN NULL; END$$";
    let programs = [0, 1, 2, 3].map(|number| {
        format!(
            "a SET app.tenant = 'a{number}'
            b SET app.tenant = 'b{number}'
            a SELECT copy_tenant()
            b SELECT copy_tenant()
            a INSERT INTO deposits VALUES (1)"
        )
    });
    let mut comparison = Comparison::new(&cluster, script).await;
    comparison.assert_programs_match(&programs).await;
}
