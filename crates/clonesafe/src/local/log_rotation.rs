//! Bounds the log files of a local cluster.
//!
//! Nodes append to their files directly, so that a stalled supervisor never blocks one and a crash
//! loses no line. A file is therefore copied and truncated, not renamed.

use std::fs::{self, OpenOptions};
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

const MAX_LOG_BYTES: u64 = 32 * 1024 * 1024;
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The first call starts a thread that lasts as long as the process.
pub fn start_log_rotation(log_directory: PathBuf) {
    static IS_STARTED: AtomicBool = AtomicBool::new(false);
    if IS_STARTED.swap(true, Ordering::Relaxed) {
        return;
    }
    std::thread::spawn(move || {
        loop {
            let entries = fs::read_dir(&log_directory).into_iter().flatten().flatten();
            for path in entries.map(|entry| entry.path()) {
                if path.extension() == Some("log".as_ref())
                    && let Err(error) = rotate_log(&path, MAX_LOG_BYTES)
                {
                    tracing::warn!(%error, "cannot rotate {}", path.display());
                }
            }
            std::thread::sleep(CHECK_INTERVAL);
        }
    });
}

/// If the file exceeds `max_bytes`, moves up to twice as much from its end to `PATH.1`. It is
/// emptied even if the copy fails, as on a full disk.
fn rotate_log(path: &Path, max_bytes: u64) -> io::Result<()> {
    let byte_count = fs::metadata(path)?.len();
    if byte_count <= max_bytes {
        return Ok(());
    }
    let mut log = OpenOptions::new().read(true).write(true).open(path)?;
    log.seek(SeekFrom::Start(byte_count.saturating_sub(2 * max_bytes)))?;
    let archive = (OpenOptions::new().write(true).create(true).truncate(true))
        .mode(0o600)
        .open(path.with_extension("log.1"));
    // The copy runs to the current end, so only a write between it and the truncation is lost.
    let result = archive.and_then(|mut archive| io::copy(&mut log, &mut archive));
    log.set_len(0)?;
    result.map(drop)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn writer_continues_at_the_start_of_a_rotated_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("host-0.log");
        let mut writer = OpenOptions::new()
            .append(true)
            .create(true)
            .open(&path)
            .unwrap();
        let mut append_and_rotate = |text: &str| {
            writer.write_all(text.as_bytes()).unwrap();
            rotate_log(&path, 4).unwrap();
            [path.clone(), path.with_extension("log.1")]
                .map(|path| fs::read_to_string(path).unwrap_or_default())
        };
        assert_eq!(append_and_rotate("abcd"), ["abcd", ""]);
        assert_eq!(append_and_rotate("e"), ["", "abcde"]);
        assert_eq!(append_and_rotate("f"), ["f", "abcde"]);
        assert_eq!(append_and_rotate("0123456789"), ["", "23456789"]);
    }
}
