//! States of the server and of the nodes that a function's SQL must not be blamed for, or escape by.

use super::programs::*;
use super::*;

async fn assert_unavailable(cluster: &Cluster, payload: Value, expected_cause: &str) {
    let request_id = create_request_id();
    let response = cluster
        .get_client()
        .try_invoke(PROGRAM_FUNCTION, &request_id, payload);
    let response = response.await.unwrap();
    assert!(
        matches!(response.status, 503 | 504),
        "the answer is final: {response:?}"
    );
    wait_until(&format!("the log has {expected_cause}"), async || {
        cluster.read_all_logs().contains(expected_cause)
    })
    .await;
}

#[tokio::test]
async fn failure_of_the_server_is_no_function_error_and_commits_nothing() {
    let mut cluster = start_program_cluster(Cluster::create_builder()).await;
    let payload = json!({"steps": [["a", "query", "DO $$ BEGIN RAISE internal_error; END $$"]], "raises": true});
    assert_unavailable(&cluster, payload, "internal error of the server").await;

    // A standby answers the runner's first statement so.
    let (check, refusal) = (
        "INSERT INTO clonesafe.transaction_guards VALUES (pg_current_xact_id(), 0);",
        "RAISE read_only_sql_transaction;",
    );
    let original = mutate_routine(&cluster, "begin_transaction", check, refusal).await;
    let payload = json!({"steps": [["a", "query", "SELECT 1"]]});
    assert_unavailable(&cluster, payload, "could not begin: SQLSTATE 25006").await;
    execute_script(&cluster, &original).await;

    // The fence is a trigger, which this setting turns off.
    execute_script(
        &cluster,
        "ALTER ROLE fn_sql_programs SET session_replication_role = replica",
    )
    .await;
    cluster.restart_nodes().await;
    let payload = json!({"steps": [["a", "query", insert_item("a")]]});
    assert_unavailable(&cluster, payload, "session_replication_role").await;
    let items = take_program_items(&cluster).await;
    assert!(
        items.is_empty(),
        "an unfenced request has committed {items:?}"
    );
}

#[tokio::test]
async fn timeouts_of_the_server_end_with_the_deadline() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let query = "SELECT setting FROM pg_settings
        WHERE name IN ('statement_timeout', 'idle_in_transaction_session_timeout')";
    let steps = json!([
        ["a", "query", query],
        [
            "a",
            "query",
            "SET statement_timeout = 0; SET idle_in_transaction_session_timeout = 0"
        ],
        ["a", "sleep", 1],
        ["a", "query", query],
    ]);
    let results = run_program(&cluster, steps).await;
    let [first, last] = [0, 3].map(|index| {
        Vec::from_iter(
            results[index]
                .as_str()
                .unwrap()
                .split(' ')
                .map(|ms| ms.parse::<u32>().unwrap()),
        )
    });
    assert!(
        (0..2).all(|index| last[index] > 0 && last[index] + 900 < first[index]),
        "the timeouts have not decreased with the remaining time: {results}"
    );
}

#[tokio::test]
async fn migration_has_the_time_zone_of_invocations_and_may_lock_an_append_only_table() {
    let cluster = Cluster::start_default().await;
    execute_script(&cluster, "ALTER ROLE ALL SET timezone = 'Pacific/Auckland'").await;
    let directory = cluster.create_directory("append-only");
    let manifest =
        "name = 'append'\ncommand = ['true']\nclone_check.enabled = false\nsql.migrations = '.'";
    for (name, content) in [
        ("function.toml", manifest),
        (
            "1_table.sql",
            "CREATE TABLE zones AS SELECT current_setting('timezone') AS name;
            REVOKE ALL ON zones FROM CURRENT_USER",
        ),
        (
            "2_index.sql",
            "CREATE INDEX ON zones (name); SELECT pg_sleep(1)",
        ),
    ] {
        std::fs::write(directory.join(name), content).unwrap();
    }
    let output = cluster
        .run_client(&["migrate", directory.to_str().unwrap()])
        .await;
    output.assert_success();
    let query = "SELECT count(*) FROM fn_append.zones WHERE name = 'UTC'";
    assert_eq!(
        cluster.query_count(query).await,
        1,
        "the migration did not run in UTC"
    );
}
