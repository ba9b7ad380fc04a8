//! The check of `unique_fields` across all versions of a function.
//!
//! The first scan sorts a 128-bit hash of each value, and counts the repeats. A second scan only finds
//! the requests to name.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::sync::LazyLock;

use clonesafe_clone_check::unique_values::list_unique_values;
use clonesafe_protocol::api::AuditReport;
use clonesafe_protocol::rpc::CommittedRequest;

use super::external_sort::ExternalSorter;
use super::scan::{Versions, get_response};
use super::{MAX_EXAMINED_COUNT, SORT_MEMORY_BYTES, add_violation};

/// Its key is secret, so a temporary file tells nothing about the values.
static SHORT_HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

pub struct ValueCollector(ExternalSorter<2>);

pub struct RepeatFinder {
    repeated_hashes: HashSet<[u64; 2]>,
    first_request_ids: HashMap<blake3::Hash, String>,
}

impl ValueCollector {
    pub fn new() -> Self {
        Self(ExternalSorter::new(SORT_MEMORY_BYTES))
    }

    pub fn collect_values(
        &mut self,
        request: &CommittedRequest,
        versions: &Versions,
        report: &mut AuditReport,
    ) -> io::Result<()> {
        let Some(mut digests) = hash_unique_values(request, versions) else {
            let description = format!(
                "request {:?} of function {} has a response that is not valid JSON, so its \
                 unique_fields cannot be checked",
                request.request_id, request.function_name
            );
            add_violation(report, description);
            return Ok(());
        };
        digests.try_for_each(|(_, digest)| self.0.add_records(&[shorten_digest(digest)]))
    }

    /// Counts the repeats in `report`.
    pub fn into_repeat_finder(self, report: &mut AuditReport) -> io::Result<RepeatFinder> {
        let (mut repeated_hashes, mut previous_hash) = (HashSet::new(), None);
        self.0.visit_records(|hash| {
            if previous_hash.replace(hash) == Some(hash) {
                if repeated_hashes.len() < MAX_EXAMINED_COUNT {
                    repeated_hashes.insert(hash);
                }
                report.violation_count += 1;
            }
        })?;
        Ok(RepeatFinder {
            repeated_hashes,
            first_request_ids: HashMap::new(),
        })
    }
}

impl RepeatFinder {
    pub fn describe_repeats(
        &mut self,
        request: &CommittedRequest,
        versions: &Versions,
        descriptions: &mut Vec<String>,
    ) {
        for (pointer, digest) in hash_unique_values(request, versions).into_iter().flatten() {
            if !self.repeated_hashes.contains(&shorten_digest(digest)) {
                continue;
            }
            match self.first_request_ids.entry(digest) {
                Entry::Vacant(entry) => {
                    entry.insert(request.request_id.clone());
                }
                Entry::Occupied(entry) => {
                    let description = format!(
                        "requests {:?} and {:?} of function {} have the same value at {pointer}",
                        entry.get(),
                        request.request_id,
                        request.function_name
                    );
                    descriptions.push(description);
                }
            }
        }
    }
}

fn shorten_digest(digest: blake3::Hash) -> [u64; 2] {
    [0u8, 1].map(|word_index| SHORT_HASHER.hash_one((word_index, digest)))
}

/// Returns each pointer at which the response has a value other than null, with a digest of the
/// function name, the pointer and the value. Returns `None` if the response is malformed JSON.
fn hash_unique_values<'a>(
    request: &'a CommittedRequest,
    versions: &'a Versions,
) -> Option<impl Iterator<Item = (&'a str, blake3::Hash)>> {
    let response = get_response(request);
    let config = (versions.get_config(response.version_id)).filter(|_| !request.is_response_erased);
    let pointers = config.map_or(&[][..], |config| &config.unique_fields);
    let values = list_unique_values(&response.body, pointers)?.into_iter();
    Some(values.map(|value| {
        let digest = blake3::keyed_hash(value.digest.as_bytes(), request.function_name.as_bytes());
        (value.pointer, digest)
    }))
}
