//! Detects values that are frozen into an image.
//!
//! A function is initialized twice, as images A and B. If it is clone-safe, the outputs of a clone
//! do not depend on which image it came from. A value that clones share only with clones of their
//! own image therefore comes from state that was fixed before the checkpoint.
//!
//! # Schedule
//!
//! The caller runs one clone at a time and alternates between the images: A0, B0, A1, B1 and so on.
//! Each clone receives every probe in each of [`ROUND_COUNT`] rounds. A timestamp or generation
//! prefix that two clones of one image share is then also seen in the clone between them, whatever
//! its resolution. [`CheckOutputs`] lists the other clones that the check needs.

mod columns;
mod counter_nonces;
mod cuids;
mod error;
mod features;
mod full_repeats;
mod partial_repeats;
pub mod pointer;
mod sequential_ids;
mod series;
mod unique_fields;
pub mod unique_values;

use std::collections::BTreeSet;

use columns::ColumnReader;
pub use error::{CloneCheckError, Finding, Location, OutputKind};

/// The number of clones that are resumed from each of the two images.
pub const CLONE_COUNT: usize = 16;

/// The number of clones whose handlers run at the same time.
pub const CONCURRENT_CLONE_COUNT: usize = 8;

/// The number of times that each clone receives each probe.
pub const ROUND_COUNT: usize = 3;

/// What one clone produced for one probe.
#[derive(Clone)]
pub struct ProbeOutput {
    /// The clone's index within its image, below [`CLONE_COUNT`].
    pub clone_index: usize,
    pub probe_index: usize,
    /// Below [`ROUND_COUNT`].
    pub round: usize,
    pub body: Vec<u8>,
    /// Whether `body` is a function error.
    pub is_error: bool,
    /// The staged ledger entries, as JSON text.
    pub entries: Vec<String>,
    /// The staged calls, as JSON objects with `request_id` and `payload`.
    pub calls: Vec<String>,
    /// Each outbound destination that the clone wrote to, and those bytes.
    pub sent_bytes: Vec<(String, Vec<u8>)>,
}

/// The outputs of all clones of one check.
#[derive(Default)]
pub struct CheckOutputs {
    /// Of the alternating clones of images A and B.
    pub alternating: [Vec<ProbeOutput>; 2],
    /// Of clones of image A that got each probe at the same time, so that time-based IDs collide.
    /// Ordered by clone, and then by request.
    pub concurrent: Vec<ProbeOutput>,
    /// Of [`CLONE_COUNT`] more clones of image A that ran in pairs without an invocation limit.
    /// Needed only if that limit replaced the alternating clones, whose counters then restarted.
    pub unlimited: Option<Vec<ProbeOutput>>,
}

/// The manifest's settings for the check.
#[derive(Clone, Debug, Default)]
pub struct CheckRules {
    /// JSON pointers to response fields whose values must never repeat.
    pub unique_fields: Vec<String>,
    /// JSON pointers to parts of responses, errors and ledger entries that are exempt, with
    /// everything below them. A `*` segment matches any key or index. `/HOST:PORT` names the bytes
    /// sent to a destination.
    pub intended_repeats: Vec<String>,
}

/// The outputs of one clone, in the order in which it produced them.
type CloneOutputs<'a> = Vec<&'a ProbeOutput>;

/// Compares the outputs of the clones of two images, in time linear in their size.
pub fn compare_outputs(outputs: &CheckOutputs, rules: &CheckRules) -> Result<(), CloneCheckError> {
    let [image_a, image_b] = &outputs.alternating;
    let clones_a = group_by_clone(image_a)?;
    let clones_b = group_by_clone(image_b)?;
    let series_clones = match &outputs.unlimited {
        Some(unlimited) => group_by_clone(unlimited)?,
        None => append_concurrent_clones(clones_a.clone(), &outputs.concurrent),
    };
    let mut reader = ColumnReader::new(&rules.intended_repeats, &clones_a[0], &clones_b[0]);
    let nonce_locations = counter_nonces::find_locations(&reader, &series_clones);
    reader.id_lengths = sequential_ids::find_id_lengths(&reader, &series_clones);

    let mut frozen_locations: BTreeSet<Location> =
        full_repeats::find_locations(&reader, &clones_a, &clones_b);
    let all_outputs = image_a.iter().chain(image_b).chain(&outputs.concurrent);
    let mut findings = unique_fields::find_violations(all_outputs, rules);
    let is_certain =
        !(findings.is_empty() && nonce_locations.is_empty() && frozen_locations.is_empty());
    frozen_locations.extend(partial_repeats::find_locations(
        &reader, &clones_a, &clones_b,
    ));
    // The output of a frozen generator advances alike too.
    findings.extend(
        (&nonce_locations - &frozen_locations)
            .into_iter()
            .map(Finding::CounterNonce),
    );
    findings.extend(frozen_locations.into_iter().map(Finding::FrozenValue));
    if findings.is_empty() {
        Ok(())
    } else if is_certain {
        Err(CloneCheckError::Rejected(findings))
    } else {
        Err(CloneCheckError::Suspected(findings))
    }
}

/// Appends the concurrent clones whose probes succeeded and failed like those of `clones[0]`.
fn append_concurrent_clones<'a>(
    mut clones: Vec<CloneOutputs<'a>>,
    concurrent: &'a [ProbeOutput],
) -> Vec<CloneOutputs<'a>> {
    for clone in concurrent.chunk_by(|left, right| left.clone_index == right.clone_index) {
        let expected_errors = clones[0].iter().map(|output| output.is_error);
        if expected_errors.eq(clone.iter().map(|output| output.is_error)) {
            clones.push(clone.iter().collect());
        }
    }
    clones
}

fn group_by_clone(outputs: &[ProbeOutput]) -> Result<Vec<CloneOutputs<'_>>, CloneCheckError> {
    let mut clones = vec![CloneOutputs::new(); CLONE_COUNT];
    for output in outputs {
        clones
            .get_mut(output.clone_index)
            .ok_or(CloneCheckError::WrongCloneCount)?
            .push(output);
    }
    if clones.iter().any(Vec::is_empty) {
        return Err(CloneCheckError::WrongCloneCount);
    }
    for clone in &mut clones {
        clone.sort_by_key(|output| (output.round, output.probe_index));
    }
    Ok(clones)
}
