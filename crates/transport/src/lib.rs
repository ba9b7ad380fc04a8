//! Calls between nodes: mutual TLS, replica selection, batching and backoff.

mod backoff;
mod batcher;
mod byte_shares;
mod call_stream;
mod certificate;
mod connection;
mod error;
mod file_binding;
mod group_batcher;
mod identity;
mod key;
mod location;
mod peer_stream;
mod ports;
mod private_file;
mod reachability;
mod repeat_filter;
mod replica_set;
mod role;

pub use backoff::Backoff;
pub use batcher::{BatchError, BatchLimits, Batcher, ExtraBatches};
pub use byte_shares::{BytePermit, ByteShares};
pub use call_stream::{CallMessage, CallStream, Confirmation, StreamedCall, serve_calls};
pub use certificate::{CertificateAuthority, DEFAULT_CERTIFICATE_LIFETIME, Peer, check_node_name};
pub use connection::{
    accept_connections, accept_join_connections, authorize_peer, build_pinging_server,
    build_server, check_address, connect_lazily, identify_peer, is_untrusted_server,
    limit_shutdown,
};
pub use error::TransportError;
pub use file_binding::read_file_binding;
pub use group_batcher::GroupBatcher;
pub use identity::NodeIdentity;
pub use key::{PrivateKey, PublicKey};
pub use location::{PrimaryDistance, ReplicaLocation, ReplicaRank, parse_zone};
pub use ports::ReservedPort;
pub use private_file::{write_bound_file, write_private_file};
pub use reachability::ReachabilityMonitor;
pub use repeat_filter::RepeatFilter;
pub use replica_set::{Replica, ReplicaSet};
pub use role::Role;
