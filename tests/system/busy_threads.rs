//! A checkpoint succeeds although the process's threads are never all blocked at once.

use std::fs;

use crate::harness::Cluster;

/// One thread spins while the other sleeps. It sleeps too only if the other has not returned after
/// 500 ms of the spinning thread's CPU time, which happens if the checkpoint keeps that one stopped.
const C_SOURCE: &str = "
#include <pthread.h>
#include <stdatomic.h>
#include <time.h>
#include <unistd.h>

static atomic_long sleeper_index;
atomic_int sleep_counts[2];

static long get_thread_time_ms(void) {
    struct timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}

static void *run_thread(void *argument) {
    for (long index = (long)argument;; sleep_counts[index]++) {
        long start_ms = get_thread_time_ms();
        while (sleeper_index != index && get_thread_time_ms() - start_ms < 500) {}
        if (sleeper_index == index) {
            usleep(20000);
            sleeper_index = 1 - index;
        } else {
            usleep(500000);
        }
    }
}

void start_threads(void) {
    pthread_t thread;
    for (long index = 0; index < 2; index++) pthread_create(&thread, 0, run_thread, (void *)index);
}
";

const PYTHON_SOURCE: &str = "
import ctypes, time
library = ctypes.CDLL('./threads.so')
library.start_threads()
sleep_counts = (ctypes.c_int * 2).in_dll(library, 'sleep_counts')

def handler(event, context):
    initial_counts = list(sleep_counts)
    while any(count == initial for count, initial in zip(sleep_counts, initial_counts)):
        time.sleep(0.01)
    return 'both threads run'
";

#[tokio::test]
async fn threads_that_never_sleep_together_are_checkpointed_and_continue() {
    let cluster = Cluster::start_default().await;
    let settings = "build = ['cc', '-shared', '-fPIC', '-o', 'threads.so', 'threads.c']\n\
                    max_invocations_per_worker = 1\nclone_check.enabled = false";
    let directory = cluster.write_python_function("busy", PYTHON_SOURCE, settings);
    fs::write(directory.join("threads.c"), C_SOURCE).unwrap();
    cluster.deploy_directory(&directory, &[]).await;

    let client = cluster.get_client();
    let response = client.invoke_until_acknowledged("busy", "1", "{}").await;
    assert_eq!(
        response.parse_json(),
        "both threads run",
        "the handler failed"
    );
}
