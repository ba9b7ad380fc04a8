//! Messages that the endpoint has not processed when the handler returns.

use super::programs::*;
use super::*;

/// Keeps the connection busy, so that the messages after it are unread when the handler returns.
fn create_delay() -> Value {
    json!(["query", "SELECT pg_sleep(0.3)"])
}

/// Returns a step that runs `text` through the extended protocol, and sends `last_message` after it.
fn send_statement(name: &str, text: &str, last_message: &str) -> Value {
    json!([
        name,
        "send",
        ["parse", "", text],
        ["bind", "", "", [], []],
        ["execute", "", 0],
        [last_message]
    ])
}

#[tokio::test]
async fn pipelined_statements_share_the_outcome_of_the_invocation_that_sent_them() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let start = json!(["b", "query", "SELECT 1"]);
    let steps = json!([
        start,
        [
            "a",
            "send",
            create_delay(),
            create_delay(),
            ["query", insert_item("a")]
        ]
    ]);
    let payload = json!({"steps": steps, "raises": true});
    let failed = invoke_until_answered(&cluster, PROGRAM_FUNCTION, payload).await;
    assert!(failed.is_function_error(), "no function error: {failed:?}");
    let next = invoke_program(&cluster, &json!([["b", "query", "SELECT pg_sleep(1)"]])).await;
    let items = take_program_items(&cluster).await;
    assert!(items.is_empty(), "a failed request has committed {items:?}");
    assert!(next.is_cold_start(), "the worker was kept: {next:?}");

    run_program(&cluster, steps).await;
    let items = take_program_items(&cluster).await;
    assert_eq!(items, ["a"], "an acknowledged request lacks its insert");
}

#[tokio::test]
async fn insert_is_acknowledged_only_with_its_sync() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    // The result exceeds the socket's buffers, and the handler reads only up to its first row.
    let large_insert = "WITH added AS (INSERT INTO items VALUES ('a'))
        SELECT repeat('x', 1 << 20) FROM generate_series(1, 15)";
    let steps = json!([
        send_statement("a", large_insert, "sync"),
        ["a", "read", "D"]
    ]);
    run_program(&cluster, steps).await;
    let items = take_program_items(&cluster).await;
    assert_eq!(items, ["a"], "an acknowledged request lacks its insert");

    let steps = json!([
        send_statement("d", large_insert, "sync"),
        ["d", "read", "D"],
        ["d", "close"],
        ["b", "sleep", 0.2]
    ]);
    let response = invoke_program(&cluster, &steps).await;
    let is_stored = take_program_items(&cluster).await == ["a"];
    assert_eq!(
        response.is_acknowledged(),
        is_stored,
        "the answer after a close is wrong: {response:?}"
    );

    let insert = insert_item("b");
    for steps in [
        json!([send_statement("b", &insert, "flush"), ["b", "read", "C"]]),
        json!([
            ["c", "query", insert],
            ["c", "send", ["truncate", ["query", insert_item("c")]]]
        ]),
    ] {
        assert_program_fails(&cluster, steps, "wait for the result of each statement").await;
        let items = take_program_items(&cluster).await;
        assert!(items.is_empty(), "a failed request has committed {items:?}");
    }
}

#[tokio::test]
async fn partial_bind_of_a_statement_from_the_image_fails_the_response() {
    let cluster = Cluster::start_default().await;
    let parse = json!(["parse", "insert", "INSERT INTO items VALUES ($1)"]);
    deploy_with_steps(
        &cluster,
        "INITIAL_STEPS",
        json!([["image", "exchange", parse]]),
    )
    .await;
    let steps = json!([[
        "image",
        "send",
        ["truncate", ["bind", "", "insert", ["a"], []]]
    ]]);
    assert_program_fails(&cluster, steps, "wait for the result of each statement").await;
}
