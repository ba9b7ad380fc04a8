//! The gateways, hosts, lease nodes and ledger nodes of a local cluster, and their command lines.

use std::ffi::OsString;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};
use clonesafe_transport::{NodeIdentity, Role};
use rustix::process::Signal;

use super::data_directory::DataDirectory;
use super::ports::PortTable;
use super::supervisor::{NodeSpec, Tier};
use crate::commands::WorkerOptions;
use crate::secrets::{ClusterSecrets, DATABASE_URL_VARIABLE};

/// The name of the port that `--port` sets.
pub const FIRST_HTTP_PORT_NAME: &str = "gateway-0-http";

pub struct ServiceNode {
    pub identity: NodeIdentity,
    /// The address of its gRPC service.
    pub address: SocketAddr,
    /// Only a gateway has one.
    http_address: Option<SocketAddr>,
    credentials_directory: PathBuf,
}

pub struct Services {
    nodes: Vec<ServiceNode>,
}

impl Services {
    /// Reserves ports and issues credentials for `host_count` hosts and `replica_count` nodes of
    /// each other role.
    pub fn prepare(
        directory: &DataDirectory,
        secrets: &ClusterSecrets,
        ports: &mut PortTable,
        host_count: u16,
        replica_count: u16,
    ) -> Result<Self> {
        let mut nodes = Vec::new();
        for role in Role::ALL {
            let node_count = match role {
                Role::Host => host_count,
                _ => replica_count,
            };
            for index in 0..node_count {
                let name = format!("{role}-{index}");
                let credentials_directory = directory.join("credentials").join(&name);
                let http_address =
                    (role == Role::Gateway).then(|| ports.reserve(&format!("{name}-http")));
                nodes.push(ServiceNode {
                    http_address: http_address.transpose()?,
                    address: ports.reserve(&name)?,
                    identity: secrets.issue(role, &name, &credentials_directory)?,
                    credentials_directory,
                });
            }
        }
        Ok(Self { nodes })
    }

    pub fn list_nodes(&self, role: Role) -> impl Iterator<Item = &ServiceNode> {
        let has_role = move |node: &&ServiceNode| node.identity.role() == role;
        self.nodes.iter().filter(has_role)
    }

    pub fn list_gateway_urls(&self) -> Vec<String> {
        let addresses = self.nodes.iter().filter_map(|node| node.http_address);
        addresses
            .map(|address| format!("http://{address}"))
            .collect()
    }

    pub fn build_specs(
        &self,
        directory: &DataDirectory,
        database_url: &str,
        worker_options: &WorkerOptions,
    ) -> Result<Vec<NodeSpec>> {
        let mut specs = Vec::new();
        for node in &self.nodes {
            let role = node.identity.role();
            let arguments = self.build_arguments(node, directory, worker_options)?;
            let database_url = (role != Role::Host).then(|| database_url.to_owned());
            specs.push(NodeSpec {
                name: node.identity.name().to_owned(),
                role: role.as_str(),
                address: Some(node.address),
                tier: match role {
                    Role::Gateway => Tier::Gateways,
                    Role::Host => Tier::Hosts,
                    Role::Lease | Role::Ledger => Tier::Services,
                },
                stop_signal: Signal::TERM,
                create_command: prepare_subcommand(arguments, database_url)?,
            });
        }
        Ok(specs)
    }

    fn build_arguments(
        &self,
        node: &ServiceNode,
        directory: &DataDirectory,
        worker_options: &WorkerOptions,
    ) -> Result<Vec<OsString>> {
        let role = node.identity.role();
        let mut arguments: Vec<OsString> = vec![
            role.as_str().into(),
            format!("--listen={}", node.http_address.unwrap_or(node.address)).into(),
            "--credentials-dir".into(),
            node.credentials_directory.clone().into(),
        ];
        match role {
            Role::Gateway => arguments.extend([
                format!("--store-listen={}", node.address).into(),
                self.format_addresses("--ledger", Role::Ledger),
                "--store-dir".into(),
                directory.create_subdirectory("store")?.into(),
            ]),
            Role::Host => {
                let state_directory = format!("hosts/{}", node.identity.name());
                arguments.extend([
                    self.format_addresses("--lease", Role::Lease),
                    self.format_addresses("--ledger", Role::Ledger),
                    self.format_addresses("--store", Role::Gateway),
                    "--state-dir".into(),
                    directory.create_subdirectory(&state_directory)?.into(),
                ]);
                arguments.extend(
                    worker_options
                        .format_arguments()
                        .into_iter()
                        .map(Into::into),
                );
            }
            Role::Lease | Role::Ledger => {}
        }
        Ok(arguments)
    }

    fn format_addresses(&self, option_name: &str, role: Role) -> OsString {
        let addresses = self.list_nodes(role).map(|node| node.address.to_string());
        format!("{option_name}={}", addresses.collect::<Vec<_>>().join(",")).into()
    }
}

/// Returns a factory of commands that run this binary with `arguments`.
pub fn prepare_subcommand(
    arguments: Vec<OsString>,
    database_url: Option<String>,
) -> Result<Box<dyn Fn() -> Result<Command> + Send + Sync>> {
    // Resolved once: after an upgrade replaces the file, /proc/self/exe names a deleted one.
    let program = std::env::current_exe().context("cannot find the clonesafe binary")?;
    Ok(Box::new(move || {
        let mut command = Command::new(&program);
        command.args(&arguments).current_dir("/");
        match &database_url {
            Some(url) => command.env(DATABASE_URL_VARIABLE, url),
            None => command.env_remove(DATABASE_URL_VARIABLE),
        };
        Ok(command)
    }))
}
