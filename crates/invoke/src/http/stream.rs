//! Responses that stream lines of JSON.

use std::convert::Infallible;
use std::time::Duration;

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
pub use clonesafe_protocol::api::JSON_LINES;
use serde::Serialize;
use tokio::sync::mpsc;
use tokio::time::timeout;

const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
const EVENT_QUEUE_CAPACITY: usize = 64;

/// Streams the events as lines of JSON, and empty lines in between to keep the connection open.
/// The client's disconnection cancels the task.
pub fn stream_events<
    Event: Serialize + Send + 'static,
    Task: Future<Output = ()> + Send + 'static,
>(
    create_task: impl FnOnce(mpsc::Sender<Event>) -> Task,
) -> Response {
    let (sender, receiver) = mpsc::channel(EVENT_QUEUE_CAPACITY);
    let task = create_task(sender.clone());
    tokio::spawn(async move {
        tokio::select! {
            () = task => {}
            () = sender.closed() => {}
        }
    });
    let lines = futures::stream::unfold(receiver, async |mut receiver| {
        let line = match timeout(KEEPALIVE_INTERVAL, receiver.recv()).await {
            Ok(event) => serde_json::to_string(&event?).ok()?,
            Err(_) => String::new(),
        };
        Some((Ok::<_, Infallible>(line + "\n"), receiver))
    });
    // Without the second header, nginx holds the lines back, and the client sees a silent gateway.
    let headers = [("content-type", JSON_LINES), ("x-accel-buffering", "no")];
    (headers, Body::from_stream(lines)).into_response()
}

/// Returns whether [`stream_events`] made `response`.
pub fn is_stream(response: &Response) -> bool {
    (response.headers().get(CONTENT_TYPE)).is_some_and(|value| value == JSON_LINES)
}
