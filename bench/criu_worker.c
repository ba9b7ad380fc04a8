// The process that CRIU checkpoints: it holds a 2 GiB model, serves one request and exits.
//
// It writes one byte when the model is ready. A request is a seed and a read count, of 8 bytes
// each. The response is "Y" if every weight that it read is right.
#include <stdint.h>
#include <stdlib.h>
#include <unistd.h>

enum { WEIGHT_COUNT = 1 << 28 };

// The output of the SplitMix64 generator at `index`, as in examples/tokenize.
static uint64_t mix_bits(uint64_t index) {
    uint64_t bits = (index + 1) * 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
}

int main(void) {
    volatile uint64_t *weights = malloc(WEIGHT_COUNT * sizeof *weights);
    if (weights == NULL) return 1;
    for (uint64_t index = 0; index < WEIGHT_COUNT; index++) weights[index] = mix_bits(index);

    struct {
        uint64_t seed, read_count;
    } request;
    if (write(STDOUT_FILENO, "R", 1) != 1) return 1;
    if (read(STDIN_FILENO, &request, sizeof request) != sizeof request) return 1;
    for (uint64_t read_index = 0; read_index < request.read_count; read_index++) {
        uint64_t index = mix_bits(request.seed + read_index) % WEIGHT_COUNT;
        if (weights[index] != mix_bits(index)) return 1;
    }
    return write(STDOUT_FILENO, "Y", 1) != 1;
}
