//! What the node commands have in common: membership, listeners and termination.

use std::convert::Infallible;
use std::env;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clonesafe_database::{TrialPolicy, open_state_directory, wait_for_marker_failure};
use clonesafe_membership::{MembershipError, ServiceMember, ServiceMemberConfig};
use clonesafe_protocol::keys::RootKeys;
use clonesafe_protocol::rpc::Service;
use clonesafe_transport::{DEFAULT_CERTIFICATE_LIFETIME, Role, parse_zone};
use rustix::process::{Signal, set_parent_process_death_signal};
use tokio::net::{TcpListener, TcpSocket};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

use crate::root_key::load_root_keys;
use crate::secrets::{API_TOKEN_FILE, read_api_token, read_database_url, read_database_urls};
use crate::state_directory::prepare_state_directory;
use crate::telemetry_options::MetricsOptions;

/// `clonesafe up` sets it to its own PID for each node.
pub const SUPERVISOR_PID_VARIABLE: &str = "CLONESAFE_SUPERVISOR_PID";

/// A burst can open thousands of connections at once. `net.core.somaxconn` caps the value.
const LISTEN_BACKLOG: u32 = 65_535;

/// `EX_CONFIG`: the cluster refuses this host, and a restart would not change that.
pub const REFUSED_EXIT_CODE: u8 = 78;

/// The options of every gateway, lease and ledger node.
#[derive(clap::Args)]
pub struct ServiceOptions {
    /// The directory that `clonesafe init-cluster` wrote; only a gateway reads its api-token
    #[arg(long, value_name = "DIR")]
    secrets_dir: PathBuf,
    /// The file with the PostgreSQL URL [default: the value of $CLONESAFE_DATABASE_URL]
    #[arg(long, value_name = "FILE")]
    database_url_file: Option<PathBuf>,
    /// The name or IP address at which other nodes reach this machine [default: the listen address]
    #[arg(long, value_name = "HOST")]
    advertise: Option<String>,
    /// Join a database from `clonesafe restore --trial`, whose commits end with that trial
    #[arg(long)]
    trial: bool,
    #[command(flatten)]
    zone: ZoneOption,
    #[command(flatten)]
    certificates: CertificateOptions,
    #[command(flatten)]
    metrics: MetricsOptions,
}

#[derive(clap::Args)]
pub struct ZoneOption {
    /// The availability zone of this machine; calls stay inside it where they can [default: none]
    #[arg(long, value_name = "NAME", value_parser = parse_zone)]
    zone: Option<String>,
}

impl ZoneOption {
    /// Returns an empty string without `--zone`.
    pub fn get_name(&self) -> &str {
        self.zone.as_deref().unwrap_or_default()
    }
}

/// The service options that `up` has too.
#[derive(Clone, clap::Args)]
pub struct CertificateOptions {
    /// How long the certificates that this node signs are valid; a gateway signs those of hosts
    #[arg(long, value_name = "DURATION", value_parser = parse_certificate_lifetime)]
    #[arg(default_value = humantime::format_duration(DEFAULT_CERTIFICATE_LIFETIME).to_string())]
    certificate_lifetime: Duration,
}

impl CertificateOptions {
    pub fn format_argument(&self) -> String {
        let lifetime = humantime::format_duration(self.certificate_lifetime);
        format!("--certificate-lifetime={lifetime}")
    }
}

/// A host learns within 2 s that a renewal is due, and needs time for a retry.
fn parse_certificate_lifetime(text: &str) -> Result<Duration> {
    let lifetime = humantime::parse_duration(text)?;
    let is_valid = (10..=365 * 24 * 3600).contains(&lifetime.as_secs());
    ensure!(is_valid, "expected 10s to 365d");
    Ok(lifetime)
}

pub struct ServiceNode {
    pub member: ServiceMember,
    pub database_url: String,
    pub root_keys: RootKeys,
}

impl ServiceOptions {
    /// Reads the secrets, and prepares the announcement of `listeners`.
    pub fn prepare_node(
        &self,
        role: Role,
        listeners: &[(Service, &TcpListener)],
    ) -> Result<ServiceNode> {
        let database_url = read_database_url(self.database_url_file.as_deref())?;
        self.prepare_member(role, 0, database_url, listeners)
    }

    pub fn read_database_urls(&self) -> Result<Vec<String>> {
        read_database_urls(self.database_url_file.as_deref())
    }

    /// [`Self::prepare_node`] for the URL at `url_index`. A gateway calls it for each cell.
    pub fn prepare_member(
        &self,
        role: Role,
        url_index: usize,
        database_url: String,
        listeners: &[(Service, &TcpListener)],
    ) -> Result<ServiceNode> {
        let root_keys = load_root_keys(&self.secrets_dir)?;
        let state_directory = prepare_state_directory(role, &root_keys, url_index, &database_url)?;
        let trial_policy = match env::var_os(SUPERVISOR_PID_VARIABLE) {
            Some(_) => TrialPolicy::AllowVerifiedUrl,
            None if self.trial => TrialPolicy::Allow,
            None => TrialPolicy::Refuse,
        };
        open_state_directory(state_directory, &database_url, trial_policy)?;
        if url_index == 0 {
            self.metrics.start_listener()?;
        }
        let mut addresses = Vec::new();
        for (service, listener) in listeners {
            addresses.push((*service, self.format_address(listener.local_addr()?)?));
        }
        let member = ServiceMember::new(ServiceMemberConfig {
            role,
            database_url: database_url.clone(),
            root_keys: root_keys.clone(),
            addresses,
            certificate_lifetime: self.certificates.certificate_lifetime,
        })?;
        member.view.identity.set_zone(self.zone.get_name());
        Ok(ServiceNode {
            member,
            database_url,
            root_keys,
        })
    }

    pub fn load_api_token(&self) -> Result<String> {
        read_api_token(Some(&self.secrets_dir.join(API_TOKEN_FILE)))
    }

    /// Returns the HOST:PORT at which other nodes reach `listen_address`.
    pub fn format_address(&self, listen_address: SocketAddr) -> Result<String> {
        let port = listen_address.port();
        let Some(host) = &self.advertise else {
            ensure!(
                !listen_address.ip().is_unspecified(),
                "other nodes cannot connect to {listen_address}; also pass --advertise HOST"
            );
            return Ok(listen_address.to_string());
        };
        if let Ok(ip_address) = host.parse() {
            return Ok(SocketAddr::new(ip_address, port).to_string());
        }
        ensure!(
            !host.contains(':'),
            "--advertise {host} is invalid: expected a name or an IP address, without a port"
        );
        Ok(format!("{host}:{port}"))
    }
}

/// Runs a role until it ends, or until the node's membership or disk fails.
pub async fn run_with_membership<Error: Into<anyhow::Error>>(
    role: impl Future<Output = Result<(), Error>>,
    membership: impl Future<Output = Result<Infallible, MembershipError>>,
) -> Result<()> {
    tokio::select! {
        result = role => result.map_err(Into::into),
        Err(error) = membership => Err(error.into()),
        error = wait_for_marker_failure() => Err(error.into()),
    }
}

pub fn choose_exit_code(error: &anyhow::Error) -> ExitCode {
    use MembershipError::{Refused, TokenRequired};
    match error.downcast_ref() {
        Some(Refused(_) | TokenRequired { .. }) => REFUSED_EXIT_CODE.into(),
        _ => ExitCode::FAILURE,
    }
}

pub fn bind_listener(address: SocketAddr) -> Result<TcpListener> {
    let listen = || {
        let socket = match address {
            SocketAddr::V4(_) => TcpSocket::new_v4()?,
            SocketAddr::V6(_) => TcpSocket::new_v6()?,
        };
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    let listener = listen().with_context(|| format!("cannot listen on {address}"))?;
    tracing::info!("listening on {}", listener.local_addr()?);
    Ok(listener)
}

/// Returns a token that SIGTERM or SIGINT cancels.
pub fn listen_for_shutdown() -> Result<CancellationToken> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let shutdown = CancellationToken::new();
    let trigger = shutdown.clone();
    tokio::spawn(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        trigger.cancel();
    });
    Ok(shutdown)
}

/// Makes the kernel kill this process when the `clonesafe up` that started it exits.
///
/// The signal is SIGKILL because a stopped process acts on no other.
pub fn bind_lifetime_to_supervisor() -> Result<()> {
    let Ok(supervisor_pid) = env::var(SUPERVISOR_PID_VARIABLE) else {
        return Ok(());
    };
    set_parent_process_death_signal(Some(Signal::KILL)).context("cannot set PR_SET_PDEATHSIG")?;
    ensure!(
        std::os::unix::process::parent_id().to_string() == supervisor_pid,
        "the supervisor with PID {supervisor_pid} has exited"
    );
    // Ctrl-C then reaches only the supervisor, which stops the nodes in order. And with autogroups, all
    // nodes of one session would weigh as much as one database backend. See journal/decisions/burst-bottlenecks.md.
    // The call fails only in the leader of a process group.
    let _ = rustix::process::setsid();
    Ok(())
}
