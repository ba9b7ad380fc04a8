//! Who belongs to a cluster: joining, node certificates, revocation and service discovery.
//!
//! Gateway, lease and ledger nodes hold the key ring, so each signs its own certificate and reads
//! the cluster's state from the database ([`ServiceMember`]). A host gets both from the gateways'
//! Membership service ([`HostMember`]), which it calls unless its lease renewals show that nothing has changed.

mod authority;
mod error;
mod host_member;
mod identity_file;
mod join_service;
mod join_token;
mod registry;
mod service_member;
mod snapshot_cache;
mod view;

pub use authority::Authority;
pub use error::MembershipError;
pub use host_member::{HostMember, HostMemberConfig};
pub use identity_file::{accept_moved_identity, forget_saved_addresses, has_joined_cluster};
pub use join_token::JoinToken;
pub use registry::Registry;
pub use service_member::{ServiceMember, ServiceMemberConfig};
pub use snapshot_cache::SnapshotCache;
pub use view::ClusterView;
