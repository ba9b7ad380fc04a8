//! The gateways, hosts, lease nodes and ledger nodes of a local cluster, and their command lines.

use std::ffi::OsString;
use std::net::{IpAddr, SocketAddr};
use std::process::Command;

use anyhow::{Context, Result};
use clonesafe_transport::Role;
use rustix::process::Signal;

use super::cells::LocalCell;
use super::data_directory::DataDirectory;
use super::host_share::{HostShare, divide_threads};
use super::ports::PortTable;
use super::supervisor::{NodeSpec, Tier};
use crate::commands::WorkerOptions;
use crate::lambda_options::LambdaOptions;
use crate::node::CertificateOptions;
use crate::runtime::{THREAD_COUNT_VARIABLE, choose_thread_count};
use crate::secrets::{DATABASE_URL_VARIABLE, JOIN_TOKEN_VARIABLE};
use crate::state_directory::STATE_DIRECTORY_VARIABLE;
use crate::store_options::S3Options;

/// The name of the port that `--port` sets.
pub const FIRST_HTTP_PORT_NAME: &str = "gateway-0-http";

pub struct ServiceNode {
    pub name: String,
    role: Role,
    /// A gateway is in all cells, and has cell 0 here.
    pub cell: LocalCell,
    /// The address of its gRPC service.
    pub address: SocketAddr,
    /// Only a gateway has these.
    http_address: Option<SocketAddr>,
    /// For each cell, the addresses of the image store and of the join service.
    cell_addresses: Vec<[SocketAddr; 2]>,
}

#[derive(Clone, Copy)]
#[expect(clippy::struct_field_names)]
pub struct NodeCounts {
    pub cell_count: usize,
    /// In all cells together.
    pub host_count: usize,
    /// Of the gateways, and of each cell's lease and ledger nodes.
    pub replica_count: usize,
}

pub struct Services {
    nodes: Vec<ServiceNode>,
    host_share: Option<HostShare>,
    worker_options: WorkerOptions,
    certificate_options: CertificateOptions,
    s3_options: S3Options,
    lambda_options: LambdaOptions,
}

impl Services {
    /// Reserves the ports. All listeners but the HTTP API's use `node_ip`.
    pub fn prepare(
        ports: &mut PortTable,
        node_ip: IpAddr,
        counts: NodeCounts,
        mut worker_options: WorkerOptions,
        certificate_options: CertificateOptions,
        s3_options: S3Options,
        lambda_options: LambdaOptions,
    ) -> Result<Self> {
        let mut nodes = Vec::new();
        for role in Role::ALL {
            let NodeCounts {
                cell_count,
                host_count,
                replica_count,
            } = counts;
            let node_count = match role {
                Role::Host => host_count,
                Role::Gateway => replica_count,
                Role::Lease | Role::Ledger => replica_count * cell_count,
            };
            for index in 0..node_count {
                let cell = LocalCell(index % cell_count);
                let (cell, name) = match role {
                    Role::Gateway => (LocalCell(0), format!("{role}-{index}")),
                    Role::Host => (cell, format!("{role}-{index}")),
                    _ => (
                        cell,
                        cell.format_node_name(&format!("{role}-{}", index / cell_count)),
                    ),
                };
                let is_gateway = role == Role::Gateway;
                let http_address = is_gateway.then(|| ports.reserve_port(&format!("{name}-http")));
                let http_address = http_address.transpose()?;
                let mut reserve_address = |name: &str| {
                    anyhow::Ok(SocketAddr::new(node_ip, ports.reserve_port(name)?.port()))
                };
                let mut cell_addresses = Vec::new();
                for cell in (0..cell_count).map(LocalCell).filter(|_| is_gateway) {
                    let name = cell.format_node_name(&name);
                    cell_addresses.push([
                        reserve_address(&name)?,
                        reserve_address(&format!("{name}-join"))?,
                    ]);
                }
                let address = match cell_addresses.first() {
                    Some([store_address, _]) => *store_address,
                    None => reserve_address(&name)?,
                };
                nodes.push(ServiceNode {
                    name,
                    role,
                    cell,
                    address,
                    http_address,
                    cell_addresses,
                });
            }
        }
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let host_share = HostShare::divide_machine(core_count, counts.host_count);
        let spare_slot_count = host_share.as_ref().map(|share| share.spare_slot_count);
        worker_options.spare_slots = worker_options.spare_slots.or(spare_slot_count);
        Ok(Self {
            nodes,
            host_share,
            worker_options,
            certificate_options,
            s3_options,
            lambda_options,
        })
    }

    pub fn list_nodes(&self, role: Role) -> impl Iterator<Item = &ServiceNode> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// Includes the gateways.
    pub fn list_cell_nodes(
        &self,
        cell: LocalCell,
        role: Role,
    ) -> impl Iterator<Item = &ServiceNode> {
        (self.list_nodes(role)).filter(move |node| role == Role::Gateway || node.cell == cell)
    }

    /// Returns the addresses that the nodes with `roles` announce in `cell`.
    pub fn list_addresses(&self, cell: LocalCell, roles: &[Role]) -> Vec<SocketAddr> {
        let nodes = roles
            .iter()
            .flat_map(|role| self.list_cell_nodes(cell, *role));
        let addresses = nodes.flat_map(|node| match node.cell_addresses.get(cell.0) {
            Some(addresses) => addresses,
            None => std::slice::from_ref(&node.address),
        });
        addresses.copied().collect()
    }

    pub fn list_gateway_urls(&self) -> Vec<String> {
        let addresses = self.nodes.iter().filter_map(|node| node.http_address);
        addresses
            .map(|address| format!("http://{address}"))
            .collect()
    }

    /// `secrets` has each cell's join token for hosts, and its database URL for the other roles.
    pub fn build_specs(
        &self,
        roles: &[Role],
        directory: &DataDirectory,
        secrets: &[String],
    ) -> Result<Vec<NodeSpec>> {
        let mut specs = Vec::new();
        for node in roles.iter().flat_map(|role| self.list_nodes(*role)) {
            let role = node.role;
            let arguments = self.build_arguments(node, directory)?;
            let variable_name = match role {
                Role::Host => JOIN_TOKEN_VARIABLE,
                _ => DATABASE_URL_VARIABLE,
            };
            let secret = match role {
                Role::Gateway => secrets.join("\n"),
                _ => secrets[node.cell.0].clone(),
            };
            let mut variables = vec![(variable_name, secret.into())];
            if role != Role::Host {
                let path = directory.create_subdirectory(&format!("state/{}", node.name))?;
                variables.push((STATE_DIRECTORY_VARIABLE, path.into()));
            }
            if role == Role::Host && self.host_share.is_some() {
                variables.extend(HostShare::list_variables());
            }
            if std::env::var_os(THREAD_COUNT_VARIABLE).is_none() {
                let thread_count = divide_threads(role, self.list_nodes(role).count());
                let thread_count = thread_count.min(choose_thread_count());
                variables.push((THREAD_COUNT_VARIABLE, thread_count.to_string().into()));
            }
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
        match role {
            Role::Gateway => {
                arguments.push("--drain-delay=0s".into());
                for (index, option_name) in
                    ["--store-listen", "--join-listen"].into_iter().enumerate()
                {
                    let addresses = node.cell_addresses.iter().map(|addresses| addresses[index]);
                    arguments.push(format_address_list(option_name, addresses));
                }
                arguments.push(format!("--region={}", self.lambda_options.region).into());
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
                    self.format_join_argument(node.cell),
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

    fn format_join_argument(&self, cell: LocalCell) -> OsString {
        let gateways = self.list_nodes(Role::Gateway);
        format_address_list(
            "--join",
            gateways.map(|node| node.cell_addresses[cell.0][1]),
        )
    }
}

fn format_address_list(option_name: &str, addresses: impl Iterator<Item = SocketAddr>) -> OsString {
    let addresses = Vec::from_iter(addresses.map(|address| address.to_string()));
    format!("{option_name}={}", addresses.join(",")).into()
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
