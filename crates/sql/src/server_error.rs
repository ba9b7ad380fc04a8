//! The server's errors, and the classes of their SQLSTATE codes.

use std::fmt;
use std::io;

use clonesafe_protocol::postgres::{REFUSAL_SQLSTATE, is_transient_sqlstate};
use fallible_iterator::FallibleIterator;
use postgres_protocol::message::backend::Message;

/// A failed file operation has one of these codes unless its `errno` has one of class 53 or 58. `EROFS`
/// and `EACCES` give the first.
const FILE_ERROR_CODES: [&str; 3] = ["42501", "42809", "XX000"];
/// The server's source files that report such errors only for its own storage.
const STORAGE_SOURCE_FILES: [&str; 16] = [
    "buffile.c",
    "bufmgr.c",
    "bufpage.c",
    "copydir.c",
    "dsm_impl.c",
    "fd.c",
    "fileset.c",
    "logtape.c",
    "md.c",
    "relmapper.c",
    "sharedtuplestore.c",
    "slru.c",
    "smgr.c",
    "storage.c",
    "tuplestore.c",
    "xlog.c",
];

/// An ErrorResponse. It displays without `message` and `detail`, which can quote values.
#[derive(Default)]
pub struct ServerError {
    pub code: String,
    pub message: String,
    pub detail: String,
    constraint_name: Option<String>,
    is_from_storage: bool,
    pub(crate) is_fatal: bool,
}

impl ServerError {
    pub(crate) fn parse(message: &[u8]) -> io::Result<Self> {
        let Some(Message::ErrorResponse(body)) = Message::parse(&mut message.into())? else {
            return Err(io::ErrorKind::InvalidData.into());
        };
        let (mut error, mut fields) = (Self::default(), body.fields());
        while let Some(field) = fields.next()? {
            let value = String::from_utf8_lossy(field.value_bytes()).into_owned();
            match field.type_() {
                b'C' => error.code = value,
                b'M' => error.message = value,
                b'D' => error.detail = value,
                b'F' => error.is_from_storage = STORAGE_SOURCE_FILES.contains(&value.as_str()),
                b'n' => error.constraint_name = Some(value),
                b'V' => error.is_fatal = value != "ERROR",
                _ => {}
            }
        }
        Ok(error)
    }

    /// Lack of resources, operator intervention, system error, internal error. A configured limit
    /// (53400) and a statement timeout (57014) are the statement's own failures. So is XX000, with
    /// which the server answers some invalid input.
    pub(crate) fn is_server_failure(&self) -> bool {
        let prefixes = ["53", "57", "58", "XX"];
        prefixes.iter().any(|prefix| self.code.starts_with(prefix))
            && !matches!(self.code.as_str(), "53400" | "57014" | "XX000")
            || self.is_storage_failure()
    }

    fn is_storage_failure(&self) -> bool {
        FILE_ERROR_CODES.contains(&self.code.as_str()) && self.is_from_storage
    }

    pub(crate) fn is_transient(&self) -> bool {
        self.is_fatal || is_transient_sqlstate(&self.code) || self.is_storage_failure()
    }
}

impl fmt::Display for ServerError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SQLSTATE {}", self.code)?;
        match &self.constraint_name {
            Some(name) => write!(formatter, " in the constraint {name}"),
            None if self.code == REFUSAL_SQLSTATE => write!(formatter, ": {}", self.message),
            None => Ok(()),
        }
    }
}

impl fmt::Debug for ServerError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
