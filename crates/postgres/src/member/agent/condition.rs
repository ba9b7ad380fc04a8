//! What the agent knows about the member's data.

use crate::member::context::DATA_MARKER;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum DataCondition {
    /// No problem is known.
    Usable,
    /// All members are empty, although one has had data.
    Missing,
    /// The data is refused, or its server fails or lacks something. The next incarnation tries again.
    Impaired(String),
    /// No server runs on the data. It is kept when it is replaced.
    Damaged(String),
}

impl DataCondition {
    pub(super) fn is_damaged(&self) -> bool {
        matches!(self, Self::Damaged(_))
    }

    pub(super) fn describe_problem(&self) -> Option<String> {
        match self {
            Self::Usable => None,
            Self::Missing => Some(format!(
                "no new database is created, because the members' data is missing; put it back, \
                 restore a backup, or remove {DATA_MARKER} from each directory and restart"
            )),
            Self::Impaired(problem) => Some(problem.clone()),
            Self::Damaged(description) => Some(format!(
                "the data is damaged, and is replaced by a copy of another member's: {description}"
            )),
        }
    }
}
