//! Event loops, SQLite, file locks, `multiprocessing` and SDK calls across a checkpoint.

use std::fs;

use serde_json::{Value, json};

use crate::harness::{Cluster, Response, lock_descriptor_passing, run_command};

const NAME: &str = "python-state";
/// More than the host keeps spare slots, so slots are reused.
const ROUND_COUNT: usize = 4;

/// Each check changes its state, so a leak between two workers changes a result.
fn list_expected_results() -> Vec<(&'static str, Value)> {
    let locked = "database is locked";
    let rows = json!([locked, "committed", "pending", "new", "last"]);
    let held_locks = json!([
        true,
        false,
        ["process", "write", 5, 10],
        ["description", "read", 7, 0]
    ]);
    vec![
        ("event_loops.use_loops", json!(["echo", "echo", "signal"])),
        ("files.compare_inodes", json!(true)),
        (
            "files.release_locks",
            json!([held_locks, [true, true, null, null]]),
        ),
        ("sqlite_databases.write_from_child", json!([locked, locked])),
        (
            "sqlite_databases.write_from_two_connections",
            json!([rows, rows]),
        ),
        ("child_processes.run_pools", json!([10, 10, 10, 10])),
        (
            "child_processes.share_objects",
            json!([[1, 2, 2], [1, 2, 2], [0, -1]]),
        ),
        ("sdk_calls.call_host", json!(["value", "value", false])),
    ]
}

async fn deploy_function(cluster: &Cluster, runtime_module: &str) {
    let file = cluster.get_path().join("secret");
    fs::write(&file, "value").unwrap();
    let mut command = cluster.create_client_command(&["secrets", "set", NAME, "KEY"]);
    command.stdin(fs::File::open(file).unwrap());
    run_command(command).await.assert_success();
    let option = format!("--env=RUNTIME_MODULE={runtime_module}");
    (cluster.deploy_directory("tests/functions/python-state", &[&option])).await;
}

async fn run_check(cluster: &Cluster, check_name: &str) -> Response {
    let (client, request_id) = (cluster.get_client(), fastrand::u64(..).to_string());
    (client.invoke_function(NAME, &request_id, json!(check_name))).await
}

async fn repeats_random_value(cluster: &Cluster) -> bool {
    let (client, payload) = (
        cluster.get_client(),
        json!("sqlite_databases.draw_random_value"),
    );
    let draw_value = async |id| {
        client
            .invoke_until_acknowledged(NAME, id, &payload)
            .await
            .body
    };
    draw_value("first").await == draw_value("second").await
}

async fn check_workers(cluster: Cluster, runtime_module: &str) {
    deploy_function(&cluster, runtime_module).await;
    let client = cluster.get_client();
    for round in 0..ROUND_COUNT {
        for (check_name, expected) in list_expected_results() {
            let request_id = format!("{check_name}-{round}");
            let response = client.invoke_until_acknowledged(NAME, &request_id, json!(check_name));
            assert_eq!(response.await.parse_json(), expected, "{check_name}");
        }
    }
    assert!(!repeats_random_value(&cluster).await);
    let query = "SELECT count(*) FROM clonesafe.ledger_entries";
    assert_eq!(cluster.query_count(query).await.try_into(), Ok(ROUND_COUNT));
}

#[tokio::test]
async fn library_state_works_under_the_sdk() {
    // The fork server receives descriptors.
    let _lock = lock_descriptor_passing();
    let cluster = Cluster::create_builder().drop_privileges().start_cluster();
    check_workers(cluster.await, "clonesafe.bootstrap").await;
}

#[tokio::test]
async fn library_state_works_under_awslambdaric() {
    check_workers(Cluster::start_default().await, "awslambdaric").await;
}

#[tokio::test]
async fn sqlite_and_event_loops_fail_without_their_repairs() {
    let faults = [
        "skip_file_locks",
        "keep_stored_values",
        "skip_fork_handlers",
    ];
    let cluster = Cluster::start_with_faults(&faults).await;
    deploy_function(&cluster, "clonesafe.bootstrap").await;
    assert!(repeats_random_value(&cluster).await);
    let response = run_check(&cluster, "sqlite_databases.write_from_child").await;
    assert_eq!(response.parse_json(), json!(["allowed", "allowed"]));
    let response = run_check(&cluster, "sqlite_databases.write_from_two_connections").await;
    assert!(!response.body.contains("locked"), "{response:?}");
    let response = run_check(&cluster, "event_loops.describe_periodic_tasks").await;
    let stores_pid = &response.parse_json()[0];
    assert_eq!(
        response.parse_json(),
        json!([stores_pid, stores_pid, stores_pid])
    );
}

const SHARED_MEMORY_SOURCE: &str = "\
import os
def handler(event, context):
    names = os.listdir('/dev/shm') + os.listdir('/tmp')
    open('/dev/shm/object', 'w').close()
    return names
";

/// Returns whether a worker sees the shared memory object of an earlier one.
async fn leaks_shared_memory(faults: &[&str]) -> bool {
    let cluster = Cluster::start_with_faults(faults).await;
    let settings = "max_invocations_per_worker = 1\nclone_check.enabled = false";
    let directory = cluster.write_python_function("shm", SHARED_MEMORY_SOURCE, settings);
    cluster.deploy_directory(directory, &[]).await;
    let client = cluster.get_client();
    for request_id in (0..40).map(|index| index.to_string()) {
        let response = client.invoke_until_acknowledged("shm", &request_id, "{}");
        if response.await.parse_json() != json!([]) {
            return true;
        }
    }
    false
}

#[tokio::test]
async fn shared_memory_belongs_to_one_generation() {
    let outcomes = tokio::join!(leaks_shared_memory(&[]), leaks_shared_memory(&["keep_tmp"]));
    assert_eq!(outcomes, (false, true));
}
