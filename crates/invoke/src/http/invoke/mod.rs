//! The AWS Lambda Invoke API, and the HTTP routes that are built on it.

mod event;
mod execution;
mod json_payload;
mod options;
mod preparation;
mod request_key;
mod response;
mod route;
mod route_request;
mod route_response;

use std::sync::Arc;

use axum::Extension;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, Request};
use axum::response::Response;

use self::event::enqueue_event;
use self::execution::run_invocation;
use self::options::parse_options;
pub use self::options::{InvokeQuery, OPTION_HEADERS};
pub(crate) use self::request_key::{complete_request_key, create_request_key};
use self::response::{classify_response, describe_unusual_response};
pub use self::route::invoke_route;
use super::authorization::Caller;
use super::extensions::ReceiptTime;
use super::qualifier::{parse_qualifier, split_function_reference};
use super::request_id::ParsedRequestId;
use crate::error::{ApiError, create_function_name_error};
use crate::routing::Target;
use crate::state::InvokePath;

pub async fn invoke_function(
    Extension(invoke_path): Extension<Arc<InvokePath>>,
    Extension(caller): Extension<Caller>,
    Extension(ReceiptTime(receipt_time)): Extension<ReceiptTime>,
    Extension(request_id): Extension<ParsedRequestId>,
    path: Result<Path<String>, PathRejection>,
    query: Result<Query<InvokeQuery>, QueryRejection>,
    request: Request,
) -> Result<Response, ApiError> {
    let reference = path
        .as_ref()
        .ok()
        .and_then(|path| split_function_reference(path));
    let (function_name, qualifier) = reference.ok_or_else(create_function_name_error)?;
    let query = query.map_err(|_| {
        ApiError::InvalidRequest("the only supported query parameter is Qualifier".to_owned())
    })?;
    let qualifier = parse_qualifier(qualifier, query.qualifier.as_deref())?;
    let mut options = parse_options(request.headers(), request_id)?;
    let mut observation =
        (invoke_path.metrics).observe_request(request.headers(), caller.arrival_time);
    options.traceparent = observation.format_traceparent(request.headers());
    let request_id = &options.request_id.text;
    let target = Target {
        function_name,
        request_id,
        qualifier,
    };
    let body = request.into_body();
    let response = match options.event_delay_s {
        // Boxed, so that its state does not enlarge every invocation.
        Some(delay_s) => {
            Box::pin(enqueue_event(
                &invoke_path,
                &caller,
                target,
                &options,
                delay_s,
                receipt_time,
                body,
            ))
            .await
        }
        None => {
            run_invocation(
                &invoke_path,
                &caller,
                target,
                &options,
                receipt_time,
                &mut observation,
                body,
            )
            .await
        }
    };
    let response = response.map_err(|error| options.request_id.convert_refusal(error));
    observation.outcome = classify_response(&response);
    if let Some(description) = describe_unusual_response(&response, observation.outcome) {
        (invoke_path.request_events).record_event(function_name, request_id, description);
    }
    response
}
