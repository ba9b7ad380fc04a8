//! The HTTP client: one attempt against one gateway, and the choice of that gateway.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use http::{HeaderMap, HeaderValue, Request};
use parking_lot::Mutex;

use super::connections::ConnectionPool;
use super::convert_to_us;
use crate::history::{Attempt, Outcome, compute_digest, compute_identity_digest};
use crate::workload::Keys;

const PROBE_INTERVAL: Duration = Duration::from_millis(25);
/// A gateway that answers no health check for this long gets no new attempts.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(150);

pub struct Gateways {
    health_client: reqwest::Client,
    pool: ConnectionPool,
    authorization: HeaderValue,
    responsive_until: Vec<Mutex<Instant>>,
}

impl Gateways {
    pub fn new(urls: &[String], api_token: &str, connection_limit: usize) -> Result<Self> {
        Ok(Self {
            health_client: reqwest::Client::builder().no_proxy().build()?,
            pool: ConnectionPool::new(urls, connection_limit)?,
            authorization: format!("Bearer {api_token}").parse()?,
            responsive_until: urls.iter().map(|_| Mutex::new(Instant::now())).collect(),
        })
    }

    /// Runs the health checks of a load balancer, until the future is dropped.
    pub async fn probe_health(self: Arc<Self>) {
        let probe_gateway = async |index: usize| {
            loop {
                let request = self
                    .health_client
                    .get(format!("http://{}/healthz", self.pool.addresses[index]));
                let response = request.timeout(Duration::from_secs(1)).send().await;
                let is_healthy = match response {
                    Ok(response) if response.status() == 200 => response.bytes().await.is_ok(),
                    _ => false,
                };
                let validity = SILENCE_TIMEOUT * u32::from(is_healthy);
                *self.responsive_until[index].lock() = Instant::now() + validity;
                tokio::time::sleep(PROBE_INTERVAL).await;
            }
        };
        futures::future::join_all((0..self.pool.addresses.len()).map(probe_gateway)).await;
    }

    fn is_responsive(&self, index: usize) -> bool {
        *self.responsive_until[index].lock() > Instant::now()
    }

    /// Returns the first responsive gateway from `preferred_index` onward, if there is one.
    pub fn choose_gateway(&self, preferred_index: usize) -> usize {
        let count = self.pool.addresses.len();
        (0..count)
            .map(|offset| (preferred_index + offset) % count)
            .find(|&index| self.is_responsive(index))
            .unwrap_or(preferred_index % count)
    }

    /// Returns once the gateway is silent while another one is not.
    pub async fn wait_for_silence(&self, index: usize) {
        while self.choose_gateway(index) == index {
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
    }

    /// Sends `attempt`, and returns it with the fields of the response, and the kernel's response time.
    pub async fn invoke_function(
        &self,
        keys: &Keys,
        mut attempt: Attempt,
    ) -> (Attempt, Option<Duration>) {
        let index = usize::from(attempt.gateway_index);
        let function_name = keys.get_function(attempt.key_index).get_name();
        let request = Request::post(format!("/2015-03-31/functions/{function_name}/invocations"))
            .header("host", &self.pool.addresses[index])
            .header("authorization", &self.authorization)
            .header("idempotency-key", keys.format_request_id(attempt.key_index))
            .body(
                keys.format_payload(attempt.key_index, attempt.variant)
                    .into(),
            );
        let (Ok(request), Ok(connection)) = (request, self.pool.take_connection(index).await)
        else {
            attempt.outcome = Outcome::NotConnected;
            return (attempt, None);
        };
        let Ok(exchange) = connection.send_request(request).await else {
            attempt.outcome = Outcome::ConnectionLost;
            return (attempt, None);
        };
        if let Some(connection) = exchange.connection {
            self.pool.return_connection(index, connection);
        }
        let response = exchange.response;
        attempt.recorder_stall_us = convert_to_us(exchange.recorder_stall);
        parse_headers(response.status().as_u16(), response.headers(), &mut attempt);
        attempt.body_digest = compute_digest(response.body());
        (attempt, exchange.response_time)
    }
}

fn parse_headers(status: u16, headers: &HeaderMap, attempt: &mut Attempt) {
    let get_header = |name| headers.get(name).and_then(|value| value.to_str().ok());
    attempt.status = status;
    attempt.outcome = match status {
        200 if headers.contains_key("x-amz-function-error") => Outcome::FunctionError,
        200 => Outcome::Acknowledged,
        422 => Outcome::Conflict,
        429 => Outcome::Refused,
        503 | 504 => Outcome::Unavailable,
        _ => Outcome::UnexpectedStatus,
    };
    if attempt.outcome == Outcome::Refused {
        attempt.has_invalid_header = get_header("retry-after").is_none();
    }
    if attempt.outcome == Outcome::Acknowledged {
        let (replayed, start) = (
            get_header("clonesafe-replayed"),
            get_header("clonesafe-start"),
        );
        attempt.is_replayed = replayed == Some("true");
        attempt.is_cold = start == Some("cold");
        attempt.identity_digest = compute_identity_digest(
            get_header("clonesafe-generation").unwrap_or_default(),
            get_header("clonesafe-worker-id").unwrap_or_default(),
        );
        let needs_resume_timing = attempt.is_cold && !attempt.is_replayed;
        attempt.has_invalid_header = !matches!(replayed, Some("true" | "false"))
            || !matches!(start, Some("cold" | "warm"))
            || get_header("server-timing")
                .is_none_or(|timing| needs_resume_timing && !timing.contains("resume;dur="));
    }
}
