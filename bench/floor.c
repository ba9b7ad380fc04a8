// The kernel's share of a resume, without sandbox, lease, hooks, network or commit.
//
// Usage: floor IMAGE_PATH READ_COUNT ITERATION_COUNT CONCURRENCY
//
// One iteration creates a process in a new PID namespace. That process maps the image and 40 small
// parts of it, reads READ_COUNT random bytes and copies 100 pages. Each of CONCURRENCY processes
// runs ITERATION_COUNT iterations. Needs CAP_SYS_ADMIN, which a user namespace provides.
#define _GNU_SOURCE
#include <error.h>
#include <errno.h>
#include <fcntl.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { PAGE_BYTES = 4096, SMALL_MAPPING_COUNT = 40, COPIED_BYTES = 100 * PAGE_BYTES };

static int image_descriptor;
static long image_bytes, read_count;

static void require(int is_success, const char *operation) {
    if (!is_success) error(1, errno, "cannot %s", operation);
}

static long read_clock_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000 + now.tv_nsec;
}

static void *map_memory(long byte_count, int flags, long offset) {
    void *address = mmap(NULL, byte_count, PROT_READ | PROT_WRITE, flags, image_descriptor, offset);
    require(address != MAP_FAILED, "map memory");
    return address;
}

// `argument` points to shared memory: the start time on entry, and the duration on return.
static int imitate_worker(void *argument) {
    long *time_ns = argument;
    srand48(*time_ns);
    volatile char *model = map_memory(image_bytes, MAP_PRIVATE | MAP_NORESERVE, 0);
    // The gaps between the offsets keep the kernel from merging these mappings.
    for (long index = 0; index < SMALL_MAPPING_COUNT; index++)
        map_memory(8 * PAGE_BYTES, MAP_PRIVATE, 16 * PAGE_BYTES * index);
    for (long index = 0; index < read_count; index++) (void)model[(long)(drand48() * image_bytes)];
    void *copy = map_memory(COPIED_BYTES, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, 0);
    require(pread(image_descriptor, copy, COPIED_BYTES, 0) == COPIED_BYTES, "copy pages");
    *time_ns = read_clock_ns() - *time_ns;
    return 0;
}

static void reap_children(void) {
    for (int status; wait(&status) > 0;) require(status == 0, "finish an iteration");
}

static int order_durations(const void *first, const void *second) {
    const long *first_ns = first, *second_ns = second;
    return *first_ns < *second_ns ? -1 : *first_ns > *second_ns;
}

int main(int argument_count, char **arguments) {
    if (argument_count != 5)
        error(2, 0, "expected IMAGE_PATH READ_COUNT ITERATION_COUNT CONCURRENCY");
    image_descriptor = open(arguments[1], O_RDONLY);
    require(image_descriptor >= 0, "open IMAGE_PATH");
    image_bytes = lseek(image_descriptor, 0, SEEK_END);
    read_count = atol(arguments[2]);
    long concurrency = atol(arguments[4]), total_count = atol(arguments[3]) * concurrency;
    long *durations_ns = map_memory(total_count * sizeof(long), MAP_SHARED | MAP_ANONYMOUS, 0);

    long start_ns = read_clock_ns();
    for (long first_index = 0; first_index < concurrency; first_index++) {
        pid_t pid = fork();
        require(pid >= 0, "fork");
        if (pid > 0) continue;
        static _Alignas(16) char stack[16 * PAGE_BYTES];
        for (long index = first_index; index < total_count; index += concurrency) {
            durations_ns[index] = read_clock_ns();
            int flags = CLONE_NEWPID | SIGCHLD;
            pid = clone(imitate_worker, stack + sizeof stack, flags, durations_ns + index);
            require(pid > 0, "create a PID namespace");
            reap_children();
        }
        return 0;
    }
    reap_children();
    double rate = 1e9 * total_count / (read_clock_ns() - start_ns);
    qsort(durations_ns, total_count, sizeof(long), order_durations);
    printf("{\"p50_ms\": %f, \"resumes_per_s\": %f}\n", durations_ns[total_count / 2] / 1e6, rate);
}
