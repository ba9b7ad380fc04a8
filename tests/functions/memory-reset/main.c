// A Runtime API client that changes its address space at random when it gets SIGUSR1.
//
// It has no C library and runs on a stack in shared memory, of which each worker gets a new copy.
// Until that signal it therefore changes no private page, and it survives any contents of them.
#define _GNU_SOURCE
#include <fcntl.h>
#include <netinet/in.h>
#include <sched.h>
#include <signal.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#define PAGE 4096L
#define MIB (1L << 20)
#define READ_WRITE (PROT_READ | PROT_WRITE)
#define PRIVATE (MAP_PRIVATE | MAP_FIXED | MAP_NORESERVE)
#define ANONYMOUS (PRIVATE | MAP_ANONYMOUS)
#define STACK 0x10000000L
#define SEED (*(volatile unsigned long *)STACK)
#define INITIAL_BREAK (*(volatile long *)(STACK + 8))
#define LAUNCHER 0x4a0000000000L
#define COUNT(array) (long)(sizeof(array) / sizeof *(array))
#define CALL(...) make_call((long[7]){__VA_ARGS__})

enum { POPULATE_READ = 22, POPULATE_WRITE = 23, DONTNEED_LOCKED = 24, HAS_RESTORER = 0x04000000 };
enum { WORKING_SET, HUGE_PAGES, READ_ONLY, INACCESSIBLE, ZEROS, FILE_PAGES, WIPED, UNMAPPED, RESERVATION };
enum { WRITES, MAPPINGS, ADVICE, MEMORY_LOCKS, MAPPING_FLAGS, FILE_LOCKS, PAGE_TABLES, CHILDREN, KIND_COUNT };

static const long LENGTHS[] = {64 * PAGE, 20 * MIB, 16 * PAGE, 16 * PAGE, 64 * PAGE, PAGE, 4 * PAGE, 64 * PAGE, 2048 * MIB};

static long make_call(const long *words) {
    register long r10 __asm__("r10") = words[4], r8 __asm__("r8") = words[5], r9 __asm__("r9") = words[6];
    long result = words[0];
    __asm__ volatile("syscall"
                     : "+a"(result)
                     : "D"(words[1]), "S"(words[2]), "d"(words[3]), "r"(r10), "r"(r8), "r"(r9)
                     : "rcx", "r11", "memory");
    return result;
}

static long get_address(long region) { return (region + 1) << 32; }

static long draw_below(long bound) {
    SEED = SEED * 6364136223846793005UL + 1442695040888963407UL;
    return (long)(SEED >> 24) % bound;
}

// The kernel writes, so a page that is not writable gives EFAULT instead of a signal.
static void overwrite_bytes(long address, long length) { CALL(SYS_getrandom, address, length); }

static long map_executable(long address) {
    long fd = CALL(SYS_open, (long)"bootstrap", O_RDONLY);
    CALL(SYS_mmap, address, PAGE, READ_WRITE, PRIVATE, fd);
    return fd;
}

static void write_everywhere(void) {
    for (long region = 0; region < UNMAPPED; region++) {
        long address = get_address(region), length = LENGTHS[region];
        CALL(SYS_mprotect, address, length, READ_WRITE);
        for (long offset = 0; offset < length; offset += PAGE * (1 + draw_below(1 + length / MIB)))
            overwrite_bytes(address + offset + draw_below(PAGE - 8), 8);
        if (region == READ_ONLY) CALL(SYS_mprotect, address, length, PROT_READ);
        if (region == INACCESSIBLE) CALL(SYS_mprotect, address, length, PROT_NONE);
    }
    for (long address = LAUNCHER; address < LAUNCHER + MIB; address += PAGE) {
        CALL(SYS_madvise, address, PAGE, MADV_DONTNEED);
        CALL(SYS_madvise, address, PAGE, MADV_DONTFORK);
        overwrite_bytes(address, PAGE);
    }
}

static void change_random_range(long kind) {
    static const int advice[] = {MADV_DONTFORK, MADV_WIPEONFORK, MADV_KEEPONFORK, MADV_DONTDUMP, MADV_RANDOM,
                                 MADV_SEQUENTIAL, MADV_HUGEPAGE, MADV_NOHUGEPAGE, MADV_FREE, MADV_REMOVE, DONTNEED_LOCKED};
    long region = draw_below(RESERVATION), offset = draw_below(LENGTHS[region] / PAGE) * PAGE;
    long address = get_address(region) + offset, length = (1 + draw_below(8)) * PAGE;
    if (kind == ADVICE) CALL(SYS_madvise, address, length, advice[draw_below(COUNT(advice))]);
    if (kind == MEMORY_LOCKS) CALL(SYS_mlock, get_address(FILE_PAGES), PAGE);
    if (kind != MAPPINGS) return;
    switch (draw_below(7)) {
    case 0: CALL(SYS_munmap, address, length); break;
    case 1: CALL(SYS_mprotect, address, length, draw_below(8)); break;
    case 2: CALL(SYS_mmap, address, length, READ_WRITE, ANONYMOUS); break;
    case 3: CALL(SYS_close, map_executable(address)); break;
    case 4: CALL(SYS_madvise, address, length, MADV_DONTNEED); break;
    case 5: CALL(SYS_mremap, address, LENGTHS[region] - offset, 21 * MIB, MREMAP_MAYMOVE | MREMAP_FIXED, address + 1024 * MIB); break;
    default: address = CALL(SYS_brk, INITIAL_BREAK + draw_below(32 * PAGE) - 12 * PAGE) - 8;
    }
    overwrite_bytes(address, 8);
}

// Each kind of change has its own worker, because one makes the host replace all mappings.
static void change_address_space(int signal_number) {
    long kind = SEED % KIND_COUNT;
    // This child shares the address space, and still writes to it when the worker exits.
    if (kind == CHILDREN) {
        long result = SYS_clone;
        __asm__ volatile("syscall; test %%eax, %%eax; jnz 2f; 1: incq (%%rbx); jmp 1b; 2:"
                         : "+a"(result)
                         : "D"(CLONE_VM), "S"(0), "b"(get_address(WORKING_SET))
                         : "rcx", "r11", "memory");
    }
    write_everywhere();
    if (kind == CHILDREN && CALL(SYS_fork) == 0) CALL(SYS_pause);
    for (int count = 0; count < 40; count++) change_random_range(kind);
    if (kind == MAPPING_FLAGS) {
        CALL(SYS_mmap, get_address(ZEROS), LENGTHS[ZEROS], READ_WRITE, (ANONYMOUS & ~MAP_NORESERVE) | MAP_GROWSDOWN | MAP_STACK);
        CALL(SYS_mmap, get_address(WIPED), LENGTHS[WIPED], READ_WRITE, ANONYMOUS);
        CALL(SYS_madvise, get_address(READ_ONLY), LENGTHS[READ_ONLY], MADV_DOFORK);
        CALL(SYS_close, map_executable(get_address(UNMAPPED)));
        CALL(SYS_madvise, get_address(UNMAPPED), PAGE, MADV_DONTFORK);
        CALL(SYS_mremap, get_address(UNMAPPED), PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, get_address(FILE_PAGES));
    }
    if (kind == FILE_LOCKS) CALL(SYS_flock, map_executable(get_address(FILE_PAGES)), LOCK_SH);
    if (kind == PAGE_TABLES) {
        for (long offset = 0; offset < LENGTHS[RESERVATION]; offset += 2 * MIB) {
            CALL(SYS_madvise, get_address(RESERVATION) + offset, PAGE, POPULATE_READ);
            CALL(SYS_madvise, get_address(RESERVATION) + offset, PAGE, MADV_DONTNEED);
        }
    }
    if (kind == WRITES) CALL(SYS_munmap, CALL(SYS_mmap, 1L << 40, 96 * MIB, READ_WRITE, ANONYMOUS | MAP_POPULATE), 96 * MIB);
    CALL(SYS_exit_group, signal_number);
}

static char *append_text(char *target, const char *text) {
    while (*text) *target++ = *text++;
    *target = 0;
    return target;
}

static char fold_case(char letter) { return letter >= 'A' && letter <= 'Z' ? letter | 32 : letter; }

// Returns the text after `prefix`, or 0.
static char *find_text(char *text, const char *prefix) {
    for (; *text; text++) {
        long length = 0;
        while (prefix[length] && fold_case(text[length]) == fold_case(prefix[length])) length++;
        if (!prefix[length]) return text + length;
    }
    return 0;
}

// Sends the request in `buffer`, and reads the response into it, up to `terminator`.
static void call_host(char *buffer, char *end, const char *terminator) {
    struct sockaddr_in address = {AF_INET, __builtin_bswap16(9001), {__builtin_bswap32(INADDR_LOOPBACK)}, {0}};
    long fd = CALL(SYS_socket, AF_INET, SOCK_STREAM);
    CALL(SYS_connect, fd, (long)&address, sizeof address);
    CALL(SYS_write, fd, (long)buffer, end - buffer);
    for (*(end = buffer) = 0; !find_text(buffer, terminator); *end = 0) {
        long length = CALL(SYS_read, fd, (long)end, buffer + PAGE - 1 - end);
        if (length <= 0) CALL(SYS_exit_group, 1);
        end += length;
    }
    CALL(SYS_close, fd);
}

// The payload is the seed, as `[123]`. The response lists the differences that only a guest can see.
static void serve_request(void) {
    char request[PAGE], response[PAGE];
    call_host(request, append_text(request, "GET /2018-06-01/runtime/invocation/next HTTP/1.1\r\n\r\n"), "]");
    SEED = 0;
    for (char *digit = find_text(request, "["); *digit != ']'; digit++) SEED = 10 * SEED + *digit - '0';
    CALL(SYS_madvise, get_address(WORKING_SET), LENGTHS[WORKING_SET], POPULATE_WRITE);
    CALL(SYS_madvise, get_address(HUGE_PAGES) + 5 * MIB, PAGE, POPULATE_WRITE);
    struct rusage usage;
    CALL(SYS_getrusage, RUSAGE_SELF, (long)&usage);
    long unsealed_count = 0;
    for (long address = LAUNCHER; address < LAUNCHER + MIB; address += PAGE)
        unsealed_count += CALL(SYS_mremap, address, PAGE, PAGE) == address;

    char *id = find_text(request, "Aws-Request-Id: ");
    find_text(id, "\r")[-1] = 0;
    char *end = append_text(append_text(response, "POST /2018-06-01/runtime/invocation/"), id);
    end = append_text(end, "/response HTTP/1.1\r\nContent-Length: 7\r\n\r\n");
    end = append_text(end, CALL(SYS_brk) != INITIAL_BREAK ? "[1," : "[0,");
    end = append_text(end, usage.ru_maxrss > 64 * 1024 ? "1," : "0,");
    call_host(response, append_text(end, unsealed_count ? "1]" : "0]"), "\r\n\r\n");
}

__attribute__((used)) static void run_function(void) {
    for (long region = 0; region < COUNT(LENGTHS); region++) {
        if (region != UNMAPPED) CALL(SYS_mmap, get_address(region), LENGTHS[region], READ_WRITE, ANONYMOUS);
        for (long offset = 0; region < ZEROS && offset < LENGTHS[region]; offset += PAGE)
            overwrite_bytes(get_address(region) + offset, 64);
    }
    CALL(SYS_mprotect, get_address(READ_ONLY), LENGTHS[READ_ONLY], PROT_READ);
    CALL(SYS_mprotect, get_address(INACCESSIBLE), LENGTHS[INACCESSIBLE], PROT_NONE);
    CALL(SYS_madvise, get_address(WIPED), LENGTHS[WIPED], MADV_WIPEONFORK);
    CALL(SYS_madvise, get_address(READ_ONLY), LENGTHS[READ_ONLY], MADV_DONTFORK);
    CALL(SYS_close, map_executable(get_address(FILE_PAGES)));
    INITIAL_BREAK = CALL(SYS_brk, CALL(SYS_brk) + 16 * PAGE + 100);
    overwrite_bytes(INITIAL_BREAK - 16 * PAGE, 16 * PAGE);
    CALL(SYS_rt_sigaction, SIGUSR1, (long)(long[4]){(long)change_address_space, HAS_RESTORER}, 0, 8);
    for (;;) serve_request();
}

__attribute__((force_align_arg_pointer)) void _start(void) {
    CALL(SYS_mmap, STACK, 16 * PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED);
    __asm__ volatile("mov %0, %%rsp; call run_function" : : "r"(STACK + 16 * PAGE));
}
