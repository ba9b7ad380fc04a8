//! `clonesafe up`

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clonesafe_postgres::ServerSize;
use tokio::time::timeout;

use super::WorkerOptions;
use crate::cluster_file::{CLUSTER_FILE_NAME, ClusterFile, find_default_data_directory};
use crate::local::data_directory::DataDirectory;
use crate::local::database::LocalDatabase;
use crate::local::ports::PortTable;
use crate::local::readiness::ReadinessCheck;
use crate::local::services::{FIRST_HTTP_PORT_NAME, Services};
use crate::local::supervisor::{NodeStates, Supervisor};
use crate::node::listen_for_shutdown;
use crate::secrets::ClusterSecrets;

const DEFAULT_PORT: u16 = 9000;
/// For the postmasters that are not children of this process.
const PID_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory for all of the cluster's files [default: ~/.local/share/clonesafe]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// The number of hosts
    #[arg(long, value_name = "N", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u16).range(0..=1000))]
    hosts: u16,
    /// The first gateway's port; 0 picks a free one and keeps it [default: as before, or 9000]
    #[arg(long)]
    port: Option<u16>,
    /// Run two each of gateway, lease and ledger, and three database members
    #[arg(long)]
    ha: bool,
    /// Give PostgreSQL 64 MiB of buffers instead of an eighth of the machine's memory
    #[arg(long)]
    small_database: bool,
    #[command(flatten)]
    workers: WorkerOptions,
}

struct LocalCluster {
    api_token: String,
    services: Services,
    database: LocalDatabase,
    worker_options: WorkerOptions,
    _ports: PortTable,
    /// Last, so that its lock is released last.
    directory: DataDirectory,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let shutdown = listen_for_shutdown()?;
    let cluster = LocalCluster::prepare(arguments)?;
    let mut supervisor = Supervisor::new(cluster.directory.create_subdirectory("logs")?);
    let result = shutdown
        .run_until_cancelled(cluster.serve(&mut supervisor))
        .await;
    tracing::info!("stopping the cluster");
    supervisor.stop_nodes().await;
    cluster.database.kill_remaining_processes()?;
    result.transpose().map(drop)
}

impl LocalCluster {
    fn prepare(arguments: Arguments) -> Result<Self> {
        let path = arguments
            .data_dir
            .map_or_else(find_default_data_directory, Ok)?;
        let directory = DataDirectory::open(&path)?;
        let secrets = ClusterSecrets::open(&directory.join("secrets"))?;
        let mut ports = PortTable::load(directory.join("ports.json"))?;
        match arguments.port {
            Some(0) => {}
            None if ports.contains(FIRST_HTTP_PORT_NAME) => {}
            port => ports.assign(FIRST_HTTP_PORT_NAME, port.unwrap_or(DEFAULT_PORT)),
        }
        let replica_count = if arguments.ha { 2 } else { 1 };
        let services = Services::prepare(
            &directory,
            &secrets,
            &mut ports,
            arguments.hosts,
            replica_count,
        )?;
        let size = if arguments.small_database {
            ServerSize::Small
        } else {
            ServerSize::Machine
        };
        let database = LocalDatabase::prepare(&directory, &mut ports, size, arguments.ha)?;
        ports.save()?;
        Ok(Self {
            api_token: secrets.api_token,
            services,
            database,
            worker_options: arguments.workers,
            _ports: ports,
            directory,
        })
    }

    /// Starts the nodes, then keeps the cluster file current until the future is dropped.
    async fn serve(&self, supervisor: &mut Supervisor) -> Result<Infallible> {
        tokio::select! {
            error = supervisor.wait_for_crash_loop() => return Err(error),
            result = self.start_nodes(supervisor) => result.with_context(|| {
                format!("the cluster did not start; see {}", self.directory.join("logs").display())
            })?,
        }
        self.maintain_cluster_file(supervisor).await
    }

    async fn maintain_cluster_file(&self, supervisor: &Supervisor) -> Result<Infallible> {
        let mut states = supervisor.watch_nodes();
        let mut postmasters = BTreeMap::new();
        let mut list_nodes = |states: &NodeStates| {
            // A postmaster that is being restarted keeps its previous record.
            let records = self.database.find_postmasters().into_iter();
            postmasters.extend(records.map(|record| (record.name.clone(), record)));
            let records = postmasters.values().cloned();
            records.chain(states.list_records()).collect::<Vec<_>>()
        };
        let path = self.directory.join(CLUSTER_FILE_NAME);
        let mut file = ClusterFile {
            gateway_urls: self.services.list_gateway_urls(),
            api_token: self.api_token.clone(),
            database_url: self.database.format_url(),
            nodes: list_nodes(&states.borrow_and_update()),
        };
        file.save(&path)?;
        tracing::info!(
            "the cluster is ready at {}; clients use {}",
            file.gateway_urls.join(" and "),
            path.display()
        );
        let mut is_saved = true;
        loop {
            let _ = timeout(PID_POLL_INTERVAL, states.changed()).await;
            let nodes = list_nodes(&states.borrow_and_update());
            if nodes != file.nodes || !is_saved {
                file.nodes = nodes;
                let result = file.save(&path);
                if is_saved && let Err(error) = &result {
                    tracing::error!("{error:#}");
                }
                is_saved = result.is_ok();
            }
        }
    }

    async fn start_nodes(&self, supervisor: &mut Supervisor) -> Result<()> {
        supervisor.start_nodes(self.database.build_specs()?);
        self.database.wait_until_ready().await?;
        let url = &self.database.format_url();
        let readiness = ReadinessCheck::prepare(url).await?;
        let specs = self
            .services
            .build_specs(&self.directory, url, &self.worker_options)?;
        supervisor.start_nodes(specs);
        readiness
            .wait_for_services(&self.services, &self.api_token)
            .await
    }
}
