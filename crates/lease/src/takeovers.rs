//! Commits the takeovers that no write carries, in batches.

use clonesafe_database::{Database, DatabaseError, Mutation, parameters};
use clonesafe_protocol::rpc::SlotRequest;
use clonesafe_transport::{BatchLimits, ExtraBatches, GroupBatcher};
use tonic::Status;

use crate::CALL_TIMEOUT;

pub(crate) const BATCH_LIMITS: BatchLimits = BatchLimits {
    max_items: 512,
    max_bytes: 512 * size_of::<Takeover>(),
    max_in_flight: 3,
    extra_batches: ExtraBatches::NONE,
    queue_capacity: 16_384,
};

const MUTATIONS: [Mutation; 2] = [
    Mutation {
        fault_name: "grant_revoked_version",
        original: "state = 'revoked'",
        replacement: "false",
    },
    Mutation {
        fault_name: "skip_sequence_check",
        original: "slot.sequence < excluded.sequence",
        replacement: "true",
    },
];

struct Takeover {
    host_id: String,
    epoch: u64,
    slot: SlotRequest,
}

pub(crate) enum Decision {
    /// The generation of the slot's sequence. For a resent request, that is the first copy's.
    Granted(u64),
    /// The slot was revoked, or has a later sequence.
    Superseded,
    VersionRevoked,
    LeaseEnded,
}

pub(crate) struct Takeovers(GroupBatcher<Takeover, Decision>);

impl Takeovers {
    pub(crate) async fn start_batcher(database: Database) -> Result<Self, DatabaseError> {
        let routines: [(_, &[_]); 2] = [("take_over_slots", &[]), ("apply_takeovers", &MUTATIONS)];
        let procedure = database.resolve_call_chain(&routines).await?;
        Ok(Self(GroupBatcher::spawn(BATCH_LIMITS, move |items| {
            commit_batch(database.clone(), procedure.clone(), items)
        })))
    }

    /// Each of `slots` has its generation.
    pub(crate) async fn take_over_slots(
        &self,
        host_id: &str,
        epoch: u64,
        slots: Vec<SlotRequest>,
    ) -> Result<Vec<Decision>, Status> {
        let items = Vec::from_iter(slots.into_iter().map(|slot| Takeover {
            host_id: host_id.to_owned(),
            epoch,
            slot,
        }));
        let byte_count = size_of_val(items.as_slice());
        self.0.submit_group(items, byte_count, CALL_TIMEOUT).await
    }
}

async fn commit_batch(
    database: Database,
    procedure: String,
    items: Vec<Takeover>,
) -> Result<Vec<Decision>, Status> {
    let slots = || items.iter().map(|item| item.slot);
    let parameters = parameters![
        Vec::from_iter(items.iter().map(|item| item.host_id.clone())),
        Vec::from_iter(items.iter().map(|item| item.epoch.cast_signed())),
        Vec::from_iter(slots().map(|slot| slot.slot_index.cast_signed())),
        Vec::from_iter(slots().map(|slot| slot.sequence.cast_signed())),
        Vec::from_iter(slots().map(|slot| slot.version_id.cast_signed())),
        Vec::from_iter(slots().map(|slot| slot.generation.cast_signed())),
    ];
    let row = database.call_procedure(&procedure, parameters, CALL_TIMEOUT);
    let generations: Vec<Option<i64>> = row.await?.get("generations");
    let decode_decision = |generation: Option<i64>| match generation {
        None => Decision::LeaseEnded,
        Some(..0) => Decision::VersionRevoked,
        Some(0) => Decision::Superseded,
        Some(generation) => Decision::Granted(generation.cast_unsigned()),
    };
    Ok(generations.into_iter().map(decode_decision).collect())
}
