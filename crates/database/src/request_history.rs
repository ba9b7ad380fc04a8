//! What the database holds for one request ID.

use std::time::Duration;

use clonesafe_protocol::diagnostics::{CommitReport, EntryReport};
use clonesafe_protocol::identifiers::format_worker_id;

use crate::{Database, DatabaseError, Row, parameters};

const TIME_COLUMN: &str = "(extract(epoch FROM committed_at) * 1000)::bigint AS unix_time_ms";

impl Database {
    /// The entries include those of earlier commits of the request ID, which have expired. The call
    /// has no timeout, so that its caller knows for how long it occupies a connection.
    pub async fn load_request_history(
        &self,
        function_name: &str,
        request_id: &str,
    ) -> Result<(Option<CommitReport>, Vec<EntryReport>), DatabaseError> {
        let query = async |columns: &str, source: &str, order: &str| {
            let sql = format!(
                "SELECT {TIME_COLUMN}, {columns} FROM {source}
                WHERE function_name = $1 AND request_id = $2 {order}"
            );
            let parameters = parameters![function_name.to_owned(), request_id.to_owned()];
            self.query_rows(&sql, parameters, Duration::MAX).await
        };
        let columns = "generation, host_id, is_cold_start, caller,
            clonesafe.is_response_erased(encrypted_response), (
            SELECT version_number FROM clonesafe.function_versions
            WHERE version_id = requests.version_id) AS number";
        let commit = query(columns, "clonesafe.requests", "")
            .await?
            .first()
            .map(read_commit);
        // A join with the commit would be faster, but omit the entries of an expired commit.
        let source = "clonesafe.ledger_entries";
        let order = "ORDER BY 1, entry_index";
        let rows = query("entry_index, entry::text", source, order).await?;
        let entries = rows.iter().map(|row| EntryReport {
            unix_time_ms: row.get::<_, i64>("unix_time_ms").cast_unsigned(),
            index: row.get::<_, i32>("entry_index").cast_unsigned(),
            entry: row.get("entry"),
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
        is_response_erased: row.get("is_response_erased"),
    }
}
