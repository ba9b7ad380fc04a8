//! The C library's process-wide generators and thread ID.

use std::ffi::{c_char, c_uint};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use crate::random::generate_bytes;

unsafe extern "C" {
    fn initstate(seed: c_uint, state: *mut c_char, size: usize) -> *mut c_char;
}

/// The state of `random`: one word that describes the generator, then its 31 words.
static RANDOM_STATE: [AtomicU32; 32] = [const { AtomicU32::new(0) }; 32];

static HAS_RUN_CHILD_HANDLER: AtomicBool = AtomicBool::new(false);

/// A restore that runs the at-fork handlers has found the C library's symbols, and so has replaced
/// the whole state of `rand`.
pub(crate) fn register_child_handler() {
    extern "C" fn record_call() {
        HAS_RUN_CHILD_HANDLER.store(true, Ordering::Relaxed);
    }
    // SAFETY: the handler only stores to an atomic, which is async-signal-safe.
    unsafe { libc::pthread_atfork(None, None, Some(record_call)) };
}

/// Reseeds `random`, `rand` and the `drand48` family.
///
/// `srandom` takes 32 bits, so two of 77,000 workers would probably share a seed. This replaces
/// the whole state instead.
///
/// # Safety
///
/// No other thread may run.
pub(crate) unsafe fn reseed_generators() {
    let generate_word = || u32::from_le_bytes(generate_bytes());
    let mut rand48_state = [(); 3].map(|()| u16::from_le_bytes(generate_bytes()));
    // SAFETY: `RANDOM_STATE` is static, word-aligned, writable through its atomics and has the
    // stated size. `seed48` copies exactly three values. No other thread runs, so the missing
    // lock of `seed48` does not matter.
    unsafe {
        // In glibc `rand` is `random`. In musl it has 64 bits of its own, of which `srand` sets 32.
        if !HAS_RUN_CHILD_HANDLER.load(Ordering::Relaxed) {
            libc::srand(generate_word());
        }
        let state = RANDOM_STATE.as_ptr().cast_mut().cast();
        initstate(1, state, size_of_val(&RANDOM_STATE));
        libc::seed48(rand48_state.as_mut_ptr());
    }
    let state_bytes = generate_bytes::<{ 31 * 4 }>();
    for (word, bytes) in RANDOM_STATE[1..].iter().zip(state_bytes.as_chunks().0) {
        word.store(u32::from_le_bytes(*bytes), Ordering::Relaxed);
    }
    // The additive generator has its full period only if one word is odd.
    RANDOM_STATE[1].fetch_or(1, Ordering::Relaxed);
}

pub(crate) fn get_thread_id() -> i32 {
    // SAFETY: `gettid` has no arguments and cannot fail.
    unsafe { libc::gettid() }
}
