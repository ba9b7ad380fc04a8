//! Remembers this process's acknowledged commits, and detects a primary that lacks one.
//!
//! The position of a commit is a marker row that the commit itself writes. A WAL position would be
//! inexact: a transaction cannot know that of its own commit record, and a server that returns
//! with an old disk reuses positions on the same timeline.

use std::time::Duration;

use clonesafe_transport::RepeatFilter;
use parking_lot::Mutex;

use crate::connection::Connection;
use crate::marker_file::{MarkerFile, SavedMarker};
use crate::{Database, DatabaseError, parameters};

const SAVE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct History {
    /// One for each pooled connection.
    writer_ids: Vec<i64>,
    state: Mutex<HistoryState>,
    file: Option<MarkerFile>,
}

#[derive(Clone)]
struct HistoryState {
    /// The last restore from backup that this process has seen. A later one resets `sequences`.
    restored_at_us: i64,
    /// Each writer's last acknowledged sequence, or 0.
    sequences: Vec<i64>,
    /// The marker of an earlier process, until this one has a later one.
    inherited_marker: Option<SavedMarker>,
    latest_marker: Option<SavedMarker>,
}

impl History {
    pub(crate) fn load(writer_count: usize) -> Result<Self, DatabaseError> {
        let file = MarkerFile::find_file();
        Ok(Self {
            writer_ids: (0..writer_count).map(|_| fastrand::i64(..)).collect(),
            state: Mutex::new(HistoryState {
                restored_at_us: 0,
                sequences: vec![0; writer_count],
                inherited_marker: file.as_ref().map_or(Ok(None), MarkerFile::read_marker)?,
                latest_marker: None,
            }),
            file,
        })
    }

    /// Keeps the marker file current, if there is one. A commit does not wait for it.
    pub(crate) async fn save_markers(&self) {
        let Some(file) = &self.file else { return };
        let (mut saved_marker, mut errors) = (None, RepeatFilter::default());
        loop {
            let latest_marker = self.state.lock().latest_marker;
            if let Some(marker) = latest_marker.filter(|_| latest_marker != saved_marker) {
                let result = file.write_marker(marker).await;
                saved_marker = latest_marker.filter(|_| result.is_ok());
                if let Some(error) =
                    errors.filter_error(result.err().map(|error| error.to_string()))
                {
                    tracing::warn!(error, "cannot save the last commit marker");
                }
            }
            tokio::time::sleep(SAVE_INTERVAL).await;
        }
    }

    pub(crate) fn build_marker(&self, writer_index: usize, sequence: i64) -> [i64; 2] {
        [self.writer_ids[writer_index], sequence]
    }

    pub(crate) fn record_commit(&self, writer_index: usize, sequence: i64) {
        if !clonesafe_faults::is_injected("skip_history_check") {
            let mut state = self.state.lock();
            state.sequences[writer_index] = sequence;
            state.inherited_marker = None;
            state.latest_marker = Some(SavedMarker {
                writer_id: self.writer_ids[writer_index],
                sequence,
                restored_at_us: state.restored_at_us,
            });
        }
    }

    pub(crate) async fn check_primary(
        &self,
        connection: &mut Connection,
    ) -> Result<(), DatabaseError> {
        let known = self.state.lock().clone();
        if let Some(marker) = known.inherited_marker {
            check_markers(
                connection,
                &[marker.writer_id],
                &[marker.sequence],
                marker.restored_at_us,
            )
            .await?;
        }
        let restored_at_us = check_markers(
            connection,
            &self.writer_ids,
            &known.sequences,
            known.restored_at_us,
        )
        .await?;
        let mut state = self.state.lock();
        if restored_at_us > state.restored_at_us {
            state.restored_at_us = restored_at_us;
            state.sequences.fill(0);
        }
        Ok(())
    }
}

/// Returns the time of the database's last restore, if it has the markers or was restored since.
async fn check_markers(
    connection: &mut Connection,
    writer_ids: &[i64],
    sequences: &[i64],
    restored_at_us: i64,
) -> Result<i64, DatabaseError> {
    let sql = "CALL clonesafe.check_history($1, $2, $3)";
    let rows = connection
        .query_rows(sql, &[&writer_ids, &sequences, &restored_at_us])
        .await?;
    if rows[0].get("is_lost") {
        return Err(DatabaseError::LostHistory);
    }
    Ok(rows[0].get("restored_at_us"))
}

impl Database {
    /// Declares that the database was restored from a backup, and that later commits are lost.
    pub async fn accept_restore(&self) -> Result<(), DatabaseError> {
        let call = self.query_rows(
            "CALL clonesafe.accept_restore()",
            parameters![],
            Duration::MAX,
        );
        call.await.map(drop)
    }
}
