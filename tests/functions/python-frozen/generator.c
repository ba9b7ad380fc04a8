/* A generator whose state the Python runtime cannot find. */
#include <stdint.h>

static uint64_t state;

void seed_generator(uint64_t seed) { state = seed; }

uint64_t generate_value(void) {
    state = state * 6364136223846793005u + 1442695040888963407u;
    return state;
}
