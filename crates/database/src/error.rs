//! The errors of this crate. None contains the URL, a parameter or a row.

use std::error::Error as _;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DatabaseError {
    #[error("invalid database URL: {0}; expected postgresql://USER:PASSWORD@HOST:PORT[,...]/NAME")]
    InvalidUrl(String),
    #[error("invalid TLS options in the database URL: {0}")]
    InvalidTls(String),
    #[error(
        "the database's certificate is refused: {0}; check sslrootcert and sslmode in its URL. A \
         verified certificate needs X.509 version 3, CA:FALSE and a subject alternative name"
    )]
    UntrustedServer(String),
    #[error(
        "the database does not support TLS; enable it there, or add sslmode=disable to its URL"
    )]
    UnencryptedServer,
    #[error("the PostgreSQL setting {name} is '{value}'; set it to {requirement}")]
    UnsafeSetting {
        name: &'static str,
        value: String,
        requirement: &'static str,
    },
    #[error(
        "the primary lacks commits that were acknowledged; promote the member that has them or, \
         after a restore from backup, run `clonesafe restore`"
    )]
    LostHistory,
    #[error(
        "this node's state directory has the commit markers of another database, or of a later \
         restore of this one; correct the URL, empty the directory if the node has left another \
         cluster or a trial restore or, after a restore from backup, run `clonesafe restore`"
    )]
    ForeignMarkers,
    #[error(
        "the database is a trial restore, and this node lacks --trial or has used its original; correct \
         the URL, start a trial's node with --trial and an empty state directory, or run `clonesafe restore --live`"
    )]
    TrialRestore,
    #[error(
        "cannot read the primary's timeline: {0}; the server must support pg_current_wal_insert_lsn() \
         and pg_walfile_name(), and the role must be allowed to execute them"
    )]
    UnreadableTimeline(String),
    #[error(
        "cannot use this node's commit markers in {0}; it needs a writable directory on a working disk. After an upgrade, remove a damaged commit-marker.json"
    )]
    UnusableMarkers(String),
    #[error(
        "no commit was seen to wait for a standby; PostgreSQL's checkpointer may not have applied \
         synchronous_standby_names yet"
    )]
    NoReplicationWait,
    #[error("the database connection failed: {0}")]
    Connection(String),
    #[error("the database sent a warning, so the outcome is unknown: {0}")]
    Warning(String),
    #[error("the database rejected a statement with SQLSTATE {code}: {message}")]
    Statement { code: String, message: String },
    #[error("the database did not answer in time, so the outcome is unknown")]
    Timeout,
    #[error("a stored function version cannot be decoded: {0}")]
    CorruptVersion(#[from] prost::DecodeError),
    #[error("event {0} of the event log cannot be decoded")]
    CorruptEvent(u64),
    #[error(transparent)]
    Key(#[from] clonesafe_protocol::keys::KeyError),
}

impl DatabaseError {
    /// Returns whether the same statement can succeed when it is sent again.
    pub(crate) fn is_transient(&self) -> bool {
        match self {
            Self::Connection(_) | Self::Warning(_) => true,
            // Connection exception, read-only transaction, rollback, operator intervention.
            _ => self.has_code(&["08", "25006", "40", "57"]),
        }
    }

    /// PostgreSQL reports "cached plan must not change result type" as `feature_not_supported`.
    pub(crate) fn is_stale_statement(&self) -> bool {
        self.has_code(&["0A000"])
    }

    /// Returns whether the URL names a wrong login, database or TLS mode, or a role without privileges.
    pub(crate) fn is_access_denied(&self) -> bool {
        self.has_code(&["28", "3D", "42501"])
            || matches!(self, Self::UntrustedServer(_) | Self::UnencryptedServer)
    }

    /// Returns whether the server lacks a function, or refuses it in its configuration.
    pub(crate) fn is_unsupported(&self) -> bool {
        // Feature not supported, access rule violation, prerequisite state, internal error.
        self.has_code(&["0A", "42", "55000", "XX000"])
    }

    /// Returns whether a migration cannot proceed until the operator has dropped their own objects.
    pub(crate) fn has_dependent_objects(&self) -> bool {
        self.has_code(&["2BP01"])
    }

    fn has_code(&self, prefixes: &[&str]) -> bool {
        matches!(self, Self::Statement { code, .. }
            if prefixes.iter().any(|prefix| code.starts_with(prefix)))
    }
}

impl From<tokio_postgres::Error> for DatabaseError {
    fn from(error: tokio_postgres::Error) -> Self {
        match (error.as_db_error(), error.source()) {
            // DETAIL and CONTEXT can quote values, so they are dropped.
            (Some(error), _) => Self::Statement {
                code: error.code().code().to_owned(),
                message: error.message().to_owned(),
            },
            (None, Some(source)) if crate::tls::is_certificate_error(source) => {
                Self::UntrustedServer(source.to_string())
            }
            // The driver has no error kind for it.
            (None, Some(source)) if source.to_string() == "server does not support TLS" => {
                Self::UnencryptedServer
            }
            (None, Some(source)) => Self::Connection(format!("{error}: {source}")),
            (None, None) => Self::Connection(error.to_string()),
        }
    }
}

/// `UNAVAILABLE` makes the caller try another replica, which may still reach the primary.
impl From<DatabaseError> for tonic::Status {
    fn from(error: DatabaseError) -> Self {
        Self::unavailable(error.to_string())
    }
}
