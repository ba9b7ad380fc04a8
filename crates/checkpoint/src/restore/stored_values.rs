//! The steps that update libraries' generators, and their copies of kernel identifiers.
//!
//! No step copies memory, so a value passes through a socket pair at descriptors 0 and 1.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use clonesafe_faults::is_injected;
use clonesafe_sandbox::layout::PAGE_SIZE;
use clonesafe_sandbox::{Context, Program, Routine, Slot};

use super::memory::MemoryMode;
use crate::dump::is_writable_path;
use crate::error::CheckpointError;
use crate::format::{ProcessImage, StoredFileId};

/// Returns whether the ID has one value in all workers of a slot.
fn is_slot_id(id: &&StoredFileId) -> bool {
    !id.path.as_deref().is_some_and(is_writable_path)
}

/// Returns the pages that hold such IDs, in any order.
pub(super) fn list_slot_id_pages(process: &ProcessImage) -> Vec<Range<u64>> {
    Vec::from_iter(process.stored_file_ids.iter().filter(is_slot_id).map(|id| {
        let end = (id.address + StoredFileId::LENGTH).next_multiple_of(PAGE_SIZE);
        id.address / PAGE_SIZE * PAGE_SIZE..end
    }))
}

/// Makes the updates that hold for all workers of `slot`, and adds the others to `worker`, which must
/// have no open descriptor at that point.
pub(super) fn install_updates(
    process: &ProcessImage,
    mode: MemoryMode,
    slot: &mut Slot,
    worker: &mut Routine,
) -> Result<(), CheckpointError> {
    for range in &process.random_ranges {
        let arguments = [range.start, range.end - range.start, 0];
        worker.add_call("reseed a generator", libc::SYS_getrandom, &arguments);
    }
    if is_injected("keep_stored_values") {
        return Ok(());
    }
    let (slot_ids, worker_ids): (Vec<_>, Vec<_>) =
        process.stored_file_ids.iter().partition(is_slot_id);
    let (mut launcher, program) = (Routine::default(), slot.get_program());
    add_identifier_updates(&slot_ids, &[], program, &mut launcher);
    add_identifier_updates(&worker_ids, &process.stored_pid_addresses, program, worker);
    slot.run_routine(launcher, &[])?;
    // A reset restores the image's bytes, so each worker stores the launcher's results again.
    if mode == MemoryMode::Retained && !is_injected("store_file_ids_once") {
        let memory = File::open(slot.get_proc_path("mem")).context("open the launcher's memory")?;
        for StoredFileId { address, .. } in slot_ids {
            let mut words = [[0; 8]; 2];
            (memory.read_exact_at(words.as_flattened_mut(), *address)).context("read a file ID")?;
            worker.store_double_word(*address, u64::from_le_bytes(words[0]));
            worker.store_double_word(address + 8, u64::from_le_bytes(words[1]));
        }
    }
    Ok(())
}

fn add_identifier_updates(
    file_ids: &[&StoredFileId],
    pid_addresses: &[u64],
    program: &mut Program,
    routine: &mut Routine,
) {
    if file_ids.is_empty() && pid_addresses.is_empty() {
        return;
    }
    let buffer = program.add_variable(size_of::<libc::stat>());
    let arguments = [libc::AF_UNIX as u64, libc::SOCK_STREAM as u64, 0, buffer];
    routine.add_call("create a socket pair", libc::SYS_socketpair, &arguments);
    for StoredFileId { address, path } in file_ids {
        let Some(path) = path else {
            // No file has the device number 0.
            routine.store_word(*address, 0);
            routine.store_word(address + 4, 0);
            continue;
        };
        for (number, arguments) in [
            (libc::SYS_stat, [program.add_string(path), buffer, 0]),
            (libc::SYS_write, [1, buffer, StoredFileId::LENGTH]),
            (libc::SYS_read, [0, *address, StoredFileId::LENGTH]),
        ] {
            routine.add_call(format!("update the ID of {path}"), number, &arguments);
        }
    }
    for address in pid_addresses {
        let (level, name) = (libc::SOL_SOCKET as u64, libc::SO_PEERCRED as u64);
        routine.store_word(buffer, 4);
        let arguments = [0, level, name, *address, buffer];
        routine.add_call("update a PID", libc::SYS_getsockopt, &arguments);
    }
    routine.close_range(0, 1);
}
