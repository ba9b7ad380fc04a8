//! The SDK's random generator.

use std::cell::RefCell;
use std::convert::Infallible;
use std::io::Read;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use chacha20::ChaCha20Rng;
use rand_core::{Rng, SeedableRng, TryCryptoRng, TryRng};

use crate::faults;
use crate::identity::{Epoch, run_in_one_epoch};

static THREAD_KEY_COUNT: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static GENERATOR: RefCell<Option<(Epoch, ChaCha20Rng)>> = const { RefCell::new(None) };
}

/// A cryptographic generator for `rand` 0.10. It holds no state, so it is safe to store in the
/// image, to copy and to use after `fork`.
#[derive(Clone, Copy, Debug, Default)]
pub struct WorkerRng;

impl TryRng for WorkerRng {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(u32::from_le_bytes(generate_bytes()))
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(u64::from_le_bytes(generate_bytes()))
    }

    fn try_fill_bytes(&mut self, output: &mut [u8]) -> Result<(), Infallible> {
        fill_random(output);
        Ok(())
    }
}

impl TryCryptoRng for WorkerRng {}

/// Fills `output` with cryptographically secure bytes that no other worker produces.
pub fn fill_random(output: &mut [u8]) {
    run_in_one_epoch(|epoch| {
        GENERATOR.with_borrow_mut(|slot| {
            slot.take_if(|(key_epoch, _)| *key_epoch != epoch);
            let (_, generator) =
                slot.get_or_insert_with(|| (epoch, ChaCha20Rng::from_seed(create_key(epoch))));
            generator.fill_bytes(output);
        });
    });
}

pub(crate) fn generate_bytes<const LENGTH: usize>() -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    fill_random(&mut bytes);
    bytes
}

fn create_key(epoch: Epoch) -> [u8; 32] {
    let Ok(page) = epoch.get_owned_page() else {
        // A child process has its parent's page and counter, so only the kernel can key it.
        let mut key = [0; 32];
        std::fs::File::open("/dev/urandom")
            .and_then(|mut device| device.read_exact(&mut key))
            .expect("cannot read /dev/urandom");
        return key;
    };
    let key_index = THREAD_KEY_COUNT.fetch_add(1, Ordering::Relaxed);
    let key = derive_key(page.read_entropy(), epoch.generation, key_index);
    if faults::is_injected("keep_sdk_generator") {
        static IMAGE_KEY: OnceLock<[u8; 32]> = OnceLock::new();
        return *IMAGE_KEY.get_or_init(|| key);
    }
    key
}

/// Returns block `key_index` of ChaCha20 stream `generation`, so the keys of two workers differ
/// even if their hosts supply the same `entropy`.
fn derive_key(entropy: [u8; 32], generation: u64, key_index: u64) -> [u8; 32] {
    let mut stream = ChaCha20Rng::from_seed(entropy);
    stream.set_stream(generation);
    stream.set_block_pos(key_index);
    let mut key = [0; 32];
    stream.fill_bytes(&mut key);
    key
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn keys_differ_even_if_the_entropy_repeats() {
        let mut keys = HashSet::new();
        for entropy in [[0; 32], [1; 32]] {
            for generation in 1..50 {
                for key_index in 0..50 {
                    assert!(keys.insert(derive_key(entropy, generation, key_index)));
                }
            }
        }
    }

    #[test]
    fn threads_outside_a_worker_produce_distinct_output() {
        let other_output = std::thread::spawn(generate_bytes::<16>).join();
        assert_ne!(other_output.ok(), Some(generate_bytes()));
    }
}
