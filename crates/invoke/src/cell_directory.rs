//! Finds the cell of a request in a cluster with several. Buckets and placements never change, so the
//! copy in any cell is valid, and routing needs no particular cell. Every cell lists the exceptions, which
//! release 0.3.0 has placed twice.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::time::Duration;

use clonesafe_database::{CellError, Database, check_layout};
use clonesafe_faults::is_injected;
use clonesafe_protocol::cells::{CellLayout, Placement};
use tokio::sync::{SetOnce, watch};
use tokio::time::{Instant, sleep, timeout};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the rate of the polls that requests for unknown functions force.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(25);

pub struct CellDirectory {
    cell_count: usize,
    /// That of the first cell that has answered.
    layout: SetOnce<CellLayout>,
    placements: watch::Sender<Placements>,
    poll_requests: watch::Sender<()>,
}

struct Placements {
    by_function: HashMap<String, Placement>,
    /// Each cell's functions with conflicting placements.
    conflicts: Vec<HashSet<String>>,
    /// When the last successful poll of each cell started.
    poll_times: Vec<Option<Instant>>,
}

impl CellDirectory {
    pub(crate) fn new(cell_count: usize) -> Self {
        Self {
            cell_count,
            layout: SetOnce::new(),
            placements: watch::Sender::new(Placements {
                by_function: HashMap::new(),
                conflicts: vec![HashSet::new(); cell_count],
                poll_times: vec![None; cell_count],
            }),
            poll_requests: watch::Sender::default(),
        }
    }

    /// Returns once `database` is known to be that of the cell. Nothing else may use it before.
    ///
    /// It waits for a database that is no cell, so that one cell's empty disk does not stop the gateway.
    pub async fn verify_database(
        &self,
        cell_index: usize,
        database: &Database,
    ) -> Result<(), CellError> {
        let mut has_warned = false;
        loop {
            match database.wait_for_layout().await? {
                Some(layout) => {
                    check_layout(&layout, &layout, cell_index, self.cell_count)?;
                    let _ = self.layout.set(layout.clone());
                    return check_layout(
                        &layout,
                        self.layout.wait().await,
                        cell_index,
                        self.cell_count,
                    );
                }
                None if self.cell_count == 1 => return Ok(()),
                None if std::mem::replace(&mut has_warned, true) => {}
                None => tracing::error!(
                    "the database for cell {cell_index} is no cell, so its requests fail; for a new \
                     cluster run `clonesafe init-cells`, and otherwise correct its URL or restore its backup"
                ),
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    pub(crate) async fn follow_database(
        &self,
        cell_index: usize,
        database: &Database,
    ) -> Infallible {
        let mut poll_requests = self.poll_requests.subscribe();
        // A placement is kept for good, so it must be one that no failover loses.
        let confirmed_database = database.with_barrier().without_marker_sync();
        loop {
            poll_requests.mark_unchanged();
            let start_time = Instant::now();
            // The routing table's poll reports an outage.
            if let Ok(loaded) = confirmed_database.load_placements().await
                && let Ok(conflicts) = database.load_placement_conflicts().await
            {
                self.placements.send_modify(|placements| {
                    placements.by_function.extend(loaded);
                    placements.conflicts[cell_index] = conflicts;
                    placements.poll_times[cell_index] = Some(start_time);
                });
            }
            sleep(MIN_POLL_INTERVAL).await;
            let _ = timeout(POLL_INTERVAL, poll_requests.changed()).await;
        }
    }

    /// Returns the names of the functions that live only in one cell, in order.
    pub fn list_own_functions(&self, cell_index: usize) -> Vec<String> {
        let placements = self.placements.borrow();
        let own = (placements.by_function.iter())
            .filter(|(_, item)| **item == Placement::OneCell(cell_index));
        let mut names = Vec::from_iter(own.map(|(name, _)| name.clone()));
        names.sort();
        names
    }

    pub fn list_conflicts(&self) -> HashSet<String> {
        self.placements
            .borrow()
            .conflicts
            .iter()
            .flatten()
            .cloned()
            .collect()
    }

    pub(crate) fn has_conflict(&self, function_name: &str) -> bool {
        (self.placements.borrow().conflicts.iter()).any(|names| names.contains(function_name))
    }

    pub(crate) fn get_placement(&self, function_name: &str) -> Option<Placement> {
        self.placements
            .borrow()
            .by_function
            .get(function_name)
            .copied()
    }

    /// Returns the owner of a bucket, whatever the function's placement.
    pub async fn find_bucket_cell(&self, function_name: &str, key: &str) -> usize {
        (self.layout.wait().await).get_bucket_cell(function_name, key.as_bytes())
    }

    /// For an unknown function, it waits until cell 0 and the cell of the request's bucket have been asked.
    /// Another cell can lack a placement after its outage, and before its first import.
    pub(crate) async fn find_cell_index(&self, function_name: &str, request_id: &str) -> usize {
        let bucket_cell = self.find_bucket_cell(function_name, request_id).await;
        let get_placement =
            |placements: &Placements| placements.by_function.get(function_name).copied();
        let mut placement = get_placement(&self.placements.borrow());
        if placement.is_none() {
            let arrival_time = Some(Instant::now());
            self.poll_requests.send_replace(());
            let is_decided = |placements: &Placements| {
                get_placement(placements).is_some()
                    || [0, bucket_cell]
                        .iter()
                        .all(|index| placements.poll_times[*index] >= arrival_time)
            };
            let _ = self.placements.subscribe().wait_for(is_decided).await;
            placement = get_placement(&self.placements.borrow());
        }
        match placement {
            Some(Placement::OneCell(cell_index)) => cell_index,
            _ if is_injected("use_stale_bucket_table") => fastrand::usize(..self.cell_count),
            _ => bucket_cell,
        }
    }
}
