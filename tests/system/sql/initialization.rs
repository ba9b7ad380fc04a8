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
