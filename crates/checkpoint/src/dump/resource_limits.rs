//! The checkpoint of the resource limits that a process has changed.

use clonesafe_sandbox::layout::GUEST_FD_LIMIT;

use super::read_proc_file;
use crate::error::CheckpointError;

/// The width of the first column of `/proc/PID/limits`.
const NAME_WIDTH: usize = 26;

/// Returns the limits of `pid` that differ from those with which its launcher started it. The
/// others come from each worker's own host.
pub(super) fn dump_changed_limits(
    pid: u32,
    launcher_pid: u32,
) -> Result<Vec<(u32, [u64; 2])>, CheckpointError> {
    let initial_limits = read_limits(launcher_pid)?
        .into_iter()
        .map(|(resource, values)| match resource {
            libc::RLIMIT_NOFILE => [GUEST_FD_LIMIT; 2],
            _ => values,
        });
    let limits = read_limits(pid)?.into_iter().zip(initial_limits);
    Ok(limits
        .filter_map(|(limit, initial)| (limit.1 != initial).then_some(limit))
        .collect())
}

/// The file has a heading, and then one line for each resource in the order of their numbers.
fn read_limits(pid: u32) -> Result<Vec<(u32, [u64; 2])>, CheckpointError> {
    let parse_line = |(resource, line): (u32, &str)| {
        let mut values = line
            .get(NAME_WIDTH..)?
            .split_whitespace()
            .map(|word| match word {
                "unlimited" => Some(libc::RLIM_INFINITY),
                _ => word.parse().ok(),
            });
        Some((resource, [values.next()??, values.next()??]))
    };
    let text = read_proc_file(pid, "limits")?;
    let limits: Option<_> = (0..).zip(text.lines().skip(1)).map(parse_line).collect();
    limits.ok_or(CheckpointError::KernelFormat("resource limits"))
}
