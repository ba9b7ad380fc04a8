//! Checks each page that PostgreSQL reads against the version that it last wrote.
//!
//! PostgreSQL takes a short file for a small table, a page of zeros for an unused one, and an old page
//! for the current one. No checksum covers those, and a primary's next change to such a page replaces
//! the intact copies on its standbys. So each segment file has a *map* with its pages' versions.
//!
//! Built as a shared library, this crate keeps the maps current inside PostgreSQL's processes. The
//! server's supervisor links it to check and build them. See journal/decisions/page-guard.md.

mod error;
mod files;
mod layout;
mod manifest;
mod map;
mod map_contents;
mod page;
#[doc(hidden)]
pub mod preload;
mod record;
mod recovery;
mod scan;
mod segment;
mod size;
mod store;
mod table;
mod temporary_file;
#[cfg(test)]
mod tests;

pub use error::{GuardError, is_unreadable, skip_missing};
pub use files::inherit_file;
pub use layout::{MAP_DIRECTORY, MAP_SUBDIRECTORIES, is_volatile_file, parse_relation_path};
pub use page::PAGE_BYTES;
pub use segment::Segment;
pub use store::Store;
