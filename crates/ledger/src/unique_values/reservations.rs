//! Keeps unique values exact across cells. Each value has one home cell, and a commit elsewhere first
//! reserves it there for its request ID. See journal/decisions/cells.md.

use std::collections::HashMap;
use std::time::Duration;

use clonesafe_database::Database;
use clonesafe_faults::is_injected;
use clonesafe_protocol::cells::{CellLayout, Placement};
use clonesafe_protocol::rpc::reservations_client::ReservationsClient;
use clonesafe_protocol::rpc::{ReserveValuesRequest, ValueReservation};
use clonesafe_transport::{BatchLimits, ExtraBatches, GroupBatcher, ReplicaSet};
use futures::future::try_join_all;
use tokio::sync::{Mutex, OnceCell};
use tonic::Status;

use crate::validation::ValidCommit;

/// Below the timeout of a host's call.
const CALL_TIMEOUT: Duration = Duration::from_millis(2500);
const BATCH_LIMITS: BatchLimits = BatchLimits {
    max_items: 1024,
    max_bytes: usize::MAX,
    max_in_flight: 2,
    extra_batches: ExtraBatches::NONE,
    queue_capacity: 65_536,
};

pub(crate) struct ValueReserver {
    database: Database,
    gateways: ReplicaSet,
    /// A node that started before the cells were formed learns of them from a request's key.
    started_with_cells: bool,
    homes: OnceCell<Homes>,
    /// Locked during a query, so that a burst makes only one.
    placements: Mutex<HashMap<String, Placement>>,
}

struct Homes {
    layout: CellLayout,
    /// One for each cell, so that the outage of one delays no reservation in another.
    batchers: Vec<GroupBatcher<ValueReservation, bool>>,
}

impl ValueReserver {
    pub(crate) fn new(database: &Database, gateways: ReplicaSet, started_with_cells: bool) -> Self {
        Self {
            database: database.with_barrier().without_marker_sync(),
            gateways,
            started_with_cells,
            homes: OnceCell::new(),
            placements: Mutex::default(),
        }
    }

    pub(crate) fn may_need_reservation(&self, commit: &ValidCommit) -> bool {
        (commit.key.has_cells || self.started_with_cells)
            && !commit.unique_values.is_empty()
            && !is_injected("skip_value_reservations")
    }

    /// Reserves the values whose home is another cell. Returns the index of one that another request has.
    pub(crate) async fn reserve_values(
        &self,
        commit: &ValidCommit,
    ) -> Result<Option<usize>, Status> {
        let function_name = &commit.key.function_name;
        let Homes { layout, batchers } =
            self.homes.get_or_try_init(|| self.connect_homes()).await?;
        let homes =
            (commit.unique_values.iter()).map(|value| value.find_home(layout, function_name));
        let foreign_values = Vec::from_iter(
            homes
                .enumerate()
                .filter(|(_, home)| *home != layout.cell_index),
        );
        if foreign_values.is_empty()
            || self.find_placement(function_name).await? != Placement::AllCells
        {
            return Ok(None);
        }
        let reservations = foreign_values.into_iter().map(async |(index, home)| {
            let value = &commit.unique_values[index];
            let reservation = ValueReservation {
                function_name: function_name.clone(),
                request_id: commit.key.request_id.clone(),
                digest: value.digest.as_bytes().to_vec().into(),
                sdk_digits: value.get_sdk_digits().to_vec().into(),
            };
            let is_reserved = batchers[home].submit_group(vec![reservation], 0, CALL_TIMEOUT);
            Ok::<_, Status>((is_reserved.await? != [true]).then_some(index))
        });
        Ok(try_join_all(reservations)
            .await?
            .into_iter()
            .flatten()
            .next())
    }

    async fn connect_homes(&self) -> Result<Homes, Status> {
        let layout = self.database.load_layout().await?;
        let layout = layout.ok_or_else(|| Status::unavailable("this database is no cell"))?;
        let batchers = (0..).take(layout.cell_count).map(|cell_index| {
            let gateways = self.gateways.clone_with_new_connections();
            GroupBatcher::spawn(BATCH_LIMITS, move |reservations| {
                send_batch(
                    gateways.clone(),
                    ReserveValuesRequest {
                        cell_index,
                        reservations,
                    },
                )
            })
        });
        Ok(Homes {
            batchers: batchers.collect(),
            layout,
        })
    }

    async fn find_placement(&self, function_name: &str) -> Result<Placement, Status> {
        let mut placements = self.placements.lock().await;
        if !placements.contains_key(function_name) {
            *placements = self.database.load_placements().await?;
        }
        let placement = placements.get(function_name).copied();
        placement.ok_or_else(|| Status::unavailable("the function has no placement"))
    }
}

async fn send_batch(
    gateways: ReplicaSet,
    request: ReserveValuesRequest,
) -> Result<Vec<bool>, Status> {
    let call = gateways.call_any_replica(CALL_TIMEOUT, |channel| {
        let request = request.clone();
        async move {
            ReservationsClient::new(channel)
                .reserve_values(request)
                .await
        }
    });
    let response = call.await.inspect_err(|status| {
        let (cell, cause) = (request.cell_index, status.message());
        tracing::warn!(
            cell,
            cause,
            "cannot reserve unique values in their home cell"
        );
    });
    Ok(response?.into_inner().is_reserved)
}
