//! Errors of this crate.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// A failure to prepare, start or reach a server.
#[derive(Debug, thiserror::Error)]
pub enum PostgresError {
    #[error("PostgreSQL 15 or later was not found; run `make setup`, or add its programs to PATH")]
    ServerNotFound,
    #[error("PostgreSQL refuses to run as root, and neither user `postgres` nor `nobody` exists")]
    AccountNotFound,
    #[error("cannot {operation} {path}: {cause}")]
    Io {
        operation: &'static str,
        path: PathBuf,
        cause: io::Error,
    },
    #[error("cannot load the page guard into {program}: {reason}")]
    UnguardedServer { program: PathBuf, reason: String },
    #[error(
        "the PostgreSQL in {0} was built without LZ4, which a member needs to read its peers' WAL and tables; \
         install a build with --with-lz4"
    )]
    MissingLz4(PathBuf),
    #[error("{directory} is in use by another process; stop it or use another directory")]
    DirectoryInUse { directory: PathBuf },
    #[error("cannot use {path}, and nothing in it was changed: {reason}")]
    UnrecognizedData { path: PathBuf, reason: &'static str },
    #[error(
        "{0} has a backup whose restore has not been accepted; run `clonesafe restore` with the same --data-dir"
    )]
    RestoreRequired(PathBuf),
    #[error(
        "{0} is a copy, which lacks any later commit of its original; run `clonesafe restore` with the same \
         --data-dir. If the original has not run since the copy and will not run again, run `clonesafe accept-move` instead"
    )]
    CopiedData(PathBuf),
    #[error(
        "the data has lost committed pages ({cause}); copy it again or restore another member's, or create \
         {marker_path} to accept that loss"
    )]
    DamagedCopy { marker_path: PathBuf, cause: String },
    #[error(
        "the database's files are damaged ({cause}), so queries could miss rows and payments could repeat; \
         restore a backup, or create {marker_path} to accept that loss"
    )]
    DamagedData { marker_path: PathBuf, cause: String },
    #[error(
        "the copy was written over other data, whose files remain ({cause}), so queries could return deleted \
         rows; copy it into an empty directory, or create {marker_path} to accept that"
    )]
    MixedCopy { marker_path: PathBuf, cause: String },
    #[error(
        "{path} leads to {target}, where a trial could overwrite its original's files; put a copy of that \
         directory beside the trial's `data`, inside {root}, and change the link, or its line in tablespace_map"
    )]
    SharedDirectory {
        path: PathBuf,
        target: PathBuf,
        root: PathBuf,
    },
    #[error(
        "{0} has another hard link, through which a trial could overwrite its original's files; copy the data \
         again with `cp -a`, and without `-l`"
    )]
    SharedFile(PathBuf),
    #[error(
        "the base backup lacks {0}, without which a recovery corrupts it; copy the backup again"
    )]
    MissingLabel(PathBuf),
    #[error("PostgreSQL ended with {0}; its log above has the cause")]
    ServerExited(std::process::ExitStatus),
    #[error("cannot restore from the WAL archive: {0}")]
    IncompleteRecovery(String),
    #[error(
        "the base backup does not match its manifest ({cause}); copy it again or restore another \
         one, or rename {path} to {marker_path} to accept that it may lack committed data"
    )]
    DamagedBackup {
        path: PathBuf,
        marker_path: PathBuf,
        cause: String,
    },
    #[error(
        "the base backup lacks {path}, so its copy may be incomplete; copy it again with that file, \
         or create {marker_path} to accept that it may lack committed data"
    )]
    MissingManifest { path: PathBuf, marker_path: PathBuf },
    #[error(
        "the data cannot be checked for lost pages, because {cause}; copy the original after this release \
         has started and stopped it, restore a base backup, or create {marker_path} to accept that loss"
    )]
    UnverifiableCopy { marker_path: PathBuf, cause: String },
    #[error("cannot replace the member's machine: {0}")]
    ReplacementFailed(String),
    #[error(
        "member {member_index} now runs at {address}, with the file that `clonesafe database replace-member` \
         wrote; stop this service if its machine was the one replaced, and otherwise pass that file as --config"
    )]
    ReplacedMember {
        member_index: usize,
        address: std::net::SocketAddr,
    },
    #[error("a request to a member's server failed: {0}")]
    ServerRequestFailed(String),
    #[error("{program} failed: {output}")]
    ProgramFailed { program: String, output: String },
    #[error("processes {pids:?} of the previous server did not exit after SIGKILL")]
    OrphansRemain { pids: Vec<i32> },
    #[error("PostgreSQL accepted no connection within {timeout:?}: {reason}")]
    NotReady { timeout: Duration, reason: String },
    #[error("invalid database configuration: {reason}")]
    InvalidConfig { reason: String },
    #[error("cannot generate a certificate: {0}")]
    Certificate(#[from] rcgen::Error),
}

impl From<tokio_postgres::Error> for PostgresError {
    fn from(error: tokio_postgres::Error) -> Self {
        Self::ServerRequestFailed(
            error
                .as_db_error()
                .map_or(error.to_string(), ToString::to_string),
        )
    }
}

pub(crate) type Result<T> = std::result::Result<T, PostgresError>;

/// Adds the operation and the path to an I/O error.
pub(crate) trait IoContext<T> {
    fn with_path(self, operation: &'static str, path: impl AsRef<Path>) -> Result<T>;
}

impl<T, E: Into<io::Error>> IoContext<T> for std::result::Result<T, E> {
    fn with_path(self, operation: &'static str, path: impl AsRef<Path>) -> Result<T> {
        self.map_err(|cause| PostgresError::Io {
            operation,
            path: path.as_ref().to_owned(),
            cause: cause.into(),
        })
    }
}
