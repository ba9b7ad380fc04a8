//! The steps that take the image's file locks again.

use clonesafe_sandbox::{ChildRoutine, Program};

use crate::format::{FileLock, FileLockKind};

/// The descriptors must be installed. No later step may use a staged descriptor, or close any
/// descriptor of a locked file: that would release the process's POSIX locks on the file.
pub(super) fn add_locks(locks: &[FileLock], program: &mut Program, child: &mut ChildRoutine) {
    if locks.is_empty() || clonesafe_faults::is_injected("skip_file_locks") {
        return;
    }
    let steps = &mut child.steps;
    steps.close_range(ChildRoutine::get_staged_fd(0), u32::MAX.into());
    for lock in locks {
        let (operation, lock_type) = match lock.is_exclusive {
            true => (libc::LOCK_EX as u64, libc::F_WRLCK as u64),
            false => (libc::LOCK_SH as u64, libc::F_RDLCK as u64),
        };
        let (number, command) = match lock.kind {
            FileLockKind::Flock => (libc::SYS_flock, operation | libc::LOCK_NB as u64),
            FileLockKind::Posix => (libc::SYS_fcntl, libc::F_SETLK as u64),
            FileLockKind::OpenFileDescription => (libc::SYS_fcntl, libc::F_OFD_SETLK as u64),
        };
        // A `struct flock` with `SEEK_SET`. `flock` has no third parameter.
        let range = program.add_words(&[lock_type, lock.offset, lock.length, 0]);
        steps.add_call("lock a file", number, &[lock.fd, command, range]);
    }
}
