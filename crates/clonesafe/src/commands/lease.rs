//! `clonesafe lease`

use std::net::SocketAddr;

use anyhow::Result;
use clonesafe_lease::{DEFAULT_LEASE_TTL, LeaseConfig};
use clonesafe_protocol::rpc::Service;
use clonesafe_transport::Role;

use crate::node::{ServiceOptions, bind_listener, listen_for_shutdown, run_with_membership};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    service: ServiceOptions,
    /// The address of the lease service
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:9020")]
    listen: SocketAddr,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let listener = bind_listener(arguments.listen)?;
    let node = (arguments.service).prepare_node(Role::Lease, &[(Service::Lease, &listener)])?;
    let snapshot = node.member.snapshot.clone();
    let config = LeaseConfig {
        summarize_membership: Box::new(move |host_id| snapshot.build_summary(host_id)),
        identity: node.member.view.identity.clone(),
        root_keys: node.root_keys,
        database_url: node.database_url,
        listener,
        lease_ttl: DEFAULT_LEASE_TTL,
    };
    let role = clonesafe_lease::run_service(config, listen_for_shutdown()?);
    run_with_membership(role, node.member.follow_cluster(None)).await
}
