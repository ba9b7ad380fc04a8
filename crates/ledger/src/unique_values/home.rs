//! Stores the reservations of the values whose home is this cell.

use std::sync::Arc;

use clonesafe_database::{Database, Keys, parameters};
use clonesafe_protocol::rpc::reservations_server::Reservations;
use clonesafe_protocol::rpc::{ReserveValuesRequest, ReserveValuesResponse};
use clonesafe_transport::{BatchLimits, ExtraBatches, GroupBatcher, Role, authorize_peer};
use tonic::{Request, Response, Status};
use uuid::Uuid;

use super::ValueHasher;
use crate::CALL_TIMEOUT;
use crate::key_filter::KeyFilter;

const BATCH_LIMITS: BatchLimits = BatchLimits {
    max_items: 64,
    max_bytes: 64 * 1024,
    max_in_flight: 2,
    extra_batches: ExtraBatches::NONE,
    queue_capacity: 4096,
};

/// The key of a value, and that of the value together with a request ID.
type Reservation = (Uuid, Uuid);

pub(crate) struct HomeService {
    keys: Keys,
    batcher: GroupBatcher<Reservation, bool>,
}

impl HomeService {
    pub(crate) fn start_batcher(database: Database, keys: Keys, filter: Arc<KeyFilter>) -> Self {
        let batcher = GroupBatcher::spawn(BATCH_LIMITS, move |reservations| {
            store_batch(database.clone(), Arc::clone(&filter), reservations)
        });
        Self { keys, batcher }
    }
}

#[tonic::async_trait]
impl Reservations for HomeService {
    async fn reserve_values(
        &self,
        request: Request<ReserveValuesRequest>,
    ) -> Result<Response<ReserveValuesResponse>, Status> {
        authorize_peer(&request, Role::Gateway)?;
        let (request, ring) = (request.into_inner(), self.keys.get_ring());
        let reservations = Vec::from_iter(request.reservations.iter().map(|item| {
            let hasher = ValueHasher::new(&ring, &item.function_name, request.cell_index as usize);
            let owner = [&item.digest, item.request_id.as_bytes()].concat();
            (
                hasher.hash_value(&item.digest, &item.sdk_digits),
                hasher.hash_value(&owner, &[]),
            )
        }));
        let byte_count = size_of_val(&*reservations);
        let is_reserved = self
            .batcher
            .submit_group(reservations, byte_count, CALL_TIMEOUT)
            .await?;
        Ok(Response::new(ReserveValuesResponse { is_reserved }))
    }
}

async fn store_batch(
    database: Database,
    filter: Arc<KeyFilter>,
    reservations: Vec<Reservation>,
) -> Result<Vec<bool>, Status> {
    let (mut hashes, owner_hashes): (Vec<_>, Vec<_>) = reservations.into_iter().unzip();
    hashes.extend(owner_hashes);
    let filter_parameters = filter.build_parameters(std::iter::empty(), &hashes);
    let mut parameters = parameters![hashes];
    parameters.extend(filter_parameters);
    let call = database.call_procedure("clonesafe.reserve_unique_values", parameters, CALL_TIMEOUT);
    Ok(call.await?.get("is_reserved"))
}
