//! The peers of one download: their connections, their offers and their replacement.

use std::collections::HashSet;
use std::time::Duration;

use bytes::Bytes;
use clonesafe_protocol::rpc::peer_client::PeerClient;
use clonesafe_protocol::rpc::{ObjectIds, ReadObjectRequest, WatchObjectsRequest};
use clonesafe_transport::{NodeIdentity, Role, connect_lazily};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use tokio::time::{Instant, sleep, timeout};
use tokio_stream::StreamMap;
use tonic::transport::Channel;
use tonic::{Code, Status, Streaming};

use super::schedule::PEER_COUNT;
use crate::remote::{convert_status, parse_ids};
use crate::{ObjectId, StoreError};

const READ_TIMEOUT: Duration = Duration::from_secs(30);
/// The first packet to a new address can take longer than one connection attempt.
const CONNECT_ATTEMPT_COUNT: usize = 3;
const CONNECT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Several times the objects of the largest tree.
const MAX_OFFER_COUNT: usize = 250_000;

pub(super) struct Peer {
    pub address: String,
    client: PeerClient<Channel>,
    /// `None` until the peer's first message.
    pub offered_ids: Option<HashSet<ObjectId>>,
    /// When it was chosen, or last delivered an object.
    pub active_at: Instant,
}

impl Peer {
    /// Returns the content of `object_id`, verified against that ID.
    pub fn read_object(
        &self,
        tree_id: ObjectId,
        object_id: ObjectId,
    ) -> impl Future<Output = Result<Bytes, StoreError>> + use<> {
        let mut client = self.client.clone();
        let request = ReadObjectRequest {
            tree_id: tree_id.to_string(),
            object_id: object_id.to_string(),
        };
        async move {
            let response = timeout(READ_TIMEOUT, client.read_object(request)).await;
            let response = response
                .unwrap_or_else(|_| Err(Status::deadline_exceeded("the peer did not answer")))
                .map_err(|status| convert_status(&status, Some(object_id)))?;
            object_id
                .verify_content(response.into_inner().content)
                .await
        }
    }
}

pub(super) struct PeerSet {
    identity: NodeIdentity,
    tree_id: ObjectId,
    pub peers: [Option<Peer>; PEER_COUNT],
    /// A stream yields `None` when its peer fails.
    announcements: StreamMap<usize, BoxStream<'static, Option<Vec<ObjectId>>>>,
    candidate_addresses: Vec<String>,
    /// The peers that have sent wrong content.
    excluded_addresses: HashSet<String>,
}

impl PeerSet {
    pub fn new(identity: NodeIdentity, tree_id: ObjectId) -> Self {
        Self {
            identity,
            tree_id,
            peers: Default::default(),
            announcements: StreamMap::new(),
            candidate_addresses: Vec::new(),
            excluded_addresses: HashSet::new(),
        }
    }

    pub fn count_peers(&self) -> usize {
        self.announcements.len()
    }

    pub fn has_candidates(&self) -> bool {
        !self.candidate_addresses.is_empty()
    }

    pub fn set_candidates(&mut self, mut addresses: Vec<String>) {
        addresses.retain(|address| {
            let mut peers = self.peers.iter().flatten();
            !self.excluded_addresses.contains(address) && peers.all(|peer| peer.address != *address)
        });
        self.candidate_addresses = addresses;
    }

    /// Connects to a candidate if `peer_index` is vacant.
    pub fn fill_vacancy(&mut self, peer_index: usize) {
        while self.peers[peer_index].is_none()
            && let Some(address) = self.candidate_addresses.pop()
        {
            let Ok(channel) = connect_lazily(&self.identity, Role::Host, &address) else {
                continue;
            };
            let client = PeerClient::new(channel);
            let messages = open_watch(client.clone(), self.tree_id)
                .into_stream()
                .try_flatten();
            let announcements = messages
                .map(|message| parse_ids(&message.ok()?).ok())
                .chain(stream::iter([None]));
            self.announcements.insert(peer_index, announcements.boxed());
            self.peers[peer_index] = Some(Peer {
                address,
                client,
                offered_ids: None,
                active_at: Instant::now(),
            });
        }
    }

    pub fn remove_peer(&mut self, peer_index: usize, is_excluded: bool) {
        self.announcements.remove(&peer_index);
        if let Some(peer) = self.peers[peer_index].take().filter(|_| is_excluded) {
            self.excluded_addresses.insert(peer.address);
        }
    }

    /// Returns a peer's index with its new offers, or with `None` if it has failed. Cancel safe.
    pub async fn receive_offers(&mut self) -> Option<(usize, Option<Vec<ObjectId>>)> {
        let (peer_index, object_ids) = self.announcements.next().await?;
        let offered_ids = self.peers[peer_index]
            .as_mut()?
            .offered_ids
            .get_or_insert_default();
        offered_ids.extend(object_ids.iter().flatten());
        Some((
            peer_index,
            object_ids.filter(|_| offered_ids.len() <= MAX_OFFER_COUNT),
        ))
    }
}

async fn open_watch(
    mut client: PeerClient<Channel>,
    tree_id: ObjectId,
) -> Result<Streaming<ObjectIds>, Status> {
    let mut attempt_count = 0;
    loop {
        attempt_count += 1;
        let tree_id = tree_id.to_string();
        match client
            .watch_objects(WatchObjectsRequest { tree_id })
            .boxed()
            .await
        {
            Err(status)
                if status.code() != Code::ResourceExhausted
                    && attempt_count < CONNECT_ATTEMPT_COUNT =>
            {
                sleep(CONNECT_RETRY_DELAY).await;
            }
            result => return result.map(tonic::Response::into_inner),
        }
    }
}
