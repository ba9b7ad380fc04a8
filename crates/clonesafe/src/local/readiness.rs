//! Decides when a local cluster can serve every stored function.

use std::collections::HashMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result};
use clonesafe_database::{Database, HostRoute};
use clonesafe_gateway::{MAX_SNAPSHOT_AGE, WRONG_STORE_MESSAGE};
use clonesafe_protocol::rpc::host_client::HostClient;
use clonesafe_protocol::rpc::ledger_client::LedgerClient;
use clonesafe_protocol::rpc::{FunctionVersion, LookupRequest};
use clonesafe_protocol::status::ClusterStatus;
use clonesafe_transport::{NodeIdentity, Role, connect_lazily};
use futures::future::try_join_all;
use reqwest::Method;
use serde::Deserialize;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::cells::LocalCell;
use super::services::{ServiceNode, Services};
use crate::client::GatewayClient;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const STORE_POLL_INTERVAL: Duration = Duration::from_secs(2);
const NODE_TIMEOUT: Duration = Duration::from_secs(60);
const IMAGE_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Deserialize)]
struct GatewayHealth {
    live_host_count: usize,
}

pub struct ReadinessCheck {
    database: Database,
    /// A host's lease from the previous run can still be live, so only a new epoch counts.
    previous_epochs: HashMap<String, u64>,
    /// A version's token is cancelled when a host has failed to load its image.
    versions: Vec<(FunctionVersion, CancellationToken)>,
    /// The time of the last query and its result, which the checks of all hosts share.
    routes: Mutex<(Instant, HashMap<String, HostRoute>)>,
}

impl ReadinessCheck {
    /// Must be called before the hosts start.
    pub async fn prepare(database: Database) -> Result<Self> {
        let versions = database.load_catalog().await?.versions.into_iter();
        let hosts = database.list_routable_hosts().await?.into_iter();
        Ok(Self {
            database,
            routes: Mutex::new((Instant::now(), HashMap::new())),
            previous_epochs: hosts.map(|host| (host.host_id, host.epoch)).collect(),
            versions: versions
                .map(|version| (version, CancellationToken::new()))
                .collect(),
        })
    }

    pub async fn wait_for_cell(
        &self,
        services: &Services,
        cell: LocalCell,
        hosts: &[&ServiceNode],
        identity: &NodeIdentity,
        api_token: &str,
    ) -> Result<()> {
        let host_checks = try_join_all(hosts.iter().map(|host| self.wait_for_host(identity, host)));
        let client = GatewayClient::new(&services.list_gateway_urls(), api_token.to_owned(), None)?;
        tokio::select! {
            result = host_checks => drop(result?),
            never = self.skip_images_of_wrong_store(&client) => match never {},
        };
        for ledger in services.list_cell_nodes(cell, Role::Ledger) {
            wait_for_ledger(identity, ledger).await?;
        }
        Ok(())
    }

    pub async fn wait_for_gateways(
        checks: &[Self],
        services: &Services,
        host_count: usize,
        api_token: &str,
    ) -> Result<()> {
        for url in services.list_gateway_urls() {
            wait_for_gateway(url, api_token, host_count).await?;
        }
        if checks.iter().any(|check| !check.previous_epochs.is_empty()) {
            // The gateways may have counted the previous run's leases.
            sleep(MAX_SNAPSHOT_AGE).await;
        }
        Ok(())
    }

    /// Hosts take a refused store for an outage, and would retry for the whole `IMAGE_TIMEOUT`.
    async fn skip_images_of_wrong_store(&self, client: &GatewayClient) -> Infallible {
        loop {
            sleep(STORE_POLL_INTERVAL).await;
            let request = client.build_request(Method::GET, "/v1/status");
            let status = client.fetch_document::<ClusterStatus>(request).await;
            let mut nodes = status.iter().flat_map(|status| &status.nodes);
            if nodes.any(|node| node.problem.as_deref() == Some(WRONG_STORE_MESSAGE)) {
                tracing::warn!("no image can be loaded: {WRONG_STORE_MESSAGE}");
                self.versions
                    .iter()
                    .for_each(|(_, failure)| failure.cancel());
                return std::future::pending().await;
            }
        }
    }

    /// An image that does not load is reported, and does not keep other functions from serving.
    /// One host's failure ends the wait for all: only a few hosts at a time may read an image from
    /// the store, and the others do not learn of a damaged object before that.
    async fn wait_for_host(&self, identity: &NodeIdentity, host: &ServiceNode) -> Result<()> {
        let name = host.name.as_str();
        let previous_epoch = self.previous_epochs.get(name).copied();
        self.wait_for_route(name, |route| Some(route.epoch) != previous_epoch)
            .await?;
        let channel = connect_lazily(identity, Role::Host, &host.address.to_string())?;
        let mut client = HostClient::new(channel);
        for (version, failure) in &self.versions {
            let function_name = &version.function_name;
            tracing::info!("{name} is loading the image of {function_name}");
            let load = failure.run_until_cancelled(client.load_image(version.clone()));
            match timeout(IMAGE_TIMEOUT, load).await {
                Ok(None) => {}
                Ok(Some(Ok(_))) => {
                    let version_id = &version.version_id;
                    self.wait_for_route(name, |route| route.ready_version_ids.contains(version_id))
                        .await?;
                }
                Ok(Some(Err(status))) => {
                    failure.cancel();
                    tracing::warn!("{name} cannot load {function_name}: {}", status.message());
                }
                Err(_) => tracing::warn!("{name} is still loading {function_name}"),
            }
        }
        Ok(())
    }

    async fn wait_for_route(&self, name: &str, accepts: impl Fn(&HostRoute) -> bool) -> Result<()> {
        wait_until_ready(name, async || {
            let mut cache = self.routes.lock().await;
            let (load_time, routes) = &mut *cache;
            if load_time.elapsed() >= POLL_INTERVAL {
                let hosts = self.database.list_routable_hosts().await.ok()?.into_iter();
                *routes = hosts.map(|host| (host.host_id.clone(), host)).collect();
                *load_time = Instant::now();
            }
            accepts(routes.get(name)?).then_some(())
        })
        .await
    }
}

async fn wait_for_ledger(identity: &NodeIdentity, ledger: &ServiceNode) -> Result<()> {
    let channel = connect_lazily(identity, Role::Ledger, &ledger.address.to_string())?;
    let mut client = LedgerClient::new(channel);
    wait_until_ready(&ledger.name, async || {
        client.lookup(LookupRequest::default()).await.ok().map(drop)
    })
    .await
}

async fn wait_for_gateway(url: String, api_token: &str, host_count: usize) -> Result<()> {
    let client = GatewayClient::new(&[url], api_token.to_owned(), None)?;
    let name = format!("the gateway at {}", client.get_gateway_url());
    wait_until_ready(&name, async || {
        let request = client.build_request(Method::GET, "/healthz");
        let response = client.send_request(request).await.ok()?;
        let health: GatewayHealth = response.json().await.ok()?;
        (health.live_host_count >= host_count).then_some(())
    })
    .await
}

pub async fn wait_until_ready(
    name: &str,
    mut check: impl AsyncFnMut() -> Option<()>,
) -> Result<()> {
    let polling = async {
        while check().await.is_none() {
            sleep(POLL_INTERVAL).await;
        }
    };
    let result = timeout(NODE_TIMEOUT, polling).await;
    result.with_context(|| format!("{name} is not ready after {NODE_TIMEOUT:?}"))
}
