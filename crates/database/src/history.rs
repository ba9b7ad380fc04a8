//! Remembers this process's acknowledged commits, and detects a primary that lacks one.
//!
//! The position of a commit is a marker row that the commit itself writes. A WAL position would be
//! inexact: a transaction cannot know that of its own commit record, and a server that returns
//! with an old disk reuses positions on the same timeline.

use parking_lot::Mutex;

use crate::DatabaseError;
use crate::connection::Connection;

pub(crate) struct History {
    /// One for each pooled connection.
    writer_ids: Vec<i64>,
    state: Mutex<HistoryState>,
}

#[derive(Clone)]
struct HistoryState {
    /// The last restore from backup that this process has seen. A later one resets `sequences`.
    restored_at_us: i64,
    /// Each writer's last acknowledged sequence, or 0.
    sequences: Vec<i64>,
}

impl History {
    pub(crate) fn new(writer_count: usize) -> Self {
        Self {
            writer_ids: (0..writer_count).map(|_| fastrand::i64(..)).collect(),
            state: Mutex::new(HistoryState {
                restored_at_us: 0,
                sequences: vec![0; writer_count],
            }),
        }
    }

    pub(crate) fn build_marker(&self, writer_index: usize, sequence: i64) -> [i64; 2] {
        [self.writer_ids[writer_index], sequence]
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
                &[&self.writer_ids, &known.sequences, &known.restored_at_us],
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
