//! The errors of this crate.

use crate::Role;

/// A failure to create or use a node's certificate or a peer's address.
#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    #[error("cannot create or parse a key or certificate")]
    Certificate(#[from] rcgen::Error),
    #[error(
        "node name {0:?} is invalid: use 1 to 63 lowercase letters, digits and interior hyphens"
    )]
    InvalidNodeName(String),
    #[error("zone {0:?} is invalid: use 1 to 63 lowercase letters, digits and interior hyphens")]
    InvalidZone(String),
    #[error("role {0:?} is unknown: expected gateway, host, lease or ledger")]
    UnknownRole(String),
    #[error("address {0:?} is invalid: expected HOST:PORT")]
    InvalidAddress(String),
    #[error("at least one {0} address is required")]
    NoAddresses(Role),
    #[error("cannot configure TLS with the node's certificate and key")]
    ConfigureTls(#[from] rustls::Error),
    #[error("cannot configure TLS with the trusted authorities")]
    ConfigureVerifier(#[from] rustls::server::VerifierBuilderError),
}
