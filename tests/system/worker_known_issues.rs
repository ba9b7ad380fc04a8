//! Open bugs of workers. Each test states the right behavior, and is expected to fail.

use std::collections::HashSet;

use crate::fork_equivalence::is_thread_left_waiting;
use crate::harness::{Cluster, Response};

async fn deploy_function(cluster: &Cluster, source: &str, settings: &str) {
    let settings = format!(
        "max_invocations_per_worker = 1\nhedge = false\nhandler_timeout = '25s'\n\
         clone_check.enabled = false\n{settings}"
    );
    let directory = cluster.write_python_function("issue", source, &settings);
    cluster.deploy_directory(directory, &[]).await;
}

async fn invoke_function(cluster: &Cluster, request_id: &str) -> Response {
    (cluster
        .get_client()
        .invoke_until_acknowledged("issue", request_id, "{}"))
    .await
}

#[tokio::test]
#[should_panic(expected = "two workers drew the same value")]
async fn known_issue_generator_with_a_plain_state_repeats() {
    const SOURCE: &str = "import ctypes, os
state = ctypes.create_string_buffer(os.urandom(4))
def handler(event, context): return ctypes.CDLL(None).rand_r(state)";
    let cluster = Cluster::start_default().await;
    deploy_function(&cluster, SOURCE, "").await;
    let responses = tokio::join!(
        invoke_function(&cluster, "a"),
        invoke_function(&cluster, "b")
    );
    let values = HashSet::from([responses.0.body, responses.1.body]);
    assert_eq!(values.len(), 2, "two workers drew the same value");
}

#[tokio::test]
#[should_panic(expected = "the alarm did not interrupt the main thread")]
async fn known_issue_alarm_misses_a_main_thread_that_keeps_its_id() {
    const SOURCE: &str = "import ctypes, os, signal, threading, time
libc = ctypes.CDLL(None)
# The fifth field is the kind, and 1 is recursive.
mutex = (ctypes.c_int * 10)(0, 0, 0, 0, 1)
libc.pthread_mutex_lock(mutex)
threading.Thread(target=threading.Event().wait, daemon=True).start()
signal.signal(signal.SIGALRM, lambda *_: None)
def handler(event, context):
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
    os.kill(os.getpid(), signal.SIGALRM)
    while signal.sigpending():
        time.sleep(0.001)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGALRM])
    signal.setitimer(signal.ITIMER_REAL, 0.05, 0.05)
    return libc.usleep(2_000_000)";
    let cluster = Cluster::start_default().await;
    deploy_function(&cluster, SOURCE, "").await;
    let response = invoke_function(&cluster, "request").await;
    assert_ne!(
        response.body, "0",
        "the alarm did not interrupt the main thread"
    );
}

#[tokio::test]
#[should_panic(expected = "a thread waits for a lock that was replaced")]
async fn known_issue_thread_reaches_a_lock_while_a_prepare_handler_sleeps() {
    let is_waiting = is_thread_left_waiting("time.sleep(3)").await;
    assert!(!is_waiting, "a thread waits for a lock that was replaced");
}
