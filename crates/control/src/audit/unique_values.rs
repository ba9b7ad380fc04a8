//! The check of `unique_fields` across all versions of a function.
//!
//! The first scan sorts 8 bytes for each value. Only if two of them are equal does a second scan
//! compare whole digests, which rules out a collision and finds the requests to name.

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
use super::{MAX_EXAMINED_COUNT, add_violation};

/// Its key is secret, so a temporary file tells nothing about the values.
static SHORT_HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

/// A value other than null at one of the `unique_fields`.
pub struct HashedValue<'a> {
    request: &'a CommittedRequest,
    pointer: &'a str,
    /// Of the function name, the pointer and the value.
    digest: blake3::Hash,
    pub short_hash: u64,
}

pub struct RepeatFinder {
    repeated_hashes: HashSet<u64>,
    first_request_ids: HashMap<blake3::Hash, String>,
}

impl RepeatFinder {
    /// Repeats beyond `MAX_EXAMINED_COUNT` hashes are counted in `report` without confirmation.
    pub fn find_repeated_hashes(
        short_hashes: ExternalSorter<1>,
        report: &mut AuditReport,
    ) -> io::Result<Self> {
        let (mut repeated_hashes, mut previous_hash) = (HashSet::new(), None);
        short_hashes.visit_records(|[hash]| {
            if previous_hash.replace(hash) == Some(hash) {
                if repeated_hashes.len() < MAX_EXAMINED_COUNT {
                    repeated_hashes.insert(hash);
                }
                report.violation_count += u64::from(!repeated_hashes.contains(&hash));
            }
        })?;
        Ok(Self {
            repeated_hashes,
            first_request_ids: HashMap::new(),
        })
    }

    pub fn is_empty(&self) -> bool {
        self.repeated_hashes.is_empty()
    }

    pub fn report_repeat(&mut self, value: &HashedValue, report: &mut AuditReport) {
        if !self.repeated_hashes.contains(&value.short_hash) {
            return;
        }
        match self.first_request_ids.entry(value.digest) {
            Entry::Vacant(entry) => {
                entry.insert(value.request.request_id.clone());
            }
            Entry::Occupied(entry) => {
                let description = format!(
                    "requests {:?} and {:?} of function {} have the same value at {}",
                    entry.get(),
                    value.request.request_id,
                    value.request.function_name,
                    value.pointer
                );
                add_violation(report, description);
            }
        }
    }
}

pub fn hash_unique_values<'a>(
    requests: &'a [CommittedRequest],
    versions: &'a Versions,
) -> impl Iterator<Item = HashedValue<'a>> {
    requests.iter().flat_map(|request| {
        let response = get_response(request);
        let config = versions.get_config(response.version_id);
        let pointers = config.map_or(&[][..], |config| &config.unique_fields);
        let values = list_unique_values(&response.body, pointers);
        values.into_iter().flatten().map(|value| {
            let digest =
                blake3::keyed_hash(value.digest.as_bytes(), request.function_name.as_bytes());
            HashedValue {
                request,
                pointer: value.pointer,
                digest,
                short_hash: SHORT_HASHER.hash_one(digest),
            }
        })
    })
}
