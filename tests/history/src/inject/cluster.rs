//! A cluster of simulated machines, set up as docs/operating/deployment.md and docs/operating/high-availability.md say.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clonesafe_test_support::Poller;
use tokio::process::Command;

use super::machine::{Machine, RUN_DIRECTORY, prepare_environment};
use super::process::run_command;
use super::zones::get_zone;

pub const MACHINE_NAMES: [&str; 12] = [
    "database-0",
    "database-1",
    "database-2",
    "gateway-0",
    "gateway-1",
    "lease-0",
    "lease-1",
    "ledger-0",
    "ledger-1",
    "host-0",
    "host-1",
    "host-2",
];

/// A cluster that needs longer after its last fault has ended has an outage that does not heal.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);

/// Returns the role and the index in a name such as `host-2`.
pub fn split_name(name: &str) -> (&str, u8) {
    let (role, index) = name.split_once('-').unwrap_or((name, ""));
    (role, index.parse().unwrap_or(0))
}

fn format_address(machine_index: usize) -> String {
    format!("10.0.0.{}", 10 + machine_index)
}

fn list_addresses(role: &str, suffix: &str) -> Vec<String> {
    (MACHINE_NAMES.iter().enumerate())
        .filter(|(_, name)| split_name(name).0 == role)
        .map(|(index, _)| format_address(index) + suffix)
        .collect()
}

fn format_node_arguments(name: &str, address: &str, host_options: &str) -> String {
    let (role, index) = split_name(name);
    let disk = Machine::format_disk_path(name);
    let gateways = list_addresses("gateway", ":9050").join(",");
    let service = format!("{role} --secrets-dir secrets --database-url-file database-url");
    match role {
        "database" => format!(
            "database run --config replication.json --member-index {index} --data-dir {disk}/member"
        ),
        "gateway" => format!(
            "{service} --listen {address}:9000 --store-listen {address}:9010 \
             --join-listen {address}:9050 --store-dir store --behind-tls-proxy"
        ),
        "lease" => format!("{service} --listen {address}:9020"),
        "ledger" => format!("{service} --listen {address}:9030"),
        _ => format!(
            "host --join {gateways} --join-token-file join-token --name {name} \
             --listen {address}:9040 --state-dir {disk}/state --no-cgroups --max-workers 200 \
             {host_options}"
        ),
    }
}

/// Polls `check` until it succeeds, or returns its last error.
pub async fn wait_until<T>(check: impl AsyncFn() -> Result<T>) -> Result<T> {
    let poller = Poller::new(RECOVERY_TIMEOUT, Duration::from_millis(250));
    poller.wait_for_success(check).await.map_err(|last_error| {
        let error = last_error.unwrap_or_else(|| anyhow!("no response"));
        error.context(format!("still unhealthy after {RECOVERY_TIMEOUT:?}"))
    })
}

fn create_client_command(program: &Path, arguments: &str) -> Command {
    let mut command = Command::new(program);
    command
        .args(arguments.split_whitespace())
        .current_dir(RUN_DIRECTORY)
        .env("NO_PROXY", "*");
    command
}

pub struct Cluster {
    pub machines: Vec<Machine>,
    pub gateway_urls: Vec<String>,
    pub database_url: String,
    pub api_token: String,
    program: PathBuf,
    command_failure_count: AtomicUsize,
    http_client: reqwest::Client,
}

impl Cluster {
    /// `defects` is the nodes' `CLONESAFE_FAULTS`.
    pub async fn start_machines(
        program: &Path,
        defects: &str,
        host_options: &str,
        has_zones: bool,
        log_directory: &Path,
    ) -> Result<Self> {
        prepare_environment().await?;
        let run = async |arguments: &str| {
            run_command(&mut create_client_command(program, arguments)).await
        };
        let members = list_addresses("database", "").join(",");
        run(&format!(
            "database init --config replication.json --small-database --members {members}"
        ))
        .await?;
        let database_url = run("database url --config replication.json").await?;
        std::fs::write(format!("{RUN_DIRECTORY}/database-url"), &database_url)?;
        run("init-cluster --secrets-dir secrets").await?;

        let mut machines = Vec::new();
        for (index, name) in MACHINE_NAMES.into_iter().enumerate() {
            let address = format_address(index);
            if name == "host-0" {
                let gateway_url = format!("http://{}", list_addresses("gateway", ":9000")[0]);
                let arguments = format!(
                    "join-tokens create --api-token-file secrets/api-token --gateway-url {gateway_url}"
                );
                let token = wait_until(async || run(&arguments).await).await?;
                std::fs::write(format!("{RUN_DIRECTORY}/join-token"), token)?;
            }
            let mut arguments = format_node_arguments(name, &address, host_options);
            if has_zones && split_name(name).0 != "database" {
                arguments += &format!(" --zone {}", get_zone(name));
            }
            let machine = Machine::create_machine(
                name,
                &address,
                program,
                &arguments,
                defects,
                log_directory,
            )
            .await?;
            machine.start_node()?;
            machines.push(machine);
        }
        let api_token = std::fs::read_to_string(format!("{RUN_DIRECTORY}/secrets/api-token"))?;
        let gateway_addresses = list_addresses("gateway", ":9000");
        Ok(Self {
            machines,
            gateway_urls: (gateway_addresses.iter())
                .map(|address| format!("http://{address}"))
                .collect(),
            database_url: database_url.trim().to_owned(),
            api_token: api_token.trim().to_owned(),
            program: program.to_owned(),
            command_failure_count: AtomicUsize::new(0),
            http_client: reqwest::Client::builder()
                .no_proxy()
                .timeout(Duration::from_secs(2))
                .build()?,
        })
    }

    /// After a failure, the next command uses the other gateway.
    pub async fn run_gateway_command(
        &self,
        arguments: &str,
        directory: Option<&Path>,
    ) -> Result<String> {
        let mut command = create_client_command(&self.program, arguments);
        command
            .args(directory)
            .args(["--api-token-file", "secrets/api-token", "--gateway-url"]);
        let index = self.command_failure_count.load(Ordering::Relaxed) % self.gateway_urls.len();
        let result = run_command(command.arg(&self.gateway_urls[index])).await;
        (self.command_failure_count).fetch_add(result.is_err().into(), Ordering::Relaxed);
        result
    }

    /// Fails if the product's own audit finds a violation.
    pub async fn run_audit(&self) -> Result<String> {
        self.run_gateway_command("audit", None).await
    }

    /// Succeeds if the primary and `min_standby_count` standbys are trusted, and every gateway sees
    /// every host. Returns the index of the primary.
    pub async fn check_health(&self, min_standby_count: usize) -> Result<usize> {
        let host_count = list_addresses("host", "").len();
        for url in &self.gateway_urls {
            let response = self
                .http_client
                .get(format!("{url}/healthz"))
                .send()
                .await?;
            let health: serde_json::Value = response.error_for_status()?.json().await?;
            ensure!(
                health["live_host_count"] == host_count,
                "{url} reports {health}"
            );
        }
        let arguments = "database status --config replication.json";
        let status = run_command(&mut create_client_command(&self.program, arguments)).await?;
        let find_members =
            |state| (status.lines().enumerate()).filter(move |(_, line)| line.contains(state));
        let primary = find_members(": primary, trusted").next();
        let standby_count = find_members(": standby, trusted").count();
        let primary = primary.filter(|_| standby_count >= min_standby_count);
        Ok(primary
            .with_context(|| format!("the database reports:\n{status}"))?
            .0)
    }

    /// Accepts a machine's name, `primary`, `standby-0` and `standby-1`.
    pub fn find_machine(&self, name: &str, primary_index: usize) -> Result<&Machine> {
        match split_name(name) {
            ("primary", _) => Ok(&self.machines[primary_index]),
            ("standby", index) => Ok(&self.machines[(primary_index + 1 + usize::from(index)) % 3]),
            _ => (self.machines.iter().find(|machine| machine.name == name))
                .with_context(|| format!("there is no machine {name:?}")),
        }
    }
}
