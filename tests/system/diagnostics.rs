//! `clonesafe logs` and `clonesafe request`.

use std::process::Stdio;

use clonesafe_protocol::diagnostics::LogLine;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::time::timeout;

use crate::harness::{CARD_NUMBER, Cluster, TIMEOUT, wait_until};

/// A hedge would add log lines after the response, and could turn a commit into a replay.
const SETTINGS: &str = "hedge = false\nclone_check.enabled = false";
const SOURCE: &str = "import os, clonesafe
ledger = clonesafe.Ledger()
def handler(event, context):
    print('handling', context.request_id, event, flush=True)
    if event['ending'] == 'version':
        return context.function_version
    if event['ending'] == 'abort':
        os._exit(3)
    if event['ending'] == 'raise':
        raise ValueError(event)
    ledger.stage_entries(context, [{'amount': 12345678901234567890123}])";

fn build_payload(ending: &str) -> Value {
    json!({"ending": ending, "pan": CARD_NUMBER})
}

async fn start_cluster(arguments: &[&str]) -> Cluster {
    let builder = Cluster::create_builder()
        .set_host_count(2)
        .add_arguments(arguments);
    let cluster = builder.start_cluster().await;
    let directory = cluster.write_python_function("app", SOURCE, SETTINGS);
    cluster
        .deploy_directory(directory, &["--max-invocations-per-worker=1"])
        .await;
    cluster
}

#[tokio::test]
async fn logs_come_from_all_hosts_redacted_and_can_be_followed() {
    let cluster = start_cluster(&[]).await;
    let client = cluster.get_client();
    let mut index = 0;
    wait_until("both hosts have served a request", async || {
        index += 1;
        let request_id = format!("r{index}");
        client
            .invoke_until_acknowledged("app", &request_id, build_payload("return"))
            .await;
        ["host-0", "host-1"]
            .iter()
            .all(|name| cluster.read_log(name).contains("handling"))
    })
    .await;
    client
        .invoke_function("app", "crash", build_payload("abort"))
        .await;
    let text = cluster
        .run_client(&["logs", "app", "-n10000"])
        .await
        .assert_success()
        .stdout;
    for expected in [
        "host-0 w-",
        "host-1 w-",
        "| handling r1 ",
        "[redacted]",
        "! request crash was aborted",
    ] {
        assert!(text.contains(expected), "{expected} is not in {text}");
    }
    assert!(!text.contains(CARD_NUMBER));
    let output = cluster.run_client(&["logs", "app", "--lines=10001"]).await;
    output.assert_failure("at most 10000");

    let command = cluster.create_client_command(&["logs", "app", "--follow", "-n1", "--json"]);
    let mut command = tokio::process::Command::from(command);
    let mut follower = command
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut read_text = async || {
        let line = timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap();
        let line: Value = line.unwrap().parse().unwrap();
        line["text"].as_str().unwrap().to_owned()
    };
    assert!(read_text().await.contains("crash"));
    client
        .invoke_until_acknowledged("app", "later", build_payload("return"))
        .await;
    assert!(read_text().await.starts_with("handling later"));
}

#[tokio::test]
async fn logs_are_filtered_by_version_and_request_id() {
    let cluster = Cluster::create_builder()
        .set_host_count(2)
        .start_cluster()
        .await;
    // A function error needs no commit, so the worker's next request follows at once.
    let source = "def handler(event, context):
    for _ in range(3):
        print('index', event['index'])
    if event['index'] % 2:
        raise ValueError()";
    let directory = cluster.write_python_function("app", source, SETTINGS);
    let format_id = |index| format!("-a&b+{CARD_NUMBER}{index}");
    for indexes in [0..20, 20..40] {
        cluster.deploy_directory(&directory, &[]).await;
        let requests = indexes.map(async |index| {
            wait_until("the handler has run", async || {
                let (id, payload) = (format_id(index), json!({"index": index}));
                cluster
                    .get_client()
                    .invoke_function("app", &id, payload)
                    .await
                    .status
                    == 200
            })
            .await;
        });
        futures::future::join_all(requests).await;
    }
    let read_lines = async |filters: &[&str]| {
        let arguments = [&["logs", "app", "--json", "-n10000"], filters].concat();
        let text = cluster.run_client(&arguments).await.assert_success().stdout;
        assert!(!text.contains(CARD_NUMBER), "{text}");
        let lines = text
            .lines()
            .map(|line| serde_json::from_str::<LogLine>(line).unwrap());
        Vec::from_iter(lines.filter_map(|line| {
            Some((
                line.version?,
                line.text.strip_prefix("index ")?.parse::<u32>().ok()?,
            ))
        }))
    };
    wait_until("all lines are stored", async || {
        read_lines(&[]).await.len() == 120
    })
    .await;
    for index in 0..40 {
        let lines = read_lines(&["--request-id", &format_id(index)]).await;
        assert_eq!(lines, [(1 + index / 20, index); 3]);
    }
    let lines = read_lines(&["--version=1"]).await;
    assert!(
        lines.len() == 60 && lines.iter().all(|(_, index)| *index < 20),
        "{lines:?}"
    );
    assert_eq!(
        read_lines(&["--version=2", "--request-id", &format_id(0)]).await,
        []
    );
    let output = cluster
        .run_client(&["logs", "app", "--version=1", "-n1"])
        .await;
    assert!(
        output.stdout.contains(" v1 -a&b+[redacted] | "),
        "{}",
        output.stdout
    );
    assert!(!cluster.read_all_logs().contains(CARD_NUMBER));
    let output = cluster
        .run_client(&["logs", "app", "--request-id=a b"])
        .await;
    output.assert_failure("visible ASCII");
}

#[tokio::test]
async fn ha_cluster_reports_the_attempts_of_a_request_from_all_gateways() {
    let cluster = start_cluster(&["--ha"]).await;
    let request_id = "order/17?a=b&c#%";
    let [first, second] = &cluster.clients[..] else {
        panic!("expected two gateways")
    };
    let output = cluster.run_client(&["request", request_id]).await;
    output.assert_failure("not committed");
    first
        .invoke_function("app", request_id, build_payload("abort"))
        .await;
    second
        .invoke_function("app", request_id, build_payload("raise"))
        .await;
    let text = cluster.run_client(&["request", request_id]).await.stdout;
    assert!(text.contains(": not committed"), "{text}");

    let response = first
        .invoke_until_acknowledged("app", request_id, build_payload("return"))
        .await;
    second
        .invoke_function("app", request_id, build_payload("return"))
        .await;
    second.invoke_function("app", request_id, "{}").await;
    let text = cluster
        .run_client(&["request", request_id])
        .await
        .assert_success()
        .stdout;
    let mut rest = text.as_str();
    for expected in [
        ": committed",
        "exited with code 3",
        "answered 50",
        "a function error",
        "committed by version 1 on host-",
        response.get_header("clonesafe-generation"),
        r#"entry 0: {"amount": 12345678901234567890123}"#,
        "the stored response",
        "answered 422",
    ] {
        rest = rest
            .split_once(expected)
            .unwrap_or_else(|| panic!("{expected} in {text}"))
            .1;
    }
    assert!(!text.contains(CARD_NUMBER));

    cluster
        .run_client(&["delete", "app"])
        .await
        .assert_success();
    let output = cluster.run_client(&["request", request_id]).await;
    output.assert_failure("--function searches a deleted one");

    let database = cluster.connect_database().await;
    database
        .batch_execute("DELETE FROM clonesafe.epoch_requests")
        .await
        .unwrap();
    let output = cluster
        .run_client(&["request", request_id, "--function=app", "--json"])
        .await;
    let reports: Value = output.assert_success().stdout.parse().unwrap();
    assert!(reports[0]["commit"].is_null());
    assert_eq!(reports[0]["entries"].as_array().unwrap().len(), 1);
}

#[tokio::test]
async fn worker_environment_has_the_version_number() {
    let cluster = start_cluster(&[]).await;
    // Each command takes a ticket, so version 2 has a higher ID than its number.
    let output = cluster.run_client(&["unpause", "app"]).await;
    output.assert_success();
    cluster
        .deploy_directory(cluster.create_directory("app"), &[])
        .await;
    let client = cluster.get_client();
    let response = client.invoke_until_acknowledged("app", "r1", build_payload("version"));
    assert_eq!(response.await.parse_json(), "2");
}
