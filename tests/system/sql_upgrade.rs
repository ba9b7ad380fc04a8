//! SQL between a host and a ledger node of different releases.

use serde_json::json;

use crate::harness::{Binary, Cluster, wait_until};

const FUNCTION_NAME: &str = "sql-python";
const TRIGGER_SQL: &str = "SET ROLE fn_sql_python;
    CREATE TABLE tenants (name text);
    CREATE FUNCTION record_tenant() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
        INSERT INTO tenants VALUES (current_setting('app.tenant', true)); RETURN NULL; END$$;
    CREATE CONSTRAINT TRIGGER record_tenant AFTER INSERT ON items INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION record_tenant()";

/// Its deferred trigger stores `tenant` only if it runs with the block's settings.
fn build_payload(tenant: &str) -> serde_json::Value {
    let insert = format!("INSERT INTO items VALUES ('{tenant}')");
    json!({"steps": [format!("BEGIN; SET LOCAL app.tenant = '{tenant}'; {insert}; COMMIT")]})
}

#[tokio::test]
async fn old_host_commits_through_a_new_ledger_node_and_a_new_host_refuses_an_old_one() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let program_path = directory.path().join("clonesafe");
    Binary::Released.install_program(&program_path);
    let builder = Cluster::create_builder().set_binary(Binary::Released);
    let cluster = builder
        .set_program_path(&program_path)
        .start_cluster()
        .await;
    let source_path = Binary::Released.find_source_path("tests/functions/sql-python");
    cluster.deploy_directory(source_path, &[]).await;
    let database = cluster.connect_database().await;
    database.batch_execute(TRIGGER_SQL).await.unwrap();
    let restart_node = async |role: &str, binary: Binary| {
        binary.install_program(&program_path);
        cluster.kill_node(&cluster.list_nodes(role)[0].name).await;
    };
    let client = cluster.get_client();
    let commit_tenant = async |tenant: &str| {
        (client.invoke_until_acknowledged(FUNCTION_NAME, tenant, build_payload(tenant))).await;
    };

    for role in ["gateway", "lease", "ledger"] {
        restart_node(role, Binary::Current).await;
    }
    commit_tenant("old-host").await;
    restart_node("host", Binary::Current).await;
    commit_tenant("new-host").await;

    restart_node("ledger", Binary::Released).await;
    wait_until("the host refuses the old ledger node", async || {
        let payload = build_payload("retried");
        if let Ok(response) = client.try_invoke(FUNCTION_NAME, "retried", &payload).await {
            assert!(
                matches!(response.status, 503 | 504),
                "the response is final: {response:?}"
            );
        }
        cluster
            .read_all_logs()
            .contains("the ledger node is older than this host")
    })
    .await;
    restart_node("ledger", Binary::Current).await;
    commit_tenant("retried").await;

    let query = "SELECT array_agg(name ORDER BY name) FROM tenants";
    let tenants: Vec<Option<String>> = database.query_one(query, &[]).await.unwrap().get(0);
    let expected = ["new-host", "old-host", "retried"].map(|name| Some(name.to_owned()));
    assert_eq!(
        tenants, expected,
        "a deferred trigger has seen other settings"
    );
}
