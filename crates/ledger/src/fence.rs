//! The inputs of `check_fences`, which the commit procedure calls first.

use clonesafe_database::{Mutation, Parameters, parameters};

use crate::validation::ValidCommit;

/// The routine's name and its mutations, for `Database::resolve_call_chain`.
pub(crate) const FENCE_ROUTINE: (&str, &[Mutation]) = (
    "check_fences",
    &[
        Mutation {
            fault_name: "skip_version_check",
            original: "AND version_id = version_ids[index]",
            replacement: "",
        },
        Mutation {
            fault_name: "skip_fence",
            original: "AND generation = generations[index]",
            replacement: "",
        },
        Mutation {
            fault_name: "skip_row_lock",
            original: "FOR SHARE",
            replacement: "",
        },
    ],
);

/// The takeover of a deferred grant.
#[derive(Clone, Copy)]
pub(crate) struct Takeover {
    pub(crate) epoch: i64,
    pub(crate) sequence: i64,
}

/// Returns `takeover_epochs` and `takeover_sequences`.
pub(crate) fn build_takeover_parameters<'a>(
    commits: impl Iterator<Item = &'a ValidCommit>,
) -> Parameters {
    let split_takeover = |commit: &ValidCommit| {
        let takeover = commit.takeover;
        takeover
            .map(|takeover| (takeover.epoch, takeover.sequence))
            .unzip()
    };
    let (epochs, sequences): (Vec<_>, Vec<_>) = commits.map(split_takeover).unzip();
    let has_takeovers = epochs.iter().any(Option::is_some);
    parameters![
        has_takeovers.then_some(epochs),
        has_takeovers.then_some(sequences)
    ]
}
