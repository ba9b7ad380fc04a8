//! Starts the nodes of a local cluster in order, and publishes them in its cluster file.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result};
use clonesafe_database::Database;
use clonesafe_membership::has_joined_cluster;
use clonesafe_protocol::keys::RootKeys;
use clonesafe_transport::Role;
use futures::future::try_join_all;
use tokio::sync::watch;
use tokio::time::timeout;

use super::cells::{LocalCell, prepare_cells};
use super::data_directory::DataDirectory;
use super::database::LocalDatabase;
use super::membership::{LocalMembership, get_identity_path};
use super::ports::PortTable;
use super::readiness::{ReadinessCheck, wait_until_ready};
use super::services::Services;
use super::supervisor::{NodeStates, Supervisor};
use crate::cluster_file::{CLUSTER_FILE_NAME, ClusterFile};

/// For the postmasters that are not children of this process.
const PID_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct LocalCluster {
    pub api_token: String,
    /// `None` if only the database runs.
    pub services: Option<Services>,
    /// By cell.
    pub databases: Vec<LocalDatabase>,
    pub root_keys: RootKeys,
    pub ports: PortTable,
    /// Last, so that its lock is released last.
    pub directory: DataDirectory,
}

impl LocalCluster {
    /// Starts the nodes, then keeps the cluster file current until the future is dropped.
    pub async fn run_nodes(&self, supervisor: &mut Supervisor) -> Result<Infallible> {
        tokio::select! {
            error = supervisor.wait_for_crash_loop() => return Err(error),
            result = self.start_nodes(supervisor) => result.with_context(|| {
                format!("the cluster did not start; see {}", self.directory.get_path("logs").display())
            })?,
        }
        tokio::select! {
            result = self.maintain_cluster_file(supervisor.watch_nodes()) => result,
            result = self.handle_refused_hosts(supervisor) => result,
        }
    }

    async fn handle_refused_hosts(&self, supervisor: &mut Supervisor) -> Result<Infallible> {
        let mut states = supervisor.watch_nodes();
        loop {
            for name in supervisor.take_refused_names() {
                match self.restart_emptied_host(supervisor, &name).await {
                    Ok(true) => tracing::warn!(
                        "{name} has lost its identity file, and has joined with a new key"
                    ),
                    Ok(false) => tracing::warn!(
                        "the cluster refuses {name}; the next `up` admits it again, unless it is revoked"
                    ),
                    Err(error) => tracing::error!("cannot admit {name} again: {error:#}"),
                }
            }
            states.changed().await?;
        }
    }

    /// Returns whether the refused host `name` lacked only its identity file, and has joined again.
    async fn restart_emptied_host(&self, supervisor: &mut Supervisor, name: &str) -> Result<bool> {
        let identity_path = get_identity_path(&self.directory, name);
        let Some(services) = self
            .services
            .as_ref()
            .filter(|_| !has_joined_cluster(&identity_path))
        else {
            return Ok(false);
        };
        let host = services
            .list_nodes(Role::Host)
            .find(|node| node.name == name);
        let cell = host.context("it is no host")?.cell;
        let database = Database::connect_pool(&self.databases[cell.0].format_url(), 1).await?;
        let membership = LocalMembership::connect(cell, &database, self.root_keys.clone()).await?;
        let Some(token) = membership.readmit_host(name).await? else {
            return Ok(false);
        };
        let tokens = vec![token.token.clone(); self.databases.len()];
        let mut specs = services.build_specs(&[Role::Host], &self.directory, &tokens)?;
        specs.retain(|spec| spec.name == name);
        supervisor.start_nodes(specs);
        let result = wait_until_ready(name, async || {
            has_joined_cluster(&identity_path).then_some(())
        })
        .await;
        membership.revoke_token(&token).await?;
        result.map(|()| true)
    }

    async fn maintain_cluster_file(
        &self,
        mut states: watch::Receiver<NodeStates>,
    ) -> Result<Infallible> {
        let mut postmasters = BTreeMap::new();
        let mut list_nodes = |states: &NodeStates| {
            // A postmaster that is being restarted keeps its previous record.
            let records = self
                .databases
                .iter()
                .flat_map(LocalDatabase::find_postmasters);
            postmasters.extend(records.map(|record| (record.name.clone(), record)));
            let records = postmasters.values().cloned();
            records.chain(states.list_records()).collect::<Vec<_>>()
        };
        let path = self.directory.get_path(CLUSTER_FILE_NAME);
        let mut file = ClusterFile {
            gateway_urls: self
                .services
                .iter()
                .flat_map(Services::list_gateway_urls)
                .collect(),
            api_token: self.api_token.clone(),
            database_url: self.databases[0].format_url(),
            cell_database_urls: match self.databases.len() {
                1 => Vec::new(),
                _ => self.list_database_urls(),
            },
            nodes: list_nodes(&states.borrow_and_update()),
        };
        file.write_file(&path)?;
        match self.services {
            Some(_) => tracing::info!(
                "the cluster is ready at {}; clients use {}",
                file.gateway_urls.join(" and "),
                path.display()
            ),
            None => tracing::info!("the database is ready; {} has its URL", path.display()),
        }
        let mut is_saved = true;
        loop {
            let _ = timeout(PID_POLL_INTERVAL, states.changed()).await;
            self.databases
                .iter()
                .for_each(LocalDatabase::escalate_shutdown);
            let nodes = list_nodes(&states.borrow_and_update());
            if nodes != file.nodes || !is_saved {
                file.nodes = nodes;
                let result = file.write_file(&path);
                if is_saved && let Err(error) = &result {
                    tracing::error!("{error:#}");
                }
                is_saved = result.is_ok();
            }
        }
    }

    fn list_database_urls(&self) -> Vec<String> {
        self.databases
            .iter()
            .map(LocalDatabase::format_url)
            .collect()
    }

    async fn start_nodes(&self, supervisor: &mut Supervisor) -> Result<()> {
        for database in &self.databases {
            supervisor.start_nodes(database.build_specs()?);
        }
        let (urls, directory) = (self.list_database_urls(), &self.directory);
        try_join_all(
            self.databases
                .iter()
                .map(|database| database.wait_until_ready(directory)),
        )
        .await?;
        if self.services.is_none() && urls.len() == 1 {
            return Ok(());
        }
        let databases = try_join_all(urls.iter().map(|url| Database::connect_pool(url, 1))).await?;
        prepare_cells(&databases).await?;
        let Some(services) = &self.services else {
            return Ok(());
        };
        let mut memberships = Vec::new();
        for (index, database) in databases.iter().enumerate() {
            let membership =
                LocalMembership::connect(LocalCell(index), database, self.root_keys.clone())
                    .await?;
            membership.forget_addresses().await?;
            memberships.push(membership);
        }
        // In this order, each node knows all of its dependencies from its start.
        for roles in [&[Role::Lease, Role::Ledger][..], &[Role::Gateway]] {
            supervisor.start_nodes(services.build_specs(roles, directory, &urls)?);
            for membership in &memberships {
                let addresses = services.list_addresses(membership.cell, roles);
                membership.wait_for_addresses(&addresses).await?;
            }
        }
        let (mut tokens, mut hosts, mut checks) = (Vec::new(), Vec::new(), Vec::new());
        for (membership, database) in memberships.iter().zip(databases) {
            let token = membership.prepare_hosts(services, directory).await?;
            let readiness = ReadinessCheck::prepare(database).await?;
            let cell_hosts = membership.list_admitted_hosts(services).await?;
            tokens.push(token.token.clone());
            hosts.extend(cell_hosts.clone());
            checks.push(async move {
                let identity = membership.issue_gateway_identity().await?;
                let check = readiness.wait_for_cell(
                    services,
                    membership.cell,
                    &cell_hosts,
                    &identity,
                    &self.api_token,
                );
                check.await?;
                membership.revoke_token(&token).await.map(|()| readiness)
            });
        }
        let mut specs = services.build_specs(&[Role::Host], directory, &tokens)?;
        specs.retain(|spec| hosts.iter().any(|host| host.name == spec.name));
        supervisor.start_nodes(specs);
        let checks = try_join_all(checks).await?;
        ReadinessCheck::wait_for_gateways(&checks, services, hosts.len(), &self.api_token).await
    }
}
