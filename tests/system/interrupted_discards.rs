//! A signal does not make `MADV_DONTNEED` fail, however the program is linked.

use std::fs;

use crate::harness::Cluster;

/// Answers with the number of discards that failed while a timer sent 5,000 signals a second.
const SOURCE: &str = r#"
#include <arpa/inet.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

static void ignore_signal(int number) {}

int main(void) {
    struct sockaddr_in address = {AF_INET, htons(9001), {htonl(INADDR_LOOPBACK)}};
    char head[4096] = "", id[128];
    size_t length = 1 << 20;
    char *memory = mmap(0, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memset(memory, 1, length);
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
const LIBRARY_CALL: &str = "madvise(memory, length, MADV_DONTNEED)";
const GENERIC_CALL: &str = "syscall(SYS_madvise, memory, length, MADV_DONTNEED)";
const PROGRAMS: [(&str, &str, &str); 6] = [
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

async fn is_discard_interrupted(
    cluster: &Cluster,
    (name, compiler, call): (&str, &str, &str),
    call_count: u32,
) -> bool {
    let directory = cluster.create_directory(name);
    let manifest = format!(
        "name = '{name}'\nbuild = ['sh', '-c', '{compiler} -o bootstrap main.c']\n\
         command = ['./bootstrap']\nhedge = false\nhandler_timeout = '60s'\n\
         max_invocations_per_worker = 1\nclone_check.enabled = false"
    );
    let source = format!("#define DISCARD {call}\n#define CALL_COUNT {call_count}{SOURCE}");
    fs::write(directory.join("function.toml"), manifest).unwrap();
    fs::write(directory.join("main.c"), source).unwrap();
    cluster.deploy_directory(directory, &[]).await;
    let response = (cluster.get_client()).invoke_until_acknowledged(name, "request", "{}");
    response.await.parse_json() != 0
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
async fn discard_fails_with_each_linkage_without_the_trampolines() {
    let cluster = Cluster::start_with_faults(&["keep_madvise"]).await;
    for program in PROGRAMS {
        let is_interrupted = is_discard_interrupted(&cluster, program, CONTROL_CALL_COUNT).await;
        assert!(is_interrupted, "no discard failed in {program:?}");
    }
}

#[tokio::test]
#[should_panic(expected = "a signal made MADV_DONTNEED fail")]
async fn known_issue_signal_interrupts_a_discard_in_assembly_with_a_computed_call_number() {
    const CALL: &str = r#"({ volatile long number = SYS_madvise; long result = number; \
        asm volatile("syscall" : "+a"(result) : "D"(memory), "S"(length), "d"(MADV_DONTNEED) \
                     : "rcx", "r11", "memory"); result; })"#;
    let cluster = Cluster::start_default().await;
    let program = ("assembly", "cc", CALL);
    let is_interrupted = is_discard_interrupted(&cluster, program, CONTROL_CALL_COUNT).await;
    assert!(!is_interrupted, "a signal made MADV_DONTNEED fail");
}
