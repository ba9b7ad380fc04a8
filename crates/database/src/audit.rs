//! The audit's SQL check.

use std::time::Duration;

use clonesafe_protocol::rpc::ScanRequestsRequest;

use crate::{Database, DatabaseError, parameters};

const AUDIT_TIMEOUT: Duration = Duration::from_secs(3600);

/// The requests that have ledger entries which no stored commit wrote.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct OrphanEntries {
    pub request_count: u64,
    /// The function name and request ID of some of them.
    pub examples: Vec<(String, String)>,
}

impl Database {
    /// Reads the entries of `range`, and occupies one connection meanwhile.
    pub async fn find_orphan_entries(
        &self,
        range: ScanRequestsRequest,
        max_example_count: u16,
    ) -> Result<OrphanEntries, DatabaseError> {
        let sql = "SELECT * FROM clonesafe.find_orphan_entries($1, $2, $3)";
        let [start_time, end_time] = range.get_time_range();
        let parameters = parameters![i32::from(max_example_count.max(1)), start_time, end_time];
        let rows = self.query_rows(sql, parameters, AUDIT_TIMEOUT).await?;
        let request_count: i64 = rows.first().map_or(0, |row| row.get("total_count"));
        Ok(OrphanEntries {
            request_count: request_count.cast_unsigned(),
            examples: rows.iter().map(|row| (row.get(0), row.get(1))).collect(),
        })
    }
}
