//! Errors of this crate.

use std::io::{self, ErrorKind};

#[derive(Debug)]
pub enum GuardError {
    /// The file at `path`, relative to the data directory, has lost something that was written to it.
    /// If that is [`crate::MAP_DIRECTORY`], no later check can tell which other files are affected.
    Damage {
        path: String,
        description: String,
    },
    Io(io::Error),
}

pub(crate) type Result<T> = std::result::Result<T, GuardError>;

impl From<io::Error> for GuardError {
    fn from(cause: io::Error) -> Self {
        Self::Io(cause)
    }
}

/// Turns [`ErrorKind::NotFound`] into `None`. A running server removes files at any time.
pub fn skip_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
