//! `clonesafe host`

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::num::NonZero;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::builder::RangedU64ValueParser;
use clonesafe_host::{DEFAULT_MAX_QUEUED_REQUESTS, DEFAULT_MAX_WORKERS, HostConfig};
use clonesafe_membership::{HostMember, HostMemberConfig};
use clonesafe_protocol::rpc::Service;
use clonesafe_transport::check_address;

use crate::node::{ZoneOption, bind_listener, listen_for_shutdown};
use crate::secrets::read_join_token;
use crate::telemetry_options::MetricsOptions;
use crate::user_directories::find_default_data_directory;

pub const IDENTITY_FILE_NAME: &str = "identity";
const DEFAULT_PORT: u16 = 9040;

#[derive(clap::Args)]
pub struct Arguments {
    /// The --join-listen address of one or more gateways, separated by commas
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    join: Vec<String>,
    /// The file with the join token, or - for standard input; needed only to join [default: the
    /// value of $CLONESAFE_JOIN_TOKEN]
    #[arg(long, value_name = "FILE")]
    join_token_file: Option<PathBuf>,
    /// The name under which a new host joins [default: the machine's hostname]
    #[arg(long)]
    name: Option<String>,
    /// A directory for this host alone [default: ~/.local/share/clonesafe/host]
    #[arg(long, value_name = "DIR")]
    state_dir: Option<PathBuf>,
    /// The file that keeps the host's key and certificate [default: identity in --state-dir]
    #[arg(long, value_name = "FILE")]
    identity_file: Option<PathBuf>,
    /// The address of the host service [default: port 9040 of the interface that reaches --join]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The address at which other nodes reach this host [default: the listen address]
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    #[command(flatten)]
    zone: ZoneOption,
    /// Use only these lease nodes [default: all that announce themselves]
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    lease: Vec<String>,
    /// Use only these ledger nodes [default: all that announce themselves]
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    ledger: Vec<String>,
    /// Use only these image store addresses [default: those of all gateways]
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    store: Vec<String>,
    #[command(flatten)]
    workers: WorkerOptions,
    #[command(flatten)]
    metrics: MetricsOptions,
}

/// The host options that `up` has too.
#[derive(Clone, clap::Args)]
pub struct WorkerOptions {
    /// The most workers on one host
    #[arg(long, value_name = "N", default_value_t = DEFAULT_MAX_WORKERS)]
    #[arg(value_parser = parse_limit())]
    max_workers: usize,
    /// The most requests for one function that wait for a worker on one host
    #[arg(long, value_name = "N", default_value_t = DEFAULT_MAX_QUEUED_REQUESTS)]
    #[arg(value_parser = parse_limit())]
    max_queued_requests: usize,
    /// The empty sandboxes that one host keeps ready for bursts [default: 32 for each core, up to 512]
    #[arg(long, value_name = "N")]
    pub spare_slots: Option<NonZero<usize>>,
    /// The memory for images on one host [default: 70% of its memory]
    #[arg(long, value_name = "MIB")]
    image_cache_mib: Option<u32>,
    /// Enforce memory and thread limits by polling, even where cgroups are writable
    #[arg(long)]
    no_cgroups: bool,
}

impl WorkerOptions {
    /// Returns the arguments that parse to these options.
    pub fn format_arguments(&self) -> Vec<String> {
        let mut arguments = vec![
            format!("--max-workers={}", self.max_workers),
            format!("--max-queued-requests={}", self.max_queued_requests),
        ];
        arguments.extend(
            self.spare_slots
                .map(|count| format!("--spare-slots={count}")),
        );
        arguments.extend(
            self.image_cache_mib
                .map(|size| format!("--image-cache-mib={size}")),
        );
        arguments.extend(self.no_cgroups.then(|| "--no-cgroups".to_owned()));
        arguments
    }
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let shutdown = listen_for_shutdown()?;
    for address in arguments.join.iter().chain(&arguments.advertise) {
        check_address(address)?;
    }
    let listener = bind_listener(match arguments.listen {
        Some(address) => address,
        None => (find_source_address(&arguments.join)?, DEFAULT_PORT).into(),
    })?;
    arguments.metrics.start_listener()?;
    let mut listen_address = listener.local_addr()?;
    if arguments.advertise.is_none() && listen_address.ip().is_unspecified() {
        listen_address.set_ip(find_source_address(&arguments.join)?);
    }
    let advertised_address = arguments.advertise.unwrap_or(listen_address.to_string());
    let state_directory = match arguments.state_dir {
        Some(path) => std::path::absolute(path)?,
        None => find_default_data_directory()?.join("host"),
    };
    let joining = HostMember::start(HostMemberConfig {
        join_addresses: arguments.join,
        join_token: read_join_token(arguments.join_token_file.as_deref())?,
        identity_path: (arguments.identity_file)
            .unwrap_or(state_directory.join(IDENTITY_FILE_NAME)),
        name: arguments.name,
        default_name: derive_default_name(),
    });
    let Some(mut member) = shutdown.run_until_cancelled(joining).await.transpose()? else {
        return Ok(());
    };
    let view = &member.view;
    view.identity.set_zone(arguments.zone.get_name());
    let config = HostConfig {
        identity: view.identity.clone(),
        listener,
        advertised_address,
        lease_service: view.connect_service(Service::Lease, &arguments.lease)?,
        ledger_service: view.connect_service(Service::Ledger, &arguments.ledger)?,
        store_service: view.connect_service(Service::Store, &arguments.store)?,
        is_drained: member.is_drained.subscribe(),
        membership_summaries: member.summaries.clone(),
        state_directory,
        use_cgroups: !arguments.workers.no_cgroups,
        spare_slot_count: arguments.workers.spare_slots,
        image_cache_mib: arguments.workers.image_cache_mib,
        max_workers: arguments.workers.max_workers,
        max_queued_requests: arguments.workers.max_queued_requests,
    };
    let mut host = std::pin::pin!(clonesafe_host::run_host(config, shutdown.clone()));
    tokio::select! {
        result = &mut host => Ok(result?),
        Err(error) = member.follow_cluster() => {
            shutdown.cancel();
            host.await?;
            Err(error.into())
        }
    }
}

/// Returns this machine's address on the route to the cluster. Connecting a UDP socket selects
/// the route and sends nothing.
fn find_source_address(join_addresses: &[String]) -> Result<IpAddr> {
    let probe_route = |destination: SocketAddr| {
        let any_address: IpAddr = match destination {
            SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        let socket = UdpSocket::bind((any_address, 0)).ok()?;
        socket.connect(destination).ok()?;
        Some(socket.local_addr().ok()?.ip())
    };
    (join_addresses.iter())
        .filter_map(|address| address.to_socket_addrs().ok())
        .flatten()
        .find_map(probe_route)
        .with_context(|| {
            let addresses = join_addresses.join(" or ");
            format!(
                "cannot resolve or route to {addresses}; check --join, or pass --listen IP:PORT"
            )
        })
}

/// Returns the first label of the hostname, in the characters of a node name.
fn derive_default_name() -> String {
    let hostname = rustix::system::uname()
        .nodename()
        .to_string_lossy()
        .to_lowercase();
    let label = hostname.split('.').next().unwrap_or_default();
    label.replace('_', "-")
}

fn parse_limit() -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(1..=1_000_000)
}
