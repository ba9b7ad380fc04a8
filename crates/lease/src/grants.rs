//! Grants generations to slots.

use std::collections::HashMap;
use std::sync::Arc;

use clonesafe_database::{Database, DatabaseError, Keys};
use clonesafe_faults::is_injected;
use clonesafe_protocol::credential::{Claims, mint_proof};
use clonesafe_protocol::limits::MAX_CALL_ITEM_COUNT;
use clonesafe_protocol::rpc::{Grant, GrantSlotsRequest, SlotRequest};
use parking_lot::Mutex;
use tonic::Status;

use crate::catalog::CatalogCache;
use crate::hosts::build_epoch_error;
use crate::ranges::Ranges;
use crate::takeovers::{Decision, Takeovers};

pub(crate) struct Grants {
    ranges: Arc<Ranges>,
    takeovers: Takeovers,
    catalog: Arc<CatalogCache>,
    keys: Keys,
    /// By epoch and slot index. Filled only under the fault `reuse_generation`.
    first_generations: Mutex<HashMap<(u64, u32), u64>>,
}

impl Grants {
    pub(crate) async fn start_batcher(
        database: Database,
        keys: Keys,
        catalog: Arc<CatalogCache>,
    ) -> Result<Self, DatabaseError> {
        Ok(Self {
            ranges: Ranges::new(database.clone()),
            takeovers: Takeovers::start_batcher(database).await?,
            catalog,
            keys,
            first_generations: Mutex::default(),
        })
    }

    pub(crate) async fn grant_slots(
        &self,
        host_id: String,
        request: GrantSlotsRequest,
    ) -> Result<Vec<Grant>, Status> {
        let (epoch, is_deferred) = (request.epoch, request.defers_takeovers);
        let slots = self.assign_generations(&request).await?;
        let decisions = if is_deferred {
            // This check only saves work. The takeover repeats it, and makes all others.
            let decide_grant =
                |slot: &SlotRequest| match self.catalog.is_version_revoked(slot.version_id) {
                    true => Decision::VersionRevoked,
                    false => Decision::Granted(slot.generation),
                };
            slots.iter().map(decide_grant).collect()
        } else {
            (self.takeovers.take_over_slots(&host_id, epoch, slots)).await?
        };

        let mut claims = Claims {
            host_id,
            epoch,
            slot_index: 0,
            generation: 0,
        };
        let keys = self.keys.get_ring();
        let build_grant = |(slot, decision): (&SlotRequest, Decision)| {
            let mut grant = Grant::default();
            match decision {
                Decision::LeaseEnded => return Err(build_epoch_error(epoch)),
                Decision::VersionRevoked => grant.is_version_revoked = true,
                Decision::Superseded => {}
                Decision::Granted(generation) => {
                    (grant.generation, grant.is_deferred) = (generation, is_deferred);
                    if slot.generation == 0 {
                        (claims.slot_index, claims.generation) = (slot.slot_index, generation);
                        grant.proof = mint_proof(&keys, &claims).into();
                    }
                }
            }
            Ok(grant)
        };
        (request.slots.iter().zip(decisions))
            .map(build_grant)
            .collect()
    }

    /// Returns the request's slots, with a new generation for each that has none.
    async fn assign_generations(
        &self,
        request: &GrantSlotsRequest,
    ) -> Result<Vec<SlotRequest>, Status> {
        if request.slots.len() > MAX_CALL_ITEM_COUNT {
            let message = format!("slots has more than {MAX_CALL_ITEM_COUNT} items");
            return Err(Status::invalid_argument(message));
        }
        let floor = request.epoch.max(request.highest_seen_generation);
        let mut slots = request.slots.clone();
        let count = slots
            .iter()
            .map(|slot| u16::from(slot.generation == 0))
            .sum();
        let generations = self.ranges.take_generations(count, floor).await?;
        let unassigned_slots = slots.iter_mut().filter(|slot| slot.generation == 0);
        for (slot, generation) in unassigned_slots.zip(generations) {
            slot.generation = match is_injected("reuse_generation") {
                true => *(self.first_generations.lock())
                    .entry((request.epoch, slot.slot_index))
                    .or_insert(generation),
                false => generation,
            };
        }
        Ok(slots)
    }
}
