//! Decides how much WAL a member keeps. While any member is absent or behind, each one keeps more, so
//! that the absent one needs no full copy from whichever is the primary by then.

use std::fs;
use std::io;
use std::path::Path;
use std::time::Duration;

use tokio::sync::watch;

use super::context::Context;
use crate::election::{MEMBER_COUNT, Role, Status};
use crate::error::{IoContext, Result};
use crate::settings::ServerSize;

/// The server's `postgresql.conf` includes this file.
pub(super) const RETENTION_FILE: &str = "run/wal-retention.conf";
const WAL_DIRECTORY: &str = "data/pg_wal";
const UPDATE_INTERVAL: Duration = Duration::from_secs(1);

/// Keeps [`RETENTION_FILE`] current, and publishes its value in `written_mib`. Never returns.
pub(super) async fn maintain_retention(
    context: &Context,
    are_all_caught_up: watch::Receiver<bool>,
    written_mib: watch::Sender<u64>,
) {
    loop {
        tokio::time::sleep(UPDATE_INTERVAL).await;
        let (are_all_caught_up, old_mib) = (*are_all_caught_up.borrow(), *written_mib.borrow());
        match write_retention(context, are_all_caught_up, Some(old_mib)).await {
            Ok(mib) => {
                written_mib.send_if_modified(|value| std::mem::replace(value, mib) != mib);
            }
            Err(error) => tracing::warn!(%error, "cannot change wal_keep_size"),
        }
    }
}

/// Returns the retention in MiB, and writes it unless it equals `old_mib`.
pub(super) async fn write_retention(
    context: &Context,
    are_all_caught_up: bool,
    old_mib: Option<u64>,
) -> Result<u64> {
    let (directory, size) = (context.get_path(WAL_DIRECTORY), context.config.size);
    let task =
        tokio::task::spawn_blocking(move || compute_retention(&directory, size, are_all_caught_up));
    let mib = task
        .await
        .expect("the computation does not panic")
        .with_path("measure", context.get_path(WAL_DIRECTORY))?;
    if Some(mib) != old_mib {
        context.write_file(RETENTION_FILE, &format!("wal_keep_size = {mib}MB"))?;
    }
    Ok(mib)
}

/// Returns whether `statuses`, which include this member's, show a primary and two standbys that have caught up.
pub(super) fn are_all_caught_up<'a>(statuses: impl Iterator<Item = &'a Status>) -> bool {
    let is_caught_up = |status: &&Status| {
        matches!(
            status.role,
            Role::Primary { .. } | Role::Standby { is_caught_up: true }
        )
    };
    statuses.filter(is_caught_up).count() == MEMBER_COUNT
}

/// Returns the value of `wal_keep_size` in MiB for the server whose WAL is in `wal_directory`.
fn compute_retention(
    wal_directory: &Path,
    size: ServerSize,
    are_all_caught_up: bool,
) -> io::Result<u64> {
    if are_all_caught_up {
        return Ok(limit_retention(size, 0));
    }
    let statistics = rustix::fs::statvfs(wal_directory)?;
    // The server removes segments at any time.
    let sizes =
        fs::read_dir(wal_directory)?.filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len()));
    let free_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
    Ok(limit_retention(
        size,
        free_bytes.saturating_add(sizes.sum()) >> 20,
    ))
}

/// Takes half of `usable_mib`, which the disk has for WAL, in steps that seldom change the setting.
fn limit_retention(size: ServerSize, usable_mib: u64) -> u64 {
    let (minimum_mib, maximum_mib) = match size {
        ServerSize::Small => (64, 256),
        ServerSize::Machine => (4096, 65_536),
    };
    (usable_mib / 2 / minimum_mib * minimum_mib).clamp(minimum_mib, maximum_mib)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retention_is_half_of_the_usable_space_within_its_limits() {
        let retained_gib = [0, 15, 16, 100, 10_000]
            .map(|gib| limit_retention(ServerSize::Machine, gib << 10) >> 10);
        assert_eq!(retained_gib, [4, 4, 8, 48, 64]);
    }
}
