//! Moves entries from the database to archive files.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use clonesafe_database::{Mutation, Row, parameters};
use clonesafe_faults::is_injected;
use clonesafe_protocol::archive::ArchiveProgress;
use tokio::time::Instant;

use super::file::{Archive, ArchiveError, hash_request};

/// The size of a file's lines, which bounds the memory of every reader and writer.
const FILE_BYTES: i64 = 8 << 20;
const STATEMENT_TIMEOUT: Duration = Duration::from_secs(120);

const MUTATIONS: [Mutation; 1] = [Mutation {
    fault_name: "skip_archive_digest",
    original: "deleted.digest IS NOT DISTINCT FROM content_digest",
    replacement: "true",
}];

impl Archive {
    /// Archives the entries from before `end_time`. It starts no file after `deadline`.
    pub async fn archive_entries(
        &self,
        end_time: SystemTime,
        deadline: Instant,
    ) -> Result<ArchiveProgress, ArchiveError> {
        let (mut progress, mut start_time) = (ArchiveProgress::default(), SystemTime::UNIX_EPOCH);
        let file_bytes = if is_injected("small_archive_files") {
            1
        } else {
            FILE_BYTES
        };
        let mut refused_range = None;
        while !progress.is_complete && Instant::now() < deadline {
            let sql = "SELECT * FROM clonesafe.read_archivable_entries($1, $2, $3)";
            let parameters = parameters![start_time, end_time, file_bytes];
            match self
                .database
                .query_rows(sql, parameters, STATEMENT_TIMEOUT)
                .await?
                .pop()
            {
                None => progress.is_complete = true,
                Some(row) => {
                    if let Some(entry_count) = self.move_entries(&row).await? {
                        progress.entry_count += entry_count as u64;
                        progress.file_count += 1;
                        start_time = row.get("last_time");
                    } else {
                        let range: [SystemTime; 2] =
                            ["first_time", "last_time"].map(|name| row.get(name));
                        if refused_range.replace(range) == Some(range) {
                            return Err(ArchiveError::Mismatch);
                        }
                    }
                }
            }
        }
        if progress.is_complete {
            let sql = "CALL clonesafe.truncate_archived_tables()";
            self.database
                .query_rows(sql, parameters![], STATEMENT_TIMEOUT)
                .await?;
        }
        Ok(progress)
    }

    /// Returns the number of entries, or `None` if another command has archived any of them first.
    async fn move_entries(&self, row: &Row) -> Result<Option<usize>, ArchiveError> {
        let name = uuid::Uuid::now_v7().simple().to_string();
        self.write_file(&name, row.get("content")).await?;
        let content = self.read_file(&name).await.map_err(|error| match error {
            ArchiveError::LostFile { problem, .. } => ArchiveError::FailedReadBack(problem),
            error => error,
        })?;
        let hashes = (content.entries.iter())
            .map(|(_, entry)| hash_request(&entry.function_name, &entry.request_id));
        let parameters = parameters![
            name.clone(),
            content.digest,
            Vec::from_iter(BTreeSet::from_iter(hashes)),
            row.get::<_, SystemTime>("first_time"),
            row.get::<_, SystemTime>("last_time"),
            row.get::<_, i32>("last_tick"),
        ];
        let procedure = self
            .database
            .resolve_procedure("record_archive_file", &MUTATIONS)
            .await?;
        // After an error the call may have committed, so the file stays.
        let output = self
            .database
            .call_procedure(&procedure, parameters, STATEMENT_TIMEOUT)
            .await?;
        if !output.get::<_, bool>("is_recorded") {
            self.store.delete_archive_file(&name).await?;
            return Ok(None);
        }
        Ok(Some(content.entries.len()))
    }
}
