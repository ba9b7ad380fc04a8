//! Libraries that set their threads' scheduling policy or list network interfaces work in the sandbox.

use std::fs;

use serde_json::{Value, json};

use crate::harness::Cluster;

pub async fn invoke_with_requirements(source: &str, requirements: &str) -> Value {
    let builder = Cluster::create_builder().set_host_count(1);
    let cluster = builder.start_cluster().await;
    let settings = "handler_timeout = '25s'\nhook_timeout = '25s'\nclone_check.enabled = false";
    let directory = cluster.write_python_function("library", source, settings);
    fs::write(directory.join("requirements.txt"), requirements).unwrap();
    cluster.deploy_directory(directory, &[]).await;
    let response = (cluster.get_client()).invoke_until_acknowledged("library", "request", "{}");
    response.await.parse_json()
}

#[tokio::test]
async fn pyzmq_starts_its_threads_before_and_after_the_checkpoint() {
    const SOURCE: &str = "import zmq
def transfer_message(address):
    with zmq.Context() as context, context.socket(zmq.PAIR) as sender, context.socket(zmq.PAIR) as receiver:
        receiver.bind(address)
        sender.connect(address)
        sender.send_string('message')
        return receiver.recv_string()
first_message = transfer_message('ipc:///tmp/socket')
def handler(event, context): return [first_message, transfer_message('tcp://127.0.0.1:5555')]";
    let messages = invoke_with_requirements(SOURCE, "pyzmq==27.3.0").await;
    assert_eq!(messages, json!(["message", "message"]), "a message is lost");
}

#[tokio::test]
async fn scheduling_policy_of_a_worker_never_changes() {
    const SOURCE: &str = "import os
def set_policy(policy):
    try:
        os.sched_setscheduler(0, policy, os.sched_param(os.sched_get_priority_min(policy)))
        return 0
    except OSError as error:
        return error.errno
def handler(event, context):
    initial_policy = os.sched_getscheduler(0)
    policies = (os.SCHED_OTHER, os.SCHED_BATCH, os.SCHED_IDLE, os.SCHED_FIFO, os.SCHED_RR)
    return [*map(set_policy, policies), os.sched_getscheduler(0) == initial_policy]";
    let expected = json!([0, 0, 0, nix::libc::ENOSYS, nix::libc::ENOSYS, true]);
    let results = invoke_with_requirements(SOURCE, "").await;
    assert_eq!(results, expected, "other results");
}

#[tokio::test]
async fn psutil_finds_a_worker_and_the_processes_of_its_pool() {
    const SOURCE: &str = "import dask.system, joblib, os, psutil
psutil.Process().memory_info()
def handler(event, context):
    process = psutil.Process()
    data = b'x' * (32 << 20)
    # Each of joblib's processes reads its memory usage after its first job.
    results = joblib.Parallel(n_jobs=2)(joblib.delayed(abs)(-index) for index in range(8))
    return [process.ppid() == os.getppid(), process.memory_info().rss > len(data), sum(results)]";
    let requirements = "psutil==7.2.2\njoblib==1.5.2\ndask==2025.9.1";
    let results = invoke_with_requirements(SOURCE, requirements).await;
    assert_eq!(results, json!([true, true, 28]));
}

/// TensorFlow aborts without the file.
#[tokio::test]
async fn command_line_is_readable_before_and_after_the_checkpoint() {
    const SOURCE: &str = "import sys
def has_command_line():
    return open('/proc/self/cmdline').read().split(chr(0)) == [*sys.orig_argv, '']
first_result = has_command_line()
def handler(event, context): return [first_result, has_command_line()]";
    assert_eq!(
        invoke_with_requirements(SOURCE, "").await,
        json!([true, true])
    );
}
