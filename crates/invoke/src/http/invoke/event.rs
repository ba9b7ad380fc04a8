//! An invocation of type `Event`, which is stored and runs later.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use clonesafe_messages::{Admission, MAX_PENDING_COUNT, Message};
use clonesafe_protocol::deadline::{Stage, TimeBudget};
use clonesafe_protocol::messages::{MAX_MESSAGE_BYTES, generate_message_id};
use tokio::time::{Instant, timeout_at};

use super::request_key::{complete_request_key, create_request_key};
use crate::admission::limit_admission;
use crate::error::ApiError;
use crate::http::authorization::Caller;
use crate::http::qualifier::{Destination, find_destination};
use crate::http::request_id::RequestId;
use crate::routing::Target;
use crate::state::InvokePath;

const EVENT_TIMEOUT: Duration = TimeBudget::DEFAULT.get_timeout(Stage::Replay);

pub(super) async fn enqueue_event(
    invoke_path: &Arc<InvokePath>,
    caller: &Caller,
    target: Target<'_>,
    request_id: &RequestId,
    delay_s: u32,
    receipt_time: Instant,
    body: Body,
) -> Result<Response, ApiError> {
    let (function_name, messages) = (target.function_name, invoke_path.get_messages());
    let payload = (invoke_path.admission).read_payload(function_name, body, MAX_MESSAGE_BYTES);
    let (payload, _admission_permit) = limit_admission(receipt_time, payload).await??;
    let cell = invoke_path.find_cell(function_name, target.request_id);
    let cell = limit_admission(receipt_time, cell).await??;
    let destination =
        limit_admission(receipt_time, find_destination(invoke_path, cell, target)).await?;
    caller.confirm_credential(invoke_path, receipt_time).await?;
    request_id.check_uniqueness(&caller.credential)?;
    // A message waits for a function that is paused, or whose version is revoked.
    if let Destination::ReplayOnly(error @ ApiError::NotFound(_)) = destination? {
        return Err(error);
    }
    if messages.count_pending_messages(function_name) >= MAX_PENDING_COUNT {
        return Err(ApiError::Refused(format!(
            "function {function_name} is at the limit of {MAX_PENDING_COUNT} pending messages"
        )));
    }
    let mut key = create_request_key(target, caller.credential.status.caller.clone(), &payload);
    key.attempt_id = generate_message_id();
    complete_request_key(invoke_path, &mut key, &payload, receipt_time).await?;
    let message = Message {
        key,
        qualifier: target.qualifier,
        payload,
    };
    let admission = timeout_at(
        receipt_time + EVENT_TIMEOUT,
        messages.enqueue_message(&message, delay_s),
    );
    match admission.await.or(Err(ApiError::TimedOut))? {
        Ok(Admission::Duplicate | Admission::Erased) if request_id.requires_own_response() => {
            Err(ApiError::InvocationIdConflict)
        }
        Ok(Admission::Stored | Admission::Duplicate) => Ok(StatusCode::ACCEPTED.into_response()),
        Ok(Admission::Erased) => Err(ApiError::ErasedResponse),
        Ok(Admission::OtherPayload) => Err(request_id.describe_conflict()),
        Ok(Admission::OtherCaller) => Err(ApiError::CallerConflict),
        Err(error) => Err(ApiError::OutcomeUnknown(error.to_string())),
    }
}
