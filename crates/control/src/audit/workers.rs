//! The check that each generation was one worker.
//!
//! The first scan sorts 16 bytes for each request, and counts the violations. A second scan only finds
//! the requests to name.

use std::collections::HashMap;
use std::io;

use clonesafe_protocol::api::AuditReport;
use clonesafe_protocol::rpc::CommittedRequest;

use super::MAX_EXAMINED_COUNT;
use super::checks::describe_request_violation;
use super::external_sort::ExternalSorter;
use super::scan::{Versions, get_response};

/// The generation, and the version ID above a bit for a cold start.
type WorkerRecord = [u64; 2];

#[derive(Default)]
struct Worker {
    version_id: Option<u64>,
    request_count: u32,
    has_cold_start: bool,
}

/// The workers with a violation, by generation.
pub struct ViolatingWorkers(HashMap<u64, Worker>);

pub fn build_worker_record(request: &CommittedRequest) -> WorkerRecord {
    let response = get_response(request);
    let cold_start_bit = u64::from(response.is_cold_start);
    [
        response.generation,
        response.version_id << 1 | cold_start_bit,
    ]
}

impl Worker {
    /// Returns the violations of the request with `record`.
    fn add_request(
        &mut self,
        record: WorkerRecord,
        versions: &Versions,
    ) -> impl Iterator<Item = &'static str> {
        let (version_id, is_cold_start) = (record[1] >> 1, record[1] & 1 == 1);
        self.request_count = self.request_count.saturating_add(1);
        let config = versions.get_config(version_id);
        let request_limit = config.map_or(0, |config| config.max_invocations_per_worker);
        let violations = [
            (*self.version_id.get_or_insert(version_id) != version_id)
                .then_some("its generation also served another version"),
            (self.has_cold_start && is_cold_start)
                .then_some("its generation had another cold start"),
            (request_limit > 0 && self.request_count > request_limit)
                .then_some("its generation exceeded max_invocations_per_worker"),
        ];
        self.has_cold_start |= is_cold_start;
        violations.into_iter().flatten()
    }
}

impl ViolatingWorkers {
    /// Counts the workers and their violations in `report`.
    pub fn find_workers(
        records: ExternalSorter<2>,
        versions: &Versions,
        report: &mut AuditReport,
    ) -> io::Result<Self> {
        let mut workers = HashMap::new();
        let (mut previous_generation, mut worker) = (None, Worker::default());
        records.visit_records(|record @ [generation, _]| {
            if previous_generation.replace(generation) != Some(generation) {
                report.worker_count += 1;
                worker = Worker::default();
            }
            for _ in worker.add_request(record, versions) {
                if workers.len() < MAX_EXAMINED_COUNT {
                    workers.insert(generation, Worker::default());
                }
                report.violation_count += 1;
            }
        })?;
        Ok(Self(workers))
    }

    pub fn describe_violations(
        &mut self,
        request: &CommittedRequest,
        versions: &Versions,
        descriptions: &mut Vec<String>,
    ) {
        let record = build_worker_record(request);
        if let Some(worker) = self.0.get_mut(&record[0]) {
            for violation in worker.add_request(record, versions) {
                descriptions.push(describe_request_violation(request, violation));
            }
        }
    }
}
