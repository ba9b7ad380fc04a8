//! Keeps the term of a member's last vote across restarts.
//!
//! Otherwise only the winner's disk would know a term in which no standby has streamed. While that disk
//! is away, the others would use the term again, and its WAL could later outrank theirs.

use super::context::Context;
use super::flush_record::{read_lsn_record, write_record};
use crate::error::Result;

/// Outside the data directory, so that it outlasts a copy.
const RECORD_FILE: &str = "voted-term";

/// Returns 0 if the record is missing, is damaged, or belongs to another database or history.
pub(super) fn read_voted_term(context: &Context, database_id: u64) -> u32 {
    let record = read_lsn_record(&context.get_path(RECORD_FILE));
    let record =
        record.filter(|(term, checksum)| *checksum == compute_checksum(database_id, *term));
    record.map_or(0, |(term, _)| term)
}

pub(super) async fn record_voted_term(
    context: &Context,
    database_id: u64,
    term: u32,
) -> Result<()> {
    write_record(
        context,
        RECORD_FILE,
        (term, compute_checksum(database_id, term)),
    )
    .await
}

fn compute_checksum(database_id: u64, term: u32) -> u64 {
    database_id ^ u64::from(term)
}
