//! Calls and cancellations that a handler stages.

use clonesafe_protocol::access::NewCredential;

use super::*;
use crate::harness::{Binary, Pause, run_command};

const SETTINGS: &str = "calls = ['void', 'absent']";

fn build_call(request_id: &str, delay_s: u32) -> Value {
    json!({"function_name": "void", "payload": {}, "request_id": request_id, "delay_seconds": delay_s})
}

#[tokio::test]
async fn staged_messages_take_effect_only_after_a_commit() {
    let cluster = start_cluster(Cluster::create_builder(), "").await;
    deploy_function(&cluster, "pay", SETTINGS).await;
    let client = cluster.get_client();
    let call = build_call("uncommitted", 0);
    for (payload, expected_text) in [
        (
            json!({"calls": [call], "ending": "error"}),
            "failed on purpose",
        ),
        (
            json!({"calls": [call], "label": "\0"}),
            "InvalidLedgerEntry",
        ),
        (
            json!({"calls": [call, {"function_name": "pay", "payload": 1}]}),
            "not listed in `calls`",
        ),
        (
            json!({"calls": [build_call("uncommitted", 7_776_001)]}),
            "90 days",
        ),
        (json!({"calls": [build_call("a b", 0)]}), "visible ASCII"),
        (json!({"calls": vec![&call; 101]}), "100 messages"),
    ] {
        let response = crate::sql::invoke_until_answered(&cluster, "pay", payload).await;
        assert!(
            response.is_function_error() && response.body.contains(expected_text),
            "{response:?}"
        );
    }

    let calls = json!([
        {"function_name": "void", "payload": {}},
        {"function_name": "absent", "payload": null, "request_id": "lost"},
        build_call("captured", 600), build_call("expiring", 600), build_call("expiring", 600),
    ]);
    let response = client
        .invoke_until_acknowledged("pay", "authorize", json!({"calls": calls}))
        .await;
    let cancellations = json!({"cancellations": [["void", "captured"], ["void", "early"]]});
    client
        .invoke_until_acknowledged("pay", "capture", cancellations)
        .await;
    wait_until_outbox_is_empty(&cluster).await;
    let conflict =
        json!({"function_name": "void", "payload": {"label": 2}, "request_id": "expiring"});
    client
        .invoke_until_acknowledged(
            "pay",
            "late",
            json!({"calls": [build_call("early", 0), conflict]}),
        )
        .await;
    let call = json!({"function_name": "void", "payload": {"label": 2}, "request_id": "captured"});
    client
        .invoke_until_acknowledged("pay", "later", json!({"calls": [call]}))
        .await;
    wait_until_outbox_is_empty(&cluster).await;
    let redrive = cluster.run_client(&["messages", "redrive", "void", "expiring"]);
    redrive.await.assert_failure("cannot be redriven");
    deliver_delayed_messages(&cluster).await;

    assert_eq!(
        json!(list_commits(&cluster).await),
        json!([response.parse_json()[0], "expiring"])
    );
    let query = "SELECT count(*) FROM clonesafe.ledger_entries WHERE entry = '{\"caller\": \"function:pay\", \"label\": null}'";
    assert_eq!(cluster.query_count(query).await, 2);
    assert_eq!(
        wait_for_dead_letters(&cluster, "void", 1).await,
        json!([["expiring", "request_id_conflict", null]])
    );
    assert_eq!(
        wait_for_dead_letters(&cluster, "absent", 1).await,
        json!([["lost", "target_not_found", null]])
    );
    cluster.run_client(&["audit"]).await.assert_success();

    // An operator can cancel a call that has yet to leave the outbox.
    hold_outbox(&cluster).await;
    client
        .invoke_until_acknowledged("pay", "held", json!({"calls": [build_call("held", 0)]}))
        .await;
    assert_eq!(cancel_message(&cluster, "held").await, 200);
    release_outbox(&cluster).await;
    wait_until_delivered(&cluster).await;
    assert_eq!(count_executions(&cluster, "held").await, 0);
}

/// Returns the commits after an execution that staged a call has lost its request ID to another.
async fn stage_call_in_rejected_commit(fault_names: &[&str]) -> Vec<String> {
    let cluster = start_cluster(
        Cluster::create_builder().inject_faults(fault_names),
        SETTINGS,
    )
    .await;
    let payload = json!({"calls": [build_call("uncommitted", 0)], "ending": "signal"});
    cause_rejected_commit(&cluster, payload).await;
    list_commits(&cluster).await
}

/// `payload` must have the ending `signal`.
pub(super) async fn cause_rejected_commit(cluster: &Cluster, payload: Value) {
    let client = cluster.get_client();
    let (response, ()) = tokio::join!(
        client.invoke_function("void", "contested", payload),
        async {
            wait_for_execution(cluster, "contested").await;
            client
                .invoke_until_acknowledged("void", "contested", "{}")
                .await;
            release_handlers(cluster);
        }
    );
    assert_eq!(response.status, 422, "{response:?}");
    wait_until_delivered(cluster).await;
}

#[tokio::test]
async fn rejected_commit_sends_nothing() {
    assert_eq!(stage_call_in_rejected_commit(&[]).await, ["contested"]);
}

#[tokio::test]
async fn rejected_commit_sends_its_call_if_its_outcome_is_ignored() {
    assert_eq!(
        stage_call_in_rejected_commit(&["stage_rejected_messages"]).await,
        ["contested", "uncommitted"]
    );
}

#[tokio::test]
async fn released_ledger_node_commits_no_request_without_its_calls() {
    let cluster = start_cluster(Cluster::create_builder(), "").await;
    deploy_function(&cluster, "pay", SETTINGS).await;
    let node = cluster
        .start_node_with_binary(Binary::Released, "ledger", "ledger", |_| {})
        .await;
    let pause = Pause::stop_process(cluster.get_node("ledger-0").pid);
    store_event(&cluster, "event", 0, json!({})).await;
    wait_until_delivered(&cluster).await;
    let (client, payload) = (
        cluster.get_client(),
        json!({"calls": [build_call("staged", 0)]}),
    );
    let response = client.invoke_function("pay", "authorize", &payload).await;
    assert!(matches!(response.status, 503 | 504), "{response:?}");
    assert!(
        cluster
            .read_log("extra-ledger")
            .contains("rejected a commit's credential")
    );
    drop((pause, node));
    client
        .invoke_until_acknowledged("pay", "authorize", payload)
        .await;
    wait_until_delivered(&cluster).await;
    assert_eq!(list_commits(&cluster).await, ["event", "staged"]);
}

const SQL_SOURCE: &str = "import psycopg, steps
def handler(event, context):
    with psycopg.connect() as connection:
        connection.execute('INSERT INTO payments VALUES (%s)', [event.get('label', context.request_id)])
    return steps.handler(event, context)";

#[tokio::test]
async fn messages_and_the_feed_are_atomic_with_a_functions_sql() {
    let cluster = Cluster::start_default().await;
    let settings = "calls = ['void']\nclone_check.enabled = false\nhandler_timeout = '60s'
        messages.max_concurrency = 1\nsql.migrations = 'migrations'";
    let directory = cluster.write_python_function("void", SQL_SOURCE, settings);
    std::fs::create_dir(directory.join("migrations")).unwrap();
    for (name, content) in [
        ("steps.py", SOURCE),
        (
            "requirements.txt",
            include_str!("../../functions/sql-python/requirements.txt"),
        ),
        (
            "migrations/1_payments.sql",
            "CREATE TABLE payments (id text UNIQUE INITIALLY DEFERRED)",
        ),
    ] {
        std::fs::write(directory.join(name), content).unwrap();
    }
    cluster.deploy_directory(directory, &[]).await;
    cluster
        .run_client(&["feed", "enable", "void"])
        .await
        .assert_success();

    let payload = json!({"calls": [build_call("staged", 0)]});
    cluster
        .get_client()
        .invoke_until_acknowledged("void", "first", payload)
        .await;
    let payload = json!({"calls": [build_call("rolled-back", 0)], "label": "first"});
    let response = crate::sql::invoke_until_answered(&cluster, "void", payload).await;
    assert!(response.is_function_error(), "{response:?}");
    let expected_ids = ["first", "next", "staged"];
    assert_eq!(events::cancel_running_message(&cluster).await, expected_ids);
    assert_eq!(
        cluster
            .query_count("SELECT count(*) FROM fn_void.payments")
            .await,
        3
    );
    let page = feed::read_page(&cluster, "").await;
    assert!(
        page.entries
            .iter()
            .map(|entry| &entry.request_id)
            .eq(["first", "staged", "next"])
    );
}

const FROZEN_SOURCE: &str = "import clonesafe, itertools, os
prefix, counter = os.urandom(16).hex(), itertools.count()
def handler(event, context):
    import hashlib
    request_id = hashlib.md5(f'{prefix}{next(counter)}'.encode()).hexdigest()
    clonesafe.Outbox().stage_call(context, 'void', {}, request_id=request_id)";

#[tokio::test]
async fn deploy_checks_the_credential_the_settings_and_the_calls_of_probes() {
    let cluster = Cluster::start_default().await;
    let write_function = |settings| {
        let settings = format!("calls = ['void']\n{settings}\n[[probes]]\npayload = '{{}}'");
        cluster.write_python_function("pay", FROZEN_SOURCE, &settings)
    };
    for (settings, expected_message) in [
        (
            "messages.max_retries = 101",
            "max_retries must be from 0 to 100",
        ),
        (
            "messages.max_age = '8d'",
            "max_age must be from 1 minute to 7 days",
        ),
        (
            "messages.max_concurrency = 0",
            "max_concurrency must be from 1",
        ),
        ("", "staged call"),
    ] {
        cluster
            .try_deploy(write_function(settings), &[])
            .await
            .assert_failure(expected_message);
    }
    let arguments = "credentials create deployer --scope deploy --scope invoke --function pay";
    let credential: NewCredential = cluster.run_json_command(arguments).await;
    let mut command = cluster.create_client_command(&[
        "deploy",
        "--gateway-url",
        &cluster.get_client().gateway_url,
    ]);
    command
        .arg(write_function(""))
        .env("CLONESAFE_API_TOKEN", credential.token);
    run_command(command)
        .await
        .assert_failure("`calls` lists function void");
}
