//! Admits an invocation, and runs or replays it.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use clonesafe_protocol::rpc::RequestKey;
use tokio::time::{Instant, timeout};

use super::json_payload::check_json_syntax;
use super::options::Options;
use super::preparation::{PreparedRequest, REPLAY_TIMEOUT, prepare_request};
use super::request_key::complete_request_key;
use super::response::encode_outcome;
use super::route_request::RouteRequest;
use crate::attempts::{Invocation, Outcome};
use crate::cell::Cell;
use crate::error::ApiError;
use crate::http::authorization::Caller;
use crate::http::qualifier::Destination;
use crate::metrics::Observation;
use crate::payload_hasher::MAX_INLINE_HASH_BYTES;
use crate::routing::Target;
use crate::state::InvokePath;

/// How long a refusal waits for the lookup that can replace it with a stored response.
const REFUSAL_LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);

/// [`complete_request_key`], also for the request of an HTTP route.
async fn complete_key(
    invoke_path: &InvokePath,
    options: &Options,
    key: &mut RequestKey,
    payload: &Bytes,
    receipt_time: Instant,
) -> Result<(), ApiError> {
    complete_request_key(invoke_path, key, payload, receipt_time).await?;
    if payload.len() > MAX_INLINE_HASH_BYTES
        && let Some(request) = &options.route_request
    {
        request.extend_digest(&mut key.canonical_digest);
    }
    Ok(())
}

/// Returns what `outcome`, the result of a lookup with the incomplete `key`, means for the request.
async fn resolve_replay(
    invoke_path: &InvokePath,
    cell: &Cell,
    options: &Options,
    mut outcome: Outcome,
    mut key: RequestKey,
    payload: &Bytes,
    receipt_time: Instant,
) -> Outcome {
    if outcome == Outcome::Conflict && payload.len() > MAX_INLINE_HASH_BYTES {
        let replay = match complete_key(invoke_path, options, &mut key, payload, receipt_time).await
        {
            Ok(()) => {
                (cell.invoker)
                    .find_replay(key, receipt_time + REPLAY_TIMEOUT)
                    .await
            }
            Err(_) => None,
        };
        // The request ID is committed, so this cannot be a refusal.
        outcome = replay.unwrap_or_else(|| {
            Outcome::Unavailable("the gateway cannot compare the payload in time".to_owned())
        });
    }
    match outcome {
        Outcome::Acknowledged(_) if options.request_id.requires_own_response() => {
            Outcome::ForeignCommit
        }
        outcome => outcome,
    }
}

pub(super) async fn run_invocation(
    invoke_path: &Arc<InvokePath>,
    caller: &Caller,
    target: Target<'_>,
    options: &Options,
    receipt_time: Instant,
    observation: &mut Observation<'_>,
    body: Body,
) -> Result<Response, ApiError> {
    let is_request_id_new = options.request_id.is_generated();
    let requires_own_response = options.request_id.requires_own_response();
    let route_request = options.route_request.as_deref();
    let PreparedRequest {
        payload,
        mut key,
        cell,
        mut destination,
        mut admission_permit,
        cell_permit,
    } = prepare_request(invoke_path, caller, target, options, receipt_time, body).await?;
    let find_replay = |key| (cell.invoker).find_replay(key, receipt_time + REPLAY_TIMEOUT);
    let resolve_replay = |outcome, key| {
        resolve_replay(
            invoke_path,
            cell,
            options,
            outcome,
            key,
            &payload,
            receipt_time,
        )
    };
    if let Some(request) = route_request {
        destination = request.restrict_destination(destination, &options.request_id);
    }
    let destination = match destination {
        Destination::Route(_)
            if !options.is_dry_run
                && cell.invoker.is_starved()
                && invoke_path.admission.exceeds_starved_share(
                    target.function_name,
                    invoke_path.max_starved_attempt_count,
                ) =>
        {
            let cause = "the gateway is short of CPU time".to_owned();
            Destination::ReplayOnly(ApiError::Refused(cause))
        }
        destination => destination,
    };
    let mut deadline = receipt_time + REPLAY_TIMEOUT;
    let outcome = match destination {
        Destination::Route(_) if options.is_dry_run => {
            return Ok(StatusCode::NO_CONTENT.into_response());
        }
        Destination::Route(route) => {
            observation.version = Some(Arc::clone(&route.metrics));
            let admission = async {
                let max_count = route.get_max_concurrent_requests();
                admission_permit
                    .start_invocation(cell.limit_invocations(max_count, invoke_path.cells.len()))?;
                complete_key(invoke_path, options, &mut key, &payload, receipt_time).await
            };
            match admission.await {
                Ok(()) => {
                    deadline = receipt_time + route.get_attempt_timeout();
                    // Only valid JSON has a canonical digest.
                    let unchecked_json = (options.is_declared_json
                        && key.canonical_digest.is_empty())
                    .then(|| payload.clone());
                    let invocation = Invocation {
                        key,
                        is_request_id_new,
                        requires_own_response,
                        qualifier: target.qualifier,
                        payload: match route_request {
                            Some(request) => {
                                request.encode_event(caller, target.request_id, payload)
                            }
                            None => payload,
                        },
                        route_mode: route_request.map(RouteRequest::get_mode),
                        traceparent: options.traceparent.clone(),
                        aws_trace_header: options.aws_trace_header.clone(),
                        requests_log_tail: options.requests_log_tail,
                        _admission_permit: admission_permit,
                        _cell_permit: cell_permit,
                        deadline,
                        route,
                    };
                    let outcome = cell.invoker.run_invocation(invocation).await;
                    if let (Outcome::FunctionError { .. }, Some(payload)) =
                        (&outcome, unchecked_json)
                    {
                        check_json_syntax(&payload)?;
                    }
                    outcome
                }
                Err(refusal) if is_request_id_new => return Err(refusal),
                // A replay needs no worker.
                Err(refusal) => {
                    let outcome = timeout(REFUSAL_LOOKUP_TIMEOUT, find_replay(key.clone()))
                        .await
                        .unwrap_or_default()
                        .filter(|outcome| !matches!(outcome, Outcome::Unavailable(_)));
                    resolve_replay(outcome.ok_or(refusal)?, key).await
                }
            }
        }
        Destination::ReplayOnly(error) if is_request_id_new || options.is_dry_run => {
            return Err(error);
        }
        Destination::ReplayOnly(error) => {
            resolve_replay(find_replay(key.clone()).await.ok_or(error)?, key).await
        }
    };
    encode_outcome(
        invoke_path,
        cell,
        target.function_name,
        options,
        outcome,
        deadline,
        observation,
    )
    .await
}
