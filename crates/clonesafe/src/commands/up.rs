//! `clonesafe up`

use std::net::IpAddr;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clonesafe_postgres::ServerSize;
use clonesafe_protocol::cells::MAX_CELL_COUNT;
use tokio_util::sync::CancellationToken;

use super::WorkerOptions;
use crate::cluster_file::CLUSTER_FILE_NAME;
use crate::lambda_options::LambdaOptions;
use crate::local::cells::choose_cells;
use crate::local::cluster::LocalCluster;
use crate::local::data_directory::DataDirectory;
use crate::local::database::LocalDatabase;
use crate::local::ports::PortTable;
use crate::local::services::{FIRST_HTTP_PORT_NAME, NodeCounts, Services};
use crate::local::supervisor::Supervisor;
use crate::node::{CertificateOptions, listen_for_shutdown};
use crate::root_key::load_root_keys;
use crate::secrets::{API_TOKEN_FILE, create_missing_secrets, read_api_token};
use crate::store_options::S3Options;
use crate::user_directories::find_default_data_directory;

const DEFAULT_PORT: u16 = 9000;

#[derive(Clone, clap::Args)]
pub struct Arguments {
    /// The directory for all of the cluster's files [default: ~/.local/share/clonesafe]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// The number of hosts [default: one for each cell]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u16).range(0..=1000))]
    hosts: Option<u16>,
    /// The number of cells, which divide the hosts and share the gateways [default: as before, or 1]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=i64::from(MAX_CELL_COUNT)))]
    cells: Option<u8>,
    /// The first gateway's port; 0 picks a free one and keeps it [default: as before, or 9000]
    #[arg(long)]
    port: Option<u16>,
    /// Run two each of gateway, lease and ledger, and three database members
    #[arg(long)]
    ha: bool,
    /// Run no node but the database; cluster.json has its URL once it is ready
    #[arg(long)]
    database_only: bool,
    /// Give PostgreSQL 64 MiB of buffers instead of an eighth of the machine's memory
    #[arg(long)]
    small_database: bool,
    /// The address of this machine on which nodes listen; hosts that reach it can join. The HTTP
    /// API and the database stay on loopback
    #[arg(long, value_name = "IP", default_value = "127.0.0.1")]
    node_address: IpAddr,
    #[command(flatten)]
    certificates: CertificateOptions,
    #[command(flatten)]
    workers: WorkerOptions,
    #[command(flatten)]
    s3: S3Options,
    #[command(flatten)]
    lambda: LambdaOptions,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let shutdown = listen_for_shutdown()?;
    loop {
        let mut cluster = prepare_cluster(arguments.clone())?;
        let Err(error) = run_cluster(&cluster, &shutdown).await else {
            return Ok(());
        };
        // No client knows the ports before the cluster file exists.
        if shutdown.is_cancelled() || cluster.directory.get_path(CLUSTER_FILE_NAME).exists() {
            return Err(error);
        }
        let taken_ports = cluster.ports.remove_taken_ports()?;
        if taken_ports.is_empty() {
            return Err(error);
        }
        tracing::warn!("another process has taken the ports {taken_ports:?}; picking others");
    }
}

async fn run_cluster(cluster: &LocalCluster, shutdown: &CancellationToken) -> Result<()> {
    let mut supervisor = Supervisor::new(cluster.directory.create_subdirectory("logs")?);
    let result = shutdown
        .run_until_cancelled(cluster.run_nodes(&mut supervisor))
        .await;
    tracing::info!("stopping the cluster");
    supervisor.stop_nodes().await;
    let shutdowns = cluster.databases.iter().map(LocalDatabase::finish_shutdown);
    shutdowns.fold(result.transpose().map(drop), Result::and)
}

fn prepare_cluster(arguments: Arguments) -> Result<LocalCluster> {
    let path = arguments
        .data_dir
        .map_or_else(find_default_data_directory, Ok)?;
    let directory = DataDirectory::open(&path)?;
    ensure!(
        !arguments.node_address.is_unspecified(),
        "--node-address must be one address of this machine, not {}",
        arguments.node_address
    );
    let cells = choose_cells(&directory.get_path(""), arguments.cells.map(usize::from))?;
    let counts = NodeCounts {
        cell_count: cells.len(),
        host_count: arguments.hosts.map_or(cells.len(), usize::from),
        replica_count: if arguments.ha { 2 } else { 1 },
    };
    ensure!(
        !(1..cells.len()).contains(&counts.host_count),
        "--hosts {} leaves one of {} cells without a host",
        counts.host_count,
        cells.len()
    );
    let secrets_directory = directory.get_path("secrets");
    create_missing_secrets(&secrets_directory)?;
    let root_keys = load_root_keys(&secrets_directory)?;
    let mut ports = PortTable::load(directory.get_path("ports.json"))?;
    match arguments.port {
        Some(0) => {}
        None if ports.has_port(FIRST_HTTP_PORT_NAME) => {}
        port => ports.assign_port(FIRST_HTTP_PORT_NAME, port.unwrap_or(DEFAULT_PORT)),
    }
    let services = Services::prepare(
        &mut ports,
        arguments.node_address,
        counts,
        arguments.workers,
        arguments.certificates,
        arguments.s3,
        arguments.lambda,
    )?;
    let size = if arguments.small_database {
        ServerSize::Small
    } else {
        ServerSize::Machine
    };
    let databases = cells
        .into_iter()
        .map(|cell| LocalDatabase::prepare(&directory, cell, &mut ports, size, arguments.ha));
    let databases = databases.collect::<Result<_>>()?;
    ports.save_ports()?;
    Ok(LocalCluster {
        api_token: read_api_token(Some(&secrets_directory.join(API_TOKEN_FILE)))?,
        services: (!arguments.database_only).then_some(services),
        databases,
        root_keys,
        ports,
        directory,
    })
}
