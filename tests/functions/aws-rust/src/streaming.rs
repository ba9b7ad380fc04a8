//! Streams one row. The stream then fails if the event has `fails`.

use lambda_runtime::streaming::{Body, Response, channel};
use lambda_runtime::{Error, LambdaEvent, service_fn};
use serde_json::Value;

async fn stream_row(event: LambdaEvent<Value>) -> Result<Response<Body>, Error> {
    let (mut sender, body) = channel();
    tokio::spawn(async move {
        sender.send_data("row".into()).await.unwrap();
        if event.payload["fails"] == true {
            sender.abort();
        }
    });
    Ok(Response::from(body))
}

pub async fn serve_requests() -> Result<(), Error> {
    lambda_runtime::run(service_fn(stream_row)).await
}
