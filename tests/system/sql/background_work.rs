//! Threads and tasks that outlive their handler.

use super::*;

mod greenlets;
mod jobs;
mod uncommitted;

/// A request with `starts` leaves work behind, which writes once a later request wakes it.
const SOURCE: &str = r#"
import asyncio, concurrent.futures, queue, threading, time

import clonesafe

loop, executor = asyncio.new_event_loop(), concurrent.futures.ThreadPoolExecutor(1)
is_awake, is_done, jobs = threading.Event(), threading.Event(), queue.Queue()
task_jobs, has_order = asyncio.Queue(), threading.Event()
started_kinds = []
# Their handshakes are incomplete, so each worker finds them reset.
replaced, reset = (socket.create_connection(("127.0.0.1", 5432)) for _ in range(2))


@clonesafe.register_after_restore
def prepare_worker():
    replaced.close()
    if HAS_CONSUMER:
        threading.Thread(target=run_jobs, daemon=True).start()
        threading.Thread(target=lambda: has_order.wait() and write_table(), daemon=True).start()
        loop.create_task(run_task_job())
        loop.run_until_complete(asyncio.sleep(0))
        while not jobs.not_empty._waiters:
            time.sleep(0.001)


def run_jobs():
    while True:
        jobs.get()()


async def run_task_job():
    (await task_jobs.get())()


def write_table():
    is_awake.wait()
    run_step(["a", "query", "CREATE TABLE leftover ()"])
    is_done.set()


async def write_in_task():
    write_table()


STARTERS = {
    "thread": lambda: threading.Thread(target=write_table).start(),
    "future": lambda: executor.submit(write_table),
    "task": lambda: loop.create_task(write_in_task()),
    "callback": lambda: loop.call_soon(write_table),
    "timer": lambda: loop.call_later(0, write_table),
    "job": lambda: jobs.put(write_table),
    "short_job": lambda: jobs.put(is_done.set),
    "task_job": lambda: task_jobs.put_nowait(write_table),
    "order": has_order.set,
}


def handler(event, context):
    if not started_kinds:
        executor.submit(int).result()
    if kind := event.get("starts"):
        started_kinds.append(kind)
        STARTERS[kind]()
    elif started_kinds:
        is_awake.set()
        loop.run_until_complete(asyncio.sleep(0))
        is_done.wait()
    if event.get("uses_reset"):
        reset.send(b"S")
    if event.get("raises"):
        raise ValueError
    if event.get("stages_invalid_entry"):
        clonesafe.Ledger().stage_entries(context, ["\0"])
    return event.get("response")
"#;

async fn start_leftover_cluster(has_consumer: bool) -> Cluster {
    let options = FunctionOptions {
        has_consumer,
        ..Default::default()
    };
    start_cluster_with_options(options).await
}

#[derive(Default)]
struct FunctionOptions<'a> {
    has_consumer: bool,
    requirement: &'a str,
    /// Runs before the first import.
    prelude: &'a str,
    /// Runs after [`SOURCE`].
    statement: &'a str,
    /// A line of `function.toml`.
    setting: &'a str,
    fault_name: &'a str,
}

async fn start_cluster_with_options(options: FunctionOptions<'_>) -> Cluster {
    let FunctionOptions {
        has_consumer,
        requirement,
        prelude,
        statement,
        setting,
        fault_name,
    } = options;
    let cluster = Cluster::start_with_faults(&["extend_ready_grace_period", fault_name]).await;
    let path = crate::harness::find_repository_path("tests/functions/sql-programs/app.py");
    let source = format!(
        "{prelude}\n{}HAS_CONSUMER = {}{SOURCE}{statement}",
        std::fs::read_to_string(path).unwrap(),
        u8::from(has_consumer)
    );
    let settings = format!(
        "hedge = false\nhandler_timeout = '60s'\nclone_check.enabled = false\n{setting}\n[sql]"
    );
    let directory = cluster.write_python_function("leftover", &source, &settings);
    if setting.starts_with("command") {
        // A manifest cannot have both `command` and `handler`.
        let manifest = format!("name = 'leftover'\nruntime = 'python'\n{settings}");
        std::fs::write(directory.join("function.toml"), manifest).unwrap();
    }
    if !requirement.is_empty() {
        std::fs::write(directory.join("requirements.txt"), requirement).unwrap();
    }
    cluster.deploy_directory(directory, &[]).await;
    cluster
}

/// Sends `payload` and an empty request. Returns the second response, and whether it has committed
/// the first handler's write.
async fn send_request_pair(cluster: &Cluster, payload: &Value) -> (Response, bool) {
    invoke_until_answered(cluster, "leftover", payload.clone()).await;
    let next = invoke_until_answered(cluster, "leftover", json!({})).await;
    let query = "SELECT count(*) FROM pg_class WHERE relname = 'leftover'";
    (next, cluster.query_count(query).await > 0)
}

/// Returns whether the request after `payload` got the same worker.
async fn check_next_request(cluster: &Cluster, payload: Value) -> bool {
    let (next, has_written) = send_request_pair(cluster, &payload).await;
    assert!(
        !has_written,
        "an earlier request's work has written in a later request: {payload}"
    );
    !next.is_cold_start()
}

/// For work that the runtime does not report. Only the second check fails, and with its own message.
async fn check_unreported_work(options: FunctionOptions<'_>, kind: &str) {
    let cluster = start_cluster_with_options(options).await;
    check_next_request(&cluster, json!({"starts": kind, "raises": true})).await;
    let (_, has_written) = send_request_pair(&cluster, &json!({"starts": kind})).await;
    assert!(!has_written, "a committed handler's work has written later");
}

#[tokio::test]
async fn work_that_a_handler_leaves_behind_does_not_write_in_the_next_request() {
    let cluster = start_leftover_cluster(false).await;
    for kind in ["thread", "future", "task", "timer"] {
        for ending in ["raises", "uses_reset", "returns"] {
            check_next_request(&cluster, json!({"starts": kind, ending: true})).await;
        }
    }
    check_next_request(&cluster, json!({"starts": "callback", "raises": true})).await;
}

#[tokio::test]
async fn task_of_a_function_with_its_own_pguser_does_not_write_in_the_next_request() {
    let options = FunctionOptions {
        setting: "env.PGUSER = 'application'",
        ..Default::default()
    };
    let cluster = start_cluster_with_options(options).await;
    check_next_request(&cluster, json!({"starts": "task"})).await;
}

#[tokio::test]
async fn uvloop_task_does_not_write_in_the_next_request() {
    let statement = "import uvloop\nloop = uvloop.new_event_loop()";
    let options = FunctionOptions {
        requirement: "uvloop==0.24.0",
        statement,
        ..Default::default()
    };
    let cluster = start_cluster_with_options(options).await;
    check_next_request(&cluster, json!({"starts": "task"})).await;
    let is_kept = check_next_request(&cluster, json!({})).await;
    assert!(is_kept, "a worker without a task was terminated");
}

#[tokio::test]
async fn worker_survives_a_periodic_callback_from_initialization() {
    let statement = "def repeat(): loop.call_later(0, repeat)\nrepeat()\n\
        STARTERS['run'] = lambda: loop.run_until_complete(asyncio.sleep(0.01)) or started_kinds.clear()";
    let options = FunctionOptions {
        statement,
        ..Default::default()
    };
    let cluster = start_cluster_with_options(options).await;
    let is_kept = check_next_request(&cluster, json!({"starts": "run"})).await;
    assert!(is_kept, "the worker was terminated");
}

#[tokio::test]
async fn job_for_an_earlier_consumer_does_not_write_in_the_next_request() {
    let cluster = start_leftover_cluster(true).await;
    for kind in ["job", "task_job"] {
        check_next_request(&cluster, json!({"starts": kind})).await;
        check_next_request(&cluster, json!({"starts": kind, "uses_reset": true})).await;
    }
    wait_until("a worker survives a short job", async || {
        check_next_request(&cluster, json!({"starts": "short_job"})).await
    })
    .await;
}

#[tokio::test]
async fn worker_survives_a_short_job_for_a_task_on_another_thread() {
    let statement = "thread_loop, thread_jobs = asyncio.new_event_loop(), asyncio.Queue()
has_job = threading.Event()
async def consume_jobs():
    while True:
        job = await thread_jobs.get()
        has_job.set()
        await asyncio.sleep(0.5)
        job()
def submit_job(job):
    thread_loop.call_soon_threadsafe(thread_jobs.put_nowait, job)
    has_job.wait()
    has_job.clear()
consumer = thread_loop.create_task(consume_jobs())
thread_loop.run_until_complete(asyncio.sleep(0))
threading.Thread(target=thread_loop.run_forever, daemon=True).start()
STARTERS.update(job=lambda: submit_job(write_table), short_job=lambda: submit_job(is_done.set))";
    let options = FunctionOptions {
        statement,
        ..Default::default()
    };
    let cluster = start_cluster_with_options(options).await;
    check_next_request(&cluster, json!({"starts": "job"})).await;
    wait_until("a worker survives a short job", async || {
        check_next_request(&cluster, json!({"starts": "short_job"})).await
    })
    .await;
}

/// Until the job ends, the runtime cannot tell it from one that sends SQL.
#[tokio::test]
#[should_panic(expected = "the worker was terminated")]
async fn known_issue_worker_survives_no_long_job_without_sql() {
    let options = FunctionOptions {
        has_consumer: true,
        statement: "STARTERS['job'] = lambda: jobs.put(lambda: is_awake.wait() and is_done.set())",
        ..Default::default()
    };
    let cluster = start_cluster_with_options(options).await;
    let is_kept = check_next_request(&cluster, json!({"starts": "job"})).await;
    assert!(is_kept, "the worker was terminated");
}
