//! Repeats a request on alternating gateways until it has an answer.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use reqwest::{Method, RequestBuilder};
use tokio::time::{Instant, sleep};

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than a round of faults and its recovery.
const RETRY_TIMEOUT: Duration = Duration::from_secs(240);

pub(super) struct Client {
    http_client: reqwest::Client,
    gateway_urls: Vec<String>,
    api_token: String,
}

impl Client {
    pub fn new(gateway_urls: &[String], api_token: &str) -> Result<Self> {
        Ok(Self {
            http_client: reqwest::Client::builder()
                .no_proxy()
                .timeout(ATTEMPT_TIMEOUT)
                .build()?,
            gateway_urls: gateway_urls.to_vec(),
            api_token: api_token.to_owned(),
        })
    }

    /// Returns the first status that is no refusal or unknown outcome, and its body.
    pub async fn send_until_answered(
        &self,
        mut gateway_index: usize,
        method: Method,
        path: &str,
        complete_request: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<(u16, Bytes)> {
        let deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            let url = format!(
                "{}{path}",
                self.gateway_urls[gateway_index % self.gateway_urls.len()]
            );
            let request = self
                .http_client
                .request(method.clone(), url)
                .bearer_auth(&self.api_token);
            if let Ok(response) = complete_request(request).send().await
                && let status = response.status().as_u16()
                && ![429, 503, 504].contains(&status)
                && let Ok(body) = response.bytes().await
            {
                return Ok((status, body));
            }
            ensure!(
                Instant::now() < deadline,
                "{path} got no answer in {RETRY_TIMEOUT:?}"
            );
            gateway_index += 1;
            sleep(Duration::from_millis(fastrand::u64(..1000))).await;
        }
    }
}
