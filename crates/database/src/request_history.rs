//! What the database holds for one request ID.

use std::time::Duration;

use clonesafe_protocol::diagnostics::{CommitReport, EntryReport};
use clonesafe_protocol::identifiers::format_worker_id;

use crate::{Database, DatabaseError, Row, parameters};

const TIME_EXPRESSION: &str = "(extract(epoch FROM committed_at) * 1000)::bigint";

impl Database {
    /// The entries include those of earlier commits of the request ID, which have expired. The call
    /// has no timeout, so that its caller knows for how long it occupies a connection.
    pub async fn load_request_history(
        &self,
        function_name: &str,
        request_id: &str,
    ) -> Result<(Option<CommitReport>, Vec<EntryReport>), DatabaseError> {
        // One statement, so that a concurrent commit appears in both parts or in neither. A join of the
        // entries with the commit's key would be faster, but omit those of an expired commit.
        let sql = format!(
            "SELECT * FROM (SELECT) AS single_row LEFT JOIN (
                SELECT {TIME_EXPRESSION} AS unix_time_ms, generation, host_id, is_cold_start, caller, (
                    SELECT version_number FROM clonesafe.function_versions
                    WHERE version_id = requests.version_id) AS number
                FROM clonesafe.requests WHERE function_name = $1 AND request_id = $2 LIMIT 1
            ) AS request ON true LEFT JOIN (
                SELECT {TIME_EXPRESSION} AS entry_time_ms, entry_index, entry::text
                FROM clonesafe.ledger_entries WHERE function_name = $1 AND request_id = $2
            ) AS entries ON true ORDER BY entry_time_ms, entry_index"
        );
        let parameters = parameters![function_name.to_owned(), request_id.to_owned()];
        let rows = self.query_rows(&sql, parameters, Duration::MAX).await?;
        let is_committed = rows[0].get::<_, Option<i64>>("unix_time_ms").is_some();
        let commit = is_committed.then(|| read_commit(&rows[0]));
        let entries = rows.iter().filter_map(|row| {
            Some(EntryReport {
                unix_time_ms: row.get::<_, Option<i64>>("entry_time_ms")?.cast_unsigned(),
                index: row.get::<_, i32>("entry_index").cast_unsigned(),
                entry: row.get("entry"),
            })
        });
        Ok((commit, entries.collect()))
    }
}

fn read_commit(row: &Row) -> CommitReport {
    let generation = row.get::<_, i64>("generation").cast_unsigned();
    CommitReport {
        unix_time_ms: row.get::<_, i64>("unix_time_ms").cast_unsigned(),
        version: row
            .get::<_, Option<i32>>("number")
            .unwrap_or(0)
            .cast_unsigned(),
        host: row.get("host_id"),
        generation: generation.to_string(),
        worker_id: format_worker_id(generation),
        is_cold_start: row.get("is_cold_start"),
        caller: row.get("caller"),
    }
}
