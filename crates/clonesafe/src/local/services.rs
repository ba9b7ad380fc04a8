//! The gateways, hosts, lease nodes and ledger nodes of a local cluster, and their command lines.

use std::ffi::OsString;
use std::net::{IpAddr, SocketAddr};
use std::process::Command;

use anyhow::{Context, Result};
use clonesafe_transport::Role;
use rustix::process::Signal;

use super::data_directory::DataDirectory;
use super::host_share::HostShare;
use super::ports::PortTable;
use super::supervisor::{NodeSpec, Tier};
use crate::commands::WorkerOptions;
use crate::node::CertificateOptions;
use crate::secrets::{DATABASE_URL_VARIABLE, JOIN_TOKEN_VARIABLE};
use crate::state_directory::STATE_DIRECTORY_VARIABLE;
use crate::store_options::S3Options;

/// The name of the port that `--port` sets.
pub const FIRST_HTTP_PORT_NAME: &str = "gateway-0-http";

pub struct ServiceNode {
    pub name: String,
    role: Role,
    /// The address of its gRPC service.
    pub address: SocketAddr,
    /// Only a gateway has these.
    http_address: Option<SocketAddr>,
    join_address: Option<SocketAddr>,
}

pub struct Services {
    nodes: Vec<ServiceNode>,
    host_share: Option<HostShare>,
    worker_options: WorkerOptions,
    certificate_options: CertificateOptions,
    s3_options: S3Options,
}

impl Services {
    /// Reserves ports for `host_count` hosts and `replica_count` nodes of each other role. All
    /// listeners but the HTTP API's use `node_ip`.
    pub fn prepare(
        ports: &mut PortTable,
        node_ip: IpAddr,
        host_count: u16,
        replica_count: u16,
        mut worker_options: WorkerOptions,
        certificate_options: CertificateOptions,
        s3_options: S3Options,
    ) -> Result<Self> {
        let mut nodes = Vec::new();
        for role in Role::ALL {
            let node_count = match role {
                Role::Host => host_count,
                _ => replica_count,
            };
            for index in 0..node_count {
                let name = format!("{role}-{index}");
                let mut reserve_for_gateway = |suffix| {
                    let reserve = || ports.reserve_port(&format!("{name}-{suffix}"));
                    (role == Role::Gateway).then(reserve).transpose()
                };
                let use_node_ip = |address: SocketAddr| SocketAddr::new(node_ip, address.port());
                nodes.push(ServiceNode {
                    http_address: reserve_for_gateway("http")?,
                    join_address: reserve_for_gateway("join")?.map(use_node_ip),
                    address: use_node_ip(ports.reserve_port(&name)?),
                    name,
                    role,
                });
            }
        }
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let host_share = HostShare::divide_machine(core_count, host_count.into());
        let spare_slot_count = host_share.as_ref().map(|share| share.spare_slot_count);
        worker_options.spare_slots = worker_options.spare_slots.or(spare_slot_count);
        Ok(Self {
            nodes,
            host_share,
            worker_options,
            certificate_options,
            s3_options,
        })
    }

    pub fn list_nodes(&self, role: Role) -> impl Iterator<Item = &ServiceNode> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// Returns the addresses that the nodes with `roles` announce.
    pub fn list_addresses(&self, roles: &[Role]) -> Vec<SocketAddr> {
        let nodes = roles.iter().flat_map(|role| self.list_nodes(*role));
        let addresses = nodes.flat_map(|node| [Some(node.address), node.join_address]);
        addresses.flatten().collect()
    }

    pub fn list_gateway_urls(&self) -> Vec<String> {
        let addresses = self.nodes.iter().filter_map(|node| node.http_address);
        addresses
            .map(|address| format!("http://{address}"))
            .collect()
    }

    /// `secret` is the join token for hosts, and the database URL for the other roles.
    pub fn build_specs(
        &self,
        roles: &[Role],
        directory: &DataDirectory,
        secret: &str,
    ) -> Result<Vec<NodeSpec>> {
        let mut specs = Vec::new();
        for node in roles.iter().flat_map(|role| self.list_nodes(*role)) {
            let role = node.role;
            let arguments = self.build_arguments(node, directory)?;
            let variable_name = match role {
                Role::Host => JOIN_TOKEN_VARIABLE,
                _ => DATABASE_URL_VARIABLE,
            };
            let mut variables = vec![(variable_name, secret.into())];
            if role != Role::Host {
                let path = directory.create_subdirectory(&format!("state/{}", node.name))?;
                variables.push((STATE_DIRECTORY_VARIABLE, path.into()));
            }
            let host_share = self.host_share.iter().filter(|_| role == Role::Host);
            variables.extend(host_share.flat_map(HostShare::list_variables));
            specs.push(NodeSpec {
                name: node.name.clone(),
                role: role.as_str(),
                address: Some(node.address),
                tier: match role {
                    Role::Gateway => Tier::Gateways,
                    Role::Host => Tier::Hosts,
                    Role::Lease | Role::Ledger => Tier::Services,
                },
                stop_signal: Signal::TERM,
                create_command: prepare_subcommand(arguments, variables)?,
            });
        }
        Ok(specs)
    }

    fn build_arguments(
        &self,
        node: &ServiceNode,
        directory: &DataDirectory,
    ) -> Result<Vec<OsString>> {
        let role = node.role;
        let mut arguments: Vec<OsString> = vec![
            role.as_str().into(),
            format!("--listen={}", node.http_address.unwrap_or(node.address)).into(),
        ];
        if role != Role::Host {
            arguments.extend([
                self.certificate_options.format_argument().into(),
                "--secrets-dir".into(),
                directory.get_path("secrets").into(),
            ]);
        }
        arguments.extend(
            node.join_address
                .map(|address| format!("--join-listen={address}").into()),
        );
        match role {
            Role::Gateway => {
                arguments.push("--drain-delay=0s".into());
                arguments.push(format!("--store-listen={}", node.address).into());
                match self.s3_options.format_arguments()? {
                    Some(s3_arguments) => arguments.extend(s3_arguments),
                    None => arguments.extend([
                        "--store-dir".into(),
                        directory.create_subdirectory("store")?.into(),
                    ]),
                }
            }
            Role::Host => {
                let state_directory = format!("hosts/{}", node.name);
                arguments.extend([
                    format!("--name={}", node.name).into(),
                    self.format_join_argument(),
                    "--state-dir".into(),
                    directory.create_subdirectory(&state_directory)?.into(),
                ]);
                arguments.extend(
                    self.worker_options
                        .format_arguments()
                        .into_iter()
                        .map(Into::into),
                );
            }
            Role::Lease | Role::Ledger => {}
        }
        Ok(arguments)
    }

    fn format_join_argument(&self) -> OsString {
        let addresses = self.nodes.iter().filter_map(|node| node.join_address);
        let addresses = Vec::from_iter(addresses.map(|address| address.to_string()));
        format!("--join={}", addresses.join(",")).into()
    }
}

/// Returns a factory of commands that run this binary with `arguments`, and with the
/// environment variables `variables`.
pub fn prepare_subcommand(
    arguments: Vec<OsString>,
    variables: Vec<(&'static str, OsString)>,
) -> Result<Box<dyn Fn() -> Result<Command> + Send + Sync>> {
    // Resolved once: after an upgrade replaces the file, /proc/self/exe names a deleted one.
    let program = std::env::current_exe().context("cannot find the clonesafe binary")?;
    Ok(Box::new(move || {
        let mut command = Command::new(&program);
        command.args(&arguments).current_dir("/");
        command
            .env_remove(DATABASE_URL_VARIABLE)
            .envs(variables.clone());
        Ok(command)
    }))
}
