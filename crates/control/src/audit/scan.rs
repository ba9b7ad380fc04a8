//! Reads the committed requests from a ledger node of each cell.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use clonesafe_database::Database;
use clonesafe_protocol::rpc::ledger_client::LedgerClient;
use clonesafe_protocol::rpc::{
    CommittedRequest, FunctionConfig, FunctionVersion, ScanRequestsRequest, StoredResponse,
};
use clonesafe_transport::ReplicaSet;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tonic::Status;

use super::AuditError;

const OPEN_TIMEOUT: Duration = Duration::from_secs(30);
const PAGE_TIMEOUT: Duration = Duration::from_secs(300);

/// The version of each scanned request by ID, or `None` if the catalog lacks it.
#[derive(Clone, Default)]
pub struct Versions(Arc<HashMap<u64, Option<FunctionVersion>>>);

pub struct Scanner<'a> {
    /// The database and the ledger nodes of each cell.
    pub cells: &'a [(Database, ReplicaSet)],
    pub range: ScanRequestsRequest,
    pub versions: Versions,
}

impl Versions {
    pub fn get_version(&self, version_id: u64) -> Option<&FunctionVersion> {
        self.0.get(&version_id)?.as_ref()
    }

    pub fn get_config(&self, version_id: u64) -> Option<&FunctionConfig> {
        self.get_version(version_id)?.config.as_ref()
    }
}

pub fn get_response(request: &CommittedRequest) -> &StoredResponse {
    static DEFAULT_RESPONSE: LazyLock<StoredResponse> = LazyLock::new(StoredResponse::default);
    request.response.as_ref().unwrap_or(&DEFAULT_RESPONSE)
}

impl Scanner<'_> {
    /// Calls `visit` with each request, on a thread that serves no invocations, and then returns `state`.
    pub async fn scan_requests<State: Send + 'static>(
        &mut self,
        mut state: State,
        visit: fn(&mut State, &CommittedRequest, &Versions) -> io::Result<()>,
    ) -> Result<State, AuditError> {
        let range = self.range;
        let open_scan = |channel| async move {
            let mut client = LedgerClient::new(channel).max_decoding_message_size(usize::MAX);
            client.scan_requests(range).await
        };
        for (database, ledger) in self.cells {
            let response = ledger.call_any_replica(OPEN_TIMEOUT, open_scan);
            let mut pages = response.await?.into_inner();
            while let Some(page) = timeout(PAGE_TIMEOUT, pages.message())
                .await
                .map_err(|_| Status::deadline_exceeded(format!("no data for {PAGE_TIMEOUT:?}")))??
            {
                self.load_versions(database, &page.requests).await?;
                let versions = self.versions.clone();
                let visit_page = spawn_blocking(move || {
                    let mut requests = page.requests.iter();
                    let result =
                        requests.try_for_each(|request| visit(&mut state, request, &versions));
                    result.map(|()| state)
                });
                state = visit_page.await??;
            }
        }
        Ok(state)
    }

    async fn load_versions(
        &mut self,
        database: &Database,
        requests: &[CommittedRequest],
    ) -> Result<(), AuditError> {
        for request in requests {
            let version_id = get_response(request).version_id;
            if !self.versions.0.contains_key(&version_id) {
                let stored = database.get_version(version_id).await?;
                let version = stored.map(|stored| stored.version);
                Arc::make_mut(&mut self.versions.0).insert(version_id, version);
            }
        }
        Ok(())
    }
}
