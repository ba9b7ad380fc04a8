//! Why a function or a version cannot be used.

use clonesafe_database::{DatabaseError, StoredVersion};
use clonesafe_protocol::rpc::FunctionVersion;
use clonesafe_protocol::versions::VersionState;

#[derive(Debug, thiserror::Error)]
pub enum VersionError {
    #[error("{0}; check that the database runs, and repeat the request")]
    Database(#[from] DatabaseError),
    #[error("function {0} is not deployed; `clonesafe functions` lists those that are")]
    FunctionNotFound(String),
    #[error("{0} has no version {1}; `clonesafe versions {0}` lists those that it has")]
    VersionNotFound(String, u32),
    #[error("version {1} of {0} is revoked; `clonesafe versions {0}` lists the other versions")]
    Revoked(String, u32),
    #[error(
        "{0} has no current version; run `clonesafe promote {0} VERSION` or deploy with traffic"
    )]
    NoCurrentVersion(String),
    #[error(
        "{0} has no earlier version that has been current and is not revoked; name one from \
         `clonesafe versions {0}` with --to, or deploy"
    )]
    NoPreviousVersion(String),
    #[error("{0} has no canary; name a version from `clonesafe versions {0}`")]
    NoCanary(String),
    #[error(
        "version {1} of {0} was already rolled back automatically; to leave the current version too, \
         name an earlier one with --to"
    )]
    AlreadyRolledBack(String, u32),
    #[error("version {1} of {0} is current, so it cannot be the canary; name another version")]
    AlreadyCurrent(String, u32),
    #[error(
        "a concurrent command has changed {0} and takes precedence; check `clonesafe versions {0}`"
    )]
    Superseded(String),
}

pub fn require_published<'a>(
    stored: Option<&'a StoredVersion>,
    function_name: &str,
    number: u32,
) -> Result<&'a FunctionVersion, VersionError> {
    match stored.map(|stored| (stored.state, &stored.version)) {
        Some((VersionState::Published, version)) => Ok(version),
        Some((VersionState::Revoked, _)) => {
            Err(VersionError::Revoked(function_name.to_owned(), number))
        }
        _ => Err(VersionError::VersionNotFound(
            function_name.to_owned(),
            number,
        )),
    }
}
