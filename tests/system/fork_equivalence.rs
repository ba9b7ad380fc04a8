//! Whatever is distinct after `fork` is distinct after a resume, and the image's threads still work.

use std::collections::{BTreeSet, HashSet};
use std::fs;

use futures::future::join_all;
use futures::{StreamExt, stream};
use serde_json::Value;

use crate::harness::{Cluster, find_repository_path};

const CLONE_COUNT: usize = 16;
const CONTROL_CLONE_COUNT: usize = 3;
const DYNAMIC_BUILD: &str = "$CC -shared -fPIC -o plugin.so plugin.c && \
    $CC -O2 -pthread -DPLUGIN_PATH='\"./plugin.so\"' -o bootstrap main.c -ldl";
const STATIC_BUILD: &str = "$CC -O2 -pthread -static -o bootstrap main.c plugin.c";
const EXECUTOR_FIELDS: [&str; 2] = ["asyncio_executor", "uvloop_executor"];
/// The restore is a second protection of `uuid_utils`.
const KEEP_NATIVE_GENERATORS: &str = "keep_native_generators";
const PYTHON_SDK: &str = "handler = 'app.handler'";
const AWSLAMBDARIC: &str = "command = ['python3', '-m', 'awslambdaric', 'app.handler']";

/// Deploys the files of both test functions, for workers that serve one request.
async fn deploy_function(cluster: &Cluster, name: &str, settings: &str, options: &[&str]) {
    let directory = cluster.create_directory(name);
    for source in ["tests/functions/fork-c", "tests/functions/fork-python"] {
        for entry in fs::read_dir(find_repository_path(source))
            .unwrap()
            .flatten()
        {
            if entry.path().is_file() {
                fs::copy(entry.path(), directory.join(entry.file_name())).unwrap();
            }
        }
    }
    let manifest = format!("name = '{name}'\n{settings}\n[clone_check]\nenabled = false");
    fs::write(directory.join("function.toml"), manifest).unwrap();
    let options = [&["--max-invocations-per-worker=1"], options].concat();
    cluster.deploy_directory(directory, &options).await;
}

async fn deploy_c(cluster: &Cluster, name: &str, build: &str, held_lock: &str, handler_count: u32) {
    let settings = format!("build = ['sh', '-c', {build:?}]\ncommand = ['./bootstrap']");
    let lock_option = format!("--env=HELD_LOCK={held_lock}");
    let count_option = format!("--env=HANDLER_COUNT={handler_count}");
    deploy_function(cluster, name, &settings, &[&lock_option, &count_option]).await;
}

async fn deploy_c_with_lock(cluster: &Cluster, held_lock: &str) {
    deploy_c(
        cluster,
        held_lock,
        &format!("CC=cc; {DYNAMIC_BUILD}"),
        held_lock,
        0,
    )
    .await;
}

async fn deploy_python(cluster: &Cluster, name: &str, runtime: &str) {
    let build = "['cc', '-shared', '-fPIC', '-fopenmp', '-o', 'native.so', 'openmp.c', 'plugin.c']";
    let settings = format!("runtime = 'python'\nbuild = {build}\n{runtime}");
    deploy_function(cluster, name, &settings, &["--env=OPENBLAS_NUM_THREADS=2"]).await;
}

/// The responses of different workers of one function.
struct Clones(Vec<Value>);

impl Clones {
    async fn invoke_function(cluster: &Cluster, name: &str, clone_count: usize) -> Self {
        let invoke = async |index: usize| {
            let (client, request_id) = (cluster.get_client(), index.to_string());
            client
                .invoke_until_acknowledged(name, &request_id, "{}")
                .await
                .parse_json()
        };
        Self(
            stream::iter(0..clone_count)
                .map(invoke)
                .buffer_unordered(4)
                .collect()
                .await,
        )
    }

    fn list_repeating_fields(&self) -> BTreeSet<&str> {
        let is_repeating = |field: &&str| {
            let values: HashSet<_> = self.0.iter().map(|body| &body[field]).collect();
            *field != "checks" && values.len() < self.0.len()
        };
        self.0[0]
            .as_object()
            .unwrap()
            .keys()
            .map(String::as_str)
            .filter(is_repeating)
            .collect()
    }

    fn list_failed_checks(&self) -> BTreeSet<&str> {
        let checks = self
            .0
            .iter()
            .flat_map(|body| body["checks"].as_object().unwrap());
        checks
            .filter(|check| check.1 != 1)
            .map(|check| check.0.as_str())
            .collect()
    }

    fn list_pids(&self) -> impl Iterator<Item = u64> {
        self.0.iter().map(|body| body["pid"].as_u64().unwrap())
    }
}

async fn check_clones(cluster: &Cluster, name: &str, expected_repeats: &[&str]) -> Clones {
    let clone_count = if expected_repeats.is_empty() {
        CLONE_COUNT
    } else {
        CONTROL_CLONE_COUNT
    };
    let clones = Clones::invoke_function(cluster, name, clone_count).await;
    assert_eq!(clones.list_failed_checks(), [].into(), "{name}");
    assert_eq!(
        clones.list_repeating_fields(),
        expected_repeats.iter().copied().collect(),
        "{name}"
    );
    clones
}

/// Returns which of the function's fork-related fields repeat.
async fn list_lambda_runtime_repeats(cluster: &Cluster) -> Vec<&'static str> {
    let options = [
        "--name=rust",
        "--env=RESEED=1",
        "--max-invocations-per-worker=1",
    ];
    cluster
        .deploy_directory("tests/functions/aws-rust", &options)
        .await;
    let invoke = async |index: usize| {
        let (client, request_id) = (cluster.get_client(), index.to_string());
        let payload = r#"{"report_fork_state": true}"#;
        client
            .invoke_until_acknowledged("rust", &request_id, payload)
            .await
            .parse_json()
    };
    let clones = Clones(join_all((0..CONTROL_CLONE_COUNT).map(invoke)).await);
    let fields = ["fork_seed", "pid"].into_iter();
    fields
        .filter(|field| clones.list_repeating_fields().contains(field))
        .collect()
}

#[tokio::test]
async fn c_handlers_run_with_each_linkage_and_no_two_workers_share_a_pid() {
    let cluster = Cluster::create_builder()
        .set_host_count(1)
        .start_cluster()
        .await;
    // glibc moves its array of handlers to the heap when it has more than 48.
    let variants = [
        ("glibc", "cc", DYNAMIC_BUILD, 60),
        ("stripped", "cc -s", STATIC_BUILD, 1),
        ("stripped-heap", "cc -s", STATIC_BUILD, 60),
        ("musl", "musl-gcc", DYNAMIC_BUILD, 1),
        ("musl-static", "musl-gcc", STATIC_BUILD, 1),
    ];
    let mut pids = Vec::new();
    for (name, compiler, build, handler_count) in variants {
        let build = format!("CC='{compiler}'; {build}");
        deploy_c(&cluster, name, &build, "default", handler_count).await;
        pids.extend(check_clones(&cluster, name, &[]).await.list_pids());
    }
    assert_eq!(pids.iter().collect::<HashSet<_>>().len(), pids.len());
}

#[tokio::test]
async fn main_thread_keeps_its_id_if_it_owns_a_lock() {
    let (cluster, control) = tokio::join!(
        Cluster::create_builder().set_host_count(1).start_cluster(),
        Cluster::start_with_faults(&["ignore_held_locks"])
    );
    for kind in ["recursive", "errorcheck", "robust", "rwlock"] {
        tokio::join!(
            deploy_c_with_lock(&cluster, kind),
            deploy_c_with_lock(&control, kind)
        );
        check_clones(&cluster, kind, &["main_thread_id"]).await;
        let clones = Clones::invoke_function(&control, kind, 1).await;
        assert_eq!(clones.list_failed_checks(), ["lock"].into(), "{kind}");
    }
}

#[tokio::test]
async fn main_thread_keeps_its_id_if_it_owns_a_lock_of_musl() {
    let (cluster, control) = tokio::join!(
        Cluster::create_builder().set_host_count(1).start_cluster(),
        Cluster::start_with_faults(&["ignore_held_locks"])
    );
    let build = format!("CC=musl-gcc; {STATIC_BUILD}");
    for kind in ["recursive", "errorcheck"] {
        tokio::join!(
            deploy_c(&cluster, kind, &build, kind, 0),
            deploy_c(&control, kind, &build, kind, 0)
        );
        check_clones(&cluster, kind, &["main_thread_id"]).await;
        let clones = Clones::invoke_function(&control, kind, 1).await;
        assert_eq!(clones.list_failed_checks(), ["lock"].into(), "{kind}");
    }
}

#[tokio::test]
async fn handlers_run_under_the_python_sdk_and_the_aws_runtimes() {
    let cluster = Cluster::create_builder()
        .set_host_count(1)
        .start_cluster()
        .await;
    for (name, runtime) in [("sdk", PYTHON_SDK), ("aws", AWSLAMBDARIC)] {
        deploy_python(&cluster, name, runtime).await;
        check_clones(&cluster, name, &[]).await;
    }
    assert_eq!(list_lambda_runtime_repeats(&cluster).await, [""; 0]);
}

#[tokio::test]
async fn values_repeat_without_the_handlers_and_the_new_pid() {
    let cluster =
        Cluster::start_with_faults(&["skip_fork_handlers", "keep_pid", KEEP_NATIVE_GENERATORS])
            .await;
    deploy_c_with_lock(&cluster, "default").await;
    let common_fields = ["plugin", "pid", "main_thread_id"];
    let c_fields = [&common_fields[..], &["executable", "new_thread_id"]].concat();
    check_clones(&cluster, "default", &c_fields).await;
    deploy_python(&cluster, "aws", AWSLAMBDARIC).await;
    // A SnapStart hook still reseeds `random`.
    let mut python_fields = [&common_fields[..], &["uuid_utils", "own_handler"]].concat();
    python_fields.extend(EXECUTOR_FIELDS);
    check_clones(&cluster, "aws", &python_fields).await;
    assert_eq!(
        list_lambda_runtime_repeats(&cluster).await,
        ["fork_seed", "pid"]
    );
}

/// Only the new executors protect `uuid_utils` here, and the next test removes only those.
#[tokio::test]
async fn thread_local_generator_is_distinct_on_the_replaced_default_executors() {
    let cluster = Cluster::start_with_faults(&[KEEP_NATIVE_GENERATORS]).await;
    deploy_python(&cluster, "sdk", PYTHON_SDK).await;
    check_clones(&cluster, "sdk", &[]).await;
}

#[tokio::test]
async fn thread_local_generator_repeats_on_the_images_default_executors() {
    let cluster =
        Cluster::start_with_faults(&["keep_default_executors", KEEP_NATIVE_GENERATORS]).await;
    deploy_python(&cluster, "sdk", PYTHON_SDK).await;
    check_clones(&cluster, "sdk", &EXECUTOR_FIELDS).await;
}

#[tokio::test]
async fn pool_and_grpc_break_if_their_handlers_meet_the_images_threads() {
    let faults = ["resume_abandoned_threads", "run_all_fork_handlers"];
    let cluster = Cluster::start_with_faults(&faults).await;
    tokio::join!(
        deploy_c_with_lock(&cluster, "default"),
        deploy_python(&cluster, "sdk", PYTHON_SDK)
    );
    let invoke = |name| cluster.get_client().invoke_function(name, "request", "{}");
    // Each deadlocks, raises an error or counts too many threads.
    for response in join_all(["default", "sdk"].map(invoke)).await {
        assert!(
            !response.is_acknowledged() || response.parse_json()["checks"]["reset_pool"] == 0,
            "{response:?}"
        );
    }
}

/// Returns the number of threads that jemalloc knows in a worker with five.
async fn count_jemalloc_threads(faults: &[&str]) -> Value {
    const SOURCE: &str = "import ctypes, threading
libc, barrier = ctypes.CDLL(None), threading.Barrier(5)
def allocate_and_wait():
    libc.malloc(1)
    barrier.wait()
    threading.Event().wait()
for _ in range(4):
    threading.Thread(target=allocate_and_wait, daemon=True).start()
barrier.wait()
def handler(event, context):
    count, size = ctypes.c_uint(), ctypes.c_size_t(4)
    libc.mallctl(b'epoch', None, None, ctypes.byref(ctypes.c_uint64(1)), ctypes.c_size_t(8))
    libc.mallctl(b'stats.arenas.4096.nthreads', ctypes.byref(count), ctypes.byref(size), None, None)
    return count.value";
    let cluster = Cluster::start_with_faults(faults).await;
    let settings = "env.LD_PRELOAD = '/var/task/allocator.so'\nclone_check.enabled = false";
    let directory = cluster.write_python_function("jemalloc", SOURCE, settings);
    let library_path = "/usr/lib/x86_64-linux-gnu/libjemalloc.so.2";
    fs::copy(library_path, directory.join("allocator.so")).unwrap();
    cluster.deploy_directory(directory, &[]).await;
    Clones::invoke_function(&cluster, "jemalloc", 1)
        .await
        .0
        .remove(0)
}

#[tokio::test]
async fn jemalloc_keeps_the_threads_of_the_image() {
    let counts = tokio::join!(
        count_jemalloc_threads(&[]),
        count_jemalloc_threads(&["run_all_fork_handlers"])
    );
    assert_eq!(counts, (5.into(), 1.into()));
}

/// Returns whether a thread waits forever for a lock that the prepare handler takes before it runs
/// `statement`, and that the child handler replaces.
pub async fn is_thread_left_waiting(statement: &str) -> bool {
    let source = format!(
        "import os, threading, time
lock, is_locked = threading.Lock(), False
def prepare_fork():
    global is_locked
    lock.acquire()
    is_locked, start_time = True, time.thread_time()
    {statement}
def replace_lock():
    global lock
    lock = threading.Lock()
def take_lock():
    while not is_locked:
        time.sleep(0.15)
    lock.acquire()
os.register_at_fork(before=prepare_fork, after_in_child=replace_lock)
thread = threading.Thread(target=take_lock, daemon=True)
thread.start()
def handler(event, context):
    thread.join(20)
    return thread.is_alive()"
    );
    let cluster = Cluster::start_default().await;
    let settings = "handler_timeout = '25s'\nclone_check.enabled = false";
    let directory = cluster.write_python_function("lock", &source, settings);
    cluster.deploy_directory(directory, &[]).await;
    Clones::invoke_function(&cluster, "lock", 1).await.0 != [false]
}

/// The prepare handler computes for long enough that a running thread would reach its lock.
#[tokio::test]
async fn thread_does_not_wait_for_a_lock_that_a_child_handler_replaces() {
    let statement = "while time.thread_time() < start_time + 0.2: pass";
    let is_waiting = is_thread_left_waiting(statement).await;
    assert!(!is_waiting, "the thread still waits");
}

#[tokio::test]
async fn prepare_handler_can_poll_for_another_thread() {
    let is_waiting =
        is_thread_left_waiting("lock.release()\n    while thread.is_alive(): time.sleep(0.01)");
    assert!(!is_waiting.await, "the thread has not run");
}
