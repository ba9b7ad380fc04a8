//! Keeps a promotion from publishing a timeline that lacks WAL for which the member was elected.
//!
//! The server forks at the first record that it cannot read. If the disk damages one after the vote,
//! the new timeline would outrank every member that has the later commits. The elector restarts such a
//! server before any standby follows it, and the next start removes that timeline.

use super::context::{Context, DATA_DIRECTORY};
use super::flush_record::read_lsn_record;
use super::timeline::{format_lsn, read_history, reserve_timelines_before};
use super::wal_files::WalFiles;
use crate::error::Result;
use crate::files::{remove_path, write_private_file};
use crate::integrity::find_damaged_history;

/// Has the term, and the least LSN at which its timeline may fork. Because of its name's prefix,
/// `pg_basebackup` omits it and `pg_rewind` removes it.
const RECORD_FILE: &str = "data/global/pgsql_tmp_clonesafe_promotion";

/// Must precede the promotion to the timeline `term`.
pub(super) fn prepare_promotion(context: &Context, term: u32, required_lsn: u64) -> Result<()> {
    let text = format!("{term} {required_lsn}");
    write_private_file(&context.get_path(RECORD_FILE), text, &context.account)?;
    reserve_timelines_before(context, term)
}

/// Follows the elector's check of the new timeline.
pub(super) fn complete_promotion(context: &Context) -> Result<()> {
    remove_path(&context.get_path(RECORD_FILE))
}

/// Removes the WAL of the last promotion if that has forked too early. If the server has completed
/// the promotion, its control file needs that WAL, so the data then counts as damaged.
pub(super) fn remove_early_fork(context: &Context, wal_files: &WalFiles) -> Result<()> {
    let record_path = context.get_path(RECORD_FILE);
    if let Some((term, required_lsn)) = read_lsn_record(&record_path)
        && let Some(fork_lsn) = read_fork_lsn(context, term)?
        && fork_lsn < required_lsn
    {
        let [fork_lsn, required_lsn] = [fork_lsn, required_lsn].map(format_lsn);
        tracing::error!(
            term,
            fork_lsn,
            required_lsn,
            "removing a timeline that forked too early"
        );
        wal_files.remove_later_timelines(term - 1)?;
    }
    remove_path(&record_path)
}

/// Returns `None` if the timeline `term` has not begun, and 0 if the promotion has copied an invalid history.
fn read_fork_lsn(context: &Context, term: u32) -> Result<Option<u64>> {
    match read_history(context, term) {
        Err(_) if find_damaged_history(&context.get_path(DATA_DIRECTORY)).is_some() => Ok(Some(0)),
        history => Ok(history?.unwrap_or_default().first().map(|entry| entry.1)),
    }
}
