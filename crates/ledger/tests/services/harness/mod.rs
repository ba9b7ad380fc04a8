//! Runs both services in this process, and calls them as hosts and gateways do.

mod members;
mod proxy;
mod sql;

use std::time::Duration;

use clonesafe_database::Database;
use clonesafe_lease::LeaseConfig;
use clonesafe_ledger::LedgerConfig;
use clonesafe_postgres::TemporaryServer;
use clonesafe_protocol::credential::{Claims, derive_credential};
use clonesafe_protocol::keys::RootKeys;
use clonesafe_protocol::limits::MAX_RPC_MESSAGE_BYTES;
use clonesafe_protocol::rpc::lease_client::LeaseClient;
use clonesafe_protocol::rpc::ledger_client::LedgerClient;
use clonesafe_protocol::rpc::*;
use clonesafe_protocol::time::get_unix_time_ms;
use clonesafe_test_support::Poller;
use clonesafe_transport::{CertificateAuthority, Role, connect_lazily};
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use tonic::Status;
use tonic::transport::Channel;

pub use members::{Member, Members};
pub use proxy::{Mode, Proxy};
pub use sql::Sql;

pub const TIMEOUT: Duration = Duration::from_secs(60);
const POLLER: Poller = Poller::new(TIMEOUT, Duration::from_millis(10));

/// The lease TTL of tests that are not about expiry, so that their hosts need not renew.
pub const LONG_TTL: Duration = Duration::from_secs(600);

pub async fn wait_until(description: &str, condition: impl AsyncFnMut() -> bool) {
    POLLER.wait_until(description, condition).await;
}

/// One lease node and two ledger nodes. They stop with the test's runtime.
pub struct Services {
    pub root_keys: RootKeys,
    authority: CertificateAuthority,
    lease_address: String,
    ledger_addresses: Vec<String>,
}

/// Starts a database server and the services.
pub async fn start_all() -> (TemporaryServer, Services, Sql) {
    start_all_with_ttl(LONG_TTL).await
}

pub async fn start_all_with_ttl(lease_ttl: Duration) -> (TemporaryServer, Services, Sql) {
    let server = TemporaryServer::start().await.unwrap();
    let services = Services::start_nodes(server.get_url(), lease_ttl).await;
    let sql = Sql::open_connection(server.get_url()).await;
    (server, services, sql)
}

/// Publishes the version of every worker and item of this harness.
pub async fn publish_version(database_url: &str, config: FunctionConfig) {
    let version = FunctionVersion {
        function_name: "tokenize".into(),
        version_id: 1,
        config: Some(config),
        ..FunctionVersion::default()
    };
    let database = Database::connect(database_url).await.unwrap();
    database.publish_version(&version).await.unwrap();
}

async fn bind_listener() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

impl Services {
    pub async fn start_nodes(database_url: &str, lease_ttl: Duration) -> Self {
        let mut services = Self {
            // Constant, so that a benchmark can run again on the same database.
            root_keys: RootKeys::parse(&"5a".repeat(32)).unwrap(),
            authority: CertificateAuthority::generate().unwrap(),
            lease_address: String::new(),
            ledger_addresses: Vec::new(),
        };
        services.add_lease(database_url, lease_ttl).await;
        for _ in 0..2 {
            services.add_ledger(database_url).await;
        }
        services
    }

    /// Starts a lease node, to which later hosts connect.
    pub async fn add_lease(&mut self, database_url: &str, lease_ttl: Duration) {
        let (listener, address) = bind_listener().await;
        let config = LeaseConfig {
            summarize_membership: Box::new(|_| None),
            identity: self.authority.issue_identity(Role::Lease, "lease").unwrap(),
            listener,
            database_url: database_url.into(),
            root_keys: self.root_keys.clone(),
            lease_ttl,
        };
        tokio::spawn(async {
            clonesafe_lease::run_service(config, CancellationToken::new())
                .await
                .unwrap()
        });
        self.lease_address = address;
    }

    /// Starts a ledger node, waits until it serves, and returns its index.
    pub async fn add_ledger(&mut self, database_url: &str) -> usize {
        let (listener, address) = bind_listener().await;
        let identity = self
            .authority
            .issue_identity(Role::Ledger, "ledger")
            .unwrap();
        let no_addresses = tokio::sync::watch::channel(Vec::new()).1;
        let config = LedgerConfig {
            sql_connection_count: clonesafe_ledger::DEFAULT_SQL_CONNECTION_COUNT,
            gateways: clonesafe_transport::ReplicaSet::follow(
                &identity,
                Role::Gateway,
                no_addresses,
            ),
            identity,
            listener,
            database_url: database_url.into(),
            root_keys: self.root_keys.clone(),
        };
        tokio::spawn(async {
            clonesafe_ledger::run_service(config, CancellationToken::new())
                .await
                .unwrap()
        });
        self.ledger_addresses.push(address);
        let index = self.ledger_addresses.len() - 1;
        let mut client = self.connect_ledger(Role::Gateway, "gateway", index);
        let is_ready = async || client.lookup(LookupRequest::default()).await.is_ok();
        wait_until("the ledger node serves", is_ready).await;
        index
    }

    pub fn connect_lease(&self, role: Role, name: &str) -> LeaseClient<Channel> {
        let identity = self.authority.issue_identity(role, name).unwrap();
        LeaseClient::new(connect_lazily(&identity, Role::Lease, &self.lease_address).unwrap())
    }

    pub fn connect_ledger(&self, role: Role, name: &str, index: usize) -> LedgerClient<Channel> {
        let identity = self.authority.issue_identity(role, name).unwrap();
        let channel = connect_lazily(&identity, Role::Ledger, &self.ledger_addresses[index]);
        LedgerClient::new(channel.unwrap()).max_decoding_message_size(MAX_RPC_MESSAGE_BYTES)
    }

    /// Registers a new process under `host_id`.
    pub async fn start_host(&self, host_id: &str) -> Host {
        let connect_ledger = |index| self.connect_ledger(Role::Host, host_id, index);
        let mut host = Host {
            host_id: host_id.into(),
            instance_id: fastrand::u64(..).to_string(),
            lease: HostLease::default(),
            lease_client: self.connect_lease(Role::Host, host_id),
            ledger_clients: (0..self.ledger_addresses.len())
                .map(connect_ledger)
                .collect(),
        };
        host.lease = host.register_host(0).await.unwrap();
        host
    }

    pub async fn look_up(&self, items: &[CommitItem]) -> Result<Vec<LookupResult>, Status> {
        let keys = items.iter().map(|item| item.key.clone().unwrap()).collect();
        let mut client = self.connect_ledger(Role::Gateway, "gateway", 0);
        Ok(client
            .lookup(LookupRequest {
                keys,
                defers_large_responses: false,
            })
            .await?
            .into_inner()
            .results)
    }
}

#[derive(Clone)]
pub struct Host {
    pub host_id: String,
    pub lease: HostLease,
    pub lease_client: LeaseClient<Channel>,
    instance_id: String,
    ledger_clients: Vec<LedgerClient<Channel>>,
}

#[derive(Clone)]
pub struct Worker {
    pub claims: Claims,
    pub proof: Vec<u8>,
    /// 0 unless the grant is deferred.
    pub takeover_sequence: u64,
}

impl Host {
    pub async fn register_host(&self, previous_epoch: u64) -> Result<HostLease, Status> {
        let request = RegisterHostRequest {
            instance_id: self.instance_id.clone(),
            previous_epoch,
            address: "127.0.0.1:1".into(),
            zone: String::new(),
        };
        Ok(self
            .lease_client
            .clone()
            .register_host(request)
            .await?
            .into_inner())
    }

    pub async fn renew_lease(&self) -> Result<HostLease, Status> {
        self.send_renewal(RenewHostRequest::default()).await
    }

    /// A key lasts 15 s, whatever the lease's TTL.
    pub async fn refresh_credential_key(&mut self) {
        self.lease = self.renew_lease().await.unwrap();
    }

    /// Replaces the epoch of `request`.
    pub async fn send_renewal(&self, request: RenewHostRequest) -> Result<HostLease, Status> {
        let request = RenewHostRequest {
            epoch: self.lease.epoch,
            ..request
        };
        Ok(self
            .lease_client
            .clone()
            .renew_host(request)
            .await?
            .into_inner())
    }

    /// Each element of `slots` is a slot index and a sequence.
    pub async fn grant_slots(
        &self,
        slots: &[(u32, u64)],
        highest_seen_generation: u64,
    ) -> Result<Vec<Worker>, Status> {
        self.request_grants(slots, highest_seen_generation, false)
            .await
    }

    pub async fn request_grants(
        &self,
        slots: &[(u32, u64)],
        highest_seen_generation: u64,
        defers_takeovers: bool,
    ) -> Result<Vec<Worker>, Status> {
        let build_slot = |&(slot_index, sequence)| SlotRequest {
            slot_index,
            sequence,
            version_id: 1,
            generation: 0,
        };
        let request = GrantSlotsRequest {
            defers_takeovers,
            epoch: self.lease.epoch,
            highest_seen_generation,
            slots: slots.iter().map(build_slot).collect(),
        };
        let response = self.lease_client.clone().grant_slots(request).await?;
        let build_worker = |(grant, (slot_index, sequence)): (Grant, &(u32, u64))| Worker {
            claims: Claims {
                host_id: self.host_id.clone(),
                epoch: self.lease.epoch,
                slot_index: *slot_index,
                generation: grant.generation,
            },
            proof: grant.proof.into(),
            takeover_sequence: if grant.is_deferred { *sequence } else { 0 },
        };
        Ok(response
            .into_inner()
            .grants
            .into_iter()
            .zip(slots)
            .map(build_worker)
            .collect())
    }

    pub async fn start_worker(&self, slot_index: u32, sequence: u64) -> Worker {
        self.grant_slots(&[(slot_index, sequence)], 0)
            .await
            .unwrap()
            .remove(0)
    }

    pub async fn start_deferred_worker(&self, slot_index: u32, sequence: u64) -> Worker {
        let workers = self
            .request_grants(&[(slot_index, sequence)], 0, true)
            .await;
        workers.unwrap().remove(0)
    }

    /// Commits a takeover without a write, and returns whether the slot holds the generation.
    pub async fn take_over_slot(&self, worker: &Worker) -> bool {
        let generation = worker.claims.generation;
        let request = GrantSlotsRequest {
            epoch: worker.claims.epoch,
            slots: vec![SlotRequest {
                slot_index: worker.claims.slot_index,
                sequence: worker.takeover_sequence,
                version_id: 1,
                generation,
            }],
            ..GrantSlotsRequest::default()
        };
        match self.lease_client.clone().grant_slots(request).await {
            Err(status) if status.code() == tonic::Code::FailedPrecondition => false,
            response => {
                let grant = response.unwrap().into_inner().grants.remove(0);
                assert!(
                    grant.proof.is_empty(),
                    "a host got a proof for a generation of its choice"
                );
                grant.generation == generation
            }
        }
    }

    pub async fn revoke_slot(&self, worker: &Worker) {
        let request = RevokeSlotRequest {
            slot_index: worker.claims.slot_index,
            generation: worker.claims.generation,
        };
        self.lease_client
            .clone()
            .revoke_slot(request)
            .await
            .unwrap();
    }

    /// Returns the commit of a new execution, with two entries and a body of its own.
    pub fn build_item(&self, worker: &Worker, request_id: &str) -> CommitItem {
        let credential_key = self.lease.credential_key.as_ref().unwrap();
        let build_entry = |amount| {
            let payment_id = fastrand::u128(..);
            format!(
                r#"{{"payment_id": "{payment_id:x}", "account": "a", "amount_minor": {amount}}}"#
            )
        };
        let attempt_id = fastrand::u64(1..);
        CommitItem {
            key: Some(RequestKey {
                function_name: "tokenize".into(),
                request_id: request_id.into(),
                payload_digest: vec![7; 32].into(),
                attempt_id,
                ..RequestKey::default()
            }),
            response: Some(StoredResponse {
                generation: worker.claims.generation,
                version_id: 1,
                is_cold_start: true,
                body: format!("plaintext body {}", fastrand::u64(..)).into(),
                attempt_id,
            }),
            credential: derive_credential(&worker.claims, &worker.proof, credential_key),
            entries: vec![build_entry(-5), build_entry(5)],
            deadline_unix_ms: get_unix_time_ms() + 60_000,
            takeover_sequence: worker.takeover_sequence,
            ..CommitItem::default()
        }
    }

    pub async fn commit_batch(
        &self,
        ledger_index: usize,
        items: Vec<CommitItem>,
    ) -> Result<Vec<CommitResult>, Status> {
        let mut client = self.ledger_clients[ledger_index].clone();
        Ok(client
            .commit(CommitRequest { items })
            .await?
            .into_inner()
            .results)
    }

    pub async fn commit_item(&self, item: &CommitItem) -> CommitStatus {
        self.spawn_commit(0, item).await.unwrap()
    }

    /// An error status becomes `Unspecified`, the unknown outcome.
    pub fn spawn_commit(
        &self,
        ledger_index: usize,
        item: &CommitItem,
    ) -> tokio::task::JoinHandle<CommitStatus> {
        let (host, items) = (self.clone(), vec![item.clone()]);
        tokio::spawn(async move {
            let results = host.commit_batch(ledger_index, items).await;
            results.map_or(CommitStatus::Unspecified, |results| results[0].status())
        })
    }
}
