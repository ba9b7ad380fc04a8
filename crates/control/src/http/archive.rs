//! Writing and reading the ledger's archive.

use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use clonesafe_invoke::ApiError;
use clonesafe_protocol::archive::{ArchivePage, ArchiveProgress, ArchiveQuery, ArchiveRequest};
use clonesafe_protocol::time::build_time_range;
use tokio::time::Instant;

use super::document::read_document;
use super::{ControlState, FunctionName};
use crate::archive::Archive;

/// Below the idle timeout of common proxies.
const CALL_DURATION: Duration = Duration::from_secs(20);

pub(super) async fn archive_entries(
    state: ControlState,
    body: Body,
) -> Result<Json<ArchiveProgress>, ApiError> {
    let request: ArchiveRequest = read_document(&state, body).await?;
    let [_, end_time] = build_time_range(None, Some(request.until_unix_ms));
    let deadline = Instant::now() + CALL_DURATION;
    let _permit = state.archive_permits.acquire().await;
    let mut total = ArchiveProgress {
        is_complete: true,
        ..ArchiveProgress::default()
    };
    for archive in Archive::open_cells(&state.store, &state.cells).await? {
        let progress = archive.archive_entries(end_time, deadline).await?;
        total.entry_count += progress.entry_count;
        total.file_count += progress.file_count;
        total.is_complete &= progress.is_complete;
    }
    Ok(Json(total))
}

/// A page is the function's part of one file. Its cursor has the cell's index and the file's name.
pub(super) async fn read_archive(
    State(control): ControlState,
    FunctionName(function_name): FunctionName,
    query: Result<Query<ArchiveQuery>, QueryRejection>,
) -> Result<Json<ArchivePage>, ApiError> {
    let create_error = || {
        let message = "`since_unix_ms` and `until_unix_ms` must be times in milliseconds, in that order, and `after` a cursor";
        ApiError::InvalidRequest(message.to_owned())
    };
    let Query(query) = query.map_err(|_| create_error())?;
    let time_range = build_time_range(query.since_unix_ms, query.until_unix_ms);
    let cursor = query.after.as_deref().unwrap_or("0-").split_once('-');
    let (first_cell_index, mut position) = cursor
        .filter(|(_, name)| time_range[0] < time_range[1] && hex::decode(name).is_ok())
        .and_then(|(index, name)| Some((index.parse().ok()?, name.to_owned())))
        .ok_or_else(create_error)?;
    let _permit = control.archive_permits.acquire().await;
    let mut archives = Archive::open_cells(&control.store, &control.cells).await?;
    archives.retain(|archive| archive.cell_index >= first_cell_index);
    if archives.is_empty() {
        return Err(create_error());
    }
    for archive in archives {
        if let Some(content) = archive.read_next_file(&mut position, time_range).await? {
            let entries = content.entries.into_iter().map(|(_, entry)| entry);
            return Ok(Json(ArchivePage {
                entries: entries
                    .filter(|entry| entry.function_name == function_name)
                    .collect(),
                cursor: Some(format!("{}-{position}", archive.cell_index)),
            }));
        }
        position.clear();
    }
    Ok(Json(ArchivePage::default()))
}
