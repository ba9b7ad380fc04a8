//! Starts the writeback of table files as they grow. A server extends them with zeros and leaves
//! those to a checkpoint's `fsync`, behind which every WAL flush then waits. See
//! journal/decisions/commit-tail.md. The same thread reports the free space that it polls.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{Advice, fadvise, statvfs};

use crate::free_space::FreeSpaceFile;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Listing the files takes over 1 ms, so a poll does that only after the free space has changed by this much.
const MIN_CHANGE_BYTES: u64 = 256 << 10;
/// A deletion elsewhere can hide a file's growth.
const MAX_SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// `FirstNormalObjectId`. Files with lower numbers belong to the system catalogs.
const FIRST_USER_FILE_NUMBER: u32 = 16_384;
/// A table continues in a new file after this size.
const FULL_FILE_BYTES: u64 = 1 << 30;

/// Dropping it ends the thread, which changes no file and so need not be awaited.
pub(crate) struct TableWriteback {
    _stop_sender: mpsc::Sender<()>,
}

impl TableWriteback {
    pub(crate) fn spawn(data_directory: &Path) -> Self {
        let (directory, mut lengths) = (data_directory.join("base"), HashMap::new());
        let (stop_sender, stop_receiver) = mpsc::channel();
        let mut free_space_file = FreeSpaceFile::create_file(data_directory)
            .inspect_err(|error| tracing::warn!(%error, "cannot report the disk's free space"));
        thread::spawn(move || {
            let (mut scan_time, mut scanned_free_bytes) = (Instant::now(), 0);
            while stop_receiver.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let free_bytes = statvfs(&directory).map_or(0, |statistics| {
                    if let Ok(file) = &mut free_space_file {
                        file.update_file(statistics.f_bavail.saturating_mul(statistics.f_frsize));
                    }
                    statistics.f_bfree.saturating_mul(statistics.f_frsize)
                });
                if free_bytes.abs_diff(scanned_free_bytes) < MIN_CHANGE_BYTES
                    && scan_time.elapsed() < MAX_SCAN_INTERVAL
                {
                    continue;
                }
                (scan_time, scanned_free_bytes) = (Instant::now(), free_bytes);
                // The server's checkpoint writes the same pages, and reports a bad disk.
                if let Err(error) = write_back_new_pages(&directory, &mut lengths) {
                    tracing::debug!(%error, "cannot start the writeback of table files");
                }
            }
        });
        Self {
            _stop_sender: stop_sender,
        }
    }
}

/// `lengths` holds each file's length at the previous call.
fn write_back_new_pages(directory: &Path, lengths: &mut HashMap<PathBuf, u64>) -> io::Result<()> {
    let mut previous_lengths = std::mem::take(lengths);
    for database in fs::read_dir(directory)? {
        for entry in fs::read_dir(database?.path())? {
            let entry = entry?;
            let name = entry.file_name();
            let file_number = name.to_str().and_then(|name| name.split('.').next());
            if file_number.and_then(|text| text.parse().ok()) < Some(FIRST_USER_FILE_NUMBER) {
                continue;
            }
            let path = entry.path();
            let previous_length = previous_lengths.remove(&path);
            let length = match previous_length {
                Some(FULL_FILE_BYTES) => FULL_FILE_BYTES,
                _ => entry.metadata()?.len(),
            };
            let offset = previous_length.unwrap_or(length);
            if let Some(new_bytes) = NonZeroU64::new(length.saturating_sub(offset)) {
                // Unlike fsync, this cannot consume a write error that the server must see.
                fadvise(
                    File::open(&path)?,
                    offset,
                    Some(new_bytes),
                    Advice::DontNeed,
                )?;
            }
            lengths.insert(path, length);
        }
    }
    Ok(())
}
