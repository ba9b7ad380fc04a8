//! `pg_cancel_backend`, with which drivers such as Knex cancel a statement.

use super::comparison::Comparison;
use super::programs::*;
use super::*;

/// The insert waits for the advisory lock 1, which the test holds until the handler has returned.
#[tokio::test]
async fn write_that_pg_cancel_backend_has_cancelled_is_rolled_back() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let database = cluster.connect_database().await;
    let insert = "INSERT INTO items SELECT 'a' FROM pg_advisory_xact_lock(1)";
    for is_parameter in [true, false] {
        database
            .batch_execute("SELECT pg_advisory_lock(1)")
            .await
            .unwrap();
        let marker = format!("cancelled with {is_parameter}");
        let steps = json!([
            ["a", "send", ["query", insert]],
            ["b", "cancel_with_query", "a", is_parameter],
            ["b", "log", marker],
            ["a", "read"],
            ["a", "query", insert_item("b")],
        ]);
        let unlock = async {
            wait_until("the cancellation has returned", async || {
                let output = cluster.run_client(&["logs", PROGRAM_FUNCTION]).await;
                output.stdout.contains(&marker)
            })
            .await;
            database
                .batch_execute("SELECT pg_advisory_unlock(1)")
                .await
                .unwrap();
        };
        let (results, ()) = tokio::join!(run_program(&cluster, steps), unlock);
        assert_eq!(results, json!([null, "t", null, "error 57014", ""]));
        assert_eq!(take_program_items(&cluster).await, ["b"]);
    }
}

/// Knex's second connection first sends `SET` if it has a search path. That waits for the insert.
#[tokio::test]
async fn cancellation_that_has_waited_for_its_target_aborts_the_execution() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let steps = json!([
        ["b", "connect"],
        [
            "a",
            "send",
            ["query", "INSERT INTO items SELECT 'a' FROM pg_sleep(0.5)"]
        ],
        ["b", "sleep", 0.1],
        ["b", "query", "SET search_path = public"],
        ["b", "cancel_with_query", "a", true],
    ]);
    let payload = json!({"steps": steps});
    wait_until("an execution is aborted", async || {
        let request_id = create_request_id();
        let invocation =
            cluster
                .get_client()
                .invoke_function(PROGRAM_FUNCTION, &request_id, &payload);
        let is_acknowledged = invocation.await.is_acknowledged();
        let items = take_program_items(&cluster).await;
        assert!(
            is_acknowledged || items.is_empty(),
            "an aborted insert has committed"
        );
        cluster
            .read_all_logs()
            .contains("a cancellation has waited")
    })
    .await;
}

#[tokio::test]
async fn other_signal_to_a_backend_commits_nothing() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let programs = [
        "pg_cancel_backend(0)",
        "pg_terminate_backend(0)",
        "pg_cancel_backend(pid) FROM pg_stat_activity WHERE false",
    ]
    .map(|call| format!("a INSERT INTO items VALUES ('a')\nb SELECT {call}"));
    let mut comparison = Comparison::new(&cluster, "").await;
    comparison
        .assert_programs_fail(&programs, Refusal::BackendSignal)
        .await;
}

#[tokio::test]
async fn cancel_request_of_a_connection_from_the_image_has_its_effect() {
    let cluster = Cluster::start_default().await;
    deploy_with_steps(&cluster, "INITIAL_STEPS", json!([["image", "connect"]])).await;
    let steps = json!([
        ["a", "query", format!("BEGIN; {}", insert_item("a"))],
        ["image", "send", ["query", insert_item("b")]],
        ["image", "cancel"],
        ["image", "read"],
    ]);
    assert_eq!(run_program(&cluster, steps).await[4], "error 57014");
}

#[tokio::test]
async fn signal_from_a_routine_to_a_connection_commits_nothing() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let script = "SET ROLE fn_sql_programs;
        CREATE FUNCTION cancel(pid integer) RETURNS boolean RETURN pg_cancel_backend(pid)";
    execute_script(&cluster, script).await;
    let first_connection_pid = 1 << 30;
    for statement in [
        format!("SELECT cancel({first_connection_pid})"),
        format!("DO $$BEGIN PERFORM pg_terminate_backend({first_connection_pid}); END$$"),
    ] {
        let steps = json!([["a", "query", insert_item("a")], ["b", "query", statement]]);
        assert_program_fails(&cluster, steps, "SQL rule 2: pg_cancel_backend").await;
    }
    // No process has this PID, as after a backend's exit.
    let steps = json!([["a", "query", "SELECT cancel(5000000)"]]);
    assert_eq!(run_program(&cluster, steps).await, json!(["f"]));
}

/// The server reports the call only in a warning.
#[tokio::test]
#[should_panic(expected = "the invocation has committed")]
async fn known_issue_signal_from_a_routine_that_hides_warnings_commits_nothing() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let script = "SET ROLE fn_sql_programs; CREATE FUNCTION cancel(pid integer) RETURNS boolean
        SET client_min_messages = error RETURN pg_cancel_backend(pid)";
    execute_script(&cluster, script).await;
    let first_connection_pid = 1 << 30;
    let statement = format!("SELECT cancel({first_connection_pid})");
    let steps = json!([["a", "query", insert_item("a")], ["b", "query", statement]]);
    let response = invoke_program(&cluster, &steps).await;
    let items = take_program_items(&cluster).await;
    assert_eq!(items, [""; 0], "the invocation has committed: {response:?}");
}
