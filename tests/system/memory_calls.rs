//! Memory from the image behaves as on Linux, and stays shared until a worker writes to it.

use std::fs;
use std::path::{Path, PathBuf};

use futures::future::join_all;
use serde_json::{Value, json};
use tokio::process::Command;

use crate::harness::{Cluster, find_repository_path};

const SINGLE_USE: &str = "--max-invocations-per-worker=1";
const NO_CLONE_CHECK: &str = "[clone_check]\nenabled = false";

async fn invoke_function(cluster: &Cluster, name: &str, event: &Value) -> Value {
    let (client, request_id) = (cluster.get_client(), fastrand::u64(..).to_string());
    let event = event.to_string();
    let response = client
        .invoke_until_acknowledged(name, &request_id, &event)
        .await;
    assert!(!response.is_function_error(), "{}", response.parse_json());
    response.parse_json()
}

async fn deploy_memory_calls(cluster: &Cluster) -> PathBuf {
    let source = fs::read_to_string(find_repository_path("tests/functions/memory-calls/app.py"));
    let settings =
        format!("hedge = false\nhandler_timeout = '25s'\nmemory_mib = 512\n{NO_CLONE_CHECK}");
    let directory = cluster.write_python_function("calls", &source.unwrap(), &settings);
    let mut contents = vec![0; 3 << 20];
    fastrand::Rng::with_seed(1).fill(&mut contents);
    fs::write(directory.join("mapped.bin"), contents).unwrap();
    cluster.deploy_directory(&directory, &[SINGLE_USE]).await;
    directory
}

/// Returns the first result that differs between a worker and a plain process.
async fn find_difference(cluster: &Cluster, directory: &Path, event: Value) -> Option<String> {
    let mut command = Command::new("python3");
    command.args(["-B", "app.py", &event.to_string()]);
    let output = command.current_dir(directory).output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    let expected_results: Vec<String> = serde_json::from_slice(&output.stdout).unwrap();
    let response = invoke_function(cluster, "calls", &event).await;
    let results: Vec<String> = serde_json::from_value(response).unwrap();
    assert_eq!(results.len(), expected_results.len());
    (results.iter().zip(&expected_results))
        .find(|(result, expected)| result != expected)
        .map(|(result, expected)| format!("{event}: got {result}, expected {expected}"))
}

async fn compare_with_linux(cluster: &Cluster, seed_pairs: [[u32; 2]; 2]) {
    let directory = deploy_memory_calls(cluster).await;
    for seeds in seed_pairs {
        let runs = seeds.map(|seed| find_difference(cluster, &directory, json!({"seed": seed})));
        assert_eq!(join_all(runs).await, [None, None]);
        cluster.wait_until_no_worker_is_left().await;
    }
}

#[tokio::test]
async fn calls_have_the_same_results_as_on_linux() {
    let builder = Cluster::create_builder().set_host_count(1);
    compare_with_linux(&builder.start_cluster().await, [[1, 2], [3, 4]]).await;
}

#[tokio::test]
async fn rootless_calls_have_the_same_results_as_on_linux() {
    let builder = Cluster::create_builder()
        .set_host_count(1)
        .drop_privileges();
    compare_with_linux(&builder.start_cluster().await, [[5, 6], [7, 8]]).await;
}

#[tokio::test]
async fn calls_expose_the_image_without_emulation() {
    let cluster = Cluster::start_with_faults(&["skip_memory_call_emulation"]).await;
    let directory = deploy_memory_calls(&cluster).await;
    for operation in ["discard_pages", "free_pages", "shrink_and_grow"] {
        let event = json!({"seed": 1, "operation": operation, "block_count": 1});
        let difference = find_difference(&cluster, &directory, event).await;
        assert!(difference.is_some(), "{operation}");
    }
}

/// Returns the growth of the host's peak memory, in MiB, from a call on areas with 256 MiB of paths.
async fn measure_host_memory_growth(fault_names: &[&str]) -> u64 {
    const SOURCE: &str = "import ctypes, mmap, os
libc = ctypes.CDLL(None)
ADDRESS, IMAGE_BYTES, AREA_COUNT, FLAGS = 1 << 45, 1 << 20, 16384, mmap.MAP_PRIVATE | 0x10
def map_memory(*arguments):
    assert libc.mmap(*map(ctypes.c_long, arguments)) != -1
map_memory(ADDRESS, IMAGE_BYTES, 3, FLAGS | mmap.MAP_ANONYMOUS, -1, 0)
ctypes.memset(ADDRESS, 1, IMAGE_BYTES)
def handler(event, context):
    os.chdir('/tmp')
    for _ in range(64):
        os.mkdir('d' * 255)
        os.chdir('d' * 255)
    fd = os.open('file', os.O_RDONLY | os.O_CREAT)
    for index in range(AREA_COUNT):
        map_memory(ADDRESS + IMAGE_BYTES + 4096 * index, 4096, 1, FLAGS, fd, 0)
    length = IMAGE_BYTES + 4096 * AREA_COUNT
    return libc.mremap(*map(ctypes.c_long, (ADDRESS, length, length + 4096, 0)))";
    let builder = Cluster::create_builder().set_host_count(1);
    let cluster = builder.inject_faults(fault_names).start_cluster().await;
    // The control takes about 10 s of CPU time.
    let timeout_seconds = if fault_names.is_empty() { 25 } else { 80 };
    let settings =
        format!("hedge = false\nhandler_timeout = '{timeout_seconds}s'\n{NO_CLONE_CHECK}");
    let directory = cluster.write_python_function("areas", SOURCE, &settings);
    cluster.deploy_directory(directory, &[SINGLE_USE]).await;
    let status_path = format!("/proc/{}/status", cluster.list_nodes("host")[0].pid);
    let read_peak_kib = || -> u64 {
        let status = fs::read_to_string(&status_path).unwrap();
        let mut words = status.split_once("VmHWM:").unwrap().1.split_whitespace();
        words.next().unwrap().parse().unwrap()
    };
    let initial_kib = read_peak_kib();
    invoke_function(&cluster, "areas", &json!({})).await;
    read_peak_kib().saturating_sub(initial_kib) / 1024
}

#[tokio::test]
async fn large_memory_map_takes_bounded_host_memory() {
    let (growth_mib, control_mib) = tokio::join!(
        measure_host_memory_growth(&[]),
        measure_host_memory_growth(&["skip_memory_map_limit"])
    );
    println!("{growth_mib} MiB, and {control_mib} MiB without the limit");
    assert!(growth_mib < 64 && control_mib > 128);
}

/// Returns whether a discard failed while a timer sent 5,000 signals a second.
async fn is_discard_interrupted(faults: &[&str]) -> bool {
    const SOURCE: &str = "import mmap, signal
memory = mmap.mmap(-1, 1 << 20, flags=mmap.MAP_PRIVATE)
memory.write(b'x' * len(memory))
def handler(event, context):
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
    try:
        for _ in range(event):
            memory.madvise(mmap.MADV_DONTNEED)
        return any(memory[::4096])
    except InterruptedError:
        return True
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)";
    let cluster = Cluster::start_with_faults(faults).await;
    let settings = format!("hedge = false\nhandler_timeout = '60s'\n{NO_CLONE_CHECK}");
    let directory = cluster.write_python_function("signals", SOURCE, &settings);
    cluster.deploy_directory(directory, &[]).await;
    // The control ends at its first failure.
    let call_count = if faults.is_empty() { 2000 } else { 1_000_000 };
    invoke_function(&cluster, "signals", &json!(call_count)).await == true
}

#[tokio::test]
async fn signal_does_not_interrupt_a_discard() {
    let outcomes = tokio::join!(
        is_discard_interrupted(&[]),
        is_discard_interrupted(&["keep_madvise"])
    );
    assert_eq!(outcomes, (false, true));
}

/// Replacing the pages of each free chunk would take two more mappings and a stop of the thread.
#[tokio::test]
async fn malloc_trim_leaves_the_mappings_of_the_image_whole() {
    const SOURCE: &str = "import ctypes
rows = [b'r' * 12000 for _ in range(1000)]
del rows[::2]
def handler(event, context):
    ctypes.CDLL(None).malloc_trim(0)
    return all(row == b'r' * 12000 for row in rows)";
    let cluster = Cluster::create_builder()
        .set_host_count(1)
        .start_cluster()
        .await;
    let settings = format!("hedge = false\nhandler_timeout = '60s'\n{NO_CLONE_CHECK}");
    let directory = cluster.write_python_function("trim", SOURCE, &settings);
    cluster.deploy_directory(directory, &[]).await;
    assert_eq!(invoke_function(&cluster, "trim", &json!({})).await, true);
    let maps = fs::read_to_string(format!("/proc/{}/maps", cluster.list_workers()[0].pid));
    let area_count = maps.unwrap().lines().count();
    assert!(
        area_count < 500,
        "the 500 free chunks left {area_count} areas"
    );
}
