//! Python hooks and reseeding, under the SDK's runtime and under `awslambdaric`.

use std::collections::HashSet;
use std::fs;
use std::path::PathBuf;

use serde_json::{Value, json};

use crate::harness::{Cluster, find_repository_path, wait_for_value, wait_until};

const WORKER_COUNT: usize = 4;
const SETTINGS: &str = "max_invocations_per_worker = 1\n[[probes]]\npayload = '{}'";

pub fn write_aws_function(cluster: &Cluster, name: &str, source: &str) -> PathBuf {
    let directory = cluster.write_python_function(name, source, "");
    let command = r#"["python3", "-m", "awslambdaric", "app.handler"]"#;
    let manifest = format!("name = '{name}'\nruntime = 'python'\ncommand = {command}\n{SETTINGS}");
    fs::write(directory.join("function.toml"), manifest).unwrap();
    let requirements = find_repository_path("tests/functions/aws-python/requirements.txt");
    fs::copy(requirements, directory.join("requirements.txt")).unwrap();
    directory
}

/// Sends a payload that no probe has, and expects another value of each field from each worker.
async fn assert_fields_are_distinct(cluster: &Cluster, name: &str, field_count: usize) {
    let mut values = HashSet::new();
    for index in 0..WORKER_COUNT {
        let (client, request_id) = (cluster.get_client(), index.to_string());
        let response = client.invoke_until_acknowledged(name, &request_id, json!({"issue": true}));
        let Value::Object(fields) = response.await.parse_json() else {
            panic!("the response of {name} is not an object");
        };
        for (field, value) in fields {
            let is_new = values.insert((field.clone(), value));
            assert!(is_new, "two workers of {name} returned one {field}");
        }
    }
    assert_eq!(
        values.len(),
        WORKER_COUNT * field_count,
        "a field is absent"
    );
}

async fn assert_function_error(cluster: &Cluster, name: &str, payload: Value, error_type: &str) {
    let response = wait_for_value("an answer other than 429", async || {
        let response = cluster
            .get_client()
            .invoke_function(name, error_type, &payload)
            .await;
        (response.status != 429).then_some(response)
    });
    let response = response.await;
    assert!(
        response.is_function_error(),
        "no function error: {response:?}"
    );
    assert_eq!(response.parse_json()["errorType"], error_type);
}

const NESTED_HOOKS: &str = r#"
import os

import clonesafe

keys = {"plain": "image", "nested": "image", "nested_before": "image", "late": "image"}


def register_key(name):
    clonesafe.register_after_restore(lambda: keys.update({name: os.urandom(16).hex()}))


register_key("plain")
clonesafe.register_after_restore(lambda: register_key("nested"))
clonesafe.register_before_checkpoint(
    lambda: clonesafe.register_before_checkpoint(lambda: register_key("nested_before"))
)


def handler(event, context):
    register_key("late")
    return keys if event else {}
"#;

#[tokio::test]
async fn hooks_that_hooks_register_run_under_both_runtimes() {
    let cluster = Cluster::start_default().await;
    let sdk_directory = cluster.write_python_function("sdk", NESTED_HOOKS, SETTINGS);
    let aws_directory = write_aws_function(&cluster, "aws", NESTED_HOOKS);
    for (name, directory) in [("sdk", sdk_directory), ("aws", aws_directory)] {
        cluster.deploy_directory(directory, &[]).await;
        assert_fields_are_distinct(&cluster, name, 4).await;
    }
}

#[tokio::test]
async fn async_hook_fails_the_deploy_under_both_runtimes() {
    let cluster = Cluster::start_default().await;
    let build_source = |module: &str| {
        format!(
            "from {module} import register_after_restore\n\
            @register_after_restore\nasync def create_key(): pass\n\
            def handler(event, context): return {{}}"
        )
    };
    for directory in [
        cluster.write_python_function("sdk", &build_source("clonesafe"), SETTINGS),
        write_aws_function(&cluster, "aws", &build_source("snapshot_restore_py")),
    ] {
        let output = cluster.try_deploy(directory, &[]).await;
        output.assert_failure("hook create_key (/var/task/app.py:2) is a coroutine");
    }
}

/// The thread never blocks, so the checkpoint waits for it. It continues once the heap is frozen.
const LOADER_THREAD: &str = r#"
import gc
import random
import threading

generators = {}


def load_model():
    while not gc.get_freeze_count():
        pass
    generators["loader"] = random.Random()


threading.Thread(target=load_model).start()


def handler(event, context):
    return {name: generator.random() for name, generator in generators.items() if event}
"#;

#[tokio::test]
async fn generator_that_a_thread_creates_after_the_heap_scan_is_reseeded() {
    let cluster = Cluster::start_default().await;
    let directory = cluster.write_python_function("loader", LOADER_THREAD, SETTINGS);
    cluster.deploy_directory(directory, &[]).await;
    assert_fields_are_distinct(&cluster, "loader", 1).await;
}

const STORED_GENERATORS: &str = r#"
import ctypes
import random

generator = random.Random()
libc = ctypes.CDLL(None)


def handler(event, context):
    values = {"global": random.random(), "stored": generator.random(), "libc": libc.random()}
    return values if event else {}
"#;

#[tokio::test]
async fn generators_are_reseeded_under_awslambdaric() {
    let cluster = Cluster::start_default().await;
    let directory = write_aws_function(&cluster, "aws", STORED_GENERATORS);
    cluster.deploy_directory(directory, &[]).await;
    assert_fields_are_distinct(&cluster, "aws", 3).await;

    let directory = write_aws_function(&cluster, "without-hooks", STORED_GENERATORS);
    fs::write(directory.join("requirements.txt"), "awslambdaric==2.2.1").unwrap();
    cluster.deploy_directory(directory, &[]).await;
    assert_fields_are_distinct(&cluster, "without-hooks", 3).await;
}

const SECRET_READER: &str = r#"
import clonesafe

clonesafe.get_secret("API_KEY")


def handler(event, context):
    return clonesafe.get_secret("API_KEY").expose_secret()
"#;

#[tokio::test]
async fn sdk_call_works_under_awslambdaric_after_initialization_made_one() {
    let cluster = Cluster::start_default().await;
    let directory = write_aws_function(&cluster, "aws", SECRET_READER);
    let manifest = fs::read_to_string(directory.join("function.toml")).unwrap();
    let manifest = format!("init_secrets = ['API_KEY']\n{manifest}");
    fs::write(directory.join("function.toml"), manifest).unwrap();
    let output = cluster.set_secret("aws", "API_KEY", "key-1").await;
    output.assert_success();
    cluster.deploy_directory(directory, &[]).await;
    let client = cluster.get_client();
    let response = client.invoke_until_acknowledged("aws", "1", "{}").await;
    assert_eq!(response.parse_json(), "key-1");
}

const UNUSUAL_EXCEPTIONS: &str = r#"
import asyncio
import threading


def fail(error):
    raise error


def handler(event, context):
    if event:
        thread = threading.Thread(target=fail, args=[ValueError(event["holder"])])
        thread.start()
        thread.join()
        types = {"CancelledError": asyncio.CancelledError, "SystemExit": SystemExit}
        fail(types[event["type"]](event["holder"]))
"#;

#[tokio::test]
async fn base_exception_is_a_function_error_and_no_message_is_logged() {
    let cluster = Cluster::start_default().await;
    let directory = cluster.write_python_function("errors", UNUSUAL_EXCEPTIONS, SETTINGS);
    cluster.deploy_directory(directory, &[]).await;
    for error_type in ["CancelledError", "SystemExit"] {
        let payload = json!({"type": error_type, "holder": "Nino Beridze"});
        assert_function_error(&cluster, "errors", payload, error_type).await;
    }
    let expected_lines = ["finalizer raised ValueError", "handler raised SystemExit"];
    wait_until("both exceptions are logged", async || {
        let logs = cluster.read_all_logs();
        expected_lines.iter().all(|line| logs.contains(line))
    })
    .await;
    let logs = cluster.read_all_logs();
    assert!(!logs.contains("Beridze"), "a message is in the log: {logs}");
}

#[tokio::test]
async fn awslambdaric_takes_an_empty_payload_and_reports_a_long_exception() {
    let cluster = Cluster::start_default().await;
    let source =
        "def handler(event, context):\n if event: raise ValueError('x' * 100_000)\n return event";
    let directory = write_aws_function(&cluster, "aws", source);
    cluster.deploy_directory(directory, &[]).await;
    let client = cluster.get_client();
    let response = client.invoke_until_acknowledged("aws", "empty", "").await;
    assert_eq!(response.parse_json(), json!({}));
    assert_function_error(&cluster, "aws", json!({"fail": true}), "ValueError").await;
}

/// A collection writes to each object that is not frozen, which copies its page into the worker.
#[tokio::test]
async fn heap_is_frozen_under_awslambdaric() {
    let cluster = Cluster::start_default().await;
    let source = "import gc\nmodel = [[]]\ndef handler(event, context):\n \
        return any(candidate is model for candidate in gc.get_objects())";
    let directory = write_aws_function(&cluster, "aws", source);
    cluster.deploy_directory(directory, &[]).await;
    let client = cluster.get_client();
    let response = client.invoke_until_acknowledged("aws", "1", "{}").await;
    assert_eq!(response.body, "false", "the model is not frozen");
}
