//! Sends one request until it has a final response, as the Invoke contract tells a client to.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use http::{HeaderName, HeaderValue, Method, Request, Response, StatusCode, Uri, header};
use http_body_util::Full;

use crate::gateway::{ConnectionMode, Gateway};
use crate::{LoadError, LoadPlan};

const IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");
const INITIAL_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_secs(1);

pub(crate) struct Client {
    gateways: Vec<Arc<Gateway>>,
    authorization: HeaderValue,
    accepts_refusals: bool,
    silence_timeout: Option<Duration>,
    /// Rotates the choice among equally loaded gateways.
    attempt_count: AtomicUsize,
}

#[derive(Default)]
pub(crate) struct Outcome {
    /// `None` if the request had no final response by its deadline.
    pub(crate) response: Option<Response<Bytes>>,
    pub(crate) refusal_count: u64,
    pub(crate) retry_count: u64,
}

impl Client {
    /// Opens `connection_count` connections, divided among the gateways. One gateway must be up.
    pub(crate) async fn connect(
        plan: &LoadPlan,
        connection_count: usize,
    ) -> Result<Self, LoadError> {
        let gateways = plan
            .gateway_urls
            .iter()
            .map(|url| Gateway::new(url, plan.tls_config.clone()).map(Arc::new));
        let gateways = gateways.collect::<Result<Vec<_>, _>>()?;
        let results = join_all(gateways.iter().map(|gateway| {
            gateway.open_connections(connection_count.max(1).div_ceil(gateways.len()))
        }));
        let first_success = results.await.into_iter().reduce(Result::or);
        first_success.ok_or(LoadError::NoGateway)??;
        let authorization = format!("Bearer {}", plan.api_token).parse();
        Ok(Self {
            gateways,
            authorization: authorization.map_err(|_| LoadError::InvalidToken)?,
            accepts_refusals: plan.accepts_refusals,
            silence_timeout: plan.silence_timeout,
            attempt_count: AtomicUsize::new(0),
        })
    }

    pub(crate) async fn invoke_function(
        &self,
        uri: &Uri,
        request_id: HeaderValue,
        payload: Bytes,
        mode: ConnectionMode,
        deadline: Instant,
    ) -> Outcome {
        let mut outcome = Outcome::default();
        let mut backoff = INITIAL_BACKOFF;
        let mut gateway_index = None;
        loop {
            let mut request = Request::new(Full::new(payload.clone()));
            *request.method_mut() = Method::POST;
            *request.uri_mut() = uri.clone();
            request.headers_mut().extend([
                (header::AUTHORIZATION, self.authorization.clone()),
                (IDEMPOTENCY_KEY, request_id.clone()),
            ]);
            let index = *gateway_index.insert(self.select_gateway(gateway_index));
            let gateway = Arc::clone(&self.gateways[index]);
            let attempt = async move { gateway.send_request(request, mode, deadline).await };
            let response = match self.silence_timeout {
                None => attempt.await,
                // An abandoned attempt keeps its connection, and still counts as its gateway's load.
                Some(silence_timeout) => tokio::select! {
                    result = tokio::spawn(attempt) => result.ok().flatten(),
                    () = self.wait_for_silence(index, silence_timeout) => None,
                },
            };
            let status = response.as_ref().map(Response::status);
            outcome.refusal_count += u64::from(status == Some(StatusCode::TOO_MANY_REQUESTS));
            match status {
                Some(StatusCode::TOO_MANY_REQUESTS) if !self.accepts_refusals => {}
                Some(StatusCode::SERVICE_UNAVAILABLE | StatusCode::GATEWAY_TIMEOUT) | None => {}
                Some(_) => {
                    return Outcome {
                        response,
                        ..outcome
                    };
                }
            }
            let retry_after = response.as_ref().and_then(parse_retry_after);
            let retry_time =
                Instant::now() + retry_after.unwrap_or_default() + backoff.mul_f64(fastrand::f64());
            tokio::time::sleep_until(retry_time.min(deadline).into()).await;
            if retry_time >= deadline {
                return outcome;
            }
            backoff = MAX_BACKOFF.min(2 * backoff);
            outcome.retry_count += 1;
        }
    }

    /// Returns after a `silence_timeout` in which only gateways other than that at `index` answered.
    async fn wait_for_silence(&self, index: usize, silence_timeout: Duration) {
        let count_responses = || {
            let total_count: usize = self
                .gateways
                .iter()
                .map(|gateway| gateway.count_responses())
                .sum();
            (self.gateways[index].count_responses(), total_count)
        };
        loop {
            let (own_count, total_count) = count_responses();
            tokio::time::sleep(silence_timeout).await;
            let (new_own_count, new_total_count) = count_responses();
            if new_own_count == own_count && new_total_count > total_count {
                return;
            }
        }
    }

    /// Returns the index of the least loaded gateway, other than `previous_index` if possible.
    fn select_gateway(&self, previous_index: Option<usize>) -> usize {
        let first_index = self.attempt_count.fetch_add(1, Ordering::Relaxed);
        (0..self.gateways.len())
            .map(|offset| (first_index + offset) % self.gateways.len())
            .min_by_key(|index| {
                let (is_avoided, in_flight_count) = self.gateways[*index].estimate_load();
                (is_avoided, Some(*index) == previous_index, in_flight_count)
            })
            .unwrap_or_default()
    }
}

fn parse_retry_after(response: &Response<Bytes>) -> Option<Duration> {
    let seconds = response.headers().get(header::RETRY_AFTER)?.to_str().ok()?;
    Some(Duration::from_secs(seconds.parse::<u32>().ok()?.into()))
}
