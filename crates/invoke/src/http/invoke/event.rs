//! An invocation of type `Event`, which is stored and runs later.

use std::sync::Arc;

use axum::body::Body;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use clonesafe_messages::{Admission, MAX_PENDING_COUNT, Message, Owner};
use clonesafe_protocol::messages::generate_message_id;
use tokio::time::{Instant, timeout_at};

use super::options::Options;
use super::preparation::{PreparedRequest, REPLAY_TIMEOUT, prepare_request};
use super::request_key::complete_request_key;
use crate::error::ApiError;
use crate::http::authorization::Caller;
use crate::http::qualifier::Destination;
use crate::http::request_id::RequestId;
use crate::routing::Target;
use crate::state::InvokePath;

pub(super) async fn enqueue_event(
    invoke_path: &Arc<InvokePath>,
    caller: &Caller,
    target: Target<'_>,
    options: &Options,
    delay_s: u32,
    receipt_time: Instant,
    body: Body,
) -> Result<Response, ApiError> {
    let (function_name, messages) = (target.function_name, invoke_path.get_messages());
    let PreparedRequest {
        payload,
        mut key,
        cell,
        destination,
        admission_permit: _admission_permit,
        cell_permit: _cell_permit,
    } = prepare_request(invoke_path, caller, target, options, receipt_time, body).await?;
    let rejection = match destination {
        // A message waits for a function that is paused, or whose version is revoked.
        Destination::Route(_) | Destination::ReplayOnly(ApiError::Refused(_)) => {
            (messages.count_pending_messages(function_name) >= MAX_PENDING_COUNT).then(|| {
                ApiError::Refused(format!(
                    "function {function_name} is at the limit of {MAX_PENDING_COUNT} pending messages"
                ))
            })
        }
        Destination::ReplayOnly(error) => Some(error),
    };
    key.attempt_id = generate_message_id();
    complete_request_key(invoke_path, &mut key, &payload, receipt_time).await?;
    let message = Message {
        key,
        qualifier: target.qualifier,
        payload,
    };
    let admission = async {
        let result = match rejection {
            None => messages.enqueue_message(&message, delay_s).await.map(Ok),
            Some(error) if options.request_id.is_generated() => Ok(Err(error)),
            // An earlier attempt can have been accepted.
            Some(error) => (messages.find_admission(cell.index, &message.key).await)
                .map(|admission| admission.ok_or(error)),
        };
        result.map_err(|error| ApiError::OutcomeUnknown(error.to_string()))?
    };
    let admission = timeout_at(receipt_time + REPLAY_TIMEOUT, admission).await;
    encode_admission(admission.or(Err(ApiError::TimedOut))??, &options.request_id)
}

fn encode_admission(admission: Admission, request_id: &RequestId) -> Result<Response, ApiError> {
    let (conflict, owner) = match admission {
        Admission::Duplicate(owner) if request_id.requires_own_response() => {
            (ApiError::InvocationIdConflict, owner)
        }
        Admission::Stored | Admission::Duplicate(_) => {
            return Ok(StatusCode::ACCEPTED.into_response());
        }
        Admission::OtherPayload(owner) => (request_id.describe_conflict(), owner),
        Admission::OtherCaller(owner) => (ApiError::CallerConflict, owner),
    };
    Err(match owner {
        Owner::Commit => conflict,
        Owner::Message => ApiError::MessageConflict(Box::new(conflict)),
    })
}
