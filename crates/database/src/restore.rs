//! Accepts a restored database, once its data is known to end where the operator expects.
//!
//! To PostgreSQL, a missing or damaged part of a backup's WAL is its end, and no error. So the end is
//! compared with a source outside the backup: the nodes' commit markers, or the operator's statement.

use std::path::PathBuf;

use clonesafe_protocol::cells::format_cell_directory;

use crate::DatabaseError;
use crate::connection::Connection;
use crate::marker_log::{SavedMarker, read_stored_markers};
use crate::members::parse_members;
use crate::migrations::apply_migrations;

/// These queries precede the migrations, so they must work on the schema of every release.
const END_SQL: &str = r#"SELECT restored_at_us, to_char(greatest(
        (SELECT committed_at FROM clonesafe.requests ORDER BY retention_tick DESC, committed_at DESC LIMIT 1),
        (SELECT recorded_at FROM clonesafe.events WHERE event->>'action' <> 'restore'
            ORDER BY event_id DESC LIMIT 1),
        (SELECT min(applied_at) FROM clonesafe.migrations)
    ) AT TIME ZONE 'UTC', 'YYYY-MM-DD"T"HH24:MI:SS.US"Z"') AS end_time FROM clonesafe.history"#;
const CELL_TABLE_SQL: &str = "SELECT WHERE to_regclass('clonesafe.cell') IS NOT NULL";
const CELL_SQL: &str = "SELECT cluster_id FROM clonesafe.cluster_identity, clonesafe.cell";
const MISSING_MARKERS_SQL: &str =
    "SELECT FROM unnest($1::bigint[], $2::bigint[]) AS known (id, last_sequence)
    WHERE NOT EXISTS (
        SELECT FROM clonesafe.commit_markers WHERE writer_id = id AND sequence >= last_sequence)";

/// Where the operator expects the restored data to end.
pub enum ExpectedEnd {
    /// The restore is refused, and the error has the data's end.
    Unknown,
    /// The data has every commit that the nodes with these state directories have acknowledged.
    Markers(ExpectedMarkers),
    /// The `end_time` of an earlier refusal, among those of other cells.
    Times(Vec<String>),
}

/// The commit markers of one or more nodes.
pub struct ExpectedMarkers(Vec<SavedMarker>);

pub struct RestoreOptions {
    pub expected_end: ExpectedEnd,
    /// A trial erases nothing in the image store, which its original may still use.
    pub is_trial: bool,
    pub highest_generation: i64,
}

#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    #[error(
        "the last request or command in the restored data is from {end_time}, and {cause}. To accept the \
         loss of all later commits, pass --accept-end {end_time}"
    )]
    UnexpectedEnd {
        end_time: String,
        cause: &'static str,
    },
    #[error(
        "{0} has no commit markers; --expect-markers needs the state directory of each gateway, lease \
         and ledger node"
    )]
    NoMarkers(PathBuf),
    #[error("cannot read the commit markers in {0}: {1}")]
    UnreadableMarkers(PathBuf, std::io::Error),
    #[error("the database URL leads to no primary; promote the restored server first")]
    NoPrimary,
    #[error(transparent)]
    Database(#[from] DatabaseError),
}

impl ExpectedMarkers {
    pub fn read_directories(state_directories: &[PathBuf]) -> Result<Self, RestoreError> {
        let mut markers = Vec::new();
        for directory in state_directories {
            // A gateway has a subdirectory for each further cell.
            let paths = (0..).map(|index| directory.join(format_cell_directory(index)));
            let lists = paths
                .take_while(|path| path.exists())
                .map(|path| read_stored_markers(&path));
            match lists
                .collect::<Result<Vec<_>, _>>()
                .map(|lists| lists.concat())
            {
                Err(cause) => {
                    return Err(RestoreError::UnreadableMarkers(directory.clone(), cause));
                }
                Ok(stored) if stored.is_empty() => {
                    return Err(RestoreError::NoMarkers(directory.clone()));
                }
                Ok(stored) => markers.extend(stored),
            }
        }
        Ok(Self(markers))
    }

    async fn describe_mismatch(
        &self,
        connection: &mut Connection,
        restored_at_us: i64,
    ) -> Result<Option<&'static str>, DatabaseError> {
        let mut markers = self.0.clone();
        if !connection.query_rows(CELL_TABLE_SQL, &[]).await?.is_empty()
            && let [cell] = &connection.query_rows(CELL_SQL, &[]).await?[..]
        {
            markers.retain(|marker| marker.cluster_id == cell.get::<_, i64>(0));
        }
        let Some(last_restore_us) = markers.iter().map(|marker| marker.restored_at_us).max() else {
            return Ok(Some("no node in --expect-markers belongs to its cell"));
        };
        // That restore has accepted the loss of earlier markers.
        let markers = (markers.iter()).filter(|marker| marker.restored_at_us == last_restore_us);
        if last_restore_us < restored_at_us {
            return Ok(Some(
                "the markers in --expect-markers precede its last restore, so they prove nothing about its end",
            ));
        }
        let (writer_ids, sequences): (Vec<_>, Vec<_>) =
            (markers.map(|marker| (marker.writer_id, marker.sequence))).unzip();
        let missing_rows = connection
            .query_rows(MISSING_MARKERS_SQL, &[&writer_ids, &sequences])
            .await?;
        Ok((!missing_rows.is_empty()).then_some(
            "it lacks commits that a node in --expect-markers has acknowledged. If later WAL exists, \
             start again from the backup, with a restore_command that finds all of it",
        ))
    }
}

/// Checks the end of the database at `url`, migrates it and calls `accept_restore`. Returns that end. A
/// refusal changes nothing.
pub async fn accept_restore(url: &str, options: &RestoreOptions) -> Result<String, RestoreError> {
    let mut connection = connect_primary(url).await?;
    let row = connection.query_rows(END_SQL, &[]).await?.remove(0);
    let end_time: String = row.get("end_time");
    let mismatch = match &options.expected_end {
        _ if clonesafe_faults::is_injected("skip_restore_end_check") => None,
        ExpectedEnd::Unknown => Some(
            "nothing shows whether later ones were acknowledged. To check that, pass the nodes' state \
             directories in --expect-markers",
        ),
        ExpectedEnd::Markers(markers) => {
            let check = markers.describe_mismatch(&mut connection, row.get("restored_at_us"));
            check.await?
        }
        ExpectedEnd::Times(times) => {
            (!times.contains(&end_time)).then_some("--accept-end has another value")
        }
    };
    if let Some(cause) = mismatch {
        return Err(RestoreError::UnexpectedEnd { end_time, cause });
    }
    apply_migrations(&mut connection).await?;
    let sql = "CALL clonesafe.accept_restore($1, $2)";
    connection
        .query_rows(sql, &[&options.is_trial, &options.highest_generation])
        .await?;
    Ok(end_time)
}

/// A pool would refuse a database whose loss a node has recorded.
async fn connect_primary(url: &str) -> Result<Connection, RestoreError> {
    let mut last_error = RestoreError::NoPrimary;
    for member in parse_members(url)? {
        match Connection::open(&member).await {
            Ok(mut connection) => {
                let rows = connection.query_rows("SELECT NOT pg_is_in_recovery()", &[]);
                if rows.await?[0].get(0) {
                    return Ok(connection);
                }
            }
            Err(error) => last_error = error.into(),
        }
    }
    Err(last_error)
}
