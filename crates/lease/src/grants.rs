//! Grants generations to slots, in batches.

use clonesafe_database::{Database, DatabaseError, Keys, Mutation, parameters};
use clonesafe_protocol::credential::{Claims, mint_proof};
use clonesafe_protocol::limits::MAX_CALL_ITEM_COUNT;
use clonesafe_protocol::rpc::{Grant, GrantSlotsRequest, SlotRequest};
use clonesafe_transport::{BatchLimits, ExtraBatches, GroupBatcher};
use tonic::Status;

use crate::CALL_TIMEOUT;
use crate::hosts::{build_epoch_error, check_counter};

pub(crate) const BATCH_LIMITS: BatchLimits = BatchLimits {
    max_items: 512,
    max_bytes: 512 * size_of::<SlotItem>(),
    max_in_flight: 3,
    extra_batches: ExtraBatches::NONE,
    queue_capacity: 16_384,
};

const MUTATIONS: [Mutation; 3] = [
    Mutation {
        fault_name: "grant_revoked_version",
        original: "FROM clonesafe.revoked_versions",
        replacement: "FROM clonesafe.revoked_versions LIMIT 0",
    },
    Mutation {
        fault_name: "reuse_generation",
        original: "generation = excluded.generation",
        replacement: "generation = coalesce(slot.generation, excluded.generation)",
    },
    Mutation {
        fault_name: "skip_sequence_check",
        original: "slot.sequence < excluded.sequence",
        replacement: "true",
    },
];

struct SlotItem {
    host_id: String,
    epoch: i64,
    highest_seen_generation: i64,
    slot_index: i32,
    sequence: i64,
    version_id: i64,
}

pub(crate) struct Grants {
    /// The output is the generation, or `None` if the epoch is over.
    batcher: GroupBatcher<SlotItem, Option<i64>>,
    keys: Keys,
}

impl Grants {
    pub(crate) async fn start_batcher(
        database: Database,
        keys: Keys,
    ) -> Result<Self, DatabaseError> {
        let procedure = database
            .resolve_procedure("grant_slots", &MUTATIONS)
            .await?;
        let batcher = GroupBatcher::spawn(BATCH_LIMITS, move |items| {
            grant_batch(database.clone(), procedure.clone(), items)
        });
        Ok(Self { batcher, keys })
    }

    pub(crate) async fn grant_slots(
        &self,
        host_id: String,
        request: GrantSlotsRequest,
    ) -> Result<Vec<Grant>, Status> {
        if request.slots.len() > MAX_CALL_ITEM_COUNT {
            let message = format!("slots has more than {MAX_CALL_ITEM_COUNT} items");
            return Err(Status::invalid_argument(message));
        }
        let highest_seen_generation =
            check_counter("highest_seen_generation", request.highest_seen_generation)?;
        let build_item = |slot: &SlotRequest| SlotItem {
            host_id: host_id.clone(),
            epoch: request.epoch.cast_signed(),
            highest_seen_generation,
            slot_index: slot.slot_index.cast_signed(),
            sequence: slot.sequence.cast_signed(),
            version_id: slot.version_id.cast_signed(),
        };
        let items: Vec<_> = request.slots.iter().map(build_item).collect();
        let byte_count = size_of_val(items.as_slice());
        let generations = self
            .batcher
            .submit_group(items, byte_count, CALL_TIMEOUT)
            .await?;

        let mut claims = Claims {
            host_id,
            epoch: request.epoch,
            slot_index: 0,
            generation: 0,
        };
        let build_grant = |(slot, generation): (&SlotRequest, Option<i64>)| {
            claims.slot_index = slot.slot_index;
            claims.generation = match generation {
                None => return Err(build_epoch_error(request.epoch)),
                Some(code @ ..=0) => {
                    return Ok(Grant {
                        is_version_revoked: code < 0,
                        ..Grant::default()
                    });
                }
                Some(generation) => generation.cast_unsigned(),
            };
            Ok(Grant {
                generation: claims.generation,
                proof: mint_proof(&self.keys.get_ring(), &claims).into(),
                is_version_revoked: false,
            })
        };
        request
            .slots
            .iter()
            .zip(generations)
            .map(build_grant)
            .collect()
    }
}

async fn grant_batch(
    database: Database,
    procedure: String,
    items: Vec<SlotItem>,
) -> Result<Vec<Option<i64>>, Status> {
    let parameters = parameters![
        Vec::from_iter(items.iter().map(|item| item.host_id.clone())),
        Vec::from_iter(items.iter().map(|item| item.epoch)),
        Vec::from_iter(items.iter().map(|item| item.slot_index)),
        Vec::from_iter(items.iter().map(|item| item.sequence)),
        Vec::from_iter(items.iter().map(|item| item.version_id)),
        items.iter().map(|item| item.highest_seen_generation).max(),
    ];
    let row = database
        .call_procedure(&procedure, parameters, CALL_TIMEOUT)
        .await?;
    Ok(row.get("generations"))
}
