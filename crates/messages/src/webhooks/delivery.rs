//! One attempt to send a webhook.

use std::error::Error;
use std::iter::successors;
use std::time::SystemTime;

use bytes::Bytes;
use clonesafe_database::parameters;
use clonesafe_protocol::keys::KeyError;
use clonesafe_protocol::rpc::RequestKey;
use clonesafe_protocol::time::convert_to_unix_ms;
use clonesafe_protocol::webhooks::{parse_queue_name, parse_stored_id};
use reqwest::{RequestBuilder, StatusCode};

use super::destination::{Destination, LookupError};
use super::endpoint::{ENDPOINT_CELL_INDEX, EndpointKey};
use super::secret::Secret;
use crate::settlement::{AttemptResult, WebhookOutcome};
use crate::store::CALL_TIMEOUT;
use crate::{Delivery, MessageError, Messages};

/// A longer body is not read to its end, so its connection is closed.
const MAX_RESPONSE_BYTES: usize = 64 * 1024;

impl Messages {
    pub(crate) async fn send_webhook(
        &self,
        key: &RequestKey,
        payload: Bytes,
    ) -> Result<AttemptResult, MessageError> {
        let (webhook_id, endpoint_name) = parse_stored_id(&key.request_id);
        let key = EndpointKey {
            function_name: parse_queue_name(&key.function_name).0.to_owned(),
            endpoint_name: endpoint_name.to_owned(),
        };
        let store = self.open_store(ENDPOINT_CELL_INDEX).await?;
        let Some(endpoint) = store.endpoint_reads.submit_item(key.clone(), 0).await? else {
            return Ok(AttemptResult::Finished(Delivery::TargetNotFound));
        };
        if endpoint.is_disabled {
            return Ok(AttemptResult::Webhook(WebhookOutcome::Disabled));
        }
        // A later release can refuse an address that is stored.
        let Ok(destination) = Destination::parse_url(&endpoint.url, endpoint.allow_private) else {
            let error_type = LookupError::AddressRefused.to_string();
            return Ok(AttemptResult::Webhook(WebhookOutcome::Failed(error_type)));
        };
        let Some(request) = destination.build_request().await else {
            return Ok(AttemptResult::Finished(Delivery::Unavailable));
        };
        let (keys, timestamp_s) = (
            store.keys.get_ring(),
            convert_to_unix_ms(SystemTime::now()) / 1000,
        );
        let signatures = endpoint.encrypted_secrets.iter().map(|ciphertext| {
            Ok(
                Secret::decrypt_secret(&keys, &key, ciphertext)?.sign_webhook(
                    webhook_id,
                    timestamp_s,
                    &payload,
                ),
            )
        });
        let signatures = signatures.collect::<Result<Vec<_>, KeyError>>()?;
        let request = request
            .header("content-type", "application/json")
            .header("webhook-id", webhook_id)
            .header("webhook-timestamp", timestamp_s)
            .header("webhook-signature", signatures.join(" "))
            .body(payload);
        Ok(AttemptResult::Webhook(match fetch_status(request).await {
            Ok(status) if status.is_success() => WebhookOutcome::Delivered,
            Ok(StatusCode::GONE) => {
                let sql = "UPDATE clonesafe.webhook_endpoints SET is_disabled = true
                    WHERE function_name = $1 AND endpoint_name = $2 AND ticket = $3 RETURNING true";
                let parameters = parameters![key.function_name, key.endpoint_name, endpoint.ticket];
                match store
                    .database
                    .query_rows(sql, parameters, CALL_TIMEOUT)
                    .await?[..]
                {
                    // The endpoint has changed during the attempt.
                    [] => WebhookOutcome::Failed("Http410".to_owned()),
                    _ => WebhookOutcome::Disabled,
                }
            }
            Ok(status) => WebhookOutcome::Failed(format!("Http{}", status.as_u16())),
            Err(error) => WebhookOutcome::Failed(classify_error(&error)),
        }))
    }
}

async fn fetch_status(request: RequestBuilder) -> reqwest::Result<StatusCode> {
    let (mut response, mut byte_count) = (request.send().await?, 0);
    while byte_count <= MAX_RESPONSE_BYTES
        && let Ok(Some(chunk)) = response.chunk().await
    {
        byte_count += chunk.len();
    }
    Ok(response.status())
}

/// The result is stored without encryption, so it has nothing of the URL or the response.
fn classify_error(error: &reqwest::Error) -> String {
    // The source of an `io::Error` skips the error that it wraps.
    let causes = successors(error.source(), |&cause| {
        match cause.downcast_ref::<std::io::Error>() {
            Some(error) => error.get_ref().map(|inner| inner as _),
            None => cause.source(),
        }
    });
    for cause in causes {
        if cause.is::<LookupError>() {
            return cause.to_string();
        } else if cause.is::<rustls::Error>() {
            return "TlsFailed".to_owned();
        }
    }
    if error.is_timeout() {
        "Timeout"
    } else {
        "ConnectionFailed"
    }
    .to_owned()
}
