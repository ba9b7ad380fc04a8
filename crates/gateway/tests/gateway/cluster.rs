//! Starts gateways against the test peers, and calls their API.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use clonesafe_database::{Database, parameters};
use clonesafe_gateway::{DEFAULT_MAX_STARVED_ATTEMPT_COUNT, GatewayConfig};
use clonesafe_image::ObjectId;
use clonesafe_postgres::TemporaryServer;
use clonesafe_protocol::api::{DeployEvent, DeployRequest, ErrorBody};
use clonesafe_protocol::rpc::ledger_server::LedgerServer;
use clonesafe_protocol::rpc::{BuildConfig, FunctionConfig};
use clonesafe_test_support::Poller;
use clonesafe_transport::{CertificateAuthority, ReplicaSet, Role};
use reqwest::{Body, Client, Method, RequestBuilder, Response};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tonic::service::Routes;

use crate::peers::{Node, TestHost, TestLedger};

pub type TestResult<T = ()> = Result<T, Box<dyn std::error::Error>>;

pub const API_TOKEN: &str = "test-token";
pub const INVOKE_PATH: &str = "/2015-03-31/functions/echo/invocations";
/// Gateways only report it.
pub const JOIN_ADDRESS: &str = "127.0.0.1:9050";
pub const TIMEOUT: Duration = Duration::from_secs(30);
pub const POLLER: Poller = Poller::new(TIMEOUT, Duration::from_millis(5));
/// The header of an empty tree.
pub const ROOT_CONTENT: &str = "CSTREE\r\n\x01\0\0\0";

pub struct Cluster {
    pub gateway: Gateway,
    pub hosts: Vec<(Arc<TestHost>, Node)>,
    pub ledger: Arc<TestLedger>,
    pub database: Database,
    pub postgres: TemporaryServer,
    pub ledger_node: Node,
    store_directory: TempDir,
    authority: CertificateAuthority,
}

pub struct Gateway {
    pub address: String,
    pub client: Client,
}

impl Cluster {
    /// Also deploys the function `echo`.
    pub async fn start_nodes(host_count: usize) -> TestResult<Self> {
        Self::start_with_limit(host_count, DEFAULT_MAX_STARVED_ATTEMPT_COUNT).await
    }

    /// For a test with more open attempts than a starved gateway admits. Its clients share the
    /// gateway's thread, and stall it on a busy machine.
    pub async fn start_without_limit(host_count: usize) -> TestResult<Self> {
        Self::start_with_limit(host_count, usize::MAX).await
    }

    async fn start_with_limit(
        host_count: usize,
        max_starved_attempt_count: usize,
    ) -> TestResult<Self> {
        let postgres = TemporaryServer::start().await?;
        let database = Database::connect(postgres.get_url()).await?;
        let authority = CertificateAuthority::generate()?;
        let ledger = Arc::new(TestLedger::default());
        let routes = Routes::new(LedgerServer::from_arc(Arc::clone(&ledger)));
        let ledger_node =
            Node::start_server(&authority.issue_identity(Role::Ledger, "ledger")?, routes);
        let mut hosts = Vec::new();
        for index in 0..host_count {
            let host = Arc::new(TestHost {
                id: format!("host-{index}"),
                ledger: Arc::clone(&ledger),
                database: database.clone(),
                state: Default::default(),
            });
            let node = host.start_node(&authority.issue_identity(Role::Host, &host.id)?);
            let sql = "INSERT INTO clonesafe.hosts (host_id, address, epoch, expires_at)
                VALUES ($1, $2, 1, 'infinity')";
            let parameters = parameters![host.id.clone(), node.address.clone()];
            database.query_rows(sql, parameters, TIMEOUT).await?;
            hosts.push((host, node));
        }
        let store_directory = TempDir::new()?;
        let cluster = Self {
            gateway: Gateway::start_node(
                &authority,
                &postgres,
                &ledger_node,
                &store_directory,
                max_starved_attempt_count,
            )
            .await?,
            hosts,
            ledger,
            database,
            postgres,
            ledger_node,
            authority,
            store_directory,
        };
        cluster.gateway.wait_until_healthy().await;
        cluster.gateway.publish_version("echo").await?;
        Ok(cluster)
    }

    pub async fn add_gateway(&self) -> TestResult<Gateway> {
        Gateway::start_node(
            &self.authority,
            &self.postgres,
            &self.ledger_node,
            &self.store_directory,
            DEFAULT_MAX_STARVED_ATTEMPT_COUNT,
        )
        .await
    }

    pub fn get_dispatch_count(&self) -> usize {
        let hosts = self.hosts.iter();
        hosts
            .map(|(host, _)| host.state.dispatch_count.load(SeqCst))
            .sum()
    }

    pub async fn wait_for_dispatches(&self, count: usize) {
        POLLER
            .wait_until("the hosts have the dispatches", async || {
                self.get_dispatch_count() >= count
            })
            .await;
    }

    pub fn set_handlers_blocked(&self, is_blocked: bool) {
        for (host, _) in &self.hosts {
            host.state.is_blocked.send_replace(is_blocked);
        }
    }
}

impl Gateway {
    async fn start_node(
        authority: &CertificateAuthority,
        postgres: &TemporaryServer,
        ledger_node: &Node,
        store_directory: &TempDir,
        max_starved_attempt_count: usize,
    ) -> TestResult<Self> {
        let identity = authority.issue_identity(Role::Gateway, "gateway")?;
        let follow_no_node =
            |role| ReplicaSet::follow(&identity, role, tokio::sync::watch::channel(Vec::new()).1);
        let cell = clonesafe_gateway::CellConfig {
            identity: identity.clone(),
            database_url: postgres.get_url().to_owned(),
            store_listener: TcpListener::bind("127.0.0.1:0").await?,
            ledger: ReplicaSet::new(&identity, Role::Ledger, [&ledger_node.address])?,
            peers: clonesafe_gateway::CellPeers {
                join_address: JOIN_ADDRESS.to_owned(),
                store_address: String::new(),
                gateways: follow_no_node(Role::Gateway),
                leases: follow_no_node(Role::Lease),
            },
        };
        let config = GatewayConfig {
            cells: vec![cell],
            http_listener: TcpListener::bind("127.0.0.1:0").await?,
            tls_certificate: None,
            drain_delay: Duration::ZERO,
            max_starved_attempt_count,
            api_token: API_TOKEN.to_owned(),
            root_keys: clonesafe_protocol::keys::RootKeys::parse(&"7".repeat(64))?,
            region: "eu-west-1".to_owned(),
            store_location: clonesafe_gateway::StoreLocation::Directory(
                store_directory.path().to_owned(),
            ),
        };
        let address = config.http_listener.local_addr()?.to_string();
        tokio::spawn(clonesafe_gateway::run_gateway(config, Default::default()));
        Ok(Self {
            address,
            client: Client::builder().no_proxy().timeout(TIMEOUT).build()?,
        })
    }

    pub fn create_request(&self, method: Method, path: &str) -> RequestBuilder {
        let url = format!("http://{}{path}", self.address);
        self.client.request(method, url).bearer_auth(API_TOKEN)
    }

    pub fn create_post_request(&self, path: &str) -> RequestBuilder {
        self.create_request(Method::POST, path)
    }

    pub async fn wait_until_healthy(&self) {
        POLLER
            .wait_until("the gateway is healthy", async || {
                let response = self.create_request(Method::GET, "/healthz").send().await;
                response.is_ok_and(|response| response.status() == 200)
            })
            .await;
    }

    pub async fn wait_until_unhealthy(&self, expected_text: &str) {
        POLLER
            .wait_until("the gateway is unhealthy", async || {
                let response = self.create_request(Method::GET, "/healthz").send().await;
                let response = response.expect("a response");
                response.status() == 503
                    && response
                        .text()
                        .await
                        .expect("a body")
                        .contains(expected_text)
            })
            .await;
    }

    pub async fn invoke_function(&self, request_id: &str, payload: impl Into<Body>) -> Response {
        let request = self
            .create_post_request(INVOKE_PATH)
            .header("idempotency-key", request_id);
        request.body(payload).send().await.expect("a response")
    }

    /// Sends `count` requests with distinct IDs at once, and returns their statuses.
    pub async fn invoke_many(&self, prefix: &str, count: usize, payload: &'static str) -> Vec<u16> {
        let invoke = async |index| {
            let response = self
                .invoke_function(&format!("{prefix}-{index}"), payload)
                .await;
            response.status().as_u16()
        };
        futures::future::join_all((0..count).map(invoke)).await
    }

    pub async fn deploy_function(
        &self,
        name: &str,
        request: &DeployRequest,
    ) -> TestResult<Vec<DeployEvent>> {
        let upload = self.create_request(Method::PUT, &format!("/v1/objects/{}", request.root_id));
        upload.body(ROOT_CONTENT).send().await?.error_for_status()?;
        let deployment = self.create_post_request(&format!("/v1/functions/{name}/deployments"));
        let response = deployment.json(request).send().await?.error_for_status()?;
        let text = response.text().await?;
        let lines = text.lines().filter(|line| !line.is_empty());
        Ok(lines.map(serde_json::from_str).collect::<Result<_, _>>()?)
    }

    /// Returns the new version's number.
    pub async fn publish_version(&self, name: &str) -> TestResult<u32> {
        match self
            .deploy_function(name, &create_deploy_request())
            .await?
            .pop()
        {
            Some(DeployEvent::Published { version, .. }) => Ok(version),
            event => Err(format!("the deployment ended with {event:?}").into()),
        }
    }
}

pub fn create_deploy_request() -> DeployRequest {
    DeployRequest {
        traffic_percent: None,
        ticket: None,
        root_id: ObjectId::hash_content(ROOT_CONTENT.as_bytes()).to_string(),
        config: FunctionConfig {
            allows_hedging: true,
            memory_mib: 256,
            tmp_mib: 64,
            max_threads: 256,
            cpu_millicores: 2000,
            hook_timeout_ms: 2000,
            handler_timeout_ms: 5000,
            idle_timeout_ms: 60_000,
            max_invocations_per_worker: 2,
            unique_fields: vec!["/id".to_owned()],
            max_concurrent_requests: 1000,
            ..FunctionConfig::default()
        },
        build: BuildConfig {
            command: vec!["/var/task/bootstrap".to_owned()],
            init_timeout_ms: 120_000,
            init_memory_mib: 1024,
            ..BuildConfig::default()
        },
    }
}

pub fn get_header<'a>(response: &'a Response, name: &str) -> &'a str {
    let value = response.headers().get(name);
    value.and_then(|value| value.to_str().ok()).unwrap_or("")
}

pub async fn assert_error(response: Response, expected_status: u16, expected_text: &str) {
    let status = response.status();
    assert_ne!(get_header(&response, "x-amzn-errortype"), "", "{status}");
    let body: ErrorBody = response.json().await.expect("an error body");
    assert_eq!(status, expected_status, "{body:?}");
    assert!(body.message.contains(expected_text), "{body:?}");
}
