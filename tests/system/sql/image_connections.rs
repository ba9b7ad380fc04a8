//! The connections to the SQL endpoint that are open at the checkpoint.

use futures::future::join_all;

use super::*;

const WORKER_COUNT: i64 = 12;

async fn invoke_function(cluster: &Cluster, function_name: &str, payload: Value) -> Value {
    let response = invoke_until_answered(cluster, function_name, payload).await;
    response.parse_json()
}

#[tokio::test]
async fn idle_connection_gets_a_session_in_each_worker_and_a_busy_one_is_reset() {
    let builder = Cluster::create_builder().set_host_count(2);
    let mut cluster = builder.start_cluster().await;
    let directory = "tests/functions/sql-sessions";
    cluster.deploy_directory(directory, &[]).await;
    let insert = async |cluster: &Cluster, name: String| {
        invoke_function(cluster, "sql-sessions", json!({"name": name})).await
    };
    let expected = json!({
        "hook": ["25006"],
        "session_setting": ["42s"],
        "insert": ["INSERT 0 1"],
        "startup_setting": ["RESET", "DEALLOCATE ALL", "41s"],
        "unread_response": ["ROLLBACK", "1"],
        "not_reset": [],
    });
    for round in 0..2 {
        let names = (0..WORKER_COUNT).map(|index| format!("{round}-{index}"));
        for results in join_all(names.map(|name| insert(&cluster, name))).await {
            assert_eq!(results, expected);
        }
    }
    let payload = json!({"name": "failed", "raises": true});
    let response = invoke_until_answered(&cluster, "sql-sessions", payload).await;
    assert!(response.is_function_error());
    let row_count = cluster.query_count("SELECT count(*) FROM fn_sql_sessions.items");
    assert_eq!(row_count.await, 2 * WORKER_COUNT);

    let faults = [
        "skip_session_restore",
        "replace_busy_connections",
        "skip_sql_read_only",
    ];
    restart_with_faults(&mut cluster, &faults).await;
    cluster.deploy_directory(directory, &[]).await;
    let results = insert(&cluster, "unprotected".to_owned()).await;
    assert_eq!(results["hook"], json!(["INSERT 0 1"]));
    assert_eq!(results["session_setting"], json!(["26000"]));
    assert_ne!(results["startup_setting"], expected["startup_setting"]);
    assert_eq!(
        results["not_reset"].as_array().unwrap().len(),
        7,
        "{results}"
    );
}

#[tokio::test]
async fn default_python_pools_need_no_hook_and_open_further_connections() {
    let mut cluster = Cluster::start_default().await;
    cluster
        .deploy_directory("tests/functions/sql-pools", &[])
        .await;
    assert_eq!(
        invoke_function(&cluster, "sql-pools", json!({"name": "a"})).await,
        json!({"sqlalchemy-psycopg2": 0, "sqlalchemy-psycopg": 0, "psycopg_pool": 0, "asyncpg": 0})
    );
    let payload = json!({"name": "b", "opens_connections": true});
    assert_eq!(
        invoke_function(&cluster, "sql-pools", payload).await,
        json!({"sqlalchemy-psycopg2": 2, "sqlalchemy-psycopg": 2, "psycopg_pool": 1, "asyncpg": 10})
    );
    let row_count = cluster.query_count("SELECT count(*) FROM fn_sql_pools.items");
    assert_eq!(row_count.await, (5 + 5 + 4 + 10) + (7 + 7 + 4 + 10));

    restart_with_faults(&mut cluster, &["skip_session_restore"]).await;
    let error = invoke_function(&cluster, "sql-pools", json!({"name": "c"})).await;
    assert_eq!(error["errorType"], "InvalidSqlStatementName", "{error}");
}

#[tokio::test]
async fn connection_is_reset_once_a_migration_has_outdated_its_statement() {
    let mut cluster = Cluster::start_default().await;
    cluster
        .deploy_directory("tests/functions/sql-sessions", &[])
        .await;
    let payload = json!({"selects_items": true});
    let results = invoke_function(&cluster, "sql-sessions", payload.clone()).await;
    assert_eq!(results, json!([]), "the image's statement has failed");

    execute_script(
        &cluster,
        "ALTER TABLE fn_sql_sessions.items ALTER name TYPE varchar",
    )
    .await;
    let results = invoke_function(&cluster, "sql-sessions", payload.clone()).await;
    assert_eq!(
        results,
        json!(["reset"]),
        "the outdated connection was kept"
    );

    restart_with_faults(&mut cluster, &["keep_outdated_session"]).await;
    let response = cluster
        .get_client()
        .invoke_function("sql-sessions", "outdated", payload);
    assert_ne!(
        response.await.status,
        200,
        "the negative control has no effect"
    );
}

/// The connection's handshake is incomplete, so each worker finds it reset.
const RESET_CONNECTION_SOURCE: &str = "import socket
connections = [socket.create_connection(('127.0.0.1', 5432))]
def handler(event, context):
    if connections:
        connection = connections.pop()
        return connection.send(b'S') if event == 1 else None
";

#[tokio::test]
async fn handler_that_fails_once_in_each_worker_is_refused_until_a_hook_reconnects() {
    let cluster = Cluster::start_default().await;
    let hook = "import clonesafe\nclonesafe.register_after_restore(connections.clear)";
    // Probe 0 discards the connection without an error.
    for probes in ["{payload = '1'}", "{payload = '0'}, {payload = '1'}"] {
        let try_deploy = async |hook| {
            let source = format!("{RESET_CONNECTION_SOURCE}{hook}");
            let settings = format!("probes = [{probes}]\n[sql]");
            let directory = cluster.write_python_function("pool", &source, &settings);
            cluster.try_deploy(directory, &[]).await
        };
        (try_deploy("").await)
            .assert_failure("renew the state that it uses in an after-restore hook")
            .assert_failure("ConnectionResetError");
        try_deploy(hook).await.assert_success();
        assert_eq!(
            invoke_function(&cluster, "pool", json!(1)).await,
            Value::Null
        );
    }
}
