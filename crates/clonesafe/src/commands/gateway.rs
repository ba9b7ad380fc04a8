//! `clonesafe gateway`

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clonesafe_gateway::{CellConfig, CellPeers, GatewayConfig, StoreLocation, TlsCertificate};
use clonesafe_protocol::rpc::Service;
use clonesafe_transport::Role;
use futures::future::select_all;

use crate::lambda_options::LambdaOptions;
use crate::node::{ServiceOptions, bind_listener, listen_for_shutdown, run_with_membership};
use crate::store_options::S3Options;
use crate::telemetry_options::TraceOptions;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    service: ServiceOptions,
    /// The address of the HTTP API
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:9000")]
    listen: SocketAddr,
    /// Serve the HTTP API over TLS with this PEM certificate chain, which is reloaded when it changes
    #[arg(long, value_name = "FILE", requires = "tls_key_file")]
    tls_certificate_file: Option<PathBuf>,
    /// The certificate's private key, in PEM format
    #[arg(long, value_name = "FILE", requires = "tls_certificate_file")]
    tls_key_file: Option<PathBuf>,
    /// Allow plain HTTP on an address other than loopback, because a proxy terminates TLS
    #[arg(long)]
    behind_tls_proxy: bool,
    /// The address at which hosts reach the image store; one for each cell
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:9010")]
    #[arg(value_delimiter = ',')]
    store_listen: Vec<SocketAddr>,
    /// The address at which hosts join the cluster and renew their certificates; one for each cell
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:9050")]
    #[arg(value_delimiter = ',')]
    join_listen: Vec<SocketAddr>,
    /// The image store's directory, which all gateways of a cluster share
    #[arg(long, value_name = "DIR")]
    #[arg(
        required_unless_present = "store_s3_url",
        conflicts_with = "store_s3_url"
    )]
    store_dir: Option<PathBuf>,
    #[command(flatten)]
    s3: S3Options,
    #[command(flatten)]
    lambda: LambdaOptions,
    #[command(flatten)]
    traces: TraceOptions,
    /// Use only these ledger nodes [default: all that announce themselves]
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    ledger: Vec<String>,
    /// How long the gateway keeps accepting requests after SIGTERM, while /healthz answers 503
    #[arg(long, value_name = "DURATION", default_value = "5s")]
    #[arg(value_parser = humantime::parse_duration)]
    drain_delay: Duration,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let tls_certificate = match arguments.tls_certificate_file.zip(arguments.tls_key_file) {
        Some((chain_path, key_path)) => {
            Some(TlsCertificate::load_files(chain_path, key_path).await?)
        }
        None => None,
    };
    ensure!(
        tls_certificate.is_some()
            || arguments.behind_tls_proxy
            || arguments.listen.ip().is_loopback(),
        "plain HTTP on {} would expose payloads and credentials; pass --tls-certificate-file and \
         --tls-key-file, or --behind-tls-proxy if a proxy terminates TLS",
        arguments.listen
    );
    let _trace_exporter = arguments.traces.start_exporter()?;
    let store_location = match arguments.s3.load_location()? {
        Some(location) => StoreLocation::S3(location),
        None => StoreLocation::Directory(std::path::absolute(
            arguments.store_dir.unwrap_or_default(),
        )?),
    };
    let database_urls = arguments.service.read_database_urls()?;
    let cell_count = database_urls.len();
    ensure!(
        arguments.store_listen.len() == cell_count && arguments.join_listen.len() == cell_count,
        "--store-listen and --join-listen need one address for each database URL, of which there are {cell_count}"
    );
    ensure!(
        cell_count == 1 || arguments.ledger.is_empty(),
        "--ledger needs a cluster with one cell"
    );
    let (mut cells, mut memberships, mut root_keys) = (Vec::new(), Vec::new(), None);
    for (index, database_url) in database_urls.into_iter().enumerate() {
        let store_listener = bind_listener(arguments.store_listen[index])?;
        let join_listener = bind_listener(arguments.join_listen[index])?;
        let listeners = [
            (Service::Store, &store_listener),
            (Service::Membership, &join_listener),
        ];
        let node =
            (arguments.service).prepare_member(Role::Gateway, index, database_url, &listeners)?;
        let view = &node.member.view;
        let store_address = (arguments.service).format_address(store_listener.local_addr()?)?;
        cells.push(CellConfig {
            identity: view.identity.clone(),
            database_url: node.database_url,
            store_listener,
            ledger: view.connect_service(Service::Ledger, &arguments.ledger)?,
            peers: CellPeers {
                join_address: (arguments.service).format_address(join_listener.local_addr()?)?,
                store_address,
                gateways: view.connect_service(Service::Store, &[])?,
                leases: view.connect_service(Service::Lease, &[])?,
            },
        });
        root_keys = Some(node.root_keys);
        memberships.push(Box::pin(async move {
            node.member.follow_cluster(Some(join_listener)).await
        }));
    }
    let config = GatewayConfig {
        cells,
        api_token: arguments.service.load_api_token()?,
        root_keys: root_keys.expect("there is a database URL"),
        http_listener: bind_listener(arguments.listen)?,
        tls_certificate,
        drain_delay: arguments.drain_delay,
        max_starved_attempt_count: clonesafe_gateway::DEFAULT_MAX_STARVED_ATTEMPT_COUNT,
        store_location,
        region: arguments.lambda.region,
    };
    let role = clonesafe_gateway::run_gateway(config, listen_for_shutdown()?);
    run_with_membership(role, async { select_all(memberships).await.0 }).await
}
