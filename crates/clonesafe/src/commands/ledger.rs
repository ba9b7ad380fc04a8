//! `clonesafe ledger`

use std::net::SocketAddr;
use std::num::NonZeroUsize;

use anyhow::Result;
use clonesafe_ledger::{DEFAULT_SQL_CONNECTION_COUNT, LedgerConfig};
use clonesafe_protocol::rpc::Service;
use clonesafe_transport::Role;

use crate::node::{ServiceOptions, bind_listener, listen_for_shutdown, run_with_membership};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    service: ServiceOptions,
    /// The address of the ledger service
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:9030")]
    listen: SocketAddr,
    /// The most database connections that this node opens for functions' SQL
    #[arg(long, value_name = "N", default_value_t = DEFAULT_SQL_CONNECTION_COUNT)]
    sql_connections: NonZeroUsize,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let listener = bind_listener(arguments.listen)?;
    let node = (arguments.service).prepare_node(Role::Ledger, &[(Service::Ledger, &listener)])?;
    let config = LedgerConfig {
        identity: node.member.view.identity.clone(),
        gateways: node.member.view.connect_service(Service::Store, &[])?,
        root_keys: node.root_keys,
        database_url: node.database_url,
        sql_connection_count: arguments.sql_connections,
        listener,
    };
    let role = clonesafe_ledger::run_service(config, listen_for_shutdown()?);
    run_with_membership(role, node.member.follow_cluster(None)).await
}
