//! The ledger's lookups and commits inside another node, which saves that node a network round trip.

use std::sync::Arc;
use std::time::Instant;

use clonesafe_database::{Database, DatabaseError, Keys};
use clonesafe_protocol::rpc::{CommitItem, CommitResult, LookupResult, RequestKey};
use tonic::Status;

use crate::commit::Commits;
use crate::lookup::{Lookups, Record};
use crate::metrics::record_batch;
use crate::{commit_batch, lookup};

pub struct EmbeddedLedger(pub(crate) Arc<Commits>);

impl EmbeddedLedger {
    /// Commits and lookups have separate limits, so neither can starve the other.
    pub const CONNECTION_COUNT: usize =
        commit_batch::BATCH_LIMITS.get_max_concurrency() + lookup::CONNECTION_COUNT;

    /// `database` needs [`Self::CONNECTION_COUNT`] connections for it.
    pub async fn start_batchers(database: Database, keys: Keys) -> Result<Self, DatabaseError> {
        Ok(Self(Arc::new(Commits {
            batcher: commit_batch::start_batcher(database.clone()).await?,
            lookups: Lookups::start_batchers(database.clone(), keys.clone()).await?,
            shares: Default::default(),
            database,
            keys,
        })))
    }

    /// Like `Ledger.Commit`, called by the host `host_id`.
    pub async fn commit_items(
        &self,
        host_id: &str,
        items: Vec<CommitItem>,
    ) -> Result<Vec<CommitResult>, Status> {
        let start_time = Instant::now();
        let results = self.0.commit_items(host_id, items).await?;
        record_batch(&results, start_time);
        Ok(results)
    }

    /// Like `Ledger.Lookup`.
    pub async fn look_up_requests(
        &self,
        keys: Vec<RequestKey>,
    ) -> Result<Vec<LookupResult>, Status> {
        let build_result = |record| LookupResult {
            is_conflict: matches!(record, Record::Conflict),
            is_deferred: matches!(record, Record::Deferred),
            stored_response: match record {
                Record::Stored { response, .. } => Some(response),
                _ => None,
            },
        };
        let records = self.0.lookups.find_records(keys).await?;
        Ok(records.into_iter().map(build_result).collect())
    }
}
