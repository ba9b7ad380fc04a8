//! The JSON documents of the ledger's archive.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

/// The request of `POST /v1/archive`.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ArchiveRequest {
    /// Entries from this commit time on stay in the database, as do those of stored request IDs.
    pub until_unix_ms: u64,
}

/// The response of `POST /v1/archive`.
#[derive(Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct ArchiveProgress {
    pub entry_count: u64,
    pub file_count: u64,
    /// Otherwise the call has reached its time limit, and must be repeated.
    pub is_complete: bool,
}

/// The query of `GET /v1/functions/{name}/archive`.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ArchiveQuery {
    /// Skips the entries that were committed before this time.
    pub since_unix_ms: Option<u64>,
    /// Skips the entries that were committed at or after this time.
    pub until_unix_ms: Option<u64>,
    /// The cursor of the previous page.
    pub after: Option<String>,
}

#[derive(Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct ArchivePage {
    pub entries: Vec<ArchivedEntry>,
    /// Null in the last page. An earlier one can be empty too.
    pub cursor: Option<String>,
}

/// One line of an archive file.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct ArchivedEntry {
    pub function_name: String,
    pub request_id: String,
    pub entry_index: u32,
    /// A decimal number, which can exceed 2^53.
    pub generation: String,
    /// RFC 3339, in UTC.
    pub committed_at: String,
    #[schemars(with = "serde_json::Value")]
    pub entry: Box<RawValue>,
}
