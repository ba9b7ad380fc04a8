//! The gRPC methods and their authorization.

use std::sync::Arc;
use std::time::Instant;

use clonesafe_database::{Database, Keys};
use clonesafe_protocol::limits::MAX_CALL_ITEM_COUNT;
use clonesafe_protocol::rpc::ledger_server::Ledger;
use clonesafe_protocol::rpc::{
    CommitRequest, CommitResponse, LookupRequest, LookupResponse, LookupResult, ScanRequestsRequest,
};
use clonesafe_transport::{Role, authorize_peer};
use tonic::{Request, Response, Status};

use crate::commit::Commits;
use crate::fairness::commit_in_share;
use crate::lookup::{Lookups, MissProof, Record};
use crate::metrics::record_batch;
use crate::scan::{Pages, scan_requests};

pub(crate) struct LedgerService {
    pub(crate) commits: Arc<Commits>,
    pub(crate) lookups: Arc<Lookups>,
    pub(crate) database: Database,
    pub(crate) keys: Keys,
}

#[tonic::async_trait]
impl Ledger for LedgerService {
    type ScanRequestsStream = Pages;

    async fn commit(
        &self,
        request: Request<CommitRequest>,
    ) -> Result<Response<CommitResponse>, Status> {
        let host_id = authorize_peer(&request, Role::Host)?;
        let items = check_item_count(request.into_inner().items)?;
        let start_time = Instant::now();
        let results = commit_in_share(&self.commits, host_id, items).await?;
        record_batch(&results, start_time);
        Ok(Response::new(CommitResponse {
            results,
            applies_takeovers: true,
        }))
    }

    async fn lookup(
        &self,
        request: Request<LookupRequest>,
    ) -> Result<Response<LookupResponse>, Status> {
        authorize_peer(&request, Role::Gateway)?;
        let request = request.into_inner();
        let keys = check_item_count(request.keys)?;
        let records = self
            .lookups
            .submit_keys(
                keys,
                request.defers_large_responses,
                MissProof::Confirmation,
            )
            .await?;
        let results = records.into_iter().map(convert_record).collect();
        Ok(Response::new(LookupResponse { results }))
    }

    async fn scan_requests(
        &self,
        request: Request<ScanRequestsRequest>,
    ) -> Result<Response<Pages>, Status> {
        authorize_peer(&request, Role::Gateway)?;
        let pages = scan_requests(
            self.database.with_barrier(),
            self.keys.clone(),
            request.into_inner(),
        );
        pages.await.map(Response::new)
    }
}

fn convert_record(record: Record) -> LookupResult {
    let mut result = LookupResult::default();
    match record {
        Record::Absent => {}
        Record::Conflict => result.is_conflict = true,
        Record::CallerConflict => result.is_caller_conflict = true,
        Record::Deferred => result.is_deferred = true,
        Record::Stored {
            response,
            tombstone: None,
            ..
        } => result.stored_response = Some(response),
        Record::Stored { response, .. } => {
            result.erased_attempt_id = Some(response.attempt_id);
            result.is_deferred = true;
        }
    }
    result
}

fn check_item_count<Item>(items: Vec<Item>) -> Result<Vec<Item>, Status> {
    if items.len() > MAX_CALL_ITEM_COUNT {
        let message = format!("the call has more than {MAX_CALL_ITEM_COUNT} items");
        return Err(Status::invalid_argument(message));
    }
    Ok(items)
}
