//! The erasure of one stored response.

use std::time::Duration;

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use clonesafe_database::parameters;
use clonesafe_invoke::ApiError;

use super::diagnostics::{RequestQuery, parse_request_id};
use super::{ControlState, FunctionName};
use crate::cells::call_cells;

/// Outlasts a failover.
const ERASURE_TIMEOUT: Duration = Duration::from_secs(15);

pub(super) async fn erase_response(
    State(control): ControlState,
    FunctionName(function_name): FunctionName,
    query: Result<Query<RequestQuery>, QueryRejection>,
) -> Result<(), ApiError> {
    let (function_name, request_id) = (&function_name, &parse_request_id(query)?);
    // A commit stays in its cell when its bucket moves.
    let outcomes = call_cells(&control.cells, |cell| async move {
        let parameters = parameters![function_name.clone(), request_id.clone()];
        let database = cell.get_database()?;
        let call = database.call_procedure("clonesafe.erase_response", parameters, ERASURE_TIMEOUT);
        Ok(call.await?.get::<_, String>("outcome"))
    });
    let outcomes = outcomes.await?;
    let has_outcome = |expected: &str| outcomes.iter().any(|outcome| outcome == expected);
    if has_outcome("incomplete_index") {
        let message = "the unique values of this response are not indexed yet; retry later";
        return Err(ApiError::Unavailable(message.to_owned()));
    }
    if !has_outcome("erased") {
        return Err(ApiError::NotFound(format!(
            "function {function_name} has no stored commit of this request ID, so nothing was erased"
        )));
    }
    Ok(())
}
