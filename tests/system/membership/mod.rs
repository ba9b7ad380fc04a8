//! Joining, draining and revoking hosts, and rotating certificates.

mod copies;
mod draining;
mod joining;
mod revocation;
mod rotation;

use std::error::Error;

use clonesafe_protocol::api::HostStatus;
use clonesafe_protocol::rpc::PingRequest;
use clonesafe_protocol::rpc::host_client::HostClient;
use tonic::transport::Channel;

use crate::harness::Cluster;

async fn list_hosts(cluster: &Cluster) -> Vec<HostStatus> {
    cluster.run_json_command("hosts").await
}

/// Returns whether the node at the other end answers, whatever its role and its answer are.
async fn is_answered(channel: Channel) -> bool {
    let result = HostClient::new(channel).ping(PingRequest::default()).await;
    // A status has a source only if the local transport produced it.
    !result.is_err_and(|status| status.source().is_some())
}
