//! The checkpoint of `flock`, POSIX and open file description locks.

use super::read_proc_file;
use super::tmp::is_writable_path;
use crate::error::CheckpointError;
use crate::format::{FileLock, FileLockKind, FileTable, OpenFileKind};

pub(super) fn dump_locks(pid: u32, table: &FileTable) -> Result<Vec<FileLock>, CheckpointError> {
    let mut locks = Vec::new();
    for descriptor in &table.descriptors {
        let fd = descriptor.fd;
        let path = match &table.open_files[descriptor.open_file_index].kind {
            OpenFileKind::Path { path, .. } => path,
            _ => "something other than a file",
        };
        let fdinfo = read_proc_file(pid, &format!("fdinfo/{fd}"))?;
        for line in fdinfo.lines().filter(|line| line.starts_with("lock:")) {
            let lock = parse_lock(fd, line).ok_or(CheckpointError::KernelFormat("file lock"))?;
            // Workers share all other files. A read lock on a range of one cannot conflict, because
            // a write lock needs a writable descriptor. `flock` does not.
            if !is_writable_path(path) && (lock.is_exclusive || lock.kind == FileLockKind::Flock) {
                return Err(CheckpointError::Unsupported(format!(
                    "a lock on {path}, outside /tmp and /dev/shm, at descriptor {fd}"
                )));
            }
            locks.push(lock);
        }
    }
    Ok(locks)
}

/// Parses a line such as `lock: 1: POSIX ADVISORY READ 71 00:2f:3 128 128`.
fn parse_lock(fd: u64, line: &str) -> Option<FileLock> {
    let words: Vec<_> = line.split_whitespace().collect();
    let [_, _, kind, _, mode, _, _, first_offset, last_offset] = words[..] else {
        return None;
    };
    let offset = first_offset.parse().ok()?;
    Some(FileLock {
        fd,
        kind: match kind {
            "FLOCK" => FileLockKind::Flock,
            "POSIX" => FileLockKind::Posix,
            "OFDLCK" => FileLockKind::OpenFileDescription,
            _ => return None,
        },
        is_exclusive: mode == "WRITE",
        offset,
        length: match last_offset {
            "EOF" => 0,
            _ => last_offset.parse::<u64>().ok()?.checked_sub(offset)? + 1,
        },
    })
}
