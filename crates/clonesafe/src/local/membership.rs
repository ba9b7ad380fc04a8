//! How the nodes of a local cluster become its members.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use clonesafe_database::{Database, Keys};
use clonesafe_membership::{Registry, forget_saved_addresses, has_joined_cluster};
use clonesafe_protocol::api::{HostState, NewJoinToken};
use clonesafe_protocol::keys::RootKeys;
use clonesafe_transport::{NodeIdentity, Role};

use super::cells::LocalCell;
use super::data_directory::DataDirectory;
use super::readiness::wait_until_ready;
use super::services::{ServiceNode, Services};
use crate::commands::IDENTITY_FILE_NAME;

/// The token is revoked once the hosts have joined, so this matters only after a crash.
const TOKEN_LIFETIME: Duration = Duration::from_secs(600);

pub fn get_identity_path(directory: &DataDirectory, host_name: &str) -> PathBuf {
    directory.get_path(&format!("hosts/{host_name}/{IDENTITY_FILE_NAME}"))
}

pub struct LocalMembership {
    pub cell: LocalCell,
    registry: Registry,
}

impl LocalMembership {
    pub async fn connect(
        cell: LocalCell,
        database: &Database,
        root_keys: RootKeys,
    ) -> Result<Self> {
        let keys = Keys::follow(database.clone(), root_keys).await?;
        let registry = Registry::new(database.clone(), keys);
        Ok(Self { cell, registry })
    }

    /// The data directory can be a copy whose original still runs, at the addresses that the database
    /// and the hosts have saved. So those are forgotten, here and in [`Self::prepare_hosts`].
    pub async fn forget_addresses(&self) -> Result<()> {
        Ok(self.registry.forget_addresses().await?)
    }

    /// Waits until the nodes that start next would discover every one of `addresses`.
    pub async fn wait_for_addresses(&self, addresses: &[SocketAddr]) -> Result<()> {
        wait_until_ready("a service", async || {
            let entries = self.registry.load_snapshot().await.ok()?.state.addresses;
            let is_listed = |address: String| entries.iter().any(|entry| entry.address == address);
            let mut addresses = addresses.iter().map(ToString::to_string);
            addresses.all(is_listed).then_some(())
        })
        .await
    }

    /// Lets every local host serve, also one that was drained or removed or has lost its identity
    /// file, and returns their token. A revoked host stays revoked.
    pub async fn prepare_hosts(
        &self,
        services: &Services,
        directory: &DataDirectory,
    ) -> Result<NewJoinToken> {
        let registry = &self.registry;
        let known_hosts = registry.list_hosts().await?;
        for node in services.list_nodes(Role::Host) {
            let name = &node.name;
            let path = get_identity_path(directory, name);
            let known_host = known_hosts.iter().find(|host| host.name == *name);
            if node.cell != self.cell {
                // The cluster has gained cells, and this host joins one of them with a new key.
                if known_host.is_some_and(|host| host.state != HostState::Revoked) {
                    self.release_name(name).await?;
                }
                continue;
            }
            match (known_host.map(|host| host.state), has_joined_cluster(&path)) {
                (Some(HostState::Active), true) | (Some(HostState::Revoked), _) | (None, false) => {
                }
                (Some(HostState::Drained), true) => {
                    registry
                        .set_host_state(name, HostState::Active, Instant::now())
                        .await?;
                }
                (state, _) => {
                    if state.is_some() {
                        self.release_name(name).await?;
                    }
                    if path.exists() {
                        fs::remove_file(&path)?;
                    }
                }
            }
            if path.exists() {
                forget_saved_addresses(&path).await?;
            }
        }
        Ok(registry.create_token(TOKEN_LIFETIME).await?)
    }

    /// Returns a token for the host `name`, which has lost its identity file, unless an operator has
    /// drained, revoked or removed it.
    pub async fn readmit_host(&self, name: &str) -> Result<Option<NewJoinToken>> {
        let hosts = self.registry.list_hosts().await?;
        if !(hosts.iter()).any(|host| host.name == name && host.state == HostState::Active) {
            return Ok(None);
        }
        self.release_name(name).await?;
        Ok(Some(self.registry.create_token(TOKEN_LIFETIME).await?))
    }

    /// Fences the previous host with `name`, and lets another key join under it.
    async fn release_name(&self, name: &str) -> Result<()> {
        for state in [HostState::Revoked, HostState::Removed] {
            (self.registry.set_host_state(name, state, Instant::now())).await?;
        }
        Ok(())
    }

    /// Returns the local hosts that are not revoked.
    pub async fn list_admitted_hosts<'a>(
        &self,
        services: &'a Services,
    ) -> Result<Vec<&'a ServiceNode>> {
        let mut revoked_hosts = self.registry.list_hosts().await?;
        revoked_hosts.retain(|host| host.state == HostState::Revoked);
        let (revoked_nodes, nodes): (Vec<_>, _) = (services.list_cell_nodes(self.cell, Role::Host))
            .partition(|node| revoked_hosts.iter().any(|host| host.name == node.name));
        for ServiceNode { name, .. } in revoked_nodes {
            tracing::warn!(
                "{name} is revoked and stays stopped; after `clonesafe hosts remove {name}`, the next `up` admits it"
            );
        }
        Ok(nodes)
    }

    pub async fn revoke_token(&self, token: &NewJoinToken) -> Result<()> {
        Ok(self.registry.revoke_token(&token.token_id).await?)
    }

    /// Returns an identity with which this process can call hosts and ledger nodes.
    pub async fn issue_gateway_identity(&self) -> Result<NodeIdentity> {
        let authority = self.registry.load_snapshot().await?.authority;
        Ok(authority.issue_identity(Role::Gateway, "supervisor")?)
    }
}
