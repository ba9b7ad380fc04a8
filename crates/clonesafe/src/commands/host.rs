//! `clonesafe host`

use std::net::SocketAddr;
use std::num::NonZero;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::builder::RangedU64ValueParser;
use clonesafe_host::{DEFAULT_MAX_QUEUED_REQUESTS, DEFAULT_MAX_WORKERS, HostConfig};
use clonesafe_transport::Role;

use crate::node::{CredentialOptions, bind_listener, listen_for_shutdown};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    credentials: CredentialOptions,
    /// The address of the host service
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:9040")]
    listen: SocketAddr,
    /// The address at which gateways reach this host [default: the listen address]
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// The lease nodes, separated by commas
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(default_value = "127.0.0.1:9020")]
    lease: Vec<String>,
    /// The ledger nodes, separated by commas
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(default_value = "127.0.0.1:9030")]
    ledger: Vec<String>,
    /// The gateways' image store addresses, separated by commas
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(default_value = "127.0.0.1:9010")]
    store: Vec<String>,
    /// A directory for this host alone. It holds no durable data
    #[arg(long, value_name = "DIR")]
    state_dir: PathBuf,
    #[command(flatten)]
    workers: WorkerOptions,
}

/// The host options that `up` has too.
#[derive(clap::Args)]
pub struct WorkerOptions {
    /// The most workers on one host
    #[arg(long, value_name = "N", default_value_t = DEFAULT_MAX_WORKERS)]
    #[arg(value_parser = parse_limit())]
    max_workers: usize,
    /// The most requests for one function that wait for a worker on one host
    #[arg(long, value_name = "N", default_value_t = DEFAULT_MAX_QUEUED_REQUESTS)]
    #[arg(value_parser = parse_limit())]
    max_queued_requests: usize,
    /// The empty sandboxes that one host keeps ready for bursts [default: 8 for each core]
    #[arg(long, value_name = "N")]
    spare_slots: Option<NonZero<usize>>,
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
        arguments.extend(self.no_cgroups.then(|| "--no-cgroups".to_owned()));
        arguments
    }
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let identity = arguments.credentials.load_identity(Role::Host)?;
    ensure!(
        arguments.advertise.is_some() || !arguments.listen.ip().is_unspecified(),
        "gateways cannot connect to --listen {}; also pass --advertise HOST:PORT",
        arguments.listen
    );
    let listener = bind_listener(arguments.listen)?;
    let listen_address = listener.local_addr()?.to_string();
    let advertised_address = arguments.advertise.unwrap_or(listen_address);
    // Gateways parse the address in the same way. This channel never connects.
    clonesafe_transport::connect_lazily(&identity, Role::Host, &advertised_address)?;
    let config = HostConfig {
        identity,
        listener,
        advertised_address,
        lease_addresses: arguments.lease,
        ledger_addresses: arguments.ledger,
        store_addresses: arguments.store,
        state_directory: std::path::absolute(arguments.state_dir)?,
        use_cgroups: !arguments.workers.no_cgroups,
        spare_slot_count: arguments.workers.spare_slots,
        max_workers: arguments.workers.max_workers,
        max_queued_requests: arguments.workers.max_queued_requests,
    };
    Ok(clonesafe_host::run(config, listen_for_shutdown()?).await?)
}

fn parse_limit() -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(1..=1_000_000)
}
