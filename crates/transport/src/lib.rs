//! Calls between nodes: mutual TLS, replica selection, batching and backoff.

mod backoff;
mod batcher;
mod call_stream;
mod certificate;
mod connection;
mod error;
mod group_batcher;
mod ports;
mod replica_set;
mod role;

pub use backoff::Backoff;
pub use batcher::{BatchError, BatchLimits, Batcher};
pub use call_stream::{CallMessage, CallStream, serve_calls};
pub use certificate::{CertificateAuthority, NodeIdentity, write_private_file};
pub use connection::{accept_connections, authorize_peer, build_server, connect_lazily};
pub use error::TransportError;
pub use group_batcher::GroupBatcher;
pub use ports::ReservedPort;
pub use replica_set::ReplicaSet;
pub use role::Role;
