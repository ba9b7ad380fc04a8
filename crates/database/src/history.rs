//! Remembers this process's acknowledged commits, and detects a primary that lacks one.
//!
//! The position of a commit is a marker row that the commit itself writes. A WAL position would be
//! inexact: a transaction cannot know that of its own commit record, and a server that returns
//! with an old disk reuses positions on the same timeline.

use std::time::{Duration, SystemTime};

use parking_lot::Mutex;

use crate::connection::Connection;
use crate::marker_log::{MarkerLog, SavedMarker};
use crate::state_directory::{StateDirectory, TrialPolicy};
use crate::timeouts::READ_TIMEOUT;
use crate::{Database, DatabaseError, parameters};

/// Has a row in a database that another cluster or cell uses, which has lost nothing. An unused one has
/// replaced this node's own, and is marked as lost, so that no new node starts on it.
const FOREIGN_DATABASE_SQL: &str = "
    SELECT FROM clonesafe.cluster_identity
    WHERE cluster_id <> $1 AND EXISTS (SELECT FROM clonesafe.key_ring)";

/// Has a row if the last restore was a trial of the database whose last restore was at `$1`, or with `$2`
/// any trial. Only a live restore claims the image store, but before migration 26 that claim was optional.
const TRIAL_SQL: &str = "
    SELECT FROM clonesafe.history, clonesafe.image_store
    WHERE claimed_restore_us < restored_at_us AND ($1 <= claimed_restore_us OR $2 AND restored_at_us > (
        SELECT extract(epoch FROM applied_at) * 1e6 FROM clonesafe.migrations WHERE version = 26))";

pub(crate) struct History {
    trial_policy: TrialPolicy,
    /// `None` in a process that is no node.
    log: Option<&'static MarkerLog>,
    state: Mutex<HistoryState>,
}

#[derive(Clone)]
struct HistoryState {
    /// The last restore from backup that this process has seen. A later one resets `sequences`.
    restored_at_us: i64,
    /// The ID of the database that the last check has reached.
    cluster_id: i64,
    /// The start time of the server that has passed the last check.
    server_started_at: Option<SystemTime>,
    /// One for each pooled connection.
    writer_ids: Vec<i64>,
    /// Each writer's record in the marker log.
    record_indexes: Vec<usize>,
    /// Each writer's last acknowledged sequence, or 0.
    sequences: Vec<i64>,
    /// The markers of an earlier process, until this one has a later one. They share one restore.
    inherited_markers: Vec<SavedMarker>,
}

impl History {
    pub(crate) fn new(state_directory: Option<&'static StateDirectory>) -> Self {
        let log = state_directory.map(|directory| directory.marker_log);
        let mut inherited_markers = log.map_or_else(Vec::new, |log| log.inherited_markers.clone());
        // A restore has accepted the loss of the earlier ones.
        let get_origin = |marker: &SavedMarker| (marker.restored_at_us, marker.cluster_id);
        let last_origin = inherited_markers.iter().map(get_origin).max();
        inherited_markers.retain(|marker| Some(get_origin(marker)) == last_origin);
        Self {
            trial_policy: state_directory
                .map_or(TrialPolicy::Allow, |directory| directory.trial_policy),
            log,
            state: Mutex::new(HistoryState {
                restored_at_us: 0,
                cluster_id: 0,
                server_started_at: None,
                writer_ids: Vec::new(),
                record_indexes: Vec::new(),
                sequences: Vec::new(),
                inherited_markers,
            }),
        }
    }

    /// Returns the new writer's index.
    pub(crate) fn add_writer(&self) -> usize {
        let mut state = self.state.lock();
        state.writer_ids.push(fastrand::i64(..));
        state
            .record_indexes
            .push(self.log.map_or(0, MarkerLog::allocate_record));
        state.sequences.push(0);
        state.sequences.len() - 1
    }

    pub(crate) fn build_marker(&self, writer_index: usize, sequence: i64) -> [i64; 2] {
        [self.state.lock().writer_ids[writer_index], sequence]
    }

    /// This and [`Self::sync_markers`] must precede the commit's acknowledgement.
    pub(crate) fn record_commit(&self, writer_index: usize, sequence: i64) {
        if clonesafe_faults::is_injected("skip_history_check") {
            return;
        }
        let mut state = self.state.lock();
        state.sequences[writer_index] = sequence;
        state.inherited_markers.clear();
        let marker = SavedMarker {
            writer_id: state.writer_ids[writer_index],
            sequence,
            restored_at_us: state.restored_at_us,
            cluster_id: state.cluster_id,
        };
        if let Some(log) = self.log {
            log.store_marker(state.record_indexes[writer_index], marker);
        }
    }

    pub(crate) async fn sync_markers(&self) {
        if let Some(log) = self.log {
            log.sync_markers().await;
        }
    }

    /// Must precede a connection's first [`Self::check_primary`], which would mark another database.
    pub(crate) async fn check_identity(
        &self,
        connection: &mut Connection,
    ) -> Result<(), DatabaseError> {
        let cluster_id = self.state.lock().cluster_id;
        let rows = (connection.query_rows(FOREIGN_DATABASE_SQL, &[&cluster_id])).await?;
        match cluster_id == 0 || rows.is_empty() {
            true => Ok(()),
            false => Err(DatabaseError::ForeignMarkers),
        }
    }

    pub(crate) async fn check_primary(
        &self,
        connection: &mut Connection,
        server_started_at: SystemTime,
    ) -> Result<(), DatabaseError> {
        let known = self.state.lock().clone();
        if let Some(first) = known.inherited_markers.first() {
            let markers = known.inherited_markers.iter();
            let (writer_ids, sequences): (Vec<_>, Vec<_>) =
                (markers.map(|marker| (marker.writer_id, marker.sequence))).unzip();
            let origin = (first.restored_at_us, first.cluster_id);
            let (restored_at_us, cluster_id) =
                check_markers(connection, &writer_ids, &sequences, origin).await?;
            // Only this node refuses. A restore of a backup that had no ID gives the database another.
            let is_own = (restored_at_us, cluster_id) == origin || first.cluster_id == 0;
            if !is_own && restored_at_us <= first.restored_at_us {
                return Err(DatabaseError::ForeignMarkers);
            }
        }
        let origin = (known.restored_at_us, 0);
        let (restored_at_us, cluster_id) =
            check_markers(connection, &known.writer_ids, &known.sequences, origin).await?;
        let is_known_server = match known.server_started_at {
            // `restore --online` on the server that this process is using has made it a trial's node.
            Some(time) => time == server_started_at,
            None => self.trial_policy == TrialPolicy::AllowVerifiedUrl,
        };
        let used_restore_us = match known.server_started_at {
            Some(_) => Some(known.restored_at_us),
            None => (known.inherited_markers.first()).map(|marker| marker.restored_at_us),
        };
        if !is_known_server && used_restore_us.unwrap_or(0) < restored_at_us {
            let refuses_any_trial = self.trial_policy == TrialPolicy::Refuse;
            let rows =
                (connection.query_rows(TRIAL_SQL, &[&used_restore_us, &refuses_any_trial])).await?;
            if !rows.is_empty() {
                return Err(DatabaseError::TrialRestore);
            }
        }
        let mut state = self.state.lock();
        state.server_started_at = Some(server_started_at);
        state.cluster_id = cluster_id;
        if restored_at_us > state.restored_at_us {
            state.restored_at_us = restored_at_us;
            state.sequences.fill(0);
        }
        Ok(())
    }
}

/// Returns the time of the database's last restore and its ID, if it has the markers or was restored since.
async fn check_markers(
    connection: &mut Connection,
    writer_ids: &[i64],
    sequences: &[i64],
    (restored_at_us, cluster_id): (i64, i64),
) -> Result<(i64, i64), DatabaseError> {
    let sql = "CALL clonesafe.check_history_v2($1, $2, $3, $4)";
    let rows = connection
        .query_rows(
            sql,
            &[&writer_ids, &sequences, &restored_at_us, &cluster_id],
        )
        .await?;
    if rows[0].get("is_lost") {
        return Err(DatabaseError::LostHistory);
    }
    Ok((rows[0].get("restored_at_us"), rows[0].get("cluster_id")))
}

impl Database {
    /// Returns whether this node could acknowledge no commit now, because its primary has not answered
    /// or its marker log has not synced for `timeout`.
    pub fn is_commit_path_stalled(&self, timeout: Duration) -> bool {
        let sync_duration = (self.tracker.history.log).and_then(MarkerLog::get_sync_duration);
        sync_duration.is_some_and(|duration| duration > timeout)
            || !self.tracker.has_primary_answered(timeout)
    }

    /// Makes up for [`Self::without_marker_sync`], for a result that acknowledges a write after all.
    pub async fn sync_markers(&self, timeout: Duration) -> Result<(), DatabaseError> {
        let result = tokio::time::timeout(timeout, self.tracker.history.sync_markers()).await;
        result.map_err(|_| DatabaseError::Timeout)
    }

    /// Returns the index of a new writer of markers, for commits outside this pool. It must number
    /// them from 1, and run them one at a time on a server that this pool has reached.
    pub fn add_marker_writer(&self) -> usize {
        self.tracker.history.add_writer()
    }

    pub fn build_marker(&self, writer_index: usize, sequence: i64) -> [i64; 2] {
        self.tracker.history.build_marker(writer_index, sequence)
    }

    /// Records a replicated commit. This and [`Self::sync_markers`] must precede its acknowledgement.
    pub fn record_commit(&self, writer_index: usize, sequence: i64) {
        self.tracker.history.record_commit(writer_index, sequence);
    }

    /// Returns whether a commit counts only while the primary has `synchronous_standby_names`.
    pub fn requires_standbys(&self) -> bool {
        self.tracker.members.count_members() > 1
    }

    /// Commits a marker, which no earlier copy of the database has.
    pub async fn write_marker(&self) -> Result<Vec<i64>, DatabaseError> {
        let call = self.call_procedure("clonesafe.write_marker", parameters![], READ_TIMEOUT);
        Ok(call.await?.get("marker"))
    }

    /// Returns whether the database has a result of [`Self::write_marker`].
    pub async fn has_marker(&self, marker: Vec<i64>) -> Result<bool, DatabaseError> {
        let sql = "SELECT FROM clonesafe.commit_markers
            WHERE writer_id = ($1::bigint[])[1] AND sequence >= $1[2] LIMIT 1";
        let rows = self.query_rows(sql, parameters![marker], READ_TIMEOUT);
        Ok(!rows.await?.is_empty())
    }
}
