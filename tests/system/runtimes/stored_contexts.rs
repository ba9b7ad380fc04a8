//! Without `[sql]`, the work of a failed Python or Java handler stages nothing in the next request.

use serde_json::json;

use super::try_deploy_files;
use crate::harness::Cluster;
use crate::sql::invoke_until_answered;

/// A request with `starts` fails unless it has `commits`. Its work waits for the context of the worker's next request.
const PYTHON_SOURCE: &str = "import asyncio, concurrent.futures, queue, threading, clonesafe
loop, executor, jobs = asyncio.new_event_loop(), concurrent.futures.ThreadPoolExecutor(1), queue.Queue()
has_context, is_done, state = threading.Event(), threading.Event(), {}
def stage_entry():
    has_context.wait()
    clonesafe.Ledger().stage_entries(state['context'], ['late'])
    is_done.set()
async def stage_in_task():
    stage_entry()
threading.Thread(target=lambda: jobs.get()(), daemon=True).start()
STARTERS = {
    'thread': lambda: threading.Thread(target=stage_entry).start(),
    'timer': lambda: threading.Timer(0, stage_entry).start(),
    'future': lambda: executor.submit(stage_entry),
    'task': lambda: state.update(task=loop.create_task(stage_in_task())),
    'job': lambda: jobs.put(stage_entry),
    'nothing': lambda: executor.submit(is_done.set).result(),
}
def handler(event, context):
    if kind := event.get('starts'):
        state['kind'] = kind
        STARTERS[kind]()
        if 'commits' in event:
            return False
        raise ValueError
    if state:
        state['context'] = context
        has_context.set()
        loop.run_until_complete(asyncio.sleep(0))
        is_done.wait()
    return bool(state)";

const JAVA_SOURCE: &str = r#"import java.util.*;
import java.util.concurrent.*;
public class Main {
    final CompletableFuture<clonesafe.Context> nextContext = new CompletableFuture<>();
    final ExecutorService executor = Executors.newCachedThreadPool();
    Future<?> work;
    public boolean handleRequest(Map<String, String> event, clonesafe.Context context) throws Exception {
        if (event.containsKey("starts")) {
            Runnable job = () -> new clonesafe.Ledger().stageEntries(nextContext.join(), List.of("late"));
            work = event.get("starts").equals("future") ? executor.submit(job) : CompletableFuture.completedFuture(1);
            if (event.containsKey("commits")) return false;
            throw new IllegalStateException();
        }
        if (work != null) {
            nextContext.complete(context);
            work.get();
        }
        return work != null;
    }
}"#;

async fn start_cluster(settings: &str, file: (&str, &str)) -> Cluster {
    let cluster = Cluster::start_with_faults(&["extend_ready_grace_period"]).await;
    let settings =
        format!("{settings}\nhedge = false\nidle_timeout = '1h'\nclone_check.enabled = false");
    (try_deploy_files(&cluster, &settings, &[file]).await).assert_success();
    cluster
}

async fn check_late_work(settings: &str, file: (&str, &str), kinds: &[&str]) {
    let cluster = start_cluster(settings, file).await;
    for kind in [kinds, &["nothing"]].concat() {
        let failure = invoke_until_answered(&cluster, "inline", json!({"starts": kind})).await;
        assert!(failure.is_function_error(), "{kind}: {failure:?}");
        let next = invoke_until_answered(&cluster, "inline", json!({})).await;
        assert_eq!(cluster.count_ledger_entries().await, 0, "{kind}");
        let is_reused = next.parse_json();
        assert_eq!(is_reused, kind == "nothing", "{kind}");
    }
}

#[tokio::test]
async fn python_worker_serves_after_a_failure_only_without_late_work() {
    let kinds = ["thread", "timer", "future", "task", "job"];
    let settings = "runtime = 'python'\nhandler = 'app.handler'";
    check_late_work(settings, ("app.py", PYTHON_SOURCE), &kinds).await;
}

#[tokio::test]
async fn java_worker_serves_after_a_failure_only_without_late_work() {
    let settings = "runtime = 'java'\nhandler = 'Main'";
    check_late_work(settings, ("Main.java", JAVA_SOURCE), &["future"]).await;
}

async fn check_work_after_commit(settings: &str, file: (&str, &str)) {
    let cluster = start_cluster(settings, file).await;
    for payload in [json!({"starts": "future", "commits": ""}), json!({})] {
        let response = invoke_until_answered(&cluster, "inline", payload).await;
        assert!(response.is_acknowledged(), "{response:?}");
    }
    let entry_count = cluster.count_ledger_entries().await;
    assert_eq!(entry_count, 0, "the next request has committed the entry");
}

#[tokio::test]
#[should_panic(expected = "the next request has committed the entry")]
async fn known_issue_work_of_a_committed_python_handler_stages_nothing_later() {
    let settings = "runtime = 'python'\nhandler = 'app.handler'";
    check_work_after_commit(settings, ("app.py", PYTHON_SOURCE)).await;
}

#[tokio::test]
#[should_panic(expected = "the next request has committed the entry")]
async fn known_issue_work_of_a_committed_java_handler_stages_nothing_later() {
    let settings = "runtime = 'java'\nhandler = 'Main'";
    check_work_after_commit(settings, ("Main.java", JAVA_SOURCE)).await;
}
