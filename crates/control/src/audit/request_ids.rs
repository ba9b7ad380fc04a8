//! The check that no two cells have committed one request ID. Within a cell, a primary key ensures that.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::io;

use clonesafe_protocol::api::AuditReport;
use clonesafe_protocol::cells::split_generation;
use clonesafe_protocol::rpc::CommittedRequest;

use super::external_sort::ExternalSorter;
use super::scan::get_response;
use super::{MAX_EXAMINED_COUNT, SORT_MEMORY_BYTES};

/// The bits of a record's second word that hold the cell's index. The other bits are a hash of the ID.
const CELL_MASK: u64 = 0xff;

pub struct IdCollector {
    hasher: RandomState,
    /// `None` in a cluster with one cell.
    sorter: Option<ExternalSorter<2>>,
}

pub struct RepeatedIds {
    hasher: RandomState,
    /// The lowest index of a cell that has the ID, by its hash.
    first_cells: HashMap<[u64; 2], u64>,
}

impl IdCollector {
    pub fn new(cell_count: usize) -> Self {
        Self {
            hasher: RandomState::new(),
            sorter: (cell_count > 1).then(|| ExternalSorter::new(SORT_MEMORY_BYTES)),
        }
    }

    pub fn collect_id(&mut self, request: &CommittedRequest) -> io::Result<()> {
        let Some(sorter) = &mut self.sorter else {
            return Ok(());
        };
        let [high, low] = hash_id(&self.hasher, request);
        sorter.add_records(&[[high, low | get_cell_index(request)]])
    }

    /// Counts the repeats in `report`.
    pub fn find_repeated_ids(self, report: &mut AuditReport) -> io::Result<RepeatedIds> {
        let (mut first_cells, mut previous) = (HashMap::new(), None);
        if let Some(sorter) = self.sorter {
            sorter.visit_records(|[high, low]| {
                let (hash, cell_index) = ([high, low & !CELL_MASK], low & CELL_MASK);
                if let Some((previous_hash, previous_index)) = previous.replace((hash, cell_index))
                    && previous_hash == hash
                    && previous_index != cell_index
                {
                    report.violation_count += 1;
                    if first_cells.len() < MAX_EXAMINED_COUNT {
                        first_cells.entry(hash).or_insert(previous_index);
                    }
                }
            })?;
        }
        Ok(RepeatedIds {
            hasher: self.hasher,
            first_cells,
        })
    }
}

impl RepeatedIds {
    pub fn describe_repeat(&self, request: &CommittedRequest, descriptions: &mut Vec<String>) {
        let cell_index = get_cell_index(request);
        let first_index = self.first_cells.get(&hash_id(&self.hasher, request));
        if let Some(first_index) = first_index.filter(|index| **index != cell_index) {
            descriptions.push(format!(
                "request {:?} of function {} is committed in cells {first_index} and {cell_index}",
                request.request_id, request.function_name
            ));
        }
    }
}

fn hash_id(hasher: &RandomState, request: &CommittedRequest) -> [u64; 2] {
    let hash_word =
        |index: u8| hasher.hash_one((index, &request.function_name, &request.request_id));
    [hash_word(0), hash_word(1) & !CELL_MASK]
}

fn get_cell_index(request: &CommittedRequest) -> u64 {
    split_generation(get_response(request).generation).0 as u64
}
