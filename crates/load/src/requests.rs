//! The requests of one sender. Each is a function of its index, so a duplicate needs no storage.

use bytes::Bytes;

use crate::payment::draw_rank;
use crate::{Payload, Payment};

#[derive(Clone, Copy)]
pub(crate) struct PlannedRequest {
    pub(crate) id: u128,
    pub(crate) is_duplicate: bool,
    payload_seed: u64,
}

impl PlannedRequest {
    /// Returns the body, and the card number if it is a payment.
    pub(crate) fn build_body(&self, payload: &Payload) -> (Bytes, Option<String>) {
        match payload {
            Payload::Fixed { body, .. } => (body.clone(), None),
            Payload::Payments => {
                let payment = Payment::generate(&mut fastrand::Rng::with_seed(self.payload_seed));
                let body = serde_json::to_vec(&payment).expect("a payment is valid JSON");
                (body.into(), Some(payment.pan))
            }
        }
    }
}

pub(crate) struct RequestSequence {
    random: fastrand::Rng,
    payload_key: u64,
    /// Independent of the plan's seed, so that request IDs are new in every run.
    id_key: u64,
    duplicate_percent: u8,
    request_count: u64,
}

impl RequestSequence {
    pub(crate) fn new(mut random: fastrand::Rng, duplicate_percent: u8) -> Self {
        Self {
            payload_key: random.u64(..),
            id_key: fastrand::u64(..),
            random,
            duplicate_percent,
            request_count: 0,
        }
    }

    /// Returns a new request and, with a probability of `duplicate_percent`, a duplicate.
    pub(crate) fn draw_requests(&mut self) -> impl Iterator<Item = PlannedRequest> + use<> {
        let request = self.derive_request(self.request_count, false);
        self.request_count += 1;
        let duplicate = (self.random.u8(..100) < self.duplicate_percent).then(|| {
            let index = self.draw_duplicate_index();
            self.derive_request(index, true)
        });
        std::iter::once(request).chain(duplicate)
    }

    /// Ranks from the oldest request give a few hot IDs. Ranks from the newest give retries, many
    /// of whose originals are still in flight.
    fn draw_duplicate_index(&mut self) -> u64 {
        let rank = draw_rank(&mut self.random, self.request_count as f64);
        match self.random.u8(..3) {
            0 => rank - 1,
            _ => self.request_count - rank,
        }
    }

    fn derive_request(&self, index: u64, is_duplicate: bool) -> PlannedRequest {
        let hash_index = |key| blake3::hash([key, index].map(u64::to_le_bytes).as_flattened());
        let (id_hash, payload_hash) = (hash_index(self.id_key), hash_index(self.payload_key));
        PlannedRequest {
            // Random like a UUID, because ascending IDs would all be inserted into one index page.
            id: u128::from_le_bytes(id_hash.as_bytes().as_chunks().0[0]),
            payload_seed: u64::from_le_bytes(payload_hash.as_bytes().as_chunks().0[0]),
            is_duplicate,
        }
    }
}
