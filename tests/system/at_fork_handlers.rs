//! Python's at-fork handlers that fail, or that expect a parent to continue.

use serde_json::{Value, json};

use crate::harness::Cluster;

const SETTINGS: &str = "handler_timeout = '25s'\nclone_check.enabled = false";

async fn deploy_and_invoke(source: &str) -> Value {
    let cluster = Cluster::start_default().await;
    let directory = cluster.write_python_function("handlers", source, SETTINGS);
    cluster.deploy_directory(directory, &[]).await;
    let response = (cluster.get_client()).invoke_until_acknowledged("handlers", "request", "{}");
    response.await.parse_json()
}

#[tokio::test]
async fn exception_in_a_child_handler_fails_the_deployment() {
    const SOURCE: &str = "import os
def lease_node_id():
    raise ConnectionResetError('a private ' + 'message')
os.register_at_fork(after_in_child=lease_node_id)
def handler(event, context): pass";
    let cluster = Cluster::start_default().await;
    let directory = cluster.write_python_function("handlers", SOURCE, SETTINGS);
    let output = (cluster.try_deploy(directory, &[]).await)
        .assert_failure("an at-fork child handler raised ConnectionResetError")
        .assert_failure("lease_node_id");
    let is_message_shown = output.stderr.contains("a private message");
    assert!(!is_message_shown, "the exception's message is shown");
}

/// OpenTelemetry registers such a handler for each exporter.
#[tokio::test]
async fn child_handler_of_a_collected_object_is_ignored() {
    const SOURCE: &str = "import os, weakref
class Exporter:
    def reset(self): pass
weak_reset = weakref.WeakMethod(Exporter().reset)
os.register_at_fork(after_in_child=lambda: weak_reset()())
def handler(event, context): return True";
    assert_eq!(deploy_and_invoke(SOURCE).await, true, "another response");
}

#[tokio::test]
async fn parent_handler_sets_an_event_but_releases_no_lock() {
    const SOURCE: &str = "import os, threading
is_running, lock = threading.Event(), threading.Lock()
def pass_lock():
    lock.release()
    thread = threading.Thread(target=lock.acquire)
    thread.start()
    thread.join()
os.register_at_fork(before=is_running.clear, after_in_parent=is_running.set)
os.register_at_fork(before=lock.acquire, after_in_parent=lock.release, after_in_child=pass_lock)
is_running.set()
def handler(event, context): return {'is_set': is_running.is_set(), 'is_held': lock.locked()}";
    let expected = json!({"is_set": true, "is_held": true});
    assert_eq!(deploy_and_invoke(SOURCE).await, expected, "other states");
}

#[tokio::test]
#[should_panic(expected = "the event that pauses the threads is still clear")]
async fn known_issue_plain_function_leaves_threads_paused() {
    const SOURCE: &str = "import os, threading
is_running = threading.Event()
os.register_at_fork(before=lambda: is_running.clear(), after_in_parent=lambda: is_running.set())
is_running.set()
def handler(event, context): return is_running.is_set()";
    assert_eq!(
        deploy_and_invoke(SOURCE).await,
        true,
        "the event that pauses the threads is still clear"
    );
}

#[tokio::test]
async fn thread_pool_of_multiprocessing_terminates_in_a_worker() {
    const SOURCE: &str = "import multiprocessing.pool, threading
pool = multiprocessing.pool.ThreadPool(2)
def handler(event, context):
    pool.terminate()
    thread = threading.Thread(target=pool.join, daemon=True)
    thread.start()
    thread.join(20)
    return thread.is_alive()";
    assert_eq!(deploy_and_invoke(SOURCE).await, false, "`join` still waits");
}
