//! The audit of the requests that were committed in a time range. Its memory does not grow with
//! their number.

mod checks;
mod external_sort;
mod request_ids;
mod scan;
mod unique_values;
mod workers;

use std::io;
use std::time::Duration;

use clonesafe_database::{Database, DatabaseError};
use clonesafe_protocol::api::AuditReport;
use clonesafe_protocol::rpc::ScanRequestsRequest;
use clonesafe_transport::ReplicaSet;
use tokio::sync::OwnedMutexGuard;
use tokio::task::{JoinError, spawn_blocking};
use tonic::Status;

use self::external_sort::ExternalSorter;
use self::request_ids::IdCollector;
use self::scan::{Scanner, Versions};
use self::unique_values::ValueCollector;
use self::workers::{ViolatingWorkers, build_worker_record};
use crate::guarded_query::run_guarded_query;

const MAX_DESCRIPTION_COUNT: u16 = 100;
/// The most workers, and the most values, that the second scan examines.
const MAX_EXAMINED_COUNT: usize = 10_000;
const EXPIRED_CONFLICT_DESCRIPTION: &str = "two requests conflict in their ID, their generation or a unique value, and one expired during the audit";
const SORT_MEMORY_BYTES: usize = 32 << 20;

#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    #[error("the audit cannot read the database: {0}")]
    Database(#[from] DatabaseError),
    #[error("the audit cannot scan the ledger: {}", .0.message())]
    Ledger(#[from] Status),
    #[error("the audit cannot use a file in the gateway's TMPDIR: {0}; audit a shorter time range")]
    TemporaryFile(#[from] io::Error),
    #[error("a thread of the audit failed: {0}")]
    Thread(#[from] JoinError),
}

/// `guard` excludes other audits.
pub async fn run_audit(
    cells: &[(Database, ReplicaSet)],
    range: ScanRequestsRequest,
    guard: OwnedMutexGuard<()>,
) -> Result<AuditReport, AuditError> {
    let scanner = Scanner {
        cells,
        range,
        versions: Versions::default(),
    };
    let mut report = check_requests(scanner).await?;

    let databases = Vec::from_iter(cells.iter().map(|(database, _)| database.clone()));
    let query = async move {
        let queries = databases
            .iter()
            .map(|database| database.find_orphan_entries(range, MAX_DESCRIPTION_COUNT));
        futures::future::try_join_all(queries).await
    };
    let orphans = run_guarded_query(guard, query).await?;
    for item in &orphans {
        report.violation_count += item.request_count - item.examples.len() as u64;
    }
    for (function_name, request_id) in orphans.into_iter().flat_map(|item| item.examples) {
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

/// The first scan checks each request by itself, and collects records, which show the other violations
/// once they are sorted. A second scan only describes those, because requests can expire before it.
async fn check_requests(mut scanner: Scanner<'_>) -> Result<AuditReport, AuditError> {
    let state = (
        AuditReport::default(),
        ExternalSorter::new(SORT_MEMORY_BYTES),
        ValueCollector::new(),
        IdCollector::new(scanner.cells.len()),
    );
    let scan = scanner.scan_requests(
        state,
        |(report, workers, values, ids), request, versions| {
            checks::check_request(request, versions, report);
            workers.add_records(&[build_worker_record(request)])?;
            ids.collect_id(request)?;
            values.collect_values(request, versions, report)
        },
    );
    let (mut report, workers, values, ids) = scan.await?;

    let single_request_violation_count = report.violation_count;
    let versions = scanner.versions.clone();
    let period_s = scanner.cells[0].0.get_retention_period_s().await?;
    let retention_period = Duration::from_secs(period_s.cast_unsigned().into());
    let merge_records = spawn_blocking(move || {
        let workers = ViolatingWorkers::find_workers(workers, &versions, &mut report)?;
        let repeats = values.into_repeat_finder(retention_period, &mut report)?;
        let ids = ids.find_repeated_ids(&mut report)?;
        io::Result::Ok((report, workers, repeats, ids))
    });
    let (mut report, workers, repeats, ids) = merge_records.await??;
    let conflict_count = report.violation_count - single_request_violation_count;
    let free_count = usize::from(MAX_DESCRIPTION_COUNT) - report.violations.len();
    let description_count = free_count.min(conflict_count.try_into().unwrap_or(usize::MAX));
    if description_count == 0 {
        return Ok(report);
    }

    let state = (Vec::new(), workers, repeats, ids);
    let scan = scanner.scan_requests(
        state,
        |(descriptions, workers, repeats, ids), request, versions| {
            if descriptions.len() < MAX_DESCRIPTION_COUNT.into() {
                ids.describe_repeat(request, descriptions);
                workers.describe_violations(request, versions, descriptions);
                repeats.describe_repeats(request, versions, descriptions);
            }
            Ok(())
        },
    );
    let mut descriptions = scan.await?.0;
    descriptions.resize(description_count, EXPIRED_CONFLICT_DESCRIPTION.to_owned());
    report.violations.append(&mut descriptions);
    Ok(report)
}
