//! A signal does not make `MADV_DONTNEED` fail, whatever code makes the call.

use std::fs;

use crate::harness::{Binary, Cluster, wait_until};

/// The name, the compiler and the expression that discards.
type Program = (&'static str, &'static str, &'static str);

/// Answers with the number of discards that failed while a timer sent 5,000 signals a second.
const SOURCE: &str = r#"
#include <arpa/inet.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

static void ignore_signal(int number) {}

/* No search of the code finds this call's number. */
static long discard_in_assembly(char *memory, size_t length) {
    volatile long number = SYS_madvise;
    long result = number;
    asm volatile("syscall" : "+a"(result) : "D"(memory), "S"(length), "d"(MADV_DONTNEED)
                 : "rcx", "r11", "memory");
    return result;
}

static void block_sigsys(void) {
    sigset_t signals;
    sigemptyset(&signals), sigaddset(&signals, SIGSYS), sigprocmask(SIG_BLOCK, &signals, 0);
}

static int run_child(void) {
    int status;
    if (fork() == 0) _exit(execl("./bootstrap", "bootstrap", "child", NULL));
    while (wait(&status) < 0) {}
    return status;
}

int main(int argument_count, char **arguments) {
    static _Alignas(4096) char page[4096];
    page[0] = 1;
    if (argument_count > 1) return madvise(page, sizeof page, MADV_DONTNEED) || page[0];
    struct sockaddr_in address = {AF_INET, htons(9001), {htonl(INADDR_LOOPBACK)}};
    char head[4096] = "", id[128];
    size_t length = 1 << 20;
    char *memory = mmap(0, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memset(memory, 1, length);
    signal(SIGSYS, ignore_signal);
    int fd = socket(AF_INET, SOCK_STREAM, 0), failure_count = 0;
    connect(fd, (struct sockaddr *)&address, sizeof address);
    dprintf(fd, "GET /2018-06-01/runtime/invocation/next HTTP/1.1\r\n\r\n");
    read(fd, head, sizeof head - 1);
    sscanf(strstr(head, "Aws-Request-Id: "), "Aws-Request-Id: %127s", id);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore_signal}, 0);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 200}, {0, 200}}, 0);
    for (int index = 0; index < CALL_COUNT && !failure_count; index++)
        failure_count = DISCARD != 0 || memory[0] != 0;
    setitimer(ITIMER_REAL, &(struct itimerval){0}, 0);
    dprintf(fd, "POST /2018-06-01/runtime/invocation/%s/response HTTP/1.1\r\n"
                "Content-Length: 1\r\n\r\n%d", id, failure_count);
    pause();
}
"#;
/// With `SIGSYS` blocked, only a trampoline can complete these two.
const LIBRARY_CALL: &str = "block_sigsys(), madvise(memory, length, MADV_DONTNEED)";
const GENERIC_CALL: &str = "block_sigsys(), syscall(SYS_madvise, memory, length, MADV_DONTNEED)";
const ASSEMBLY_PROGRAM: Program = ("assembly", "cc", "discard_in_assembly(memory, length)");
const PROGRAMS: [Program; 8] = [
    ASSEMBLY_PROGRAM,
    (
        "sigsys-handler",
        "cc",
        "signal(SIGSYS, ignore_signal), discard_in_assembly(memory, length)",
    ),
    ("musl", "musl-gcc", LIBRARY_CALL),
    ("musl-stripped", "musl-gcc -static -s", LIBRARY_CALL),
    ("glibc-stripped", "cc -static -s", LIBRARY_CALL),
    ("glibc-generic", "cc", GENERIC_CALL),
    ("musl-generic", "musl-gcc", GENERIC_CALL),
    ("musl-generic-stripped", "musl-gcc -static -s", GENERIC_CALL),
];
const CALL_COUNT: u32 = 2000;
/// A program ends at its first failure.
const CONTROL_CALL_COUNT: u32 = 1_000_000;

async fn deploy_program(cluster: &Cluster, (name, compiler, call): Program, call_count: u32) {
    let directory = cluster.create_directory(name);
    let manifest = format!(
        "name = '{name}'\nbuild = ['sh', '-c', '{compiler} -o bootstrap main.c']\n\
         command = ['./bootstrap']\nhedge = false\nhandler_timeout = '60s'\n\
         max_invocations_per_worker = 1\nclone_check.enabled = false"
    );
    let source = format!("#define DISCARD ({call})\n#define CALL_COUNT {call_count}{SOURCE}");
    fs::write(directory.join("function.toml"), manifest).unwrap();
    fs::write(directory.join("main.c"), source).unwrap();
    cluster.deploy_directory(directory, &[]).await;
}

async fn has_failed_discard(cluster: &Cluster, name: &str, request_id: &str) -> bool {
    let response = (cluster.get_client()).invoke_until_acknowledged(name, request_id, "{}");
    response.await.parse_json() != 0
}

async fn is_discard_interrupted(cluster: &Cluster, program: Program, call_count: u32) -> bool {
    deploy_program(cluster, program, call_count).await;
    has_failed_discard(cluster, program.0, "request").await
}

#[tokio::test]
async fn discard_is_repeated_with_each_linkage() {
    let cluster = Cluster::start_default().await;
    for program in PROGRAMS {
        let is_interrupted = is_discard_interrupted(&cluster, program, CALL_COUNT).await;
        assert!(!is_interrupted, "a discard failed in {program:?}");
    }
}

#[tokio::test]
async fn discard_fails_with_each_linkage_without_the_trampolines_and_the_trap() {
    let cluster = Cluster::start_with_faults(&["keep_madvise"]).await;
    for program in PROGRAMS {
        let is_interrupted = is_discard_interrupted(&cluster, program, CONTROL_CALL_COUNT).await;
        assert!(is_interrupted, "no discard failed in {program:?}");
    }
}

#[tokio::test]
async fn discard_in_assembly_completes_in_an_image_of_the_last_release() {
    let builder = Cluster::create_builder().set_binary(Binary::Released);
    let mut cluster = builder.set_host_count(1).start_cluster().await;
    let control = ("control", ASSEMBLY_PROGRAM.1, ASSEMBLY_PROGRAM.2);
    assert!(is_discard_interrupted(&cluster, control, CONTROL_CALL_COUNT).await);
    let programs = [ASSEMBLY_PROGRAM, ("glibc", "cc", LIBRARY_CALL)];
    for program in programs {
        deploy_program(&cluster, program, CALL_COUNT).await;
    }
    cluster.restart_with_binary(Binary::Current).await;
    for (name, ..) in programs {
        let has_failed = has_failed_discard(&cluster, name, "request").await;
        assert!(!has_failed, "a discard failed in {name}");
    }
}

#[tokio::test]
async fn discard_in_assembly_kills_a_process_that_blocks_sigsys() {
    let cluster = Cluster::start_default().await;
    let call = "block_sigsys(), discard_in_assembly(memory, length)";
    deploy_program(&cluster, ("blocked", "cc", call), CALL_COUNT).await;
    let response = cluster
        .get_client()
        .invoke_function("blocked", "request", "{}")
        .await;
    assert!(matches!(response.status, 503 | 504), "{}", response.body);
    wait_until("the log names the signal", async || {
        (cluster.run_client(&["logs", "blocked"]).await.stdout).contains("signal 31")
    })
    .await;
}

/// An executed program has no `SIGSYS` handler. The image's 500 areas of 2 GiB cover most addresses
/// at which Linux would place that program's mappings by default.
#[tokio::test]
async fn threads_and_executed_programs_discard_without_a_trap() {
    const SOURCE: &str = "import mmap, subprocess, sys, threading
MAP_NORESERVE = 0x4000
areas = [mmap.mmap(-1, 2 << 30, flags=mmap.MAP_PRIVATE | MAP_NORESERVE) for _ in range(500)]
for area in areas:
    area[0] = 1
def fill_stack(depth): return depth and sum(map(fill_stack, [depth - 1]))
exit_event = threading.Event()
thread = threading.Thread(target=lambda: (fill_stack(400), exit_event.wait()))
thread.start()
CHILD = 'import mmap; mmap.mmap(-1, 4096, flags=mmap.MAP_PRIVATE).madvise(mmap.MADV_DONTNEED)'
def handler(event, context):
    exit_event.set()
    thread.join()
    return sum(subprocess.call([sys.executable, '-S', '-c', CHILD]) for _ in range(20))";
    let cluster = Cluster::start_default().await;
    let settings = "hedge = false\nhandler_timeout = '60s'\nclone_check.enabled = false";
    let directory = cluster.write_python_function("children", SOURCE, settings);
    cluster.deploy_directory(directory, &[]).await;
    assert!(!has_failed_discard(&cluster, "children", "request").await);
}

/// Programs that are not position-independent have their static data at the same addresses.
#[tokio::test]
async fn executed_program_discards_at_an_address_of_the_image() {
    const CALL: &str = "run_child() || madvise(memory, length, MADV_DONTNEED)";
    let cluster = Cluster::start_default().await;
    assert!(!is_discard_interrupted(&cluster, ("child", "cc -no-pie", CALL), 5).await);
}
