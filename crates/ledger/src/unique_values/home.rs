//! Reads and fences this cell's keys of unique values for other cells.

use std::sync::Arc;

use clonesafe_database::{Database, Keys, parameters};
use clonesafe_protocol::rpc::reservations_server::Reservations;
use clonesafe_protocol::rpc::{ReserveValuesRequest, ReserveValuesResponse};
use clonesafe_transport::{BatchLimits, ExtraBatches, GroupBatcher, Role, authorize_peer};
use tonic::{Request, Response, Status};
use uuid::Uuid;

use super::{ValueHasher, derive_key};
use crate::CALL_TIMEOUT;
use crate::key_filter::KeyFilter;

const BATCH_LIMITS: BatchLimits = BatchLimits {
    max_items: 64,
    max_bytes: 64 * 1024,
    max_in_flight: 2,
    extra_batches: ExtraBatches::NONE,
    queue_capacity: 4096,
};

/// A key, and whether to fence it.
type Reservation = (Uuid, bool);

pub(crate) struct HomeService {
    keys: Keys,
    batcher: GroupBatcher<Reservation, i32>,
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
            let hash = hasher.hash_value(&item.digest, &item.sdk_digits);
            (derive_key(hash, item.key_index), item.is_fence)
        }));
        let byte_count = size_of_val(&*reservations);
        let states = self
            .batcher
            .submit_group(reservations, byte_count, CALL_TIMEOUT)
            .await?;
        Ok(Response::new(ReserveValuesResponse { states }))
    }
}

async fn store_batch(
    database: Database,
    filter: Arc<KeyFilter>,
    reservations: Vec<Reservation>,
) -> Result<Vec<i32>, Status> {
    let (mut hashes, is_fence): (Vec<_>, Vec<_>) = reservations.into_iter().unzip();
    // A tag is its key's neighbor, so both are on one page of the index.
    let tags = Vec::from_iter(
        hashes
            .iter()
            .map(|hash| Uuid::from_u128(hash.as_u128() ^ 1)),
    );
    hashes.extend(tags);
    let filter_parameters = filter.build_parameters(std::iter::empty(), &hashes);
    let mut parameters = parameters![hashes, is_fence];
    parameters.extend(filter_parameters);
    let call = database.call_procedure("clonesafe.reserve_unique_values", parameters, CALL_TIMEOUT);
    Ok(call.await?.get("states"))
}
