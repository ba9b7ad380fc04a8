//! The steps that update libraries' generators, and their copies of kernel identifiers.
//!
//! No step copies memory, so a value passes through a socket pair at descriptors 0 and 1.

use clonesafe_faults::is_injected;
use clonesafe_sandbox::{Program, Routine};

use crate::dump::is_writable_path;
use crate::format::{ProcessImage, StoredFileId};

/// Adds the updates that hold for all workers of a slot to `launcher`, and the others to `worker`.
/// Both must have no open descriptor at that point.
pub(super) fn add_updates(
    process: &ProcessImage,
    program: &mut Program,
    launcher: &mut Routine,
    worker: &mut Routine,
) {
    for range in &process.random_ranges {
        let arguments = [range.start, range.end - range.start, 0];
        worker.add_call("reseed a generator", libc::SYS_getrandom, &arguments);
    }
    if is_injected("keep_stored_values") {
        return;
    }
    let (worker_ids, slot_ids): (Vec<_>, Vec<_>) = (process.stored_file_ids.iter())
        .partition(|id| id.path.as_deref().is_some_and(is_writable_path));
    add_identifier_updates(&slot_ids, &[], program, launcher);
    add_identifier_updates(&worker_ids, &process.stored_pid_addresses, program, worker);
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
