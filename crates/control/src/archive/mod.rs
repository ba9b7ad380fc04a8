//! Old ledger entries in the object store. See journal/decisions/ledger-archive.md.

mod file;
mod reader;
mod writer;

pub(crate) use self::file::{Archive, ArchiveError};
