//! The check of `unique_fields` across all versions of a function.
//!
//! The first scan keeps 8 bytes for each value. Only if two of them are equal does a second scan
//! compare whole digests, which rules out a collision and finds the requests to name.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};

use clonesafe_clone_check::unique_values::list_unique_values;
use clonesafe_protocol::api::AuditReport;
use clonesafe_protocol::rpc::{CommittedRequest, FunctionVersion};

use super::add_violation;

/// Bounds the memory of the second scan. Further repeats are counted without confirmation.
const MAX_EXAMINED_PREFIX_COUNT: usize = 10_000;

type DigestPrefix = u64;

#[derive(Default)]
pub struct ValueCollector {
    prefixes: Vec<DigestPrefix>,
}

pub struct RepeatFinder {
    repeated_prefixes: HashSet<DigestPrefix>,
    unexamined_count: u64,
    first_request_ids: HashMap<blake3::Hash, String>,
}

impl ValueCollector {
    pub fn collect_values(
        &mut self,
        request: &CommittedRequest,
        version: Option<&FunctionVersion>,
        report: &mut AuditReport,
    ) {
        let Some(digests) = hash_unique_values(request, version) else {
            let description = format!(
                "request {:?} of function {} has a response that is not valid JSON, so its \
                 unique_fields cannot be checked",
                request.request_id, request.function_name
            );
            return add_violation(report, description);
        };
        self.prefixes
            .extend(digests.map(|(_, digest)| get_prefix(&digest)));
    }

    /// Returns `None` if no value can have repeated.
    pub async fn into_repeat_finder(mut self) -> Option<RepeatFinder> {
        let sort_prefixes = tokio::task::spawn_blocking(move || {
            self.prefixes.sort_unstable();
            let mut runs = (self.prefixes.chunk_by(PartialEq::eq)).filter(|run| run.len() > 1);
            let examined_runs = runs.by_ref().take(MAX_EXAMINED_PREFIX_COUNT);
            RepeatFinder {
                repeated_prefixes: examined_runs.map(|run| run[0]).collect(),
                unexamined_count: runs.map(|run| run.len() as u64 - 1).sum(),
                first_request_ids: HashMap::new(),
            }
        });
        let finder = sort_prefixes.await.expect("sorting integers cannot panic");
        (!finder.repeated_prefixes.is_empty()).then_some(finder)
    }
}

impl RepeatFinder {
    pub fn find_repeats(
        &mut self,
        request: &CommittedRequest,
        version: Option<&FunctionVersion>,
        report: &mut AuditReport,
    ) {
        for (pointer, digest) in hash_unique_values(request, version).into_iter().flatten() {
            if !self.repeated_prefixes.contains(&get_prefix(&digest)) {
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
                    add_violation(report, description);
                }
            }
        }
    }

    pub fn get_unexamined_count(&self) -> u64 {
        self.unexamined_count
    }
}

/// Returns each pointer at which the response has a value other than null, with a digest of the
/// function name, the pointer and the value. Returns `None` if the response is malformed JSON.
fn hash_unique_values<'a>(
    request: &'a CommittedRequest,
    version: Option<&'a FunctionVersion>,
) -> Option<impl Iterator<Item = (&'a str, blake3::Hash)>> {
    let config = version.and_then(|version| version.config.as_ref());
    let pointers = config.map_or(&[][..], |config| &config.unique_fields);
    let body = (request.response.as_ref()).map_or(&[][..], |response| &response.body);
    let values = list_unique_values(body, pointers)?.into_iter();
    Some(values.map(|value| {
        let digest = blake3::keyed_hash(value.digest.as_bytes(), request.function_name.as_bytes());
        (value.pointer, digest)
    }))
}

fn get_prefix(digest: &blake3::Hash) -> DigestPrefix {
    DigestPrefix::from_le_bytes(std::array::from_fn(|index| digest.as_bytes()[index]))
}
