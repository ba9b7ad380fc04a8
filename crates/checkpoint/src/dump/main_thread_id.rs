//! Decides whether the main thread can take each worker's PID as its ID, as it does after `fork`.
//!
//! The restore updates the copy of that ID in the C library's thread descriptor. If the process depends
//! on another copy, the thread keeps its ID. A wrong guess in that direction breaks nothing.

use std::io;

use super::memory_scan::scan_words;
use super::tracer::Tracer;
use crate::format::ProcessImage;

/// An upper bound on the size of glibc's `struct pthread`.
const THREAD_DESCRIPTOR_SIZE: u64 = 4096;
/// In the `struct pthread` of musl 1.2.
const MUSL_ID_OFFSET: u64 = 48;

pub(super) fn plan_replacement(tracer: &Tracer, image: &mut ProcessImage) -> io::Result<()> {
    let Some(thread) = image.threads.iter().find(|thread| thread.id == image.pid) else {
        return Ok(());
    };
    let holds_id =
        |address| (tracer.read_words(address)).is_ok_and(|[word]| split_word(word)[0] == image.pid);
    let is_glibc = thread.clear_tid_address.wrapping_sub(thread.fs_base) < THREAD_DESCRIPTOR_SIZE
        && holds_id(thread.clear_tid_address);
    // musl's descriptor starts with its own address, and is in a circular list.
    let is_linked = |[address, _, previous, _]: [u64; 4]| {
        let next = tracer.read_words(previous.wrapping_add(24));
        address == thread.fs_base && next.is_ok_and(|[next]| next == address)
    };
    let musl_id_address = thread.fs_base.wrapping_add(MUSL_ID_OFFSET);
    let is_musl = !is_glibc
        && holds_id(musl_id_address)
        && tracer.read_words(thread.fs_base).is_ok_and(is_linked);
    // Go preempts a thread by sending SIGURG to the ID that it has stored.
    let is_go = (image.signal_actions.iter())
        .any(|(signal, action)| *signal == libc::SIGURG as u64 && action[0] > libc::SIG_IGN as u64);
    if !(is_glibc || is_musl) || is_go {
        return Ok(());
    }
    let mut owns_lock = false;
    scan_words(&tracer.memory, &image.mappings, |_, words| {
        owns_lock |= match is_musl {
            true => is_held_musl_lock(words[0], image.pid),
            false => is_held_mutex(words, image.pid) || is_held_rwlock(words, image.pid),
        };
    })?;
    if !owns_lock || clonesafe_faults::is_injected("ignore_held_locks") {
        image.replaces_main_thread_id = is_glibc;
        image.main_thread_id_address = is_musl.then_some(musl_id_address);
    }
    Ok(())
}

/// Matches the type and the owner of a mutex, or the orientation and the owner of a `FILE`.
fn is_held_musl_lock(word: u64, thread_id: u32) -> bool {
    let [kind, owner] = split_word(word);
    owner & libc::FUTEX_TID_MASK == thread_id && (-1..0x100).contains(&kind.cast_signed())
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
