//! Decides whether the main thread can take each worker's PID as its ID, as it does after `fork`.
//!
//! The restore updates the copy of that ID in glibc's thread descriptor. If the process depends on
//! another copy, the thread keeps its ID. A wrong guess in that direction breaks nothing.

use std::io;

use super::memory_scan::scan_words;
use super::tracer::Tracer;
use crate::format::ProcessImage;

/// An upper bound on the size of glibc's `struct pthread`.
const THREAD_DESCRIPTOR_SIZE: u64 = 4096;

pub(super) fn is_replaceable(tracer: &Tracer, image: &ProcessImage) -> io::Result<bool> {
    let Some(thread) = image.threads.iter().find(|thread| thread.id == image.pid) else {
        return Ok(false);
    };
    let is_glibc = thread.clear_tid_address.wrapping_sub(thread.fs_base) < THREAD_DESCRIPTOR_SIZE
        && (tracer.read_words(thread.clear_tid_address))
            .is_ok_and(|[word]| split_word(word)[0] == image.pid);
    // Go preempts a thread by sending SIGURG to the ID that it has stored.
    let is_go = (image.signal_actions.iter())
        .any(|(signal, action)| *signal == libc::SIGURG as u64 && action[0] > libc::SIG_IGN as u64);
    if !is_glibc || is_go {
        return Ok(false);
    }
    let mut owns_lock = false;
    scan_words(&tracer.memory, &image.mappings, |_, words| {
        owns_lock |= is_held_mutex(words, image.pid) || is_held_rwlock(words, image.pid);
    })?;
    Ok(!owns_lock || clonesafe_faults::is_injected("ignore_held_locks"))
}

#[expect(clippy::cast_possible_truncation, reason = "both halves are returned")]
fn split_word(word: u64) -> [u32; 2] {
    [word as u32, (word >> 32) as u32]
}

/// Matches a `pthread_mutex_t` whose unlock compares the owner. The default kind, 0, does not.
fn is_held_mutex(words: [u64; 4], thread_id: u32) -> bool {
    const ELISION_FLAGS: u32 = 0x300;
    let [owner, user_count] = split_word(words[1]);
    let (state, kind) = (split_word(words[0])[0], split_word(words[2])[0]);
    owner == thread_id
        && user_count != 0
        && [1, 2, thread_id].contains(&(state & libc::FUTEX_TID_MASK))
        && (1..0x100).contains(&(kind & !ELISION_FLAGS))
}

/// Matches a `pthread_rwlock_t`, whose unlock recognizes the writer by its ID.
fn is_held_rwlock(words: [u64; 4], thread_id: u32) -> bool {
    const WRITE_LOCKED: u64 = 0b11;
    let [state, futexes, padding, writer] = words;
    split_word(writer)[0] == thread_id
        && state & WRITE_LOCKED == WRITE_LOCKED
        && matches!(split_word(futexes), [1 | 3, 1 | 3])
        && padding == 0
}
