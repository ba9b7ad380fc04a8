//! Finds archive files through their rows in the database, and reads them one at a time.

use std::time::{Duration, SystemTime};

use clonesafe_database::parameters;
use clonesafe_protocol::diagnostics::{CommitReport, EntryReport};
use clonesafe_protocol::time::convert_to_unix_ms;

use super::file::{Archive, ArchiveError, FileContent, hash_request};

const QUERY_TIMEOUT: Duration = Duration::from_secs(60);

impl Archive {
    /// Returns the entries of the time range in the file after `position`, and advances `position`,
    /// also past a lost file. That is a file's name, or empty at first. Returns `None` after the last file.
    pub async fn read_next_file(
        &self,
        position: &mut String,
        [start_time, end_time]: [SystemTime; 2],
    ) -> Result<Option<FileContent>, ArchiveError> {
        let sql = "SELECT file_name FROM clonesafe.archive_files
            WHERE (first_commit_time, file_name) > (coalesce(
                    (SELECT first_commit_time FROM clonesafe.archive_files WHERE file_name = $1), '-infinity'), $1)
                AND last_commit_time >= $2 AND first_commit_time < $3
            ORDER BY first_commit_time, file_name LIMIT 1";
        let parameters = parameters![position.clone(), start_time, end_time];
        let Some(row) = self
            .database
            .query_rows(sql, parameters, QUERY_TIMEOUT)
            .await?
            .pop()
        else {
            return Ok(None);
        };
        *position = row.get("file_name");
        let mut content = self.read_file(position).await?;
        content
            .entries
            .retain(|(time, _)| (start_time..end_time).contains(time));
        Ok(Some(content))
    }

    /// `Database::load_request_history` with the archived entries. It has no timeout either.
    pub async fn load_request_history(
        &self,
        function_name: &str,
        request_id: &str,
    ) -> Result<(Option<CommitReport>, Vec<EntryReport>), ArchiveError> {
        // In this order, an entry that is archived meanwhile is found twice, and is never missed.
        let (commit, mut reports) = self
            .database
            .load_request_history(function_name, request_id)
            .await?;
        let sql = "SELECT file_name FROM clonesafe.archive_files WHERE $1 = ANY (request_hashes)";
        let parameters = parameters![hash_request(function_name, request_id)];
        for row in self
            .database
            .query_rows(sql, parameters, Duration::MAX)
            .await?
        {
            let entries = self
                .read_file(row.get("file_name"))
                .await?
                .entries
                .into_iter();
            let entries = entries.filter(|(_, entry)| {
                entry.function_name == function_name && entry.request_id == request_id
            });
            reports.extend(entries.map(|(time, entry)| EntryReport {
                unix_time_ms: convert_to_unix_ms(time),
                index: entry.entry_index,
                entry: Some(entry.entry.get().to_owned()),
            }));
        }
        reports.sort();
        reports.dedup();
        Ok((commit, reports))
    }
}
