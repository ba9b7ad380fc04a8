//! Jobs on a pool's thread or in a child process that outlive their handler.

use super::*;

/// `start_job` must not wait for the job. The job blocks on a pipe, which no library patches.
const JOB_SOURCE: &str = r#"
import multiprocessing, os
from posix import read, write

def run_job():
    write(pipes["started"][1], b"x")
    read(pipes["awake"][0], 1)
    run_step(["a", "query", "CREATE TABLE leftover ()"])
    write(pipes["done"][1], b"x")

def wait_for_job():
    read(pipes["started"][0], 1)

def handler(event, context):
    if event.get("starts") == "job":
        pipes.update((name, os.pipe()) for name in ("started", "awake", "done"))
        start_job(run_job, wait_for_job)
    elif event.get("starts"):
        finish_jobs()
    elif pipes:
        write(pipes["awake"][1], b"x")
        read(pipes["done"][0], 1)
    if event.get("raises"):
        raise ValueError

pipes = {}
"#;

/// `definitions` has `start_job`, and `finish_jobs`, which waits for all jobs that it starts.
async fn check_jobs(requirement: &str, definitions: &str) {
    let options = FunctionOptions {
        requirement,
        statement: &format!("{JOB_SOURCE}{definitions}"),
        ..Default::default()
    };
    let cluster = start_cluster_with_options(options).await;
    for raises in [false, true] {
        check_next_request(&cluster, json!({"starts": "job", "raises": raises})).await;
    }
    // The first request of a worker imports the library.
    for _ in 0..2 {
        let is_kept = check_next_request(&cluster, json!({"starts": "finished"})).await;
        assert!(is_kept, "a worker without an unfinished job was terminated");
    }
    check_next_request(&cluster, json!({"starts": "job"})).await;
}

#[tokio::test]
async fn only_an_unfinished_anyio_job_terminates_its_worker() {
    let definitions = "import anyio.to_thread
async def cancel_job(job, wait_for_start):
    task = asyncio.ensure_future(anyio.to_thread.run_sync(job, abandon_on_cancel=True))
    await asyncio.to_thread(wait_for_start)
    task.cancel()
    await asyncio.wait([task])
def start_job(*args): loop.run_until_complete(cancel_job(*args))
def finish_jobs(): loop.run_until_complete(anyio.to_thread.run_sync(int))";
    check_jobs("anyio==4.17.0", definitions).await;
}

#[tokio::test]
async fn only_an_unfinished_callback_of_a_future_terminates_its_worker() {
    let definitions = "def start_job(job, wait_for_start):
    has_callback = threading.Event()
    executor.submit(has_callback.wait).add_done_callback(lambda _: job())
    has_callback.set()
    wait_for_start()
def finish_jobs(): start_job(int, int), executor.submit(int).result()";
    check_jobs("", definitions).await;
}

#[tokio::test]
async fn only_an_unfinished_job_of_a_gevent_thread_pool_terminates_its_worker() {
    let definitions = "import gevent
def start_job(job, _): gevent.get_hub().threadpool.spawn(job)
def finish_jobs(): gevent.get_hub().threadpool.apply(int)";
    check_jobs("gevent==26.9.0", definitions).await;
}

#[tokio::test]
async fn only_an_unfinished_job_of_the_eventlet_thread_pool_terminates_its_worker() {
    let definitions = "import eventlet.tpool
eventlet.tpool.set_num_threads(2)
def start_job(job, _):
    eventlet.tpool.setup()
    with eventlet.Timeout(0, False):
        eventlet.tpool.execute(job)
def finish_jobs(): eventlet.tpool.execute(int)";
    check_jobs("eventlet==0.41.4", definitions).await;
}

#[tokio::test]
async fn only_an_unfinished_child_process_terminates_its_worker() {
    let definitions = "managers = []
def start_job(job, _): multiprocessing.Process(target=job).start()
def finish_jobs():
    managers.append(multiprocessing.Manager())
    process = multiprocessing.Process(target=int)
    process.start()
    process.join()";
    check_jobs("", definitions).await;
}

/// The runtime cannot tell these from servers, pools and managers, which serve all later requests.
async fn check_unreported_process(constructor: &str) {
    let definition = format!("def start_job(job, _): multiprocessing.{constructor}.start()");
    let options = FunctionOptions {
        statement: &format!("{JOB_SOURCE}{definition}"),
        ..Default::default()
    };
    check_unreported_work(options, "job").await;
}

#[tokio::test]
#[should_panic(expected = "a committed handler's work has written later")]
async fn known_issue_daemon_process_does_not_write_later() {
    check_unreported_process("Process(target=job, daemon=True)").await;
}

#[tokio::test]
#[should_panic(expected = "a committed handler's work has written later")]
async fn known_issue_process_of_a_context_does_not_write_later() {
    check_unreported_process("get_context('fork').Process(target=job)").await;
}
