//! Decides which object to request from which source. It does no I/O and reads no clock.

use std::time::Duration;

use tokio::time::Instant;

/// The peers that one download pulls from. They are the sources below this index.
pub(super) const PEER_COUNT: usize = 6;
pub(super) const STORE_INDEX: usize = PEER_COUNT;

/// Each peer may have one request. Further ones keep the link busy when few peers have offers.
const MAX_SHARED_REQUESTS: usize = 8;
const MAX_PEER_REQUESTS: usize = 4;
/// A seed leaves most of its link to its peers, which deliver what the other seed has read.
const MAX_STORE_REQUESTS: usize = 4;
const MAX_STORE_REQUESTS_WITHOUT_PEERS: usize = 16;

/// A source is *late* while one of its requests is this many times older than the mean latency.
const LATE_LATENCY_FACTOR: u32 = 4;
const MIN_LATE_AGE: Duration = Duration::from_secs(1);
const MAX_LATE_AGE: Duration = Duration::from_secs(15);

/// A set of sources, with one bit for each index.
type SourceSet = u8;

#[derive(Clone, Copy, Default)]
struct ObjectState {
    is_done: bool,
    /// The store has reported it as missing or damaged.
    is_lost: bool,
    offered_by: SourceSet,
    requested_from: SourceSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ObjectRequest {
    pub object_index: usize,
    pub source_index: usize,
    pub started_at: Instant,
}

/// Ties go to the lowest object index, so each host must number the objects in a random order.
pub(super) struct Schedule {
    objects: Vec<ObjectState>,
    missing_count: usize,
    requests: Vec<ObjectRequest>,
    mean_latency: Duration,
}

impl Schedule {
    pub fn new(object_count: usize) -> Self {
        Self {
            objects: vec![ObjectState::default(); object_count],
            missing_count: object_count,
            requests: Vec::new(),
            mean_latency: MIN_LATE_AGE / 2,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.missing_count == 0
    }

    pub fn record_offer(&mut self, object_index: usize, peer_index: usize) {
        self.objects[object_index].offered_by |= 1 << peer_index;
    }

    /// Moves an object behind all others in the requests to the store. Returns whether it was
    /// already known to be lost.
    pub fn mark_lost(&mut self, object_index: usize) -> bool {
        std::mem::replace(&mut self.objects[object_index].is_lost, true)
    }

    pub fn withdraw_offers(&mut self, peer_index: usize) {
        for object in &mut self.objects {
            object.offered_by &= !(1 << peer_index);
        }
    }

    pub fn count_requests(&self, source_index: usize) -> usize {
        let requests = self.requests.iter();
        requests
            .filter(|request| request.source_index == source_index)
            .count()
    }

    /// Returns whether a missing object is offered by no peer, or only by late ones.
    pub fn needs_store(&self, now: Instant) -> bool {
        let punctual_sources = !self.find_late_sources(now);
        let mut objects = self.objects.iter();
        objects.any(|object| !object.is_done && object.offered_by & punctual_sources == 0)
    }

    /// Returns whether no request is in progress, apart from those to late sources.
    pub fn is_starved(&self, now: Instant) -> bool {
        let late_sources = self.find_late_sources(now);
        let mut requests = self.requests.iter();
        requests.all(|request| late_sources & (1 << request.source_index) != 0)
    }

    /// Returns the next request to send. An object is requested again only if its source is late.
    pub fn start_request(
        &mut self,
        is_seed: bool,
        has_peers: bool,
        now: Instant,
    ) -> Option<ObjectRequest> {
        let late_sources = self.find_late_sources(now);
        let peer_request_count = self.requests.len() - self.count_requests(STORE_INDEX);
        let peer_limit = match peer_request_count < MAX_SHARED_REQUESTS {
            true => MAX_PEER_REQUESTS,
            false => 1,
        };
        let available_peers = (0..PEER_COUNT)
            .filter(|&index| self.count_requests(index) < peer_limit)
            .fold(0, |set: SourceSet, index| set | 1 << index)
            & !late_sources;
        let candidates = (self.objects.iter().enumerate())
            .filter(|(_, object)| !object.is_done && object.requested_from & !late_sources == 0);
        let rarest = (candidates.clone())
            .filter(|(_, object)| object.offered_by & available_peers != 0)
            .min_by_key(|(_, object)| object.offered_by.count_ones());
        let store_limit = match has_peers {
            true => MAX_STORE_REQUESTS,
            false => MAX_STORE_REQUESTS_WITHOUT_PEERS,
        };
        let (object_index, source_index) = if let Some((object_index, object)) = rarest {
            let peers = (0..PEER_COUNT)
                .filter(|index| object.offered_by & available_peers & (1 << index) != 0);
            (
                object_index,
                peers.min_by_key(|&index| self.count_requests(index))?,
            )
        } else if is_seed && self.count_requests(STORE_INDEX) < store_limit {
            let mut unoffered = candidates.filter(|(_, object)| {
                object.offered_by & !late_sources == 0
                    && object.requested_from & (1 << STORE_INDEX) == 0
            });
            let intact = unoffered.clone().find(|(_, object)| !object.is_lost);
            let (object_index, _) = intact.or_else(|| unoffered.next())?;
            (object_index, STORE_INDEX)
        } else {
            return None;
        };
        self.objects[object_index].requested_from |= 1 << source_index;
        let request = ObjectRequest {
            object_index,
            source_index,
            started_at: now,
        };
        self.requests.push(request);
        Some(request)
    }

    pub fn finish_request(&mut self, request: ObjectRequest, is_successful: bool, now: Instant) {
        self.requests.retain(|other| *other != request);
        let object = &mut self.objects[request.object_index];
        object.requested_from &= !(1 << request.source_index);
        if is_successful {
            self.missing_count -= usize::from(!object.is_done);
            object.is_done = true;
            self.mean_latency = (self.mean_latency * 7 + (now - request.started_at)) / 8;
        }
    }

    fn find_late_sources(&self, now: Instant) -> SourceSet {
        let late_age = (self.mean_latency * LATE_LATENCY_FACTOR).clamp(MIN_LATE_AGE, MAX_LATE_AGE);
        (self.requests.iter())
            .filter(|request| now - request.started_at > late_age)
            .fold(0, |set, request| set | 1 << request.source_index)
    }
}

#[cfg(test)]
mod tests {
    use clonesafe_test_support::create_proptest_config;
    use proptest::prelude::*;

    use super::*;

    const STEP: Duration = Duration::from_millis(100);

    #[test]
    fn a_lost_object_is_requested_again_only_after_all_others() {
        let (mut schedule, now) = (Schedule::new(4), Instant::now());
        let object_indices = [(); 5].map(|()| {
            let request = schedule.start_request(true, false, now).expect("a request");
            let is_lost = request.object_index == 0;
            schedule.finish_request(request, !is_lost, now);
            if is_lost {
                schedule.mark_lost(0);
            }
            request.object_index
        });
        assert_eq!(object_indices, [0, 1, 2, 3, 0]);
    }

    proptest! {
        #![proptest_config(create_proptest_config(256))]

        /// Requests to paused peers never finish, and a tenth of the others fail.
        #[test]
        fn a_seed_finishes_and_reads_only_what_no_running_peer_offers(
            offers in prop::collection::vec(0..1u8 << PEER_COUNT, 0..200),
            paused_peers in 0..1u8 << PEER_COUNT,
            seed: u64,
        ) {
            let mut random = fastrand::Rng::with_seed(seed);
            let mut schedule = Schedule::new(offers.len());
            for (object_index, peers) in offers.iter().enumerate() {
                for peer_index in (0..PEER_COUNT).filter(|index| peers & (1 << index) != 0) {
                    schedule.record_offer(object_index, peer_index);
                }
            }
            let mut delivery_counts = vec![0; offers.len()];
            let mut now = Instant::now();
            for _ in 0..2000 {
                let mut answered_requests = Vec::new();
                while let Some(request) = schedule.start_request(true, true, now) {
                    let offered_by = offers[request.object_index];
                    match request.source_index {
                        STORE_INDEX => prop_assert_eq!(offered_by & !paused_peers, 0),
                        peer_index => prop_assert_ne!(offered_by & (1 << peer_index), 0),
                    }
                    let limit = MAX_SHARED_REQUESTS + PEER_COUNT + MAX_STORE_REQUESTS;
                    prop_assert!(schedule.requests.len() <= limit);
                    if paused_peers & (1 << request.source_index) == 0 {
                        answered_requests.push(request);
                    }
                }
                now += STEP;
                for request in answered_requests {
                    let is_successful = random.u8(..10) > 0;
                    delivery_counts[request.object_index] += usize::from(is_successful);
                    schedule.finish_request(request, is_successful, now);
                }
                if schedule.is_complete() {
                    break;
                }
            }
            prop_assert!(schedule.is_complete());
            prop_assert!(delivery_counts.iter().all(|&count| count == 1));
        }
    }
}
