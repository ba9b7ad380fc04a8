//! Both ends of `FindPeers`. A gateway's state is soft: losing it costs a few reads of the store.

use std::collections::HashMap;
use std::time::Duration;

use clonesafe_protocol::rpc::store_client::StoreClient;
use clonesafe_protocol::rpc::{FindPeersRequest, FindPeersResponse};
use clonesafe_transport::ReplicaSet;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use tonic::Status;

use super::schedule::PEER_COUNT;
use crate::ObjectId;

/// How many hosts of a zone may read one tree from the store at a time. Each reads it at most once.
const SEED_COUNT: usize = 2;
const SEED_LEASE_MS: u32 = 4000;
/// The surplus replaces failed peers, also while no gateway answers.
const CANDIDATE_COUNT: usize = 3 * PEER_COUNT;
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// A gateway that has not answered in time is called last for this long.
const DEMOTION_DURATION: Duration = Duration::from_secs(20);

/// The hosts that can be peers.
pub trait PeerDirectory: Send + Sync + 'static {
    /// Returns the addresses of up to `count` random live hosts other than `host_id`, which are in
    /// `zone` unless that is empty.
    fn sample_addresses(&self, host_id: &str, zone: &str, count: usize) -> Vec<String>;
}

struct SeedLease {
    tree_id: ObjectId,
    host_id: String,
    zone: String,
    expires_at: Instant,
}

pub(crate) struct Tracker {
    hosts: Box<dyn PeerDirectory>,
    leases: Mutex<Vec<SeedLease>>,
}

impl Tracker {
    pub fn new(hosts: impl PeerDirectory) -> Self {
        Self {
            hosts: Box::new(hosts),
            leases: Mutex::default(),
        }
    }

    pub fn find_peers(
        &self,
        host_id: &str,
        request: &FindPeersRequest,
    ) -> Result<FindPeersResponse, Status> {
        let tree_id = request.tree_id.parse()?;
        let is_seed =
            request.requests_seed_lease && self.grant_lease(tree_id, host_id, &request.zone);
        let peer_zone = if request.accepts_other_zones {
            ""
        } else {
            &request.zone
        };
        let mut addresses = self
            .hosts
            .sample_addresses(host_id, peer_zone, CANDIDATE_COUNT);
        fastrand::shuffle(&mut addresses);
        Ok(FindPeersResponse {
            addresses,
            seed_lease_ms: if is_seed { SEED_LEASE_MS } else { 0 },
        })
    }

    fn grant_lease(&self, tree_id: ObjectId, host_id: &str, zone: &str) -> bool {
        let now = Instant::now();
        let mut leases = self.leases.lock();
        leases.retain(|lease| {
            lease.expires_at > now && (lease.tree_id, &*lease.host_id) != (tree_id, host_id)
        });
        let seed_count = leases
            .iter()
            .filter(|lease| lease.tree_id == tree_id && lease.zone == zone)
            .count();
        let is_granted =
            seed_count < SEED_COUNT || clonesafe_faults::is_injected("skip_seed_limit");
        if is_granted {
            leases.push(SeedLease {
                tree_id,
                host_id: host_id.to_owned(),
                zone: zone.to_owned(),
                expires_at: now + Duration::from_millis(SEED_LEASE_MS.into()),
            });
        }
        is_granted
    }
}

/// Calls the gateways in an order that depends only on the tree and the zone, so that all hosts of a zone ask
/// the same one for seed leases and the reads of the store do not grow with the number of gateways.
pub(super) struct TrackerClient {
    tree_id: ObjectId,
    gateways: ReplicaSet,
    zone: String,
    /// When each address last failed to answer in time.
    timeout_times: HashMap<String, Instant>,
}

impl TrackerClient {
    pub fn new(gateways: ReplicaSet, zone: &str, tree_id: ObjectId) -> Self {
        Self {
            tree_id,
            gateways,
            zone: zone.to_owned(),
            timeout_times: HashMap::new(),
        }
    }

    /// Returns the first answer.
    pub async fn find_peers(
        &mut self,
        requests_seed_lease: bool,
        accepts_other_zones: bool,
    ) -> Option<FindPeersResponse> {
        let request = FindPeersRequest {
            tree_id: self.tree_id.to_string(),
            requests_seed_lease,
            zone: self.zone.clone(),
            accepts_other_zones,
        };
        self.timeout_times
            .retain(|_, time| time.elapsed() < DEMOTION_DURATION);
        let mut gateways = self.gateways.list_replicas().to_vec();
        gateways.sort_by_cached_key(|gateway| {
            let address = &gateway.location.address;
            let hash = blake3::keyed_hash(&self.tree_id.0, address.as_bytes());
            (
                self.timeout_times.get(address).copied(),
                gateway.rank,
                *hash.as_bytes(),
            )
        });
        for gateway in gateways {
            let address = gateway.location.address;
            let mut client = StoreClient::new(gateway.channel);
            match timeout(CALL_TIMEOUT, client.find_peers(request.clone())).await {
                Ok(Ok(response)) => return Some(response.into_inner()),
                Ok(Err(_)) => {}
                Err(_) => drop(self.timeout_times.insert(address, Instant::now())),
            }
        }
        None
    }
}
