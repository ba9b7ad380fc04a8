//! The membership of a gateway, lease or ledger node.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::{Database, Keys};
use clonesafe_protocol::keys::RootKeys;
use clonesafe_protocol::rpc::{NodeCertificate, Service};
use clonesafe_transport::{Backoff, NodeIdentity, PrivateKey, Role, check_address};
use tokio::net::TcpListener;
use tokio::time::Instant;

use crate::join_service::JoinService;
use crate::snapshot_cache::{LoadedSnapshot, SnapshotCache};
use crate::view::list_addresses;
use crate::{ClusterView, MembershipError, Registry};

/// The first polls are more frequent, because nodes often start together.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(5);
/// How long a new gateway waits for other nodes to announce their inherited addresses again.
const INHERITANCE_TIMEOUT: Duration = Duration::from_secs(6);
/// For the joins and renewals of hosts.
const JOIN_CONNECTION_COUNT: usize = 2;

pub struct ServiceMemberConfig {
    pub role: Role,
    pub database_url: String,
    pub root_keys: RootKeys,
    /// This node's services, and the HOST:PORT at which other nodes reach each.
    pub addresses: Vec<(Service, String)>,
    /// Of the certificates that this node signs: its own and, on a gateway, those of hosts.
    pub certificate_lifetime: Duration,
}

pub struct ServiceMember {
    pub view: ClusterView,
    config: ServiceMemberConfig,
    pub snapshot: SnapshotCache,
}

/// What the last poll has applied and announced.
#[derive(Default)]
struct Progress {
    certificate: NodeCertificate,
    state_digest: bytes::Bytes,
    announced_at: Option<Instant>,
    server_number: i64,
    first_loaded_at: Option<Instant>,
}

impl ServiceMember {
    /// Creates the node's key, which is never saved. [`Self::follow_cluster`] signs its certificate.
    pub fn new(config: ServiceMemberConfig) -> Result<Self, MembershipError> {
        for (_, address) in &config.addresses {
            check_address(address)?;
        }
        let identity = NodeIdentity::new(config.role, config.role.as_str(), PrivateKey::generate());
        Ok(Self {
            view: ClusterView::new(identity?),
            config,
            snapshot: SnapshotCache::default(),
        })
    }

    /// Waits for the database, then keeps the node certified, announced and informed. A gateway
    /// passes the listener on which it serves hosts.
    pub async fn follow_cluster(
        &self,
        join_listener: Option<TcpListener>,
    ) -> Result<Infallible, MembershipError> {
        let url = &self.config.database_url;
        let database = Database::connect_pool(url, 1).await?;
        let keys = Keys::follow(database.clone(), self.config.root_keys.clone()).await?;
        let serve_hosts = async {
            if let Some(listener) = join_listener {
                // With their own connections, many joins cannot delay the news of a revocation.
                let database = Database::connect_pool(url, JOIN_CONNECTION_COUNT).await?;
                let service = JoinService::new(
                    Registry::new(database, keys.clone()),
                    self.view.identity.clone(),
                    self.snapshot.clone(),
                    self.config.certificate_lifetime,
                );
                service.serve_hosts(listener).await?;
            }
            std::future::pending().await
        };
        tokio::select! {
            result = serve_hosts => result,
            error = keys.wait_for_failure() => Err(error.into()),
            never = self.follow_registry(Registry::new(database, keys.clone())) => Ok(never),
        }
    }

    async fn follow_registry(&self, registry: Registry) -> Infallible {
        let mut interval = Backoff::new(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        let mut progress = Progress::default();
        let mut has_failed = false;
        loop {
            let result = self.poll_registry(&registry, &mut progress).await;
            if !has_failed && let Err(error) = &result {
                tracing::warn!(%error, "cannot refresh the cluster's membership");
            }
            has_failed = result.is_err();
            interval.wait_for_retry().await;
        }
    }

    async fn poll_registry(
        &self,
        registry: &Registry,
        progress: &mut Progress,
    ) -> Result<(), MembershipError> {
        let loaded = Arc::new(LoadedSnapshot {
            loaded_at: Instant::now(),
            snapshot: registry.load_snapshot().await?,
        });
        let (authority, state) = (&loaded.snapshot.authority, &loaded.snapshot.state);
        // The endorsements in the chain follow the state.
        if authority.is_renewal_due(&progress.certificate) || state.digest != progress.state_digest
        {
            let (identity, lifetime) = (&self.view.identity, self.config.certificate_lifetime);
            let key = identity.get_public_key();
            let certificate =
                authority.sign_key(identity.get_role(), identity.get_name(), &key, lifetime)?;
            self.view.apply_state(&certificate, state, &[])?;
            if certificate.authority_version != progress.certificate.authority_version {
                progress.announced_at = None;
            }
            progress.certificate = certificate;
            progress.state_digest = state.digest.clone();
        }
        // A restore removes every address.
        let is_listed = |(service, address): &(Service, String)| {
            list_addresses(state, *service).contains(address)
        };
        // Nodes that start on a new database server use only the addresses announced there.
        if !self.config.addresses.iter().all(is_listed)
            || progress.server_number != loaded.snapshot.server_number
        {
            progress.announced_at = None;
        }
        progress.server_number = loaded.snapshot.server_number;
        // Hosts would drop the running nodes that the state still omits.
        let first_loaded_at = progress.first_loaded_at.get_or_insert(loaded.loaded_at);
        if !loaded.snapshot.has_inherited_addresses
            || first_loaded_at.elapsed() >= INHERITANCE_TIMEOUT
        {
            self.snapshot.store_snapshot(loaded);
        }

        if (progress.announced_at).is_none_or(|time| time.elapsed() >= ANNOUNCEMENT_INTERVAL) {
            for (service, address) in &self.config.addresses {
                let version = progress.certificate.authority_version;
                registry
                    .announce_service(*service, address, self.view.identity.get_zone(), version)
                    .await?;
            }
            progress.announced_at = Some(Instant::now());
        }
        Ok(())
    }
}
