//! The steps that update libraries' generators, and their copies of kernel identifiers.

use clonesafe_faults::is_injected;
use clonesafe_sandbox::{Program, Routine};

use crate::format::{ProcessImage, StoredFileId};

/// The worker's descriptor table must be empty.
pub(super) fn add_updates(process: &ProcessImage, program: &mut Program, routine: &mut Routine) {
    for range in &process.random_ranges {
        let arguments = [range.start, range.end - range.start, 0];
        routine.add_call("reseed a generator", libc::SYS_getrandom, &arguments);
    }
    let is_empty = process.stored_file_ids.is_empty() && process.stored_pid_addresses.is_empty();
    if is_empty || is_injected("keep_stored_values") {
        return;
    }
    let buffer = program.add_variable(size_of::<libc::stat>());
    let arguments = [libc::AF_UNIX as u64, libc::SOCK_STREAM as u64, 0, buffer];
    routine.add_call("create a socket pair", libc::SYS_socketpair, &arguments);
    for StoredFileId { address, path } in &process.stored_file_ids {
        for (number, arguments) in [
            (libc::SYS_stat, [program.add_string(path), buffer, 0]),
            (libc::SYS_write, [1, buffer, StoredFileId::LENGTH]),
            (libc::SYS_read, [0, *address, StoredFileId::LENGTH]),
        ] {
            routine.add_call(format!("update the ID of {path}"), number, &arguments);
        }
    }
    for address in &process.stored_pid_addresses {
        let (level, name) = (libc::SOL_SOCKET as u64, libc::SO_PEERCRED as u64);
        routine.store_word(buffer, 4);
        let arguments = [0, level, name, *address, buffer];
        routine.add_call("update a PID", libc::SYS_getsockopt, &arguments);
    }
    routine.close_range(0, 1);
}
