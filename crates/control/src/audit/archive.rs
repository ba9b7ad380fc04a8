//! The check of archived entries. Their requests have expired, so each commit's entries are compared with each other.

use std::time::SystemTime;

use clonesafe_protocol::api::AuditReport;
use clonesafe_protocol::archive::ArchivedEntry;

use super::add_violation;
use crate::archive::{Archive, ArchiveError};

pub async fn check_archive(
    archive: &Archive,
    time_range: [SystemTime; 2],
    report: &mut AuditReport,
) -> Result<(), ArchiveError> {
    let mut position = String::new();
    loop {
        match archive.read_next_file(&mut position, time_range).await {
            Ok(None) => return Ok(()),
            Ok(Some(content)) => check_entries(&content.entries, report),
            Err(error @ ArchiveError::LostFile { .. }) => add_violation(report, error.to_string()),
            Err(error) => return Err(error),
        }
    }
}

fn check_entries(entries: &[(SystemTime, ArchivedEntry)], report: &mut AuditReport) {
    fn get_commit((time, entry): &(SystemTime, ArchivedEntry)) -> (&SystemTime, &str, &str) {
        (time, &entry.function_name, &entry.request_id)
    }
    report.archived_entry_count += entries.len() as u64;
    for commit in entries.chunk_by(|first, second| get_commit(first) == get_commit(second)) {
        let first = &commit[0].1;
        let is_consistent = (0..).zip(commit).all(|(index, (_, entry))| {
            entry.entry_index == index && entry.generation == first.generation
        });
        if !is_consistent {
            let description = format!(
                "request {:?} of function {} has archived entries that skip or repeat an index, or differ in generation",
                first.request_id, first.function_name
            );
            add_violation(report, description);
        }
    }
}
