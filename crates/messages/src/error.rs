//! The errors of this crate. None contains a payload.

use clonesafe_database::DatabaseError;
use clonesafe_protocol::keys::KeyError;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MessageError {
    /// A change may have been made.
    #[error("{0}")]
    Unavailable(String),
    #[error("{0}")]
    InvalidRequest(String),
    #[error("{0}")]
    NotFound(String),
    #[error("{0}")]
    Conflict(String),
    #[error(
        "entries after the cursor are older than the retention period; read them from \
         clonesafe.ledger_entries and its archive, and continue without a cursor"
    )]
    ExpiredCursor,
}

impl From<DatabaseError> for MessageError {
    fn from(error: DatabaseError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl From<KeyError> for MessageError {
    fn from(error: KeyError) -> Self {
        Self::Unavailable(error.to_string())
    }
}
