//! Checks of each request's worker identity and ledger entries.

use std::collections::BTreeMap;

use clonesafe_protocol::api::AuditReport;
use clonesafe_protocol::rpc::{CommittedRequest, FunctionVersion};

use super::add_violation;

struct Worker {
    version_id: u64,
    request_count: u32,
    has_cold_start: bool,
}

#[derive(Default)]
pub struct RequestChecker {
    /// By generation. Unlike a hash table, the tree never copies all of its entries at once.
    workers: BTreeMap<u64, Worker>,
}

impl RequestChecker {
    pub fn check_request(
        &mut self,
        request: &CommittedRequest,
        version: Option<&FunctionVersion>,
        report: &mut AuditReport,
    ) {
        report.request_count += 1;
        report.entry_count += request.entries.len() as u64;
        let response = request.response.clone().unwrap_or_default();
        let worker = self.workers.entry(response.generation).or_insert(Worker {
            version_id: response.version_id,
            request_count: 0,
            has_cold_start: false,
        });
        worker.request_count = worker.request_count.saturating_add(1);
        let request_limit = version
            .and_then(|version| version.config.as_ref())
            .map_or(0, |config| config.max_invocations_per_worker);
        let indexes = request.entries.iter().map(|entry| entry.entry_index);
        let checks = [
            (
                version.is_none_or(|version| version.function_name != request.function_name),
                "its version is not a version of its function",
            ),
            (
                worker.version_id != response.version_id,
                "its generation also served another version",
            ),
            (
                worker.has_cold_start && response.is_cold_start,
                "its generation had another cold start",
            ),
            (
                request_limit > 0 && worker.request_count > request_limit,
                "its generation exceeded max_invocations_per_worker",
            ),
            (
                !indexes.eq(0..request.entry_count),
                "its ledger entries differ in count or index from those that it declared",
            ),
            (
                (request.entries.iter()).any(|entry| entry.generation != response.generation),
                "one of its ledger entries has another generation",
            ),
        ];
        worker.has_cold_start |= response.is_cold_start;
        for (_, violation) in checks.iter().filter(|(is_violated, _)| *is_violated) {
            let description = format!(
                "request {:?} of function {} (generation {}): {violation}",
                request.request_id, request.function_name, response.generation
            );
            add_violation(report, description);
        }
    }

    pub fn into_worker_count(self) -> u64 {
        self.workers.len() as u64
    }
}
