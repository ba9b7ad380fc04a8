//! Remembers this process's acknowledged commits, and detects a primary that lacks one.
//!
//! The position of a commit is a marker row that the commit itself writes. A WAL position would be
//! inexact: a transaction cannot know that of its own commit record, and a server that returns
//! with an old disk reuses positions on the same timeline.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::connection::Connection;
use crate::primary::PrimaryTracker;
use crate::{Database, DatabaseError};

pub(crate) struct History {
    state: Mutex<HistoryState>,
    /// The index and the last used sequence of each dropped `MarkerWriter`.
    free_writers: Mutex<Vec<(usize, i64)>>,
}

#[derive(Clone)]
struct HistoryState {
    /// One for each pooled connection, and then one for each `MarkerWriter`.
    writer_ids: Vec<i64>,
    /// The last restore from backup that this process has seen. A later one resets `sequences`.
    restored_at_us: i64,
    /// Each writer's last acknowledged sequence, or 0.
    sequences: Vec<i64>,
}

impl History {
    pub(crate) fn new(writer_count: usize) -> Self {
        Self {
            free_writers: Mutex::default(),
            state: Mutex::new(HistoryState {
                writer_ids: (0..writer_count).map(|_| fastrand::i64(..)).collect(),
                restored_at_us: 0,
                sequences: vec![0; writer_count],
            }),
        }
    }

    pub(crate) fn build_marker(&self, writer_index: usize, sequence: i64) -> [i64; 2] {
        [self.state.lock().writer_ids[writer_index], sequence]
    }

    pub(crate) fn record_commit(&self, writer_index: usize, sequence: i64) {
        if !clonesafe_faults::is_injected("skip_history_check") {
            self.state.lock().sequences[writer_index] = sequence;
        }
    }

    pub(crate) async fn check_primary(
        &self,
        connection: &mut Connection,
    ) -> Result<(), DatabaseError> {
        let known = self.state.lock().clone();
        let rows = connection
            .query_rows(
                "CALL clonesafe.check_history($1, $2, $3)",
                &[&known.writer_ids, &known.sequences, &known.restored_at_us],
            )
            .await?;
        if rows[0].get("is_lost") {
            return Err(DatabaseError::LostHistory);
        }
        let restored_at_us = rows[0].get("restored_at_us");
        let mut state = self.state.lock();
        if restored_at_us > state.restored_at_us {
            state.restored_at_us = restored_at_us;
            state.sequences.fill(0);
        }
        Ok(())
    }
}

/// The markers of a connection outside the pool, whose commits this process acknowledges.
pub struct MarkerWriter {
    tracker: Arc<PrimaryTracker>,
    writer_index: usize,
    sequence: i64,
}

impl Database {
    /// Continues the sequence of a dropped writer if there is one, which bounds their number.
    pub fn acquire_marker_writer(&self) -> MarkerWriter {
        let history = &self.tracker.history;
        let free_writer = history.free_writers.lock().pop();
        let (writer_index, sequence) = free_writer.unwrap_or_else(|| {
            let mut state = history.state.lock();
            state.writer_ids.push(fastrand::i64(..));
            state.sequences.push(0);
            (state.sequences.len() - 1, 0)
        });
        MarkerWriter {
            tracker: Arc::clone(&self.tracker),
            writer_index,
            sequence,
        }
    }
}

impl MarkerWriter {
    pub fn build_next_marker(&mut self) -> [i64; 2] {
        self.sequence += 1;
        (self.tracker.history).build_marker(self.writer_index, self.sequence)
    }

    /// Call this before the commit with the last marker is acknowledged.
    pub fn record_commit(&self) {
        (self.tracker.history).record_commit(self.writer_index, self.sequence);
    }
}

impl Drop for MarkerWriter {
    fn drop(&mut self) {
        let mut free_writers = self.tracker.history.free_writers.lock();
        free_writers.push((self.writer_index, self.sequence));
    }
}
