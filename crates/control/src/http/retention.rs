//! Reading and setting the period for which request IDs are remembered.

use std::ops::RangeInclusive;

use axum::body::Body;
use axum::extract::State;
use axum::{Extension, Json};
use clonesafe_database::RetentionOutcome;
use clonesafe_invoke::ApiError;
use clonesafe_invoke::http::CommandStart;
use clonesafe_protocol::api::Retention;

use super::ControlState;
use super::database::get_database;
use super::document::read_document;
use super::tickets::create_superseded_error;

/// From a minute, which outlasts every copy of a commit, to ten years.
const PERIOD_RANGE_S: RangeInclusive<i32> = 60..=3653 * 24 * 3600;

pub(super) async fn get_retention(
    State(control): ControlState,
) -> Result<Json<Retention>, ApiError> {
    let period_s = get_database(&control)?.get_retention_period_s().await?;
    Ok(Json(Retention {
        period_s: period_s.cast_unsigned().into(),
        force: false,
    }))
}

pub(super) async fn set_retention(
    state: ControlState,
    Extension(CommandStart(start_time)): Extension<CommandStart>,
    body: Body,
) -> Result<Json<Retention>, ApiError> {
    let request: Retention = read_document(&state, body).await?;
    let period_s = i32::try_from(request.period_s).unwrap_or(i32::MAX);
    if !PERIOD_RANGE_S.contains(&period_s) {
        return Err(ApiError::InvalidRequest(format!(
            "the retention period must be from 1 minute to 10 years, not {} s",
            request.period_s
        )));
    }
    let database = get_database(&state)?;
    let change = database.set_retention_period_s(period_s, request.force, start_time.into_std());
    match change.await? {
        RetentionOutcome::Applied => get_retention(state).await,
        RetentionOutcome::Superseded => Err(create_superseded_error()),
        RetentionOutcome::Shorter { current_period_s } => Err(ApiError::InvalidRequest(format!(
            "shortening the retention period from {current_period_s} s to {period_s} s deletes \
             stored request IDs, whose retries then execute again; set `force` to confirm"
        ))),
    }
}
