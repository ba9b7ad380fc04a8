//! Reads the titles of a standby's processes, which needs no connection to it.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;

use rustix::io::Errno;

use crate::error::{IoContext, Result};
use crate::member::timeline::parse_lsn;
use crate::member::wal_files::WalFiles;
use crate::orphans::list_pids;

#[derive(Default)]
pub(super) struct RecoveryProcesses {
    pub(super) has_startup_process: bool,
    /// The start of the segment that the startup process replays or waits for.
    pub(super) segment_lsn: Option<u64>,
    /// A WAL receiver has its title before it connects.
    pub(super) receiver_pid: Option<i32>,
    /// How far the WAL receiver has written, if it is streaming.
    pub(super) received_lsn: Option<u64>,
}

pub(super) fn inspect_processes(
    postmaster_pid: u32,
    wal_files: &WalFiles,
) -> Result<RecoveryProcesses> {
    let mut processes = RecoveryProcesses::default();
    for (pid, title) in list_titles(postmaster_pid)? {
        let words: Vec<&str> = title.trim_end_matches('\0').split_whitespace().collect();
        match words[..] {
            // A session's title starts with the name that its client gave, and has the client's port.
            _ if title.contains('(') => {}
            ["postgres:", _, "startup", ref activity @ ..] => {
                processes.has_startup_process = true;
                processes.segment_lsn = activity.iter().find_map(|name| wal_files.parse_name(name));
            }
            ["postgres:", _, "walreceiver", ref activity @ ..] => {
                processes.receiver_pid = Some(pid);
                if let ["streaming", lsn] = activity {
                    processes.received_lsn = parse_lsn(lsn);
                }
            }
            _ => {}
        }
    }
    Ok(processes)
}

/// Returns the WAL senders, and the processes that have not yet read what their clients request.
pub(in crate::member) fn list_possible_senders(postmaster_pid: u32) -> Result<BTreeSet<i32>> {
    let mut titles = list_titles(postmaster_pid)?;
    titles.retain(|(_, title)| !title.starts_with("postgres: ") || title.contains(" walsender "));
    Ok(titles.into_iter().map(|(pid, _)| pid).collect())
}

/// Returns the PID and the title of each child.
fn list_titles(postmaster_pid: u32) -> Result<Vec<(i32, String)>> {
    let mut titles = Vec::new();
    for pid in list_possible_children(postmaster_pid)? {
        let stat = read_process_file(pid, "stat")?;
        let parent_pid = (stat.rsplit_once(") ")).and_then(|(_, fields)| fields.split(' ').nth(1));
        if parent_pid.and_then(|text| text.parse().ok()) != Some(postmaster_pid) {
            continue;
        }
        let title = read_process_file(pid, "cmdline")?;
        titles.push((pid, title));
    }
    Ok(titles)
}

/// The kernel's list of children can omit one if another that it has listed is reaped during the read.
/// A second read shows whether that has happened. Reading all of `/proc` takes about 15 µs for each process.
fn list_possible_children(postmaster_pid: u32) -> Result<Vec<i32>> {
    let name = format!("task/{postmaster_pid}/children");
    let read_children = || read_process_file(postmaster_pid.cast_signed(), &name);
    let children = read_children()?;
    if children.is_empty() || !read_children()?.starts_with(&children) {
        return Ok(list_pids()?.collect());
    }
    Ok(children.split_whitespace().flat_map(str::parse).collect())
}

/// Returns no text for a process that has exited or that `hidepid` hides. Any other error could
/// conceal a WAL receiver.
fn read_process_file(pid: i32, name: &str) -> Result<String> {
    let path = format!("/proc/{pid}/{name}");
    match fs::read(&path) {
        Err(cause)
            if matches!(
                cause.kind(),
                ErrorKind::NotFound | ErrorKind::PermissionDenied
            ) || Errno::from_io_error(&cause) == Some(Errno::SRCH) =>
        {
            Ok(String::new())
        }
        bytes => Ok(String::from_utf8_lossy(&bytes.with_path("read", &path)?).into_owned()),
    }
}
