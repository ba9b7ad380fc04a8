// A generator that reseeds lazily after a fork, and whose handlers must run as a pair.
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/random.h>

static uint64_t state;
static int is_prepared;

static void prepare_fork(void) { is_prepared = 1; }

static void discard_state(void) {
    if (!is_prepared) abort();
    is_prepared = 0;
    state = 0;
}

__attribute__((constructor)) static void register_handlers(void) {
    pthread_atfork(prepare_fork, abort, discard_state);
}

uint64_t generate_value(void) {
    if (state == 0 && getrandom(&state, sizeof state, 0) < 0) abort();
    return ++state;
}
