//! Work of an execution that did not commit never commits, although no runtime reports it.

use super::*;
use crate::harness::{Signal, is_running, send_signal};

/// Each wakes a thread that is older than the request, and then fails to commit.
fn list_failing_payloads() -> [Value; 4] {
    [
        json!({"starts": "order", "raises": true}),
        json!({"starts": "order", "uses_reset": true}),
        json!({"starts": "order", "stages_invalid_entry": true}),
        json!({"starts": "order", "httpMethod": "POST", "response": {"statusCode": 500}}),
    ]
}

async fn list_later_writes(fault_name: &str) -> Vec<bool> {
    let options = FunctionOptions {
        has_consumer: true,
        fault_name,
        ..Default::default()
    };
    let cluster = start_cluster_with_options(options).await;
    let mut writes = Vec::new();
    for payload in list_failing_payloads() {
        writes.push(send_request_pair(&cluster, &payload).await.1);
        execute_script(&cluster, "DROP TABLE IF EXISTS fn_leftover.leftover").await;
        for worker in cluster.list_workers() {
            send_signal(worker.pid, Signal::KILL);
        }
        cluster.wait_until_no_worker_is_left().await;
    }
    writes
}

#[tokio::test]
async fn thread_that_a_failed_execution_wakes_never_writes() {
    let writes = tokio::join!(
        list_later_writes(""),
        list_later_writes("reuse_uncommitted_worker")
    );
    assert_eq!(writes, (vec![false; 4], vec![true; 4]));
}

#[tokio::test]
#[should_panic(expected = "a committed handler's work has written later")]
async fn known_issue_earlier_thread_that_an_event_wakes_does_not_write_later() {
    let options = FunctionOptions {
        has_consumer: true,
        ..Default::default()
    };
    check_unreported_work(options, "order").await;
}

#[tokio::test]
#[should_panic(expected = "a committed handler's work has written later")]
async fn known_issue_thread_of_an_unmodified_runtime_does_not_write_later() {
    let options = FunctionOptions {
        requirement: "awslambdaric==4.2.3",
        setting: "command = ['python3', '-m', 'awslambdaric', 'app.handler']",
        ..Default::default()
    };
    check_unreported_work(options, "thread").await;
}

#[tokio::test]
async fn worker_terminates_after_another_execution_has_won_the_commit() {
    let source = "import signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
def handler(event, context):
    if event:
        print('the handler is blocked')
        signal.sigwait([signal.SIGUSR1])";
    let settings = "hedge = false\nhandler_timeout = '60s'\nidle_timeout = '1h'\n\
        clone_check.enabled = false\n[sql]";
    let cluster = Cluster::start_default().await;
    let directory = cluster.write_python_function("loser", source, settings);
    cluster.deploy_directory(directory, &[]).await;
    cluster.wait_until_no_worker_is_left().await;
    let client = cluster.get_client();
    let (response, pid) = tokio::join!(client.invoke_function("loser", "a", true), async {
        let is_blocked = async || cluster.read_log("host-0").contains("handler is blocked");
        wait_until("the first handler runs", is_blocked).await;
        let pid = cluster.list_workers()[0].pid;
        client.invoke_until_acknowledged("loser", "a", false).await;
        send_signal(pid, Signal::USR1);
        pid
    });
    assert_eq!(response.status, 422, "{response:?}");
    wait_until("the worker has terminated", async || !is_running(pid)).await;
}

#[tokio::test]
async fn context_of_an_earlier_request_stages_no_entry_in_a_reused_worker() {
    let source = "import clonesafe
contexts = []
def handler(event, context):
    contexts.append(context)
    try:
        clonesafe.Ledger().stage_entries(contexts[0], ['debit'])
    except clonesafe.HostRefusedError as error:
        return error.status
    raise ValueError";
    let cluster = Cluster::start_with_faults(&["extend_ready_grace_period"]).await;
    let settings = "hedge = false\nclone_check.enabled = false";
    let directory = cluster.write_python_function("entries", source, settings);
    cluster.deploy_directory(directory, &[]).await;
    let invoke = || invoke_until_answered(&cluster, "entries", json!({}));
    assert!(invoke().await.is_function_error());
    assert_eq!(invoke().await.body, "409");
    assert_eq!(cluster.count_ledger_entries().await, 0);
}
