//! Keeps unique values exact across cells. See journal/decisions/cells.md.
//!
//! In each cell a value has a sequence of keys, and a commit stores one of them, normally key 0. Another
//! cell can *fence* a free key, which then cannot be committed.
//!
//! - A commit outside a value's home cell first fences key 0 there. Only one can be the first to do so.
//! - Any other *takes the value over*. It finds its own cell's first free key, then fences that of every
//!   other cell, and then commits its own. Of two such commits, at least one finds its key fenced.
//! - For one retention period after its restore, a cell is no home, and each of its values is taken over.
//!
//! A fence never refuses a request, so one whose commit has failed blocks no other.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use clonesafe_database::Database;
use clonesafe_faults::is_injected;
use clonesafe_protocol::cells::{CellLayout, Placement};
use clonesafe_protocol::keys::generate_random_bytes;
use clonesafe_protocol::rpc::reservations_client::ReservationsClient;
use clonesafe_protocol::rpc::{KeyState, ReserveValuesRequest, ValueReservation};
use clonesafe_transport::{BatchLimits, ExtraBatches, GroupBatcher, ReplicaSet};
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use itertools::iproduct;
use tokio::sync::{Mutex, OnceCell};
use tokio::time::{Instant, sleep};
use tonic::{Code, Status};

use super::UniqueValue;
use crate::validation::ValidCommit;

/// Below the timeout of a host's call.
const CALL_TIMEOUT: Duration = Duration::from_millis(2500);
/// Only ends the takeovers after a restore. A newer host epoch starts them.
const RESTORE_CHECK_INTERVAL: Duration = Duration::from_secs(60);
const MAX_READ_KEY_COUNT: u32 = 32;
const BATCH_LIMITS: BatchLimits = BatchLimits {
    max_items: 512,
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
    cells: OnceCell<Cells>,
    /// Locked during a query, so that a burst makes only one.
    placements: Mutex<HashMap<String, Placement>>,
    restore_check: Mutex<Option<RestoreCheck>>,
}

/// A restore ends every host's epoch, so the result holds for all commits up to `host_epoch`.
#[derive(Clone, Copy)]
struct RestoreCheck {
    host_epoch: u64,
    time: Instant,
    has_lost_reservations: bool,
}

struct Cells {
    layout: CellLayout,
    /// One for each cell, so that the outage of one delays no reservation in another.
    batchers: Vec<GroupBatcher<ValueReservation, KeyState>>,
}

impl ValueReserver {
    pub(crate) fn new(database: &Database, gateways: ReplicaSet, started_with_cells: bool) -> Self {
        Self {
            database: database.with_barrier().without_marker_sync(),
            gateways,
            started_with_cells,
            cells: OnceCell::new(),
            placements: Mutex::default(),
            restore_check: Mutex::default(),
        }
    }

    pub(crate) fn may_need_reservation(&self, commit: &ValidCommit) -> bool {
        (commit.key.has_cells || self.started_with_cells)
            && !commit.unique_values.is_empty()
            && !is_injected("skip_value_reservations")
    }

    /// Precedes the first send of `commit`. Returns the index of a value that is committed.
    pub(crate) async fn reserve_values(
        &self,
        commit: &ValidCommit,
    ) -> Result<Option<usize>, Status> {
        let Some(cells) = self.find_cells(commit).await? else {
            return Ok(None);
        };
        // The worker's own generation is from after the last restore, so no lost reservation names it.
        let generation = commit.response.generation;
        if !(commit.unique_values.iter()).all(|value| value.has_generation(generation))
            && self.has_lost_reservations(commit.host_epoch).await?
        {
            return cells.take_over_values(commit).await;
        }
        let fences = commit.unique_values.iter().filter_map(|value| {
            let home = value.find_home(&cells.layout, &commit.key.function_name);
            (home != cells.layout.cell_index)
                .then(|| cells.access_keys(home, commit, value, 0..1, true))
        });
        match (try_join_all(fences).await?.iter()).all(|states| *states == [KeyState::NewlyFenced])
        {
            true => Ok(None),
            false => cells.take_over_values(commit).await,
        }
    }

    /// Follows a send that found the key of the value at `value_index` stored. Returns the index of a value
    /// that is committed, or `None` if `commit` can be sent again.
    pub(crate) async fn resolve_conflict(
        &self,
        commit: &ValidCommit,
        value_index: usize,
    ) -> Result<Option<usize>, Status> {
        match self.find_cells(commit).await? {
            Some(cells) => cells.take_over_values(commit).await,
            None => Ok(Some(value_index)),
        }
    }

    /// Returns `None` if no other cell can commit a value of `commit`.
    async fn find_cells(&self, commit: &ValidCommit) -> Result<Option<&Cells>, Status> {
        if !self.may_need_reservation(commit)
            || self.find_placement(&commit.key.function_name).await? != Placement::AllCells
        {
            return Ok(None);
        }
        self.cells
            .get_or_try_init(|| self.connect_cells())
            .await
            .map(Some)
    }

    async fn connect_cells(&self) -> Result<Cells, Status> {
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
        Ok(Cells {
            batchers: batchers.collect(),
            layout,
        })
    }

    async fn has_lost_reservations(&self, host_epoch: u64) -> Result<bool, Status> {
        let mut last_check = self.restore_check.lock().await;
        if let Some(check) = *last_check
            && check.host_epoch >= host_epoch
            && (!check.has_lost_reservations || check.time.elapsed() < RESTORE_CHECK_INTERVAL)
        {
            return Ok(check.has_lost_reservations);
        }
        let has_lost_reservations = self.database.has_lost_reservations().await?;
        *last_check = Some(RestoreCheck {
            host_epoch,
            time: Instant::now(),
            has_lost_reservations,
        });
        Ok(has_lost_reservations)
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

impl Cells {
    /// Returns the index of a value that is committed. Otherwise it selects the keys that `commit` may store.
    async fn take_over_values(&self, commit: &ValidCommit) -> Result<Option<usize>, Status> {
        // Concurrent takeovers can all fail, and must not stay in step.
        sleep(Duration::from_micros(100) * generate_random_bytes::<1>()[0].into()).await;
        let (values, own_cell) = (&commit.unique_values, self.layout.cell_index);
        let searches =
            iproduct!(0..values.len(), 0..self.layout.cell_count).map(|(index, cell)| async move {
                (
                    index,
                    cell,
                    self.find_free_key(cell, commit, &values[index]).await,
                )
            });
        let (mut searches, mut own_keys, mut result) =
            (FuturesUnordered::from_iter(searches), Vec::new(), Ok(()));
        // A repeat needs only the cell that has committed the value, and fences nothing.
        while let Some((index, cell, search)) = searches.next().await {
            match search {
                Ok(None) => return Ok(Some(index)),
                Ok(Some(key_index)) => {
                    own_keys.extend((cell == own_cell).then_some((index, key_index)))
                }
                Err(status) => result = Err(status),
            }
        }
        result?;
        if is_injected("skip_takeover_fences") {
            sleep(Duration::from_millis(300)).await;
        }
        // These searches must follow that of this cell, so the results above are too old.
        let others = iproduct!(0..values.len(), 0..self.layout.cell_count)
            .filter(|(_, cell)| *cell != own_cell && !is_injected("skip_takeover_fences"));
        let fences = others.map(|(index, cell)| async move {
            let Some(key_index) = self.find_free_key(cell, commit, &values[index]).await? else {
                return Ok::<_, Status>(Some(index));
            };
            let states =
                self.access_keys(cell, commit, &values[index], key_index..key_index + 1, true);
            Ok((states.await? == [KeyState::Committed]).then_some(index))
        });
        let committed_index = try_join_all(Vec::from_iter(fences))
            .await?
            .into_iter()
            .flatten()
            .next();
        if committed_index.is_none() {
            for (index, key_index) in own_keys {
                values[index].select_key(key_index);
            }
        }
        Ok(committed_index)
    }

    /// Returns the index of the first key of `value` in `cell` that is not fenced, or `None` if it is committed.
    async fn find_free_key(
        &self,
        cell: usize,
        commit: &ValidCommit,
        value: &UniqueValue,
    ) -> Result<Option<u32>, Status> {
        let mut indexes = 0..2;
        loop {
            let states = self
                .access_keys(cell, commit, value, indexes.clone(), false)
                .await?;
            if let Some((index, state)) =
                (indexes.clone().zip(states)).find(|(_, state)| *state != KeyState::Fenced)
            {
                return Ok((state == KeyState::Free).then_some(index));
            }
            indexes = indexes.end..indexes.end + MAX_READ_KEY_COUNT;
        }
    }

    async fn access_keys(
        &self,
        cell: usize,
        commit: &ValidCommit,
        value: &UniqueValue,
        key_indexes: Range<u32>,
        is_fence: bool,
    ) -> Result<Vec<KeyState>, Status> {
        let reservations = Vec::from_iter(key_indexes.map(|key_index| ValueReservation {
            function_name: commit.key.function_name.clone(),
            key_index,
            digest: value.digest.as_bytes().to_vec().into(),
            sdk_digits: value.get_sdk_digits().to_vec().into(),
            is_fence,
        }));
        self.batchers[cell]
            .submit_group(reservations, 0, CALL_TIMEOUT)
            .await
    }
}

async fn send_batch(
    gateways: ReplicaSet,
    request: ReserveValuesRequest,
) -> Result<Vec<KeyState>, Status> {
    let call = gateways.call_any_replica(CALL_TIMEOUT, |channel| {
        let request = request.clone();
        async move {
            let result = ReservationsClient::new(channel)
                .reserve_values(request)
                .await;
            // The gateway has not reached the cell, and the next one may. Each cell has its own replica set.
            result.map_err(|status| match status.code() {
                Code::Aborted => Status::unavailable(status.message()),
                _ => status,
            })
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
    Ok(response?.into_inner().states().collect())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering};

    use clonesafe_protocol::rpc::ReserveValuesResponse;
    use clonesafe_protocol::rpc::reservations_server::{Reservations, ReservationsServer};
    use clonesafe_transport::{CertificateAuthority, Role, accept_connections, build_server};
    use tokio::net::TcpListener;
    use tonic::{Request, Response};

    use super::*;

    /// Of the gateways that share it, the first to be called has no route to the cell.
    struct TestRelay(AtomicBool);

    #[tonic::async_trait]
    impl Reservations for TestRelay {
        async fn reserve_values(
            &self,
            _: Request<ReserveValuesRequest>,
        ) -> Result<Response<ReserveValuesResponse>, Status> {
            match self.0.swap(true, Ordering::Relaxed) {
                false => Err(Status::aborted("no route to host")),
                true => Ok(Response::new(ReserveValuesResponse::default())),
            }
        }
    }

    #[tokio::test]
    async fn reservation_passes_a_gateway_that_does_not_reach_the_cell() {
        let authority = CertificateAuthority::generate().unwrap();
        let (relay, mut addresses) = (Arc::new(TestRelay(false.into())), Vec::new());
        for name in ["first", "second"] {
            let identity = authority.issue_identity(Role::Gateway, name).unwrap();
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            addresses.push(listener.local_addr().unwrap().to_string());
            let router =
                build_server().add_service(ReservationsServer::from_arc(Arc::clone(&relay)));
            tokio::spawn(async move {
                router
                    .serve_with_incoming(accept_connections(&identity, listener))
                    .await
            });
        }
        let identity = authority.issue_identity(Role::Ledger, "ledger").unwrap();
        let gateways = ReplicaSet::new(&identity, Role::Gateway, addresses).unwrap();
        send_batch(gateways, ReserveValuesRequest::default())
            .await
            .unwrap();
    }
}
