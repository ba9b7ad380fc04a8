//! The admission and the checks that synchronous invocations and Events share.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use clonesafe_protocol::deadline::{Stage, TimeBudget};
use clonesafe_protocol::http_event::MAX_ROUTE_BODY_BYTES;
use clonesafe_protocol::limits::MAX_PAYLOAD_BYTES;
use clonesafe_protocol::messages::MAX_MESSAGE_BYTES;
use clonesafe_protocol::rpc::RequestKey;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout_at};

use super::options::Options;
use super::request_key::create_request_key;
use crate::admission::{AdmissionPermit, limit_admission};
use crate::cell::Cell;
use crate::error::ApiError;
use crate::http::authorization::Caller;
use crate::http::qualifier::{Destination, find_destination};
use crate::routing::Target;
use crate::state::InvokePath;

pub(super) const REPLAY_TIMEOUT: Duration = TimeBudget::DEFAULT.get_timeout(Stage::Replay);

pub(super) struct PreparedRequest<'a> {
    pub payload: Bytes,
    /// That of a large payload lacks its canonical digest.
    pub key: RequestKey,
    pub cell: &'a Cell,
    pub destination: Destination,
    pub admission_permit: AdmissionPermit,
    pub cell_permit: Option<OwnedSemaphorePermit>,
}

pub(super) async fn prepare_request<'a>(
    invoke_path: &'a Arc<InvokePath>,
    caller: &Caller,
    target: Target<'_>,
    options: &Options,
    receipt_time: Instant,
    body: Body,
) -> Result<PreparedRequest<'a>, ApiError> {
    let max_bytes = match (&options.route_request, options.event_delay_s) {
        (Some(_), _) => MAX_ROUTE_BODY_BYTES,
        (None, Some(_)) => MAX_MESSAGE_BYTES,
        (None, None) => MAX_PAYLOAD_BYTES,
    };
    let payload = (invoke_path.admission).read_payload(target.function_name, body, max_bytes);
    let (payload, admission_permit) = limit_admission(receipt_time, payload).await??;
    let mut key = create_request_key(target, caller.credential.status.caller.clone(), &payload);
    if let Some(request) = &options.route_request {
        request.extend_digest(&mut key.payload_digest);
        request.extend_digest(&mut key.canonical_digest);
    }
    let cell = invoke_path.find_cell(target.function_name, target.request_id);
    let cell = limit_admission(receipt_time, cell).await??;
    let cell_permit = cell.admit_request(payload.len())?;
    let destination =
        limit_admission(receipt_time, find_destination(invoke_path, cell, target)).await?;
    caller.confirm_credential(invoke_path, receipt_time).await?;
    if !options.is_dry_run
        && let Err(error) = options.request_id.check_uniqueness(&caller.credential)
    {
        // An earlier attempt may have used a gateway of release 0.2.0, or another credential.
        if options.request_id.is_sdk_retry()
            && Box::pin(may_have_owner(
                invoke_path,
                cell,
                options,
                key,
                receipt_time,
            ))
            .await
        {
            let cause = "the invocation ID may be committed, by this call or by another";
            return Err(ApiError::OutcomeUnknown(cause.to_owned()));
        }
        return Err(error);
    }
    Ok(PreparedRequest {
        payload,
        key,
        cell,
        destination: destination?,
        admission_permit,
        cell_permit,
    })
}

/// Returns false only if the request ID is not committed and, for an Event, not stored.
async fn may_have_owner(
    invoke_path: &Arc<InvokePath>,
    cell: &Cell,
    options: &Options,
    key: RequestKey,
    receipt_time: Instant,
) -> bool {
    let deadline = receipt_time + REPLAY_TIMEOUT;
    if options.event_delay_s.is_none() {
        return cell.invoker.find_replay(key, deadline).await.is_some();
    }
    let messages = invoke_path.get_messages();
    timeout_at(deadline, messages.find_admission(cell.index, &key)).await != Ok(Ok(None))
}
