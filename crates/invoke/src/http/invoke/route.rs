//! `/http/{name}/{path}`: an invocation whose payload and response describe an HTTP exchange.

use std::sync::Arc;

use axum::Extension;
use axum::extract::rejection::RawPathParamsRejection;
use axum::extract::{RawPathParams, Request};
use axum::http::HeaderMap;
use axum::response::Response;

use super::execution::run_invocation;
use super::options::{get_aws_trace_header, parse_options};
use super::response::{classify_response, describe_unusual_response};
use super::route_request::RouteRequest;
use super::route_response::convert_response;
use crate::error::{ApiError, create_function_name_error};
use crate::http::qualifier::{parse_qualifier, split_function_reference};
use crate::http::request_id::ParsedRequestId;
use crate::http::{Caller, ReceiptTime};
use crate::metrics::RequestOutcome;
use crate::routing::Target;
use crate::state::InvokePath;

pub async fn invoke_route(
    Extension(invoke_path): Extension<Arc<InvokePath>>,
    Extension(caller): Extension<Caller>,
    Extension(ReceiptTime(receipt_time)): Extension<ReceiptTime>,
    Extension(request_id): Extension<ParsedRequestId>,
    parameters: Result<RawPathParams, RawPathParamsRejection>,
    request: Request,
) -> Result<Response, ApiError> {
    let parameters = parameters
        .map_err(|_| ApiError::InvalidRequest("the path must decode to UTF-8".to_owned()))?;
    let reference = parameters
        .iter()
        .next()
        .and_then(|(_, text)| split_function_reference(text));
    let (function_name, qualifier) = reference.ok_or_else(create_function_name_error)?;
    let qualifier = parse_qualifier(qualifier, None)?;
    // The headers are the application's, and select no option of the Invoke API.
    let mut options = parse_options(&HeaderMap::new(), request_id)?;
    let (head, body) = request.into_parts();
    let method = head.method.clone();
    let mut observation = (invoke_path.metrics).observe_request(&head.headers, caller.arrival_time);
    options.traceparent = observation.format_traceparent(&head.headers);
    options.aws_trace_header = get_aws_trace_header(&head.headers);
    options.route_request = Some(Box::new(RouteRequest(head)));
    let request_id = &options.request_id.text;
    let target = Target {
        function_name,
        request_id,
        qualifier,
    };

    let result = run_invocation(
        &invoke_path,
        &caller,
        target,
        &options,
        receipt_time,
        &mut observation,
        body,
    )
    .await;
    let outcome = match classify_response(&result) {
        RequestOutcome::Committed if method.is_safe() => RequestOutcome::Read,
        outcome => outcome,
    };
    let result = match result {
        Ok(response) => {
            convert_response(
                &invoke_path.admission,
                function_name,
                &method,
                outcome,
                response,
            )
            .await
        }
        Err(error) => Err(options.request_id.convert_refusal(error)),
    };
    observation.outcome = if result.is_ok() {
        outcome
    } else {
        classify_response(&result)
    };
    if let Some(description) = describe_unusual_response(&result, outcome) {
        (invoke_path.request_events).record_event(function_name, request_id, description);
    }
    result
}
