//! `deploy` does not refuse a function for what one initialization or one clone check shows by chance.

use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;

use crate::harness::{Cluster, CommandOutput};
use crate::hidden_generators::{SHAPE_REFUSAL, try_deploy_rust};
use crate::native_generators::SETTINGS;

/// Returns the manifest's lines for `counter.test:80`, which sends each connection its index.
async fn start_counter() -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let port = listener.local_addr().unwrap().port();
    tokio::spawn(async move {
        for index in 0u32.. {
            let (mut stream, _) = listener.accept().await.unwrap();
            stream
                .write_all(index.to_string().as_bytes())
                .await
                .unwrap();
        }
    });
    format!(
        "[[outbound]]\ndestination = 'counter.test:80'\nconnect_to = 'localhost:{port}'\nallow_probes = true"
    )
}

/// Requires `deploy` to succeed, and to fail with `refusal` if the first sign of it decides.
async fn assert_acceptance(
    deploy: impl AsyncFn(&Cluster, String) -> CommandOutput,
    refusal: &str,
) -> Cluster {
    let builder = Cluster::create_builder().set_host_count(1);
    let mut cluster = builder
        .inject_faults(&["refuse_coincidences"])
        .start_cluster()
        .await;
    deploy(&cluster, start_counter().await)
        .await
        .assert_failure(refusal);
    cluster.set_faults(&[]);
    cluster.restart_nodes().await;
    deploy(&cluster, start_counter().await)
        .await
        .assert_success();
    cluster
}

#[tokio::test]
async fn initialization_without_the_shape_of_a_generator_is_published() {
    let deploy = async |cluster: &Cluster, counter| {
        try_deploy_rust(
            cluster,
            "true",
            &format!("env.EXTRA_STATE = 'early_table'\n{counter}"),
        )
        .await
    };
    let cluster = assert_acceptance(deploy, SHAPE_REFUSAL).await;
    let rows = cluster.collect_clone_values("rust", "{}", 4).await;
    assert!(
        !rows.contains_key("early_table/first"),
        "the image has the shape"
    );
    assert_eq!(rows["used_0_9/first"].len(), 4);
    assert_eq!(rows["constant_used/first"].len(), 1);
}

#[tokio::test]
async fn initialization_without_the_shape_of_a_calibrated_clock_is_published() {
    const LIBRARY_SOURCE: &str = "#include <time.h>
#include <unistd.h>
struct { unsigned long long ticks; double ticks_per_second; } values;
static double read_seconds(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}
/* Repeats a sample during which the thread was preempted. */
static double sample_counter(void) {
    for (;;) {
        double seconds = read_seconds();
        values.ticks = __builtin_ia32_rdtsc();
        if (read_seconds() - seconds < 1e-4) return seconds;
    }
}
void store_values(void) {
    double start_seconds = sample_counter(), start_ticks = values.ticks;
    usleep(100000);
    double seconds = sample_counter() - start_seconds;
    values.ticks_per_second = (values.ticks - start_ticks) / seconds;
}";
    const SOURCE: &str = "import ctypes, socket
index = int(socket.create_connection(('counter.test', 80)).recv(16))
if index < 3:
    ctypes.CDLL('./values.so').store_values()
def handler(event, context): return index";
    let deploy = async |cluster: &Cluster, counter| {
        let build = "build = ['cc', '-shared', '-fPIC', '-o', 'values.so', 'values.c']";
        let directory = cluster.write_python_function(
            "clock",
            SOURCE,
            &format!("{build}\n{SETTINGS}\n{counter}"),
        );
        std::fs::write(directory.join("values.c"), LIBRARY_SOURCE).unwrap();
        cluster.try_deploy(directory, &[]).await
    };
    let cluster = assert_acceptance(deploy, "values.so has calibrated a clock").await;
    let response = (cluster.get_client()).invoke_until_acknowledged("clock", "request", "{}");
    assert_eq!(response.await.parse_json(), 3);
}

/// Each clone connects once. In the first check alone, 15 of each image's 16 clones share a value.
#[tokio::test]
async fn finding_of_the_permutation_test_must_recur() {
    const SOURCE: &str = "import functools, os, socket
image_value = os.urandom(16).hex()
'counter.test'.encode('idna')
@functools.cache
def get_clone_index(): return int(socket.create_connection(('counter.test', 80)).recv(16))
def handler(event, context): return image_value if get_clone_index() < 30 else os.urandom(16).hex()";
    let deploy = async |cluster: &Cluster, source: &str, counter: String| {
        let settings = format!("probes = [{{payload = '{{}}'}}]\n{counter}");
        cluster
            .try_deploy(
                cluster.write_python_function("shared", source, &settings),
                &[],
            )
            .await
    };
    let refusal = "response body repeats";
    let cluster = assert_acceptance(
        async |cluster, counter| deploy(cluster, SOURCE, counter).await,
        refusal,
    )
    .await;
    let recurring_source = SOURCE.replace("() < 30", "() % 40 < 30");
    deploy(&cluster, &recurring_source, start_counter().await)
        .await
        .assert_failure(refusal);
}

/// The first clone stalls in its hook, the fourth in its first probe, and the seventh after it has
/// connected to a destination that is closed to probes.
#[tokio::test]
async fn clone_that_times_out_once_is_replaced() {
    const SOURCE: &str = "import socket, time
from clonesafe import register_after_restore
'counter.test'.encode('idna')
@register_after_restore
def read_clone_index():
    global index
    index = int(socket.create_connection(('counter.test', 80)).recv(16))
    if index == 0: time.sleep(60)
def handler(event, context):
    if index == 3: time.sleep(60)
    if index == 6: socket.create_connection(('closed.test', 80)).recv(1)";
    let deploy = async |cluster: &Cluster, counter| {
        let closed = "[[outbound]]\ndestination = 'closed.test:80'";
        let settings = format!("probes = [{{payload = '{{}}'}}]\n{counter}\n{closed}");
        let directory = cluster.write_python_function("stalled", SOURCE, &settings);
        cluster.try_deploy(directory, &[]).await
    };
    assert_acceptance(deploy, "did not finish within hook_timeout").await;
}
