//! Commits the takeovers of deferred grants whose worker has no write to carry them, in batches.

use clonesafe_database::{Database, Keys, parameters};
use clonesafe_protocol::credential::{Claims, parse_credential, verify_credential};
use clonesafe_protocol::rpc::TakeOverSlotRequest;
use clonesafe_transport::{BatchLimits, ExtraBatches, GroupBatcher};
use tonic::Status;

use crate::CALL_TIMEOUT;

pub(crate) const BATCH_LIMITS: BatchLimits = BatchLimits {
    max_items: 512,
    max_bytes: usize::MAX,
    max_in_flight: 2,
    extra_batches: ExtraBatches::NONE,
    queue_capacity: 16_384,
};

pub(crate) struct Takeovers {
    /// An item has the version ID, and its output is whether the slot holds the generation.
    batcher: GroupBatcher<(Claims, u64), bool>,
    keys: Keys,
}

impl Takeovers {
    pub(crate) fn start_batcher(database: Database, keys: Keys) -> Self {
        let send_batch = move |items| take_over_batch(database.clone(), items);
        let batcher = GroupBatcher::spawn(BATCH_LIMITS, send_batch);
        Self { batcher, keys }
    }

    pub(crate) async fn take_over_slot(
        &self,
        host_id: &str,
        request: TakeOverSlotRequest,
    ) -> Result<(), Status> {
        let credential = parse_credential(&request.credential)
            .ok()
            .filter(|credential| {
                credential.claims.host_id == host_id
                    && verify_credential(&self.keys.get_ring(), credential).is_ok()
            });
        let credential = credential
            .ok_or_else(|| Status::permission_denied("the credential is not one of this host"))?;
        let items = vec![(credential.claims, request.version_id)];
        match self.batcher.submit_group(items, 0, CALL_TIMEOUT).await?[..] {
            [true] => Ok(()),
            _ => Err(Status::failed_precondition(
                "the database fenced the worker's generation",
            )),
        }
    }
}

async fn take_over_batch(
    database: Database,
    items: Vec<(Claims, u64)>,
) -> Result<Vec<bool>, Status> {
    let claims = || items.iter().map(|(claims, _)| claims);
    let parameters = parameters![
        Vec::from_iter(claims().map(|claims| claims.host_id.clone())),
        Vec::from_iter(claims().map(|claims| claims.slot_index.cast_signed())),
        Vec::from_iter(claims().map(|claims| claims.epoch.cast_signed())),
        Vec::from_iter(claims().map(|claims| claims.generation.cast_signed())),
        Vec::from_iter(items.iter().map(|(_, version_id)| version_id.cast_signed())),
    ];
    let row = database.call_procedure("clonesafe.take_over_slots", parameters, CALL_TIMEOUT);
    Ok(row.await?.get("is_current"))
}
