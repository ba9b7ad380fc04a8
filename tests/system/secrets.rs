//! Secrets, and that neither they nor card numbers reach a file.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};

use crate::harness::{
    CARD_NUMBER, Cluster, CommandOutput, Signal, find_files, is_running, list_descendants,
    send_signal, wait_until,
};

const FUNCTION_DIRECTORY: &str = "tests/functions/secrets";
const API_KEY: &str = "api-key-5f1c9d";
const INIT_KEY: &str = "init-key-77aa01";

async fn set_secret(cluster: &Cluster, name: &str, input: impl AsRef<[u8]>) -> CommandOutput {
    cluster.set_secret("secrets", name, input).await
}

async fn deploy_with_secrets(cluster: &Cluster) {
    let input = format!("\u{feff}{API_KEY}\r\n");
    set_secret(cluster, "API_KEY", input).await.assert_success();
    set_secret(cluster, "INIT_KEY", INIT_KEY)
        .await
        .assert_success();
    cluster.deploy_directory(FUNCTION_DIRECTORY, &[]).await;
}

async fn read_secret(cluster: &Cluster, name: &str) -> Value {
    let (request_id, payload) = (fastrand::u64(..).to_string(), json!({"name": name}));
    let response = cluster
        .get_client()
        .invoke_function("secrets", &request_id, payload)
        .await;
    response.parse_json()
}

#[tokio::test]
async fn secrets_reach_workers_stay_out_of_the_image_and_rotate() {
    let cluster = Cluster::start_default().await;
    let output = cluster.try_deploy(FUNCTION_DIRECTORY, &[]).await;
    output.assert_failure("clonesafe secrets set secrets API_KEY");
    set_secret(&cluster, "API_KEY", "")
        .await
        .assert_failure("not empty");
    set_secret(&cluster, "API_KEY", [0xff])
        .await
        .assert_failure("Base64");
    set_secret(&cluster, "API_KEY", "x".repeat(40_000))
        .await
        .assert_failure("32768 bytes");
    set_secret(&cluster, "UNLISTED", "value")
        .await
        .assert_success();
    deploy_with_secrets(&cluster).await;
    let output = cluster
        .try_deploy(FUNCTION_DIRECTORY, &["--env", "READ_EARLY=1"])
        .await;
    output.assert_failure("init_secrets");

    let expected = json!({"value": API_KEY, "version": 1, "init_key": INIT_KEY});
    assert_eq!(read_secret(&cluster, "API_KEY").await, expected);
    assert_eq!(
        read_secret(&cluster, "UNLISTED").await["errorType"],
        "HostRefusedError"
    );
    // Only the host's mount namespace has the cached images.
    let hosts_path = cluster.get_data_directory().join("hosts");
    let cache_path = format!(
        "/proc/{}/root{}",
        cluster.get_node("host-0").pid,
        hosts_path.display()
    );
    assert_eq!(find_files(&cache_path, API_KEY).await, "");
    assert_ne!(find_files(&cache_path, INIT_KEY).await, "");

    let output = set_secret(&cluster, "API_KEY", "second").await;
    assert_eq!(
        output.assert_success().stdout,
        "Set API_KEY of secrets (version 2)\n"
    );
    let output = set_secret(&cluster, "INIT_KEY", "second")
        .await
        .assert_success();
    let expected = "may still hold an earlier value from their initialization: 1.";
    assert!(
        output.stdout.contains(expected),
        "the output does not name the version: {output:?}"
    );
    cluster
        .run_client(&["keys", "rotate", "secret"])
        .await
        .assert_success();
    let old_key_query =
        "SELECT count(*) FROM clonesafe.secrets WHERE get_byte(encrypted_value, 3) = 1";
    assert_eq!(cluster.query_count(old_key_query).await, 0);
    cluster
        .run_client(&["secrets", "delete", "secrets", "INIT_KEY"])
        .await
        .assert_success();
    wait_until("workers get the changes", async || {
        read_secret(&cluster, "INIT_KEY").await["errorType"] == "HostRefusedError"
    })
    .await;
    let expected = json!({"value": "second", "version": 2, "init_key": INIT_KEY});
    assert_eq!(read_secret(&cluster, "API_KEY").await, expected);
    let list = cluster
        .run_client(&["secrets", "list", "secrets", "--json"])
        .await
        .stdout;
    assert!(
        list.contains(r#""name":"API_KEY","version":2"#) && !list.contains("second"),
        "{list}"
    );
}

/// Returns whether the kernel can write a core dump, and would name it `core` in the working directory.
fn are_core_dumps_local() -> bool {
    let pattern = fs::read_to_string("/proc/sys/kernel/core_pattern").unwrap_or_default();
    let limit = rustix::process::getrlimit(rustix::process::Resource::Core);
    pattern.trim() == "core" && limit.maximum.is_none()
}

/// Unlike the nodes of `clonesafe up`, this gateway has its working directory among the cluster's files.
async fn crash_gateway(cluster: &Cluster, faults: &[&str]) {
    let inject_faults = |command: &mut Command| {
        command.env("CLONESAFE_FAULTS", faults.join(","));
    };
    let gateway = cluster
        .start_extra_node("gateway", "crashing", inject_faults)
        .await;

    let payload = json!({"name": "API_KEY", "pan": CARD_NUMBER});
    gateway
        .create_client(&cluster.get_client().api_token)
        .invoke_until_acknowledged("secrets", "before-crash", payload)
        .await;
    send_signal(gateway.get_pid(), Signal::ABORT);
    wait_until("the gateway has crashed", async || {
        !is_running(gateway.get_pid())
    })
    .await;
}

/// A process may have exited, and a worker's files belong to root.
fn can_dump_core(pid: u32) -> bool {
    let read_file = |name| fs::read_to_string(format!("/proc/{pid}/{name}")).unwrap_or_default();
    let limits = read_file("limits");
    let mut core_limits = limits.lines().filter(|line| line.starts_with("Max core"));
    read_file("coredump_filter").contains(|digit| !matches!(digit, '0' | '\n'))
        || core_limits.any(|line| !matches!(line.split_whitespace().nth(5), Some("0" | "1")))
}

/// Returns the files of the cluster that hold a card number or a secret after handlers and a
/// gateway have crashed.
async fn find_leaks(faults: &[&str]) -> String {
    let mut cluster = Cluster::start_with_faults(faults).await;
    deploy_with_secrets(&cluster).await;
    for ending in ["return", "raise", "abort"] {
        let payload = json!({"name": "API_KEY", "pan": CARD_NUMBER, "ending": ending});
        let response = cluster
            .get_client()
            .invoke_function("secrets", ending, payload)
            .await;
        assert_eq!(
            response.body.contains(API_KEY),
            ending != "abort",
            "{response:?}"
        );
    }
    read_secret(&cluster, "API_KEY").await;
    // A machine that sends core dumps elsewhere must not get one from the negative control.
    if faults.is_empty() || are_core_dumps_local() {
        crash_gateway(&cluster, faults).await;
    } else {
        clonesafe_test_support::report_skipped_check("core dumps in the working directory");
    }
    let pids = list_descendants(cluster.get_supervisor_pid());
    let mut leaks = String::new();
    if pids.into_iter().any(can_dump_core) {
        leaks += "a process that can dump core\n";
    }
    cluster.stop_nodes();
    assert!(cluster.read_log("host-0").contains("'ending': 'abort'"));
    for text in [&CARD_NUMBER[..12], &API_KEY[..10], INIT_KEY] {
        leaks += &find_files(cluster.get_path(), text).await;
    }
    leaks
}

#[tokio::test]
async fn no_file_holds_a_card_number_or_a_secret_after_crashes() {
    assert_eq!(find_leaks(&[]).await, "");
}

#[tokio::test]
async fn files_hold_them_without_redaction_and_encryption_and_with_core_dumps() {
    let faults = [
        "skip_redaction",
        "store_plaintext_secrets",
        "allow_core_dumps",
    ];
    let leaks = find_leaks(&faults).await;
    for expected in ["host-0.log", "pg_wal", "can dump core"] {
        assert!(leaks.contains(expected), "{expected}: {leaks}");
    }
    assert_eq!(leaks.contains("/core"), are_core_dumps_local(), "{leaks}");
}

#[tokio::test]
async fn value_in_the_image_is_redacted_after_a_rotation_and_a_restart() {
    let mut cluster = Cluster::start_default().await;
    let output = cluster.set_secret("printer", "KEY", INIT_KEY).await;
    output.assert_success();
    let source = "import clonesafe\nkey = clonesafe.get_secret('KEY').expose_secret()\n\
        def handler(event, context): print('the key is', key, 'until now')";
    let settings = "init_secrets = ['KEY']\nclone_check.enabled = false";
    let directory = cluster.write_python_function("printer", source, settings);
    cluster.deploy_directory(directory, &[]).await;
    let output = cluster.set_secret("printer", "KEY", "second-value").await;
    output.assert_success();
    cluster.restart_nodes().await;
    let client = cluster.get_client();
    client.invoke_until_acknowledged("printer", "1", "{}").await;
    let has_line = async || cluster.read_log("host-0").contains("until now");
    wait_until("the handler's line is logged", has_line).await;
    let log = cluster.read_log("host-0");
    assert!(!log.contains(INIT_KEY), "the image's secret is in the log");
}

#[tokio::test]
async fn host_without_current_secrets_gives_a_retryable_status_and_no_function_error() {
    let cluster = Cluster::start_default().await;
    deploy_with_secrets(&cluster).await;
    let database = cluster.connect_database().await;
    database
        .batch_execute("ALTER TABLE clonesafe.secrets RENAME TO unreadable")
        .await
        .unwrap();
    // The age at which a copy is no longer served.
    tokio::time::sleep(std::time::Duration::from_secs(60)).await;
    let (client, payload) = (cluster.get_client(), json!({"name": "API_KEY"}));
    let response = client.invoke_function("secrets", "first", &payload).await;
    assert!(
        matches!(response.status, 429 | 503 | 504),
        "the answer is final: {response:?}"
    );

    database
        .batch_execute("ALTER TABLE clonesafe.unreadable RENAME TO secrets")
        .await
        .unwrap();
    let response = client
        .invoke_until_acknowledged("secrets", "first", &payload)
        .await;
    assert_eq!(response.parse_json()["value"], API_KEY);
}
