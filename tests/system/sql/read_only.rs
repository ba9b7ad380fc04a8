//! Effects that a read-only transaction allows, and that would be lost with it.

use super::programs::*;
use super::*;

const ROUTINES_SQL: &str = "SET ROLE fn_sql_programs;
    CREATE FUNCTION announce(is_due boolean) RETURNS integer LANGUAGE plpgsql AS $$BEGIN
        RAISE DEBUG 'hidden'; RAISE NOTICE 'visible';
        IF is_due THEN PERFORM pg_notify('workers', ''); END IF;
        RETURN 1; END$$";

#[tokio::test]
async fn write_notification_or_session_lock_of_a_hook_fails() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    execute_script(&cluster, ROUTINES_SQL).await;
    let write = "BEGIN; SELECT set_config('transaction_read_only', NULL, true); INSERT INTO items VALUES ('a')";
    let [steps, expected] = split_pairs(&json!([
        [["a", "query", "SELECT announce(false)"], "1"],
        [
            [
                "a",
                "query",
                "DO $$BEGIN FOR i IN 1..20 LOOP RAISE DEBUG '%', repeat('x', 1 << 20); END LOOP; END$$"
            ],
            ""
        ],
        [["a", "query", "SELECT announce(true)"], "error 25006"],
        [
            ["a", "query", "SELECT lo_from_bytea(0, 'receipt')"],
            "error 25006"
        ],
        [["a", "query", "BEGIN; SELECT take_lock(5)"], "error 0A000"],
        [
            [
                "a",
                "query",
                "ROLLBACK; SELECT pg_try_advisory_xact_lock_shared(5)"
            ],
            "t"
        ],
        [
            [
                "b",
                "query",
                "SET client_min_messages = error; SELECT announce(true)"
            ],
            "error 25006"
        ],
        [["b", "query", "SHOW client_min_messages"], "notice"],
        [["c", "query", "BEGIN; SELECT announce(false)"], "1"],
        [
            [
                "c",
                "query",
                "SELECT current_setting('client_min_messages');"
            ],
            "notice"
        ],
        [["c", "query", "SELECT announce(true)"], "error 25006"],
        [["c", "close"], null],
        [["b", "query", write], "error 25006"],
        [["b", "close"], null],
    ]));
    deploy_with_steps(&cluster, "HOOK_STEPS", steps).await;
    assert_eq!(run_program(&cluster, json!([])).await, expected);

    let steps = json!([
        ["a", "send", ["query", "SELECT announce(false)"]],
        ["a", "read_bytes"]
    ]);
    deploy_with_steps(&cluster, "HOOK_STEPS", steps).await;
    let results = run_program(&cluster, json!([])).await;
    let bytes = hex::decode(results[1]["bytes"].as_str().unwrap()).unwrap();
    let text = String::from_utf8_lossy(&bytes);
    assert!(
        text.contains("visible") && !text.contains("hidden"),
        "wrong notices: {text:?}"
    );
}

#[tokio::test]
#[should_panic(expected = "the notification was dropped without an error")]
async fn known_issue_notification_of_a_hook_fails_if_its_routine_raises_client_min_messages() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let script =
        format!("{ROUTINES_SQL}; ALTER FUNCTION announce SET client_min_messages = warning");
    execute_script(&cluster, &script).await;
    let steps = json!([["a", "query", "SELECT announce(true)"], ["a", "close"]]);
    deploy_with_steps(&cluster, "HOOK_STEPS", steps).await;
    let results = run_program(&cluster, json!([])).await;
    assert_ne!(
        results[0], "1",
        "the notification was dropped without an error"
    );
    assert_eq!(results[0], "error 25006");
}

#[tokio::test]
async fn session_lock_fails_a_read_only_if_it_is_kept() {
    let source = r#"import psycopg
connection = psycopg.connect(autocommit=True)
def handler(event, context):
    with connection.transaction():
        for action in filter(None, event["rawPath"].split("/")):
            connection.execute(f"DO $$BEGIN PERFORM pg_advisory_{action}(5); END$$")
    return {"statusCode": 200}"#;
    let cluster = Cluster::start_default().await;
    let settings = "clone_check.enabled = false\n[http]\n[sql]";
    let directory = cluster.write_python_function("locks", source, settings);
    let requirements = include_str!("../../functions/sql-python/requirements.txt");
    std::fs::write(directory.join("requirements.txt"), requirements).unwrap();
    cluster.deploy_directory(directory, &[]).await;
    for (path, is_refused) in [
        ("/http/locks/lock/unlock", false),
        ("/http/locks/lock", true),
    ] {
        let response =
            crate::harness::wait_for_value("the read has a final response", async || {
                let request = cluster
                    .get_client()
                    .build_request(reqwest::Method::GET, path);
                let response = Response::send_request(request).await.ok();
                response.filter(|response| !matches!(response.status, 429 | 503 | 504))
            })
            .await;
        assert_eq!(response.status != 200, is_refused, "{path}: {response:?}");
    }
}
