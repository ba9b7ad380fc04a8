//! Calls, webhooks and cancellations that take effect after the request's commit.

use std::time::Duration;

use serde::Serialize;
use serde_json::{Value, json};

use crate::json::encode_json;
use crate::staging::stage_document;
use crate::{Context, Ledger, SdkError, generate_id};

/// Stages webhooks, and calls to the functions that the manifest lists in `calls`. They exist only
/// if the running invocation commits. Safe to store in the image and to use from several threads.
#[derive(Clone, Debug)]
pub struct Outbox(());

/// The request ID and the delay of a staged call or webhook.
#[derive(Clone, Debug, Default)]
#[must_use]
pub struct MessageOptions {
    request_id: Option<String>,
    delay: Duration,
}

impl MessageOptions {
    /// No delay, and the result of [`generate_id`] as the request ID.
    pub fn new() -> Self {
        Self::default()
    }

    /// Sets the idempotency key, by which the message can be cancelled.
    pub fn request_id(mut self, request_id: impl ToString) -> Self {
        self.request_id = Some(request_id.to_string());
        self
    }

    /// Sets the least time from the commit to the delivery, up to 90 days.
    pub fn delay(mut self, delay: Duration) -> Self {
        self.delay = delay;
        self
    }
}

impl Outbox {
    /// Opens and checks `connection_count` connections, which a [`Ledger`] shares.
    pub fn connect(connection_count: usize) -> Result<Self, SdkError> {
        Ledger::connect(connection_count).map(|_| Self(()))
    }

    /// Invokes `function_name` after the commit. Returns the call's request ID.
    pub fn stage_call(
        &self,
        context: &Context,
        function_name: &str,
        payload: &(impl Serialize + ?Sized),
        options: MessageOptions,
    ) -> Result<String, SdkError> {
        let target = format!(r#""type":"call","function":{}"#, Value::from(function_name));
        stage_payload(context, &target, payload, options)
    }

    /// Sends `payload` to `endpoint_name` at least once after the commit. Returns its `webhook-id`.
    pub fn stage_webhook(
        &self,
        context: &Context,
        endpoint_name: &str,
        payload: &(impl Serialize + ?Sized),
        options: MessageOptions,
    ) -> Result<String, SdkError> {
        let target = format!(
            r#""type":"webhook","endpoint":{}"#,
            Value::from(endpoint_name)
        );
        stage_payload(context, &target, payload, options)
    }

    /// Cancels the message with `request_id` soon after the commit, unless it commits first.
    pub fn stage_cancellation(
        &self,
        context: &Context,
        function_name: &str,
        request_id: &str,
    ) -> Result<(), SdkError> {
        let message =
            json!({"type": "cancellation", "function": function_name, "request_id": request_id});
        stage_document(context, "messages", message.to_string().as_bytes())
    }

    /// Cancels the webhook with `request_id` soon after the commit, unless it is sent first.
    pub fn stage_webhook_cancellation(
        &self,
        context: &Context,
        endpoint_name: &str,
        request_id: &str,
    ) -> Result<(), SdkError> {
        let message =
            json!({"type": "cancellation", "endpoint": endpoint_name, "request_id": request_id});
        stage_document(context, "messages", message.to_string().as_bytes())
    }
}

/// `target` has the JSON members for the message's type and its receiver.
fn stage_payload(
    context: &Context,
    target: &str,
    payload: &(impl Serialize + ?Sized),
    options: MessageOptions,
) -> Result<String, SdkError> {
    let request_id = match options.request_id {
        Some(request_id) => request_id,
        None => generate_id()?.to_string(),
    };
    // A `Value` of the payload would round large numbers, and turn NaN into null.
    let prefix = format!(
        r#"{{{target},"request_id":{},"delay_seconds":{},"payload":"#,
        Value::from(&*request_id),
        options.delay.as_secs_f64(),
    );
    let payload = encode_json(payload).map_err(SdkError::InvalidPayload)?;
    stage_document(
        context,
        "messages",
        &[prefix.as_bytes(), &payload, b"}"].concat(),
    )?;
    Ok(request_id)
}
