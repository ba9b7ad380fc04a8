//! Records how far a primary has flushed its WAL.
//!
//! A standby's control file says how far its replay must get. A primary's does not: after a crash, its
//! data counts as consistent wherever its WAL ends, although pages may hold later changes.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::Duration;

use tokio::sync::watch;

use super::context::Context;
use super::heartbeat::Report;
use crate::election::Role;
use crate::error::{IoContext, Result};
use crate::files::write_private_file;

/// Because of its name's prefix, `pg_basebackup` omits it and `pg_rewind` removes it.
pub(super) const RECORD_FILE: &str = "data/global/pgsql_tmp_clonesafe_flushed_lsn";
const RECORD_INTERVAL: Duration = Duration::from_millis(250);
/// The database account owns the directory, and the agent may be root.
pub(super) const NO_FOLLOW: i32 = rustix::fs::OFlags::NOFOLLOW.bits().cast_signed();

/// Returns the timeline and the LSN that this data last flushed as a primary.
pub(super) fn read_flushed_lsn(context: &Context) -> Option<(u32, u64)> {
    read_lsn_record(&context.get_path(RECORD_FILE))
}

/// Reads a file that has a timeline and an LSN in decimal.
pub(super) fn read_lsn_record(path: &Path) -> Option<(u32, u64)> {
    let text = fs::read_to_string(path).ok()?;
    let (timeline, lsn) = text.split_once(' ')?;
    Some((timeline.parse().ok()?, lsn.parse().ok()?))
}

/// Keeps the record current while this member is the primary. Never returns.
pub(super) async fn record_flushed_lsn(context: &Context, reports: watch::Receiver<Report>) {
    let mut recorded_end = None;
    loop {
        tokio::time::sleep(RECORD_INTERVAL).await;
        let status = reports.borrow().status.clone();
        let Role::Primary { flushed_lsn, .. } = status.role else {
            continue;
        };
        let end = (status.term, flushed_lsn);
        if recorded_end.replace(end) != Some(end)
            && let Err(error) = write_record(context, RECORD_FILE, end).await
        {
            tracing::warn!(%error, "cannot record the end of the WAL");
        }
    }
}

/// Overwriting allocates nothing, so the sync forces no journal commit on the WAL's disk.
pub(super) async fn write_record(
    context: &Context,
    name: &str,
    (term, value): (u32, u64),
) -> Result<()> {
    let text = format!("{term:010} {value:020}");
    let (path, account) = (context.get_path(name), context.account.clone());
    let write = move || match File::options()
        .write(true)
        .custom_flags(NO_FOLLOW)
        .open(&path)
    {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => {
            write_private_file(&path, text, &account)
        }
        file => file
            .and_then(|file| {
                file.write_all_at(text.as_bytes(), 0)
                    .and_then(|()| file.sync_data())
            })
            .with_path("write", &path),
    };
    tokio::task::spawn_blocking(write)
        .await
        .with_path("write", name)?
}
