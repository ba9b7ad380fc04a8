//! Errors of this crate.

use std::io::{self, ErrorKind};

#[derive(Debug)]
pub enum GuardError {
    /// The file at `path`, relative to the data directory, has lost something that was written to it.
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

/// Filesystems report a bad block or a failed checksum as `EIO`, `EBADMSG` or `EUCLEAN`.
pub fn is_unreadable(cause: &io::Error) -> bool {
    matches!(cause.raw_os_error(), Some(5 | 74 | 117))
}
