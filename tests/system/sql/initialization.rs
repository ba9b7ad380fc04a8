//! SQL that runs before the checkpoint.

use super::*;

/// The function commits a query during initialization, as a pool's callback for new connections does.
#[tokio::test]
async fn block_that_may_lose_a_session_setting_fails_the_deployment() {
    let cluster = start_cluster(Cluster::create_builder()).await;
    let directory = crate::harness::Binary::Current.find_source_path("tests/functions/sql-python");
    for is_local in [false, true] {
        let script = format!(
            "SET ROLE fn_sql_python; CREATE OR REPLACE FUNCTION set_tenant() RETURNS text
            RETURN set_config('app.tenant', 'a', {is_local})"
        );
        execute_script(&cluster, &script).await;
        let output = cluster
            .run_client(&["deploy", directory.to_str().unwrap()])
            .await;
        assert_eq!(
            (
                output.exit_code == Some(0),
                output.stderr.contains("SQL rule 4")
            ),
            (is_local, !is_local),
            "wrong result with is_local = {is_local}: {}",
            output.stderr
        );
    }
}

/// asyncpg's pool does not check a connection, so it would fail in each worker after a reset.
#[tokio::test]
async fn default_asyncpg_pool_survives_a_migration_that_changes_a_type() {
    let source = "import asyncio, asyncpg
loop = asyncio.new_event_loop()
pool = loop.run_until_complete(asyncpg.create_pool(loop=loop))
def handler(event, context):
    return loop.run_until_complete(pool.fetchval('TABLE public.totals'))
handler(None, None)";
    let cluster = Cluster::start_default().await;
    let script =
        "CREATE TABLE public.totals AS SELECT 1 AS total; GRANT SELECT ON public.totals TO PUBLIC";
    execute_script(&cluster, script).await;
    let settings = "max_invocations_per_worker = 2\nclone_check.enabled = false\n[sql]";
    let directory = cluster.write_python_function("totals", source, settings);
    std::fs::write(directory.join("requirements.txt"), "asyncpg==0.32.0").unwrap();
    cluster.deploy_directory(directory, &[]).await;
    let script = "ALTER TABLE public.totals ALTER total TYPE bigint USING 5000000000";
    execute_script(&cluster, script).await;
    for _ in 0..4 {
        let response = invoke_until_answered(&cluster, "totals", json!({})).await;
        assert_eq!(response.body, "5000000000", "{response:?}");
    }
}
