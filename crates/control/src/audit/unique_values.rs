//! The check of `unique_fields` across all versions of a function.
//!
//! The first scan sorts a 128-bit hash of each value, and counts the repeats. A second scan only finds
//! the requests to name.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::sync::LazyLock;
use std::time::Duration;

use clonesafe_clone_check::unique_values::list_unique_values;
use clonesafe_protocol::api::AuditReport;
use clonesafe_protocol::cells::split_generation;
use clonesafe_protocol::rpc::CommittedRequest;

use super::external_sort::ExternalSorter;
use super::scan::{Versions, get_response};
use super::{MAX_EXAMINED_COUNT, SORT_MEMORY_BYTES, add_violation};

/// Its key is secret, so a temporary file tells nothing about the values.
static SHORT_HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

/// A record is a value's hash and the [`CommitStamp`] of its request.
pub struct ValueCollector(ExternalSorter<3>);

/// A commit's Unix time in milliseconds, followed by 8 bits with its cell's index.
#[derive(Clone, Copy)]
struct CommitStamp(u64);

impl CommitStamp {
    fn new(request: &CommittedRequest) -> Self {
        let cell_index = split_generation(get_response(request).generation).0;
        Self(request.committed_at_unix_ms << 8 | cell_index as u64)
    }

    /// Each cell has its own retention clock, so one can store a request whose value another has released.
    fn allows_reuse(self, other: Self, retention_period: Duration) -> bool {
        let [time_ms, other_time_ms] = [self.0 >> 8, other.0 >> 8];
        (self.0 ^ other.0) & 0xff != 0
            && time_ms.min(other_time_ms) > 0
            && Duration::from_millis(time_ms.abs_diff(other_time_ms)) >= retention_period
    }
}

pub struct RepeatFinder {
    repeated_hashes: HashSet<[u64; 2]>,
    retention_period: Duration,
    earlier_requests: HashMap<blake3::Hash, Vec<(String, CommitStamp)>>,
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
        let stamp = CommitStamp::new(request);
        digests.try_for_each(|(_, digest)| {
            let [high, low] = shorten_digest(digest);
            self.0.add_records(&[[high, low, stamp.0]])
        })
    }

    /// Counts the repeats in `report`.
    pub fn into_repeat_finder(
        self,
        retention_period: Duration,
        report: &mut AuditReport,
    ) -> io::Result<RepeatFinder> {
        let (mut repeated_hashes, mut previous) = (HashSet::new(), None);
        self.0.visit_records(|[high, low, stamp]| {
            let (hash, stamp) = ([high, low], CommitStamp(stamp));
            if let Some((previous_hash, previous_stamp)) = previous.replace((hash, stamp))
                && previous_hash == hash
                && !stamp.allows_reuse(previous_stamp, retention_period)
            {
                if repeated_hashes.len() < MAX_EXAMINED_COUNT {
                    repeated_hashes.insert(hash);
                }
                report.violation_count += 1;
            }
        })?;
        Ok(RepeatFinder {
            repeated_hashes,
            retention_period,
            earlier_requests: HashMap::new(),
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
            let stamp = CommitStamp::new(request);
            let earlier_requests = self.earlier_requests.entry(digest).or_default();
            let conflict = (earlier_requests.iter()).find(|(_, earlier_stamp)| {
                !stamp.allows_reuse(*earlier_stamp, self.retention_period)
            });
            match conflict {
                None => earlier_requests.push((request.request_id.clone(), stamp)),
                Some((earlier_id, _)) => descriptions.push(format!(
                    "requests {earlier_id:?} and {:?} of function {} have the same value at {pointer}",
                    request.request_id, request.function_name
                )),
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
    let config = versions.get_config(response.version_id);
    let pointers = config.map_or(&[][..], |config| &config.unique_fields);
    let values = list_unique_values(&response.body, pointers)?.into_iter();
    Some(values.map(|value| {
        let digest = blake3::keyed_hash(value.digest.as_bytes(), request.function_name.as_bytes());
        (value.pointer, digest)
    }))
}
