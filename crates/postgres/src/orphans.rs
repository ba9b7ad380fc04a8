//! Removes what a killed postmaster leaves behind.
//!
//! A new postmaster refuses to start while a process of the previous one is attached to its shared
//! memory. A backend notices the postmaster's death only when it next waits, and a stopped one
//! never does.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use crate::error::{IoContext, PostgresError, Result};
use crate::files::remove_path;

const EXIT_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Kills every PostgreSQL process of `data_directory`, waits for them and removes the lock file.
///
/// The caller must hold the lock on the enclosing directory.
pub(crate) fn kill_server_processes(data_directory: &Path) -> Result<()> {
    let Ok(directory) = data_directory.metadata() else {
        return Ok(());
    };
    let deadline = Instant::now() + EXIT_TIMEOUT;
    loop {
        let pids: Vec<i32> = list_pids()?
            .filter(|pid| signal_server_process(*pid, &directory, Signal::KILL).is_some())
            .collect();
        if pids.is_empty() {
            // The PID in this file may by now belong to another process.
            return remove_path(&data_directory.join("postmaster.pid"));
        }
        if Instant::now() > deadline {
            return Err(PostgresError::OrphansRemain { pids });
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Turns a shutdown of the server into a fast one. After SIGTERM, it refuses connections and waits for
/// the existing ones to end, which they never do.
pub(crate) fn escalate_shutdown(data_directory: &Path) {
    let text = fs::read_to_string(data_directory.join("postmaster.pid")).unwrap_or_default();
    let lines: Vec<&str> = text.lines().map(str::trim).collect();
    if let [pid, .., "stopping"] = lines[..]
        && let (Ok(pid), Ok(directory)) = (pid.parse(), data_directory.metadata())
    {
        signal_server_process(pid, &directory, Signal::INT);
    }
}

pub(crate) fn list_pids() -> Result<impl Iterator<Item = i32>> {
    let entries = fs::read_dir("/proc").with_path("list", "/proc")?;
    Ok(entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok()))
}

/// Every process of a server has the data directory as its working directory.
pub(crate) fn is_server_process(pid: i32, data_directory: &fs::Metadata) -> bool {
    fs::read(format!("/proc/{pid}/comm")).is_ok_and(|name| name == b"postgres\n")
        && fs::metadata(format!("/proc/{pid}/cwd")).is_ok_and(|directory| {
            (directory.dev(), directory.ino()) == (data_directory.dev(), data_directory.ino())
        })
}

fn signal_server_process(pid: i32, data_directory: &fs::Metadata, signal: Signal) -> Option<()> {
    // The descriptor is opened before the checks, so a reused PID cannot receive the signal.
    let descriptor = pidfd_open(Pid::from_raw(pid)?, PidfdFlags::empty()).ok()?;
    if !is_server_process(pid, data_directory) {
        return None;
    }
    pidfd_send_signal(descriptor, signal).ok()
}
