//! Starts the nodes of a local cluster in order, and publishes them in its cluster file.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result};
use clonesafe_database::Database;
use clonesafe_membership::has_joined_cluster;
use clonesafe_protocol::keys::RootKeys;
use clonesafe_transport::Role;
use tokio::sync::watch;
use tokio::time::timeout;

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
    pub database: LocalDatabase,
    pub root_keys: RootKeys,
    pub _ports: PortTable,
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
        let database = Database::connect_pool(&self.database.format_url(), 1).await?;
        let membership = LocalMembership::connect(&database, self.root_keys.clone()).await?;
        let Some(token) = membership.readmit_host(name).await? else {
            return Ok(false);
        };
        let mut specs = services.build_specs(&[Role::Host], &self.directory, &token.token)?;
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
            let records = self.database.find_postmasters().into_iter();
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
            database_url: self.database.format_url(),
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
            self.database.escalate_shutdown();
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

    async fn start_nodes(&self, supervisor: &mut Supervisor) -> Result<()> {
        supervisor.start_nodes(self.database.build_specs()?);
        self.database.wait_until_ready(&self.directory).await?;
        let Some(services) = &self.services else {
            return Ok(());
        };
        let (url, directory) = (&self.database.format_url(), &self.directory);
        let database = Database::connect_pool(url, 1).await?;
        let membership = LocalMembership::connect(&database, self.root_keys.clone()).await?;
        membership.forget_addresses().await?;
        // In this order, each node knows all of its dependencies from its start.
        for roles in [&[Role::Lease, Role::Ledger][..], &[Role::Gateway]] {
            supervisor.start_nodes(services.build_specs(roles, directory, url)?);
            membership
                .wait_for_addresses(&services.list_addresses(roles))
                .await?;
        }
        let token = membership.prepare_hosts(services, directory).await?;
        let readiness = ReadinessCheck::prepare(database).await?;
        let hosts = membership.list_admitted_hosts(services).await?;
        let mut specs = services.build_specs(&[Role::Host], directory, &token.token)?;
        specs.retain(|spec| hosts.iter().any(|host| host.name == spec.name));
        supervisor.start_nodes(specs);
        let identity = membership.issue_gateway_identity().await?;
        readiness
            .wait_for_services(services, &hosts, &identity, &self.api_token)
            .await?;
        membership.revoke_token(&token).await
    }
}
