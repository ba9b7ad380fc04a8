//! The errors of this crate.

use std::path::PathBuf;

use clonesafe_database::DatabaseError;
use clonesafe_protocol::keys::KeyError;
use clonesafe_transport::TransportError;

/// No message contains a key or the secret of a join token.
#[derive(Debug, thiserror::Error)]
pub enum MembershipError {
    #[error(
        "the join token is malformed or truncated; copy the whole line that \
         `clonesafe join-tokens create` printed"
    )]
    MalformedToken,
    #[error(
        "{cause}; create a token with `clonesafe join-tokens create`, and pass it in \
         --join-token-file or CLONESAFE_JOIN_TOKEN"
    )]
    TokenRequired { cause: String },
    /// The cluster's final answer to a host.
    #[error("{0}")]
    Refused(String),
    #[error(
        "{path} is the identity of host {saved_name}, not of {name}; omit --name, or delete the \
         file to join as a new host"
    )]
    NameMismatch {
        path: PathBuf,
        saved_name: String,
        name: String,
    },
    #[error("cannot read or write the identity file {path}")]
    IdentityFile {
        path: PathBuf,
        source: std::io::Error,
    },
    #[error("no host is named {0}; `clonesafe hosts` lists them")]
    UnknownHost(String),
    #[error("no join token has the ID {0}; `clonesafe join-tokens list` lists them")]
    UnknownToken(String),
    #[error("host {0} is revoked, which is final; remove it to free its name")]
    RevokedHost(String),
    #[error("host {0} still holds a lease; drain or revoke it first")]
    LiveHost(String),
    #[error("a later command for host {0} takes precedence; check `clonesafe hosts`")]
    Superseded(String),
    #[error(transparent)]
    Database(#[from] DatabaseError),
    #[error(transparent)]
    Key(#[from] KeyError),
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error("cannot serve the Membership service")]
    Server(#[from] tonic::transport::Error),
}

impl From<MembershipError> for tonic::Status {
    fn from(error: MembershipError) -> Self {
        match error {
            MembershipError::Refused(message) => Self::permission_denied(message),
            error => Self::unavailable(error.to_string()),
        }
    }
}
