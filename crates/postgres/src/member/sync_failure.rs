//! Handles a write error that the agent's sync of a table file has received in place of the server.
//!
//! The kernel reports such an error once, so the server's next checkpoint would succeed without the
//! lost writes. The server must stop without one, and replay them. If a checkpoint has completed
//! all the same, the data is damaged.

use std::fs;

use super::context::Context;
use super::file_sizes::skip_missing;
use crate::error::{IoContext, Result};
use crate::files::remove_path;

/// Has the redo LSN from before the failure. Because of its name's prefix, `pg_basebackup` omits it.
pub(super) const RECORD_FILE: &str = "data/global/pgsql_tmp_clonesafe_failed_sync";

/// Returns whether replay from `redo_lsn` would skip lost writes. `failure_lsn` stands in for a record
/// that the failing disk did not take. No server may be running.
pub(super) fn has_lost_writes(
    context: &Context,
    redo_lsn: u64,
    failure_lsn: Option<u64>,
) -> Result<bool> {
    let path = context.get_path(RECORD_FILE);
    let text = skip_missing(fs::read_to_string(&path)).with_path("read", &path)?;
    if text.is_some_and(|text| text.parse() != Ok(redo_lsn))
        || failure_lsn.is_some_and(|lsn| lsn != redo_lsn)
    {
        return Ok(true);
    }
    remove_path(&path).map(|()| false)
}
