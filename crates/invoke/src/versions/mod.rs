//! The versions that qualifiers name.

mod directory;
mod error;

pub use self::directory::QUALIFIER_RETENTION;
pub(crate) use self::directory::VersionDirectory;
pub use self::error::{VersionError, require_published};
