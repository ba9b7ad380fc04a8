//! The JSON documents of the ledger feed.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

pub const MAX_FEED_LIMIT: u32 = 10_000;
pub const DEFAULT_FEED_LIMIT: u32 = 1000;
pub const MAX_FEED_WAIT_S: u32 = 20;

/// The query of `GET /v1/functions/{name}/feed`.
#[derive(Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct FeedQuery {
    /// The cursor of the previous page. Without it, the page starts at the oldest retained entry.
    pub after: Option<String>,
    /// The most entries, from 1 to 10,000, unless one request has more. The default is 1,000.
    pub limit: Option<u32>,
    /// How long to wait for an entry, from 0 to 20 seconds.
    pub wait_s: Option<u32>,
}

#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct FeedPage {
    /// Each request's entries are consecutive, and in one page.
    pub entries: Vec<FeedEntry>,
    pub cursor: String,
    /// The cells that did not answer. A later page has their entries.
    pub unavailable_cells: Vec<usize>,
}

#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct FeedEntry {
    pub function_name: String,
    pub request_id: String,
    pub entry_index: u32,
    /// A decimal number, which can exceed 2^53.
    pub generation: String,
    #[schemars(with = "serde_json::Value")]
    pub entry: Box<RawValue>,
    /// RFC 3339, in UTC. It need not increase with the position.
    pub committed_at: String,
    pub cell: usize,
    /// Counts the function's entries in the cell from 1, without gaps.
    pub position: u64,
}
