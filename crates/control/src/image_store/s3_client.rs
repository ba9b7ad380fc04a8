//! Sends a bucket's HTTP requests: with the current credentials, by the server's clock, and again
//! while the server throttles them or fails.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::http::header::{AUTHORIZATION, DATE};
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use clonesafe_invoke::access::{format_timestamp, sign_s3_request};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use parking_lot::Mutex;
use reqwest::redirect::Policy;
use tokio::time::{Instant, sleep};

use super::bucket::{REQUEST_TIMEOUT, S3Location};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3);
/// S3 tolerates 15 minutes. A smaller error than this is not the cause of a refusal.
const MIN_CLOCK_ERROR: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub(super) struct S3Connector(pub Arc<S3Location>);

impl HttpConnector for S3Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        // A redirect or a proxy would send the session token to another server.
        let builder = reqwest::Client::builder()
            .redirect(Policy::none())
            .no_proxy();
        let client = builder
            .http1_only()
            .timeout(REQUEST_TIMEOUT)
            .connect_timeout(CONNECT_TIMEOUT)
            .build();
        let client = client.map_err(|error| object_store::Error::Generic {
            store: "S3",
            source: error.into(),
        })?;
        Ok(HttpClient::new(S3Client {
            client: HttpClient::new(client),
            location: Arc::clone(&self.0),
            last_server_time: Mutex::default(),
        }))
    }
}

#[derive(Debug)]
struct S3Client {
    client: HttpClient,
    location: Arc<S3Location>,
    /// The `Date` of the last response that showed a clock skew, and when it arrived.
    last_server_time: Mutex<Option<(SystemTime, Instant)>>,
}

#[tonic::async_trait]
impl HttpService for S3Client {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (deadline, mut delay) = (Instant::now() + REQUEST_TIMEOUT, MIN_RETRY_DELAY);
        loop {
            let signed_at = (*self.last_server_time.lock())
                .map_or_else(SystemTime::now, |(time, received_at)| {
                    time + received_at.elapsed()
                });
            let signed_request = self.sign_request(request.clone(), signed_at).await?;
            let response = self.client.execute(signed_request).await?;
            let is_retryable = match response.status() {
                status if status.is_success() => return Ok(response),
                status if status.is_redirection() => {
                    let message = format!(
                        "the bucket answered with the redirect {status}, which is not followed; check \
                         --store-s3-url and --store-s3-region"
                    );
                    return Err(HttpError::new_boxed(HttpErrorKind::Unknown, message.into()));
                }
                StatusCode::INTERNAL_SERVER_ERROR
                | StatusCode::BAD_GATEWAY
                | StatusCode::SERVICE_UNAVAILABLE
                | StatusCode::GATEWAY_TIMEOUT
                | StatusCode::TOO_MANY_REQUESTS => true,
                // The response to HEAD has no error code.
                StatusCode::BAD_REQUEST | StatusCode::FORBIDDEN => self
                    .correct_clock_skew(response.headers(), signed_at)
                    .is_some(),
                _ => false,
            };
            if !is_retryable || Instant::now() > deadline {
                return remove_error_details(response).await;
            }
            sleep(delay.mul_f64(0.5 + fastrand::f64() / 2.0)).await;
            delay = MAX_RETRY_DELAY.min(2 * delay);
        }
    }
}

impl S3Client {
    /// Replaces the library's signature, whose time cannot be set, and keeps its payload hash.
    async fn sign_request(
        &self,
        request: HttpRequest,
        time: SystemTime,
    ) -> Result<HttpRequest, HttpError> {
        let parse_value = |text: &str| {
            HeaderValue::from_str(text)
                .map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))
        };
        let credential = self.location.credentials.read_credential().await;
        let (mut parts, body) = request.into_parts();
        let timestamp = format_timestamp(time);
        let host = parse_value(parts.uri.authority().map_or("", |host| host.as_str()))?;
        parts.headers.insert("host", host);
        parts.headers.insert("x-amz-date", parse_value(&timestamp)?);
        if let Some(token) = &credential.token {
            parts
                .headers
                .insert("x-amz-security-token", parse_value(token)?);
        }
        let (key_id, secret) = (&credential.key_id, &credential.secret_key);
        let signature = sign_s3_request(&parts, key_id, secret, &self.location.region, &timestamp);
        parts
            .headers
            .insert(AUTHORIZATION, parse_value(&signature)?);
        // HTTP/2 sends the URI's authority instead.
        parts.headers.remove("host");
        Ok(HttpRequest::from_parts(parts, body))
    }

    /// Returns `None` unless the response's `Date` shows that `signed_at` was wrong.
    fn correct_clock_skew(&self, headers: &HeaderMap, signed_at: SystemTime) -> Option<()> {
        let server_time = httpdate::parse_http_date(headers.get(DATE)?.to_str().ok()?).ok()?;
        let skew = (server_time.duration_since(signed_at)).unwrap_or_else(|error| error.duration());
        (skew >= MIN_CLOCK_ERROR).then(|| {
            let skew_s = skew.as_secs();
            tracing::warn!(
                skew_s,
                "the bucket's clock differs; signing requests with its time"
            );
            *self.last_server_time.lock() = Some((server_time, Instant::now()));
        })
    }
}

/// Keeps only the error's code. The rest can quote the request's session token.
async fn remove_error_details(response: HttpResponse) -> Result<HttpResponse, HttpError> {
    let (parts, body) = response.into_parts();
    let content = body.bytes().await?;
    let text = String::from_utf8_lossy(&content);
    let (_, rest) = text.split_once("<Code>").unwrap_or_default();
    let code = String::from_iter(
        rest.chars()
            .take_while(char::is_ascii_alphanumeric)
            .take(64),
    );
    Ok(HttpResponse::from_parts(parts, code.into()))
}
