//! The audit of the requests that were committed in a time range. Its memory does not grow with
//! their number.

mod checks;
mod external_sort;
mod scan;
mod unique_values;
mod workers;

use std::io;

use clonesafe_database::{Database, DatabaseError};
use clonesafe_protocol::api::AuditReport;
use clonesafe_protocol::rpc::{CommittedRequest, ScanRequestsRequest};
use clonesafe_transport::ReplicaSet;
use parking_lot::Mutex;
use tokio::task::{JoinError, spawn_blocking};
use tonic::Status;

use self::external_sort::ExternalSorter;
use self::scan::{Scanner, Versions};
use self::unique_values::{RepeatFinder, hash_unique_values};
use self::workers::{ViolatingWorkers, build_worker_record};

const MAX_DESCRIPTION_COUNT: u16 = 100;
/// The most workers, and the most values, that the second scan examines.
const MAX_EXAMINED_COUNT: usize = 10_000;
const SORT_MEMORY_BYTES: usize = 32 << 20;
/// Invocations share the gateway's cores.
const THREAD_COUNT: usize = 3;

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

/// Checks each request by itself, and collects what the checks across requests need.
struct FirstScan {
    report: AuditReport,
    worker_records: ExternalSorter<2>,
    short_hashes: ExternalSorter<1>,
}

/// Finds the requests of the violations that the sorted records show.
struct SecondScan {
    report: AuditReport,
    workers: ViolatingWorkers,
    repeats: RepeatFinder,
}

pub async fn run_audit(
    database: &Database,
    ledger: &ReplicaSet,
    range: ScanRequestsRequest,
) -> Result<AuditReport, AuditError> {
    let scanner = Scanner {
        database,
        ledger,
        range,
        versions: Versions::default(),
    };
    let (report, orphans) = tokio::join!(
        check_requests(scanner),
        database.find_orphan_entries(range, MAX_DESCRIPTION_COUNT)
    );
    let (mut report, orphans) = (report?, orphans?);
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

async fn check_requests(mut scanner: Scanner<'_>) -> Result<AuditReport, AuditError> {
    let scan = Mutex::new(FirstScan {
        report: AuditReport::default(),
        worker_records: ExternalSorter::new(SORT_MEMORY_BYTES),
        short_hashes: ExternalSorter::new(SORT_MEMORY_BYTES),
    });
    let scan = scanner
        .scan_requests(scan, THREAD_COUNT, FirstScan::visit_page)
        .await?;
    let versions = scanner.versions.clone();
    let scan = spawn_blocking(move || scan.into_inner().merge_records(&versions)).await??;
    if scan.workers.is_empty() && scan.repeats.is_empty() {
        return Ok(scan.report);
    }
    // With one thread, descriptions name requests in the order of their pages.
    let scan = scanner.scan_requests(Mutex::new(scan), 1, SecondScan::visit_page);
    Ok(scan.await?.into_inner().report)
}

impl FirstScan {
    fn visit_page(
        scan: &Mutex<Self>,
        requests: &[CommittedRequest],
        versions: &Versions,
    ) -> io::Result<()> {
        let values = hash_unique_values(requests, versions);
        let short_hashes = Vec::from_iter(values.map(|value| [value.short_hash]));
        let worker_records = Vec::from_iter(requests.iter().map(build_worker_record));
        let mut scan = scan.lock();
        for request in requests {
            checks::check_request(request, versions, &mut scan.report);
        }
        scan.worker_records.add_records(&worker_records)?;
        scan.short_hashes.add_records(&short_hashes)
    }

    fn merge_records(self, versions: &Versions) -> io::Result<SecondScan> {
        let mut report = self.report;
        Ok(SecondScan {
            workers: ViolatingWorkers::find_workers(self.worker_records, versions, &mut report)?,
            repeats: RepeatFinder::find_repeated_hashes(self.short_hashes, &mut report)?,
            report,
        })
    }
}

impl SecondScan {
    #[expect(clippy::unnecessary_wraps, reason = "the signature of a visitor")]
    fn visit_page(
        scan: &Mutex<Self>,
        requests: &[CommittedRequest],
        versions: &Versions,
    ) -> io::Result<()> {
        let values = Vec::from_iter(hash_unique_values(requests, versions));
        let Self {
            report,
            workers,
            repeats,
        } = &mut *scan.lock();
        for request in requests {
            workers.report_violations(request, versions, report);
        }
        for value in &values {
            repeats.report_repeat(value, report);
        }
        Ok(())
    }
}

fn add_violation(report: &mut AuditReport, description: String) {
    report.violation_count += 1;
    if report.violations.len() < MAX_DESCRIPTION_COUNT.into() {
        report.violations.push(description);
    }
}
