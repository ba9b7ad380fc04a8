// Preloaded into one node: adds the seconds in the file $CLOCK_OFFSET_FILE to its real-time clock.
// The file is mapped, so a jump is immediate and reading the clock needs no lock or system call.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static int (*read_real_clock)(clockid_t, struct timespec *);
static const volatile int64_t *offset_seconds;

__attribute__((constructor)) static void map_offset(void) {
    const char *path = getenv("CLOCK_OFFSET_FILE");
    int descriptor = path ? open(path, O_RDONLY | O_CLOEXEC) : -1;
    void *mapping = mmap(NULL, sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
    offset_seconds = mapping == MAP_FAILED ? NULL : mapping;
    close(descriptor);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    // An allocator can read the clock before the constructor has run.
    if (!read_real_clock) read_real_clock = dlsym(RTLD_NEXT, "clock_gettime");
    int result = read_real_clock(clock, time);
    if (offset_seconds && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE))
        time->tv_sec += *offset_seconds;
    return result;
}

int gettimeofday(struct timeval *restrict time, void *restrict zone) {
    struct timespec now;
    int result = clock_gettime(CLOCK_REALTIME, &now);
    TIMESPEC_TO_TIMEVAL(time, &now);
    return result;
}

time_t time(time_t *output) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    if (output) *output = now.tv_sec;
    return now.tv_sec;
}
