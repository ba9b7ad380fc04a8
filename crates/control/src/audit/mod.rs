//! The audit of every committed request.

mod checks;
mod unique_values;

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::time::Duration;

use clonesafe_database::{Database, DatabaseError};
use clonesafe_protocol::api::AuditReport;
use clonesafe_protocol::rpc::ledger_client::LedgerClient;
use clonesafe_protocol::rpc::{CommittedRequest, FunctionVersion, ScanRequestsRequest};
use clonesafe_transport::ReplicaSet;
use tokio::sync::OwnedMutexGuard;
use tokio::time::timeout;
use tonic::Status;

use self::checks::RequestChecker;
use self::unique_values::ValueCollector;
use crate::guarded_query::run_guarded_query;

const MAX_DESCRIPTION_COUNT: u16 = 100;
const OPEN_TIMEOUT: Duration = Duration::from_secs(30);
const BATCH_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    #[error("the audit cannot read the database: {0}")]
    Database(#[from] DatabaseError),
    #[error("the audit cannot scan the ledger: {}", .0.message())]
    Ledger(#[from] Status),
}

/// `guard` excludes other audits.
pub async fn run_audit(
    database: &Database,
    ledger: &ReplicaSet,
    guard: OwnedMutexGuard<()>,
) -> Result<AuditReport, AuditError> {
    let mut report = AuditReport::default();
    let mut checker = RequestChecker::default();
    let mut collector = ValueCollector::default();
    scan_requests(database, ledger, |request, version| {
        checker.check_request(request, version, &mut report);
        collector.collect_values(request, version, &mut report);
    })
    .await?;
    report.worker_count = checker.into_worker_count();

    if let Some(mut finder) = collector.into_repeat_finder().await {
        scan_requests(database, ledger, |request, version| {
            finder.find_repeats(request, version, &mut report);
        })
        .await?;
        report.violation_count += finder.get_unexamined_count();
    }

    let database = database.clone();
    let query = async move { database.find_orphan_entries(MAX_DESCRIPTION_COUNT).await };
    let orphans = run_guarded_query(guard, query).await?;
    report.violation_count += orphans.request_count - orphans.examples.len() as u64;
    for (function_name, request_id) in orphans.examples {
        let description = format!(
            "request {request_id:?} of function {function_name} has ledger entries that no \
             commit wrote"
        );
        add_violation(&mut report, description);
    }
    Ok(report)
}

fn add_violation(report: &mut AuditReport, description: String) {
    report.violation_count += 1;
    if report.violations.len() < MAX_DESCRIPTION_COUNT.into() {
        report.violations.push(description);
    }
}

/// Calls `visit` with each committed request, and with its version if the catalog has it.
async fn scan_requests(
    database: &Database,
    ledger: &ReplicaSet,
    mut visit: impl FnMut(&CommittedRequest, Option<&FunctionVersion>),
) -> Result<(), AuditError> {
    let response = ledger.call_any_replica(OPEN_TIMEOUT, |channel| async move {
        let mut client = LedgerClient::new(channel).max_decoding_message_size(usize::MAX);
        client.scan_requests(ScanRequestsRequest {}).await
    });
    let mut batches = response.await?.into_inner();
    let mut versions = HashMap::new();
    while let Some(batch) = timeout(BATCH_TIMEOUT, batches.message())
        .await
        .map_err(|_| Status::deadline_exceeded(format!("no data for {BATCH_TIMEOUT:?}")))??
    {
        for request in &batch.requests {
            let version_id = request.response.as_ref().map_or(0, |item| item.version_id);
            let version = match versions.entry(version_id) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(
                    database
                        .get_version(version_id)
                        .await?
                        .map(|stored| stored.version),
                ),
            };
            visit(request, version.as_ref());
            // Invocations share this thread.
            tokio::task::consume_budget().await;
        }
    }
    Ok(())
}
