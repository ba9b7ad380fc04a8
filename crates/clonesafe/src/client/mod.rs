//! Calls a cluster's gateways over HTTP.

mod event_log;
mod options;
mod remedy;

use std::fs;
use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use clonesafe_protocol::api::{COMMAND_AGE_HEADER, ErrorBody};
use clonesafe_protocol::messages::ChangeConfirmation;
use futures::future::select_ok;
use reqwest::redirect::Policy;
use reqwest::{Client, Method, RequestBuilder, Response, Url};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use serde::de::DeserializeOwned;

pub use self::options::{CellOption, ClusterOptions, OutputOptions};
use self::remedy::choose_remedy;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const HEALTH_CHECK_TIMEOUT: Duration = Duration::from_secs(5);
/// A change can wait for a failover twice: in the event log, and in its own commit.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(90);
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone)]
pub struct GatewayClient {
    http_client: Client,
    /// Without a trailing slash.
    pub gateway_urls: Vec<String>,
    pub api_token: String,
    pub tls_config: Arc<ClientConfig>,
    gateway_index: Arc<AtomicUsize>,
    start_time: Instant,
}

impl GatewayClient {
    pub fn new(gateway_urls: &[String], api_token: String, ca_path: Option<&Path>) -> Result<Self> {
        ensure!(
            !gateway_urls.is_empty(),
            "the cluster has no gateway URL; if it runs with --database-only, start it without"
        );
        let parsed_urls = gateway_urls.iter().map(|url| parse_gateway_url(url));
        let parsed_urls = parsed_urls.collect::<Result<Vec<_>>>()?;
        let mut builder = Client::builder()
            .connect_timeout(CONNECT_TIMEOUT)
            // Ends a request without a timeout whose connection is lost silently.
            .tcp_keepalive(PROBE_INTERVAL)
            // A gateway never redirects, and the target's 200 would pass for a gateway's.
            .redirect(Policy::none());
        if parsed_urls.iter().any(is_loopback) {
            builder = builder.no_proxy();
        }
        // The system's certificate store is slow to load, and may be absent.
        let uses_tls = parsed_urls.iter().any(|url| url.scheme() == "https");
        let roots = if uses_tls {
            load_roots(ca_path)?
        } else {
            RootCertStore::empty()
        };
        let tls_config = ClientConfig::builder_with_provider(Arc::new(default_provider()))
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        let builder = builder.tls_backend_preconfigured(tls_config.clone());
        let trim_url = |url: &Url| url.as_str().trim_end_matches('/').to_owned();
        Ok(Self {
            http_client: builder.build().context("cannot create an HTTP client")?,
            gateway_urls: parsed_urls.iter().map(trim_url).collect(),
            api_token,
            tls_config: Arc::new(tls_config),
            gateway_index: Arc::default(),
            start_time: Instant::now(),
        })
    }

    /// Returns the URL of the gateway that requests go to.
    pub fn get_gateway_url(&self) -> &str {
        let index = self.gateway_index.load(Ordering::Relaxed);
        &self.gateway_urls[index % self.gateway_urls.len()]
    }

    /// Sends later requests to the next gateway.
    pub fn switch_gateway(&self) {
        self.gateway_index.fetch_add(1, Ordering::Relaxed);
    }

    /// Starts an authenticated request for `path`, which begins with a slash.
    pub fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.build_long_request(method, path)
            .timeout(REQUEST_TIMEOUT)
    }

    /// [`Self::build_request`] without a timeout, for a stream or for work that grows with the data.
    pub fn build_long_request(&self, method: Method, path: &str) -> RequestBuilder {
        let url = format!("{}{path}", self.get_gateway_url());
        let request = self.http_client.request(method, url);
        // A command that has waited for a health check or another request still yields to a later one.
        let age_ms = self.start_time.elapsed().as_millis().to_string();
        request
            .header(COMMAND_AGE_HEADER, age_ms)
            .bearer_auth(&self.api_token)
    }

    /// Fails if the gateway stalls before `future` completes.
    pub async fn run_until_stall<T>(&self, future: impl Future<Output = T>) -> Result<T> {
        tokio::select! {
            output = future => Ok(output),
            error = self.wait_for_stall(PROBE_TIMEOUT) => Err(self.describe_connection_error(error)),
        }
    }

    /// Returns the response, whatever its status.
    pub async fn fetch_response(&self, request: RequestBuilder) -> Result<Response> {
        let response = self.run_until_stall(request.send()).await?;
        response.map_err(|error| self.describe_connection_error(error))
    }

    /// Returns the response if its status is a success, and otherwise the gateway's message.
    pub async fn send_request(&self, request: RequestBuilder) -> Result<Response> {
        let response = self.fetch_response(request).await?;
        if response.status().is_success() {
            Ok(response)
        } else {
            Err(read_error_response(response).await)
        }
    }

    /// [`Self::send_request`] for a route whose response is empty. A proxy can send such a response
    /// too, so `is_applied` has to read the change back.
    pub async fn send_change(
        &self,
        request: RequestBuilder,
        is_applied: impl AsyncFnOnce() -> Result<bool>,
    ) -> Result<()> {
        let body = self.send_request(request).await?.bytes().await;
        ensure!(
            body.is_ok_and(|body| body.is_empty()),
            "the response is not a gateway's, so the outcome is unknown; check the URL and any proxy"
        );
        let is_applied = is_applied().await.context(
            "cannot confirm the change, so the outcome is unknown; check the URL and any proxy",
        )?;
        ensure!(
            is_applied,
            "the response was a success, but the cluster does not show the change; a proxy may have \
             answered instead of a gateway, or another command has undone the change"
        );
        Ok(())
    }

    /// [`Self::send_request`] for a route whose response is a [`ChangeConfirmation`].
    pub async fn send_confirmed_change(&self, request: RequestBuilder) -> Result<()> {
        let confirmation = self.send_request(request).await?.json().await;
        ensure!(
            matches!(confirmation, Ok(ChangeConfirmation { is_applied: true })),
            "the response does not confirm the change, so the outcome is unknown; a proxy or a gateway of \
             release 0.3.0 has answered, so check the URL and repeat the command"
        );
        Ok(())
    }

    /// [`Self::send_request`] for a route whose response is one JSON document.
    pub async fn fetch_document<Document: DeserializeOwned>(
        &self,
        request: RequestBuilder,
    ) -> Result<Document> {
        let response = self.send_request(request).await?;
        (self.run_until_stall(response.json()).await?).context("cannot read the gateway's response")
    }

    pub fn describe_connection_error(&self, error: reqwest::Error) -> anyhow::Error {
        let remedy = choose_remedy(&error);
        let cause = anyhow!(error).root_cause().to_string();
        let url = self.get_gateway_url();
        anyhow!("no response from the gateway at {url} ({cause}); {remedy}")
    }

    /// Completes once a health check times out. A gateway that drains refuses the connection, and
    /// still finishes its requests.
    pub async fn wait_for_stall(&self, probe_timeout: Duration) -> reqwest::Error {
        let url = format!("{}/healthz", self.get_gateway_url());
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            let start_time = Instant::now();
            // `CONNECT_TIMEOUT` is shorter, and can elapse on a link that an upload saturates.
            while let Err(error) = self
                .http_client
                .get(&url)
                .timeout(probe_timeout)
                .send()
                .await
                && error.is_timeout()
            {
                if start_time.elapsed() >= probe_timeout {
                    return error;
                }
            }
        }
    }

    /// A paused gateway accepts connections, so only a response shows that one is usable.
    async fn select_healthy_gateway(&self) {
        let checks = self.gateway_urls.iter().enumerate().map(|(index, url)| {
            let request = self.http_client.get(format!("{url}/healthz"));
            Box::pin(async move {
                let response = request
                    .timeout(HEALTH_CHECK_TIMEOUT)
                    .send()
                    .await
                    .map_err(drop)?;
                response.status().is_success().then_some(index).ok_or(())
            })
        });
        if let Ok((index, _)) = select_ok(checks).await {
            self.gateway_index.store(index, Ordering::Relaxed);
        }
    }
}

/// Turns a response with an error status into an error with the gateway's message.
pub async fn read_error_response(response: Response) -> anyhow::Error {
    let status = response.status();
    match response.json::<ErrorBody>().await {
        Ok(body) => anyhow!("{} (HTTP {status})", body.message),
        Err(_) if status.is_redirection() => {
            anyhow!(
                "a proxy answered HTTP {status}, which no gateway sends; check the URL and the proxy"
            )
        }
        Err(_) => anyhow!("the gateway answered HTTP {status}"),
    }
}

fn load_roots(ca_path: Option<&Path>) -> Result<RootCertStore> {
    let (certificates, error) = match ca_path {
        Some(path) => {
            let text = fs::read(path)
                .with_context(|| format!("cannot read --ca-file {}", path.display()))?;
            let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&text);
            (
                CertificateDer::pem_slice_iter(text).flatten().collect(),
                None,
            )
        }
        None => {
            let loaded = rustls_native_certs::load_native_certs();
            (loaded.certs, loaded.errors.first().map(ToString::to_string))
        }
    };
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates);
    let cause = error.as_deref().unwrap_or("none was found");
    ensure!(
        !roots.is_empty(),
        "cannot load a certificate authority ({cause}); name a PEM file with --ca-file"
    );
    Ok(roots)
}

fn parse_gateway_url(text: &str) -> Result<Url> {
    Url::parse(text)
        .ok()
        .filter(|url| matches!(url.scheme(), "http" | "https"))
        .with_context(|| format!("gateway URL {text:?} is invalid: expected http[s]://HOST:PORT"))
}

fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

/// Returns `path` with those of `parameters` that have a value.
pub fn append_query(path: &str, parameters: &[(&str, Option<&str>)]) -> String {
    let pairs = parameters
        .iter()
        .filter_map(|&(name, value)| Some((name, value?)));
    let url = Url::parse_with_params("http://gateway", pairs).expect("the base URL is valid");
    format!("{path}?{}", url.query().unwrap_or_default())
}
