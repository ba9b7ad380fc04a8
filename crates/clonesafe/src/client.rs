//! Finds a cluster and calls its gateways over HTTP.

use std::env;
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clonesafe_protocol::api::ErrorBody;
use futures::future::select_ok;
use reqwest::{Client, Method, RequestBuilder, Response, Url};

use crate::cluster_file::{CLUSTER_FILE_NAME, ClusterFile, find_default_data_directory};
use crate::secrets::read_api_token;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const HEALTH_CHECK_TIMEOUT: Duration = Duration::from_secs(5);

/// The options of every client command.
#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct ClusterOptions {
    /// The cluster file [default: $CLONESAFE_CLUSTER, then cluster.json in the default data directory]
    #[arg(long, value_name = "FILE", conflicts_with = "gateway_urls")]
    cluster: Option<PathBuf>,
    /// Use this gateway instead of a cluster file; repeatable
    #[arg(long = "gateway-url", value_name = "URL", value_delimiter = ',')]
    gateway_urls: Vec<String>,
    /// The file with the API token for --gateway-url [default: the value of $CLONESAFE_API_TOKEN]
    #[arg(long, value_name = "FILE", requires = "gateway_urls")]
    api_token_file: Option<PathBuf>,
}

impl ClusterOptions {
    /// Returns a client that prefers the first gateway to pass a health check.
    pub async fn connect(&self) -> Result<GatewayClient> {
        let client = if self.gateway_urls.is_empty() {
            let cluster_file = ClusterFile::load(&self.find_cluster_file()?)?;
            GatewayClient::new(&cluster_file.gateway_urls, cluster_file.api_token)?
        } else {
            let api_token = read_api_token(self.api_token_file.as_deref())?;
            GatewayClient::new(&self.gateway_urls, api_token)?
        };
        if client.gateway_urls.len() > 1 {
            client.select_healthy_gateway().await;
        }
        Ok(client)
    }

    fn find_cluster_file(&self) -> Result<PathBuf> {
        let variable = env::var_os("CLONESAFE_CLUSTER").filter(|value| !value.is_empty());
        match self.cluster.clone().or(variable.map(PathBuf::from)) {
            Some(path) => Ok(path),
            None => Ok(find_default_data_directory()?.join(CLUSTER_FILE_NAME)),
        }
    }
}

#[derive(Clone)]
pub struct GatewayClient {
    http_client: Client,
    /// Without a trailing slash.
    pub gateway_urls: Vec<String>,
    pub api_token: String,
    gateway_index: Arc<AtomicUsize>,
}

impl GatewayClient {
    pub fn new(gateway_urls: &[String], api_token: String) -> Result<Self> {
        ensure!(!gateway_urls.is_empty(), "the cluster has no gateway URL");
        let parsed_urls = gateway_urls.iter().map(|url| parse_gateway_url(url));
        let parsed_urls = parsed_urls.collect::<Result<Vec<_>>>()?;
        let mut builder = Client::builder().connect_timeout(CONNECT_TIMEOUT);
        if parsed_urls.iter().any(is_loopback) {
            builder = builder.no_proxy();
        }
        if parsed_urls.iter().all(|url| url.scheme() == "http") {
            // Skips the system's certificate store, which is slow to load and may be absent.
            builder = builder.tls_certs_only([]);
        }
        let trim_url = |url: &Url| url.as_str().trim_end_matches('/').to_owned();
        Ok(Self {
            http_client: builder.build().context("cannot create an HTTP client")?,
            gateway_urls: parsed_urls.iter().map(trim_url).collect(),
            api_token,
            gateway_index: Arc::default(),
        })
    }

    /// Returns the URL of the gateway that requests go to.
    pub fn gateway_url(&self) -> &str {
        let index = self.gateway_index.load(Ordering::Relaxed);
        &self.gateway_urls[index % self.gateway_urls.len()]
    }

    /// Sends later requests to the next gateway.
    pub fn switch_gateway(&self) {
        self.gateway_index.fetch_add(1, Ordering::Relaxed);
    }

    /// Starts an authenticated request for `path`, which begins with a slash.
    pub fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        let url = format!("{}{path}", self.gateway_url());
        let request = self.http_client.request(method, url);
        request.bearer_auth(&self.api_token)
    }

    /// Returns the response if its status is a success, and otherwise the gateway's message.
    pub async fn send_request(&self, request: RequestBuilder) -> Result<Response> {
        let response = request.send().await;
        let response = response.map_err(|error| self.describe_connection_error(error))?;
        if response.status().is_success() {
            Ok(response)
        } else {
            Err(read_error_response(response).await)
        }
    }

    pub fn describe_connection_error(&self, error: reqwest::Error) -> anyhow::Error {
        let cause = anyhow!(error).root_cause().to_string();
        let url = self.gateway_url();
        anyhow!("no response from the gateway at {url} ({cause}); check that it is running")
    }

    /// A paused gateway accepts connections, so only a response shows that one is usable.
    async fn select_healthy_gateway(&self) {
        let checks = self.gateway_urls.iter().enumerate().map(|(index, url)| {
            let request = self.http_client.get(format!("{url}/healthz"));
            Box::pin(async move {
                let response = request.timeout(HEALTH_CHECK_TIMEOUT).send().await?;
                response.error_for_status().map(|_| index)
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
        Err(_) => anyhow!("the gateway answered HTTP {status}"),
    }
}

fn parse_gateway_url(text: &str) -> Result<Url> {
    Url::parse(text)
        .ok()
        .filter(|url| matches!(url.scheme(), "http" | "https"))
        .with_context(|| format!("gateway URL {text:?} is invalid: expected http://HOST:PORT"))
}

fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}
