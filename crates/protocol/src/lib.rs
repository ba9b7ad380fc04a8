//! Wire types and identifiers that more than one node role uses.

pub mod access;
pub mod api;
pub mod call_paths;
pub mod canonical_json;
pub mod cells;
pub mod credential;
pub mod deadline;
pub mod diagnostics;
pub mod feed;
pub mod http_event;
pub mod http_response;
pub mod identifiers;
pub mod images;
pub mod keys;
pub mod lambda;
pub mod limits;
pub mod messages;
pub mod outbound;
pub mod phase;
pub mod postgres;
pub mod status;
pub mod time;
pub mod versions;

/// A host that serves speculative requests sets this in its response to `InvokeMany`.
pub const SPECULATION_METADATA_KEY: &str = "clonesafe-speculation";

/// The gRPC services between nodes, generated from `proto/`.
#[allow(clippy::all, clippy::pedantic, clippy::restriction)]
pub mod rpc {
    tonic::include_proto!("clonesafe");
}
