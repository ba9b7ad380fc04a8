//! One host's download of one tree, from its own memory, its peers and the store.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clonesafe_protocol::rpc::FindPeersResponse;
use futures::future::BoxFuture;
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt, TryStreamExt};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::Distributor;
use super::peers::PeerSet;
use super::schedule::{ObjectRequest, PEER_COUNT, STORE_INDEX, Schedule};
use super::tracker::TrackerClient;
use crate::store::TRANSFER_CONCURRENCY;
use crate::tree::decode_header;
use crate::{LocalTree, ObjectId, ObjectStore, StoreError, TreeError, TreeIndex, run_blocking};

/// The mean time between calls to the tracker, for a host that needs any. A seed renews its lease.
const TRACKER_INTERVAL: Duration = Duration::from_millis(1200);
/// How long a download waits for the first offers of its peers before it turns to the store.
const FIRST_OFFER_TIMEOUT: Duration = Duration::from_secs(1);
/// A starved download replaces a peer that has delivered nothing for this long.
const IDLE_PEER_TIMEOUT: Duration = Duration::from_secs(10);
/// How long peers have to supply an object that the store has lost, before the download fails.
const LOST_OBJECT_TIMEOUT: Duration = Duration::from_secs(5);
const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// Where the bytes of a download came from. An object that arrived twice counts twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransferCounters {
    pub store_bytes: u64,
    pub peer_bytes: u64,
    /// Copied from other trees in this host's memory.
    pub reused_bytes: u64,
    /// The responses of peers whose content did not match its ID.
    pub corrupt_response_count: u64,
}

/// The objects that a download needs next: the header, the listing or the content.
struct Phase {
    object_ids: Vec<ObjectId>,
    object_indices: HashMap<ObjectId, usize>,
    schedule: Schedule,
    /// Each returns the length of its object.
    requests: JoinSet<(ObjectRequest, Result<u64, TreeError>)>,
    progressed_at: Instant,
}

impl Phase {
    fn new(mut object_ids: Vec<ObjectId>) -> Self {
        fastrand::shuffle(&mut object_ids);
        Self {
            object_indices: object_ids.iter().copied().zip(0..).collect(),
            schedule: Schedule::new(object_ids.len()),
            object_ids,
            requests: JoinSet::new(),
            progressed_at: Instant::now(),
        }
    }

    fn record_offers<'a>(&mut self, peer_index: usize, ids: impl Iterator<Item = &'a ObjectId>) {
        for &object_index in ids.filter_map(|object_id| self.object_indices.get(object_id)) {
            self.schedule.record_offer(object_index, peer_index);
        }
    }
}

type TrackerCall = BoxFuture<'static, (TrackerClient, Option<FindPeersResponse>)>;

/// It waits for as long as no source is reachable, and keeps what it has received.
pub struct Download {
    distributor: Distributor,
    tree: Arc<LocalTree>,
    peers: PeerSet,
    /// `None` while its call is in `tracker_calls`.
    tracker: Option<TrackerClient>,
    tracker_calls: FuturesUnordered<TrackerCall>,
    next_tracker_call_at: Instant,
    first_answer_at: Option<Instant>,
    has_requested_lease: bool,
    seed_until: Instant,
    /// Set in a zone once the store has failed: only other zones may have the missing objects.
    needs_other_zones: bool,
    counters: TransferCounters,
}

impl Download {
    pub(super) fn new(distributor: Distributor, tree: Arc<LocalTree>) -> Self {
        Self {
            peers: PeerSet::new(distributor.identity.clone(), tree.id),
            tracker: Some(TrackerClient::new(
                distributor.gateways.clone(),
                distributor.identity.get_zone(),
                tree.id,
            )),
            tracker_calls: FuturesUnordered::new(),
            next_tracker_call_at: Instant::now(),
            first_answer_at: None,
            has_requested_lease: false,
            seed_until: Instant::now(),
            needs_other_zones: false,
            counters: TransferCounters::default(),
            distributor,
            tree,
        }
    }

    /// Returns a future that ends once no object has arrived for `duration` and `should_yield`
    /// holds. It does not borrow the download.
    pub fn wait_for_stall<Condition: Fn() -> bool>(
        &self,
        duration: Duration,
        should_yield: Condition,
    ) -> impl Future<Output = ()> + use<Condition> {
        let mut arrivals = self.tree.watch_objects();
        async move {
            loop {
                arrivals.mark_unchanged();
                sleep(duration).await;
                if arrivals.has_changed().is_ok_and(|has_changed| !has_changed) && should_yield() {
                    return;
                }
            }
        }
    }

    /// Fetches the description of the tree, from which the caller learns its size.
    pub async fn fetch_index(&mut self) -> Result<TreeIndex, TreeError> {
        let mut object_ids = vec![self.tree.id];
        self.fetch_objects(object_ids.clone()).await?;
        let mut listing_ids = decode_header(&self.tree.read_object(self.tree.id)?)?;
        object_ids.extend(&listing_ids);
        listing_ids.sort_unstable_by_key(|object_id| object_id.0);
        listing_ids.dedup();
        self.fetch_objects(listing_ids).await?;
        let read_object = |object_id| Ok((object_id, self.tree.read_object(object_id)?));
        let metadata: Result<_, TreeError> = object_ids.into_iter().map(read_object).collect();
        TreeIndex::decode_metadata(metadata?).await
    }

    /// Writes the files of `index`, which [`Self::fetch_index`] returned.
    pub async fn fetch_content(
        mut self,
        index: TreeIndex,
    ) -> Result<(Arc<LocalTree>, TransferCounters), TreeError> {
        let tree = Arc::clone(&self.tree);
        let object_ids = run_blocking(move || tree.create_files(index.listing)).await?;
        self.fetch_objects(object_ids).await?;
        let tree = Arc::clone(&self.tree);
        run_blocking(move || tree.finish_files()).await?;
        Ok((Arc::clone(&self.tree), self.counters))
    }

    async fn fetch_objects(&mut self, object_ids: Vec<ObjectId>) -> Result<(), TreeError> {
        let mut phase = Phase::new(self.copy_local_objects(object_ids).await?);
        for (peer_index, peer) in self.peers.peers.iter().enumerate() {
            let offered_ids = peer.iter().filter_map(|peer| peer.offered_ids.as_ref());
            phase.record_offers(peer_index, offered_ids.flatten());
        }
        while !phase.schedule.is_complete() {
            for peer_index in 0..PEER_COUNT {
                // The results of a removed peer's requests must not be blamed on its successor.
                if phase.schedule.count_requests(peer_index) == 0 {
                    self.peers.fill_vacancy(peer_index);
                }
            }
            self.start_requests(&mut phase);
            self.call_tracker_if_due(&phase.schedule);
            tokio::select! {
                Some(finished) = phase.requests.join_next() => {
                    let (request, result) = finished.map_err(|_| TreeError::Cancelled)?;
                    self.finish_request(&mut phase, request, result)?;
                }
                Some((peer_index, offers)) = self.peers.receive_offers() => match offers {
                    Some(object_ids) => phase.record_offers(peer_index, object_ids.iter()),
                    None => self.remove_peer(&mut phase, peer_index, false),
                },
                Some((tracker, response)) = self.tracker_calls.next() => {
                    self.tracker = Some(tracker);
                    if let Some(response) = response {
                        self.apply_tracker_response(&mut phase, response);
                    }
                }
                () = sleep(TICK_INTERVAL) => {}
            }
        }
        Ok(())
    }

    /// Copies the objects that other trees on this host have, and returns the rest.
    async fn copy_local_objects(
        &mut self,
        object_ids: Vec<ObjectId>,
    ) -> Result<Vec<ObjectId>, TreeError> {
        let sources = Arc::new(self.distributor.registry.list_trees());
        let tree = Arc::clone(&self.tree);
        let copy_object = move |object_id| {
            let (sources, tree) = (Arc::clone(&sources), Arc::clone(&tree));
            run_blocking(move || {
                let content = (sources.iter())
                    .filter_map(|source| source.read_object(object_id).ok())
                    .find(|content| ObjectId::hash_content(content) == object_id);
                let length = content.map(|content| write_object(&tree, object_id, content));
                Ok::<_, TreeError>((object_id, length.transpose()?))
            })
        };
        let mut copies = stream::iter(object_ids)
            .map(copy_object)
            .buffer_unordered(TRANSFER_CONCURRENCY);
        let mut missing_ids = Vec::new();
        while let Some((object_id, length)) = copies.try_next().await? {
            match length {
                Some(length) => self.counters.reused_bytes += length,
                None => missing_ids.push(object_id),
            }
        }
        Ok(missing_ids)
    }

    fn start_requests(&self, phase: &mut Phase) {
        let now = Instant::now();
        let (is_seed, has_peers) = (now < self.seed_until, self.peers.count_peers() > 0);
        while let Some(request) = phase.schedule.start_request(is_seed, has_peers, now) {
            let object_id = phase.object_ids[request.object_index];
            let content = match self.peers.peers.get(request.source_index) {
                Some(Some(peer)) => peer.read_object(self.tree.id, object_id).boxed(),
                _ => {
                    let store = self.distributor.store.clone();
                    async move { store.get_object(object_id).await }.boxed()
                }
            };
            let tree = Arc::clone(&self.tree);
            let transfer = async move {
                let content = content.await?;
                run_blocking(move || write_object(&tree, object_id, content)).await
            };
            phase
                .requests
                .spawn(transfer.map(move |result| (request, result)));
        }
    }

    fn finish_request(
        &mut self,
        phase: &mut Phase,
        request: ObjectRequest,
        result: Result<u64, TreeError>,
    ) -> Result<(), TreeError> {
        let now = Instant::now();
        phase.schedule.finish_request(request, result.is_ok(), now);
        match (result, request.source_index) {
            (Ok(length), STORE_INDEX) => {
                self.counters.store_bytes += length;
                self.needs_other_zones = false;
                phase.progressed_at = now;
            }
            (Ok(length), peer_index) => {
                self.counters.peer_bytes += length;
                phase.progressed_at = now;
                if let Some(peer) = &mut self.peers.peers[peer_index] {
                    peer.active_at = now;
                }
            }
            (Err(TreeError::Store(error)), STORE_INDEX) => {
                self.needs_other_zones = !self.distributor.identity.get_zone().is_empty();
                let is_lost = !matches!(error, StoreError::Unavailable(_));
                if is_lost && now - phase.progressed_at > LOST_OBJECT_TIMEOUT {
                    return Err(error.into());
                }
                // The store is reachable, so the other objects need not wait.
                if is_lost && !phase.schedule.mark_lost(request.object_index) {
                    return Ok(());
                }
                // The next renewal of the lease retries.
                if std::mem::replace(&mut self.seed_until, now) > now {
                    tracing::warn!(%error, "cannot read the image store; retrying");
                }
            }
            (Err(TreeError::Store(error)), peer_index) => {
                let is_corrupt = matches!(error, StoreError::Corrupt(_));
                self.counters.corrupt_response_count += u64::from(is_corrupt);
                if is_corrupt && let Some(peer) = &self.peers.peers[peer_index] {
                    tracing::warn!(peer.address, %error, "a peer sent wrong content");
                }
                self.remove_peer(phase, peer_index, is_corrupt);
            }
            (Err(error), _) => return Err(error),
        }
        Ok(())
    }

    fn remove_peer(&mut self, phase: &mut Phase, peer_index: usize, is_excluded: bool) {
        phase.schedule.withdraw_offers(peer_index);
        self.peers.remove_peer(peer_index, is_excluded);
    }

    /// A host that its peers keep busy does not call the tracker.
    fn call_tracker_if_due(&mut self, schedule: &Schedule) {
        let now = Instant::now();
        let is_due = now >= self.next_tracker_call_at;
        if self.tracker.is_none() || (!is_due && self.has_requested_lease) {
            return;
        }
        let has_heard_peers = self.first_answer_at.is_some_and(|answered_at| {
            let mut peers = self.peers.peers.iter().flatten();
            now - answered_at > FIRST_OFFER_TIMEOUT || peers.all(|peer| peer.offered_ids.is_some())
        });
        let requests_lease = has_heard_peers
            && (now < self.seed_until || schedule.is_starved(now))
            && schedule.needs_store(now);
        let needs_peers = is_due && self.peers.count_peers() < PEER_COUNT / 2;
        if (requests_lease || needs_peers)
            && let Some(mut tracker) = self.tracker.take()
        {
            self.has_requested_lease |= requests_lease;
            self.next_tracker_call_at =
                now + TRACKER_INTERVAL.mul_f64(0.75 + fastrand::f64() / 2.0);
            let needs_other_zones = self.needs_other_zones;
            self.tracker_calls.push(Box::pin(async move {
                let response = tracker.find_peers(requests_lease, needs_other_zones).await;
                (tracker, response)
            }));
        }
    }

    fn apply_tracker_response(&mut self, phase: &mut Phase, response: FindPeersResponse) {
        let now = Instant::now();
        self.first_answer_at.get_or_insert(now);
        self.seed_until = now + Duration::from_millis(response.seed_lease_ms.into());
        self.peers.set_candidates(response.addresses);
        let is_idle = |&peer_index: &usize| {
            let peer = self.peers.peers[peer_index].as_ref();
            phase.schedule.count_requests(peer_index) == 0
                && peer.is_some_and(|peer| {
                    self.needs_other_zones || now - peer.active_at > IDLE_PEER_TIMEOUT
                })
        };
        if self.peers.has_candidates() && self.peers.count_peers() == PEER_COUNT {
            let replaced_count = if self.needs_other_zones {
                PEER_COUNT
            } else {
                1
            };
            for peer_index in Vec::from_iter((0..PEER_COUNT).filter(is_idle).take(replaced_count)) {
                self.remove_peer(phase, peer_index, false);
            }
        }
    }
}

impl Drop for Download {
    fn drop(&mut self) {
        self.tree.stop_writes();
    }
}

/// Returns the length of `content`.
fn write_object(tree: &LocalTree, object_id: ObjectId, content: Bytes) -> Result<u64, TreeError> {
    let length = content.len() as u64;
    tree.write_object(object_id, content).map(|()| length)
}
