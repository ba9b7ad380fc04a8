// A Runtime API client that knows nothing of restores, and defends itself only against fork.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <assert.h>
#include <dlfcn.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { POOL_SIZE = 3 };

struct pool {
    pthread_mutex_t mutex;
    pthread_cond_t changed;
    int thread_count, round, finished_count;
    pthread_t threads[POOL_SIZE];
};

// A child handler resets the second pool, whose next use then starts new threads.
static struct pool kept_pool, reset_pool;
static __thread uint64_t seed;
static int counted_handler_calls;
static sem_t signal_received;
static pthread_t main_thread;
static pthread_mutex_t mutex;
static pthread_rwlock_t rwlock = PTHREAD_RWLOCK_INITIALIZER;
uint64_t generate_value(void);

static void *run_pool_thread(void *argument) {
    struct pool *pool = argument;
    pthread_mutex_lock(&pool->mutex);
    for (int round = 0;; round = pool->round) {
        while (pool->round == round) pthread_cond_wait(&pool->changed, &pool->mutex);
        pool->finished_count++;
        pthread_cond_broadcast(&pool->changed);
    }
    return NULL;
}

// Returns whether exactly the pool's own threads take part in each of several rounds.
static int run_rounds(struct pool *pool) {
    int is_exact = 1;
    pthread_mutex_lock(&pool->mutex);
    while (pool->thread_count < POOL_SIZE)
        pthread_create(&pool->threads[pool->thread_count++], NULL, run_pool_thread, pool);
    for (int index = 0; index < 20; index++) {
        pool->round++;
        pthread_cond_broadcast(&pool->changed);
        while (pool->finished_count < pool->round * POOL_SIZE)
            pthread_cond_wait(&pool->changed, &pool->mutex);
        is_exact &= pool->finished_count == pool->round * POOL_SIZE;
    }
    pthread_mutex_unlock(&pool->mutex);
    return is_exact;
}

static void clear_pool(void) { memset(&reset_pool, 0, sizeof reset_pool); }
static void reseed_generator(void) { assert(getrandom(&seed, sizeof seed, 0) > 0); }
static void count_call(void) { counted_handler_calls++; }
static void handle_signal(int number) { (void)number, sem_post(&signal_received); }

static void wait_for_signal(void) {
    while (sem_wait(&signal_received) != 0) {}
}

static void *signal_main_thread(void *thread_id) {
    *(long *)thread_id = syscall(SYS_gettid);
    assert(pthread_kill(main_thread, SIGUSR1) == 0);
    return NULL;
}

// Returns the ID of a new thread.
static long exchange_signals(void) {
    pthread_t thread;
    long thread_id;
    pthread_create(&thread, NULL, signal_main_thread, &thread_id);
    pthread_join(thread, NULL);
    wait_for_signal();
    assert(raise(SIGUSR1) == 0);
    wait_for_signal();
    assert(kill(getpid(), SIGUSR1) == 0);
    wait_for_signal();
    assert(pthread_kill(kept_pool.threads[0], SIGUSR1) == 0);
    wait_for_signal();
    return thread_id;
}

// Takes the kind of lock that HELD_LOCK names, which is then held at the checkpoint.
static void acquire_lock(const char *kind) {
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    if (!strcmp(kind, "recursive")) pthread_mutexattr_settype(&attributes, PTHREAD_MUTEX_RECURSIVE);
    if (!strcmp(kind, "errorcheck")) pthread_mutexattr_settype(&attributes, PTHREAD_MUTEX_ERRORCHECK);
    if (!strcmp(kind, "robust")) pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
    pthread_mutex_init(&mutex, &attributes);
    assert((strcmp(kind, "rwlock") ? pthread_mutex_lock(&mutex) : pthread_rwlock_wrlock(&rwlock)) == 0);
}

static int can_acquire_lock_again(const char *kind) {
    if (!strcmp(kind, "rwlock")) return !pthread_rwlock_unlock(&rwlock) && !pthread_rwlock_trywrlock(&rwlock);
    return !pthread_mutex_unlock(&mutex) && !pthread_mutex_trylock(&mutex);
}

static const char *call_host(const char *method, const char *path, const char *body) {
    static char response[8192];
    struct sockaddr_in address = {AF_INET, htons(9001), {htonl(INADDR_LOOPBACK)}, {0}};
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    assert(connect(fd, (struct sockaddr *)&address, sizeof address) == 0);
    dprintf(fd, "%s /2018-06-01/runtime/invocation/%s HTTP/1.1\r\nContent-Length: %zu\r\n\r\n%s",
            method, path, strlen(body), body);
    ssize_t length = read(fd, response, sizeof response - 1);
    assert(length > 0);
    response[length] = 0;
    close(fd);
    return response;
}

int main(void) {
#ifdef PLUGIN_PATH
    uint64_t (*generate_value)(void) = dlsym(dlopen(PLUGIN_PATH, RTLD_NOW), "generate_value");
#endif
    const char *lock_kind = getenv("HELD_LOCK");
    for (int index = 0; index < atoi(getenv("HANDLER_COUNT")); index++) pthread_atfork(NULL, NULL, count_call);
    pthread_atfork(NULL, NULL, reseed_generator);
    pthread_atfork(NULL, NULL, clear_pool);
    main_thread = pthread_self();
    sem_init(&signal_received, 0, 0);
    signal(SIGUSR1, handle_signal);
    reseed_generator();
    generate_value();
    assert(run_rounds(&kept_pool) && run_rounds(&reset_pool));
    acquire_lock(lock_kind);
    for (;;) {
        char path[128], body[512];
        const char *request = call_host("GET", "next", "");
        assert(sscanf(strcasestr(request, "Aws-Request-Id:"), "%*s %100s", path) == 1);
        snprintf(body, sizeof body,
                 "{\"executable\": \"%lx\", \"plugin\": \"%lx\", \"pid\": %d, \"main_thread_id\": %ld, "
                 "\"new_thread_id\": %ld, \"checks\": {\"kept_pool\": %d, \"reset_pool\": %d, "
                 "\"lock\": %d, \"handler_count\": %d}}",
                 seed++, generate_value(), getpid(), syscall(SYS_gettid), exchange_signals(),
                 run_rounds(&kept_pool), run_rounds(&reset_pool), can_acquire_lock_again(lock_kind),
                 counted_handler_calls == atoi(getenv("HANDLER_COUNT")));
        call_host("POST", strcat(path, "/response"), body);
    }
}
