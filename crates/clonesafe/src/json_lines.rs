//! Reads a response that streams one JSON document on each line.

use std::pin::Pin;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt};
use reqwest::Response;
use serde::de::DeserializeOwned;
use tokio::io::AsyncRead;
use tokio::time::timeout;
use tokio_util::codec::{FramedRead, LinesCodec};
use tokio_util::io::StreamReader;

use crate::client::GatewayClient;

/// The gateway sends an empty line every few seconds, so this much silence means that it stalled.
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_LINE_BYTES: usize = 4 * 1024 * 1024;

pub struct JsonLines(FramedRead<Pin<Box<dyn AsyncRead + Send>>, LinesCodec>);

impl JsonLines {
    pub fn new(response: Response) -> Self {
        let body = StreamReader::new(response.bytes_stream().map_err(std::io::Error::other));
        let codec = LinesCodec::new_with_max_length(MAX_LINE_BYTES);
        Self(FramedRead::new(Box::pin(body), codec))
    }

    /// Returns `None` at the end of the response.
    pub async fn read_document<Document: DeserializeOwned>(
        &mut self,
        client: &GatewayClient,
    ) -> Result<Option<Document>> {
        loop {
            let read_line = timeout(SILENCE_TIMEOUT, self.0.next());
            let Some(line) = client.run_until_stall(read_line).await??.transpose()? else {
                return Ok(None);
            };
            if !line.is_empty() {
                return serde_json::from_str(&line).context("cannot parse the gateway's response");
            }
        }
    }
}
