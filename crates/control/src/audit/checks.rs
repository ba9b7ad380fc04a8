//! Checks of each request's version and ledger entries, which need no other request.

use clonesafe_protocol::api::AuditReport;
use clonesafe_protocol::rpc::CommittedRequest;

use super::add_violation;
use super::scan::{Versions, get_response};

pub fn check_request(request: &CommittedRequest, versions: &Versions, report: &mut AuditReport) {
    report.request_count += 1;
    report.erased_response_count += u64::from(request.is_response_erased);
    report.entry_count += request.entries.len() as u64;
    let response = get_response(request);
    let version = versions.get_version(response.version_id);
    let indexes = request.entries.iter().map(|entry| entry.entry_index);
    let violations = [
        version
            .is_none_or(|version| version.function_name != request.function_name)
            .then_some("its version is not a version of its function"),
        (!indexes.eq(0..request.entry_count))
            .then_some("its ledger entries differ in count or index from those that it declared"),
        (request.entries.iter())
            .any(|entry| entry.generation != response.generation)
            .then_some("one of its ledger entries has another generation"),
    ];
    for violation in violations.into_iter().flatten() {
        add_violation(report, describe_request_violation(request, violation));
    }
}

pub fn describe_request_violation(request: &CommittedRequest, violation: &str) -> String {
    format!(
        "request {:?} of function {} (generation {}): {violation}",
        request.request_id,
        request.function_name,
        get_response(request).generation
    )
}
