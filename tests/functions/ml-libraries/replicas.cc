// Has the names and the layouts of the generators of PyTorch 2.13 and TensorFlow 2.21.

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <random>

namespace at {
struct CPUGeneratorImpl {
    CPUGeneratorImpl() {
        std::random_device device;
        std::generate(std::begin(state), std::end(state), std::ref(device));
    }
    virtual ~CPUGeneratorImpl() = default;
    uint64_t reference_counts = 0x100000001, base_fields[8] = {}, seed = 7;
    int left_count = 1;
    bool is_seeded = true;
    uint32_t next_index = 0, state[624];
    alignas(8) std::optional<float> float_normal;
    std::optional<double> double_normal = 1.0;
};
}

namespace tsl::random {
uint64_t New64() {
    static auto *rng = new std::mt19937_64(std::random_device()());
    return (*rng)();
}
}

struct Philox {
    Philox(uint64_t key, uint64_t second_seed) : counter{0, second_seed}, key(key) {}
    volatile uint64_t counter[2], key;
    Philox *adapted_generator = this;
    volatile uint64_t buffered_outputs[2] = {};
};

static auto *generator = new at::CPUGeneratorImpl;
static auto *kernel = new Philox{tsl::random::New64(), tsl::random::New64()};

extern "C" {
uint64_t draw_from_engine() { return uint64_t(generator->state[0]) << 32 | generator->state[623]; }

uint64_t draw_normal() { return generator->double_normal ? 1 : draw_from_engine(); }

uint64_t get_initial_seed() { return generator->seed; }

// The state no longer holds the outputs from before this call.
uint64_t draw_from_source() {
    for (int index = 0; index < 1000; index++) tsl::random::New64();
    return tsl::random::New64();
}

uint64_t draw_from_kernel() { return kernel->key ^ kernel->counter[1]; }

uint64_t draw_from_adapter() { return kernel->buffered_outputs[1]; }

uint64_t draw_from_constant_kernel() {
    static auto *philox = new Philox{UINT64_MAX / 3, UINT64_MAX / 7};
    return philox->key ^ philox->counter[1];
}
}
