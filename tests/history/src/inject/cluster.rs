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

/// With `--two-cells`, these form cell 1, and the others but the gateways cell 0.
const SECOND_CELL_NAMES: [&str; 7] = [
    "database-3",
    "database-4",
    "database-5",
    "lease-2",
    "ledger-2",
    "host-3",
    "host-4",
];
const MEMBER_COUNT: usize = 3;

/// A cluster that needs longer after its last fault has ended has an outage that does not heal.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);

/// The default port of a member's server, and that of its replacement.
const MEMBER_PORTS: [u16; 2] = [5440, 5442];

/// Returns the role and the index in a name such as `host-2`.
pub fn split_name(name: &str) -> (&str, u8) {
    let (role, index) = name.split_once('-').unwrap_or((name, ""));
    (role, index.parse().unwrap_or(0))
}

fn format_address(machine_index: usize) -> String {
    format!("10.0.0.{}", 10 + machine_index)
}

fn list_machine_names() -> impl Iterator<Item = &'static str> {
    MACHINE_NAMES.into_iter().chain(SECOND_CELL_NAMES)
}

fn get_cell_index(machine_name: &str) -> usize {
    SECOND_CELL_NAMES.contains(&machine_name).into()
}

/// Includes the machines of cell 1.
fn list_addresses(role: &str, suffix: &str) -> Vec<String> {
    (list_machine_names().enumerate())
        .filter(|(_, name)| split_name(name).0 == role)
        .map(|(index, _)| format_address(index) + suffix)
        .collect()
}

fn format_node_arguments(name: &str, address: &str, host_options: &str) -> String {
    let (role, index) = split_name(name);
    let disk = Machine::format_disk_path(name);
    let (cell, member_index) = (get_cell_index(name), usize::from(index) % MEMBER_COUNT);
    let gateways = list_addresses("gateway", &format!(":905{cell}")).join(",");
    let service = format!("{role} --secrets-dir secrets --database-url-file database-url");
    match role {
        "database" => format!(
            "database run --config replication-{cell}.json --member-index {member_index} --data-dir {disk}/member"
        ),
        "gateway" => format!(
            "{service} --listen {address}:9000 --store-listen {address}:9010 \
             --join-listen {address}:9050 --store-dir store --behind-tls-proxy"
        ),
        "lease" => format!("{service}-{cell} --listen {address}:9020"),
        "ledger" => format!("{service}-{cell} --listen {address}:9030"),
        _ => format!(
            "host --join {gateways} --join-token-file join-token-{cell} --name {name} \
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
    /// By cell. `history-sql` lives in the first.
    pub database_urls: Vec<String>,
    /// The primary of cell 1 at the last health check.
    second_primary_index: AtomicUsize,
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
        cell_count: usize,
        log_directory: &Path,
    ) -> Result<Self> {
        prepare_environment().await?;
        let run = async |arguments: &str| {
            run_command(&mut create_client_command(program, arguments)).await
        };
        let mut database_urls = Vec::new();
        for (cell, members) in
            (0..cell_count).zip(list_addresses("database", "").chunks(MEMBER_COUNT))
        {
            let (config, members) = (
                format!("--config replication-{cell}.json"),
                members.join(","),
            );
            run(&format!(
                "database init {config} --small-database --members {members}"
            ))
            .await?;
            let url = run(&format!("database url {config}")).await?;
            std::fs::write(format!("{RUN_DIRECTORY}/database-url-{cell}"), &url)?;
            database_urls.push(url.trim().to_owned());
        }
        std::fs::write(
            format!("{RUN_DIRECTORY}/database-url"),
            database_urls.join("\n"),
        )?;
        // Unlike the nodes, the checker does not learn a replacement's address.
        let hosts = list_addresses("database", &format!(":{},", MEMBER_PORTS[1]));
        for (url, hosts) in database_urls.iter_mut().zip(hosts.chunks(MEMBER_COUNT)) {
            *url = url.replace('@', &format!("@{}", hosts.concat()));
        }
        run("init-cluster --secrets-dir secrets").await?;

        let mut machines = Vec::new();
        for (index, name) in list_machine_names().enumerate() {
            let (address, cell) = (format_address(index), get_cell_index(name));
            if cell == cell_count {
                break;
            }
            let mut arguments = format_node_arguments(name, &address, host_options);
            if cell_count > 1 && split_name(name).0 == "gateway" {
                arguments +=
                    &format!(" --store-listen {address}:9011 --join-listen {address}:9051");
            }
            if has_zones {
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
            if split_name(name).0 == "database" {
                machine.start_node()?;
            }
            machines.push(machine);
        }
        if cell_count > 1 {
            run("init-cells --database-url-file database-url").await?;
        }
        let start_role = |role| {
            (machines
                .iter()
                .filter(|machine| split_name(&machine.name).0 == role))
            .try_for_each(Machine::start_node)
        };
        ["gateway", "lease", "ledger"]
            .into_iter()
            .try_for_each(start_role)?;
        for cell in 0..cell_count {
            let gateway_url = format!("http://{}", list_addresses("gateway", ":9000")[0]);
            // An earlier release lacks the option.
            let option = if cell_count > 1 {
                &format!("--cell {cell}")
            } else {
                ""
            };
            let arguments = format!(
                "join-tokens create {option} --api-token-file secrets/api-token --gateway-url {gateway_url}"
            );
            let token = wait_until(async || run(&arguments).await).await?;
            std::fs::write(format!("{RUN_DIRECTORY}/join-token-{cell}"), token)?;
        }
        start_role("host")?;
        let api_token = std::fs::read_to_string(format!("{RUN_DIRECTORY}/secrets/api-token"))?;
        let gateway_addresses = list_addresses("gateway", ":9000");
        Ok(Self {
            machines,
            gateway_urls: (gateway_addresses.iter())
                .map(|address| format!("http://{address}"))
                .collect(),
            database_urls,
            second_primary_index: AtomicUsize::new(0),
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

    /// Moves the member on `machine` to the port that it does not use.
    pub async fn replace_member(&self, machine: &Machine) -> Result<()> {
        let run = async |arguments: &str| {
            run_command(&mut create_client_command(&self.program, arguments)).await
        };
        let (address, index) = (
            &machine.address,
            usize::from(split_name(&machine.name).1) % MEMBER_COUNT,
        );
        let config = format!(
            "--config replication-{}.json",
            get_cell_index(&machine.name)
        );
        let url = run(&format!("database url {config}")).await?;
        let port =
            MEMBER_PORTS[usize::from(url.contains(&format!("{address}:{}", MEMBER_PORTS[0])))];
        let arguments = format!(
            "database replace-member {config} --member-index {index} --address {address} --port {port}"
        );
        wait_until(async || run(&arguments).await).await.map(drop)
    }

    /// Fails if the product's own audit finds a violation.
    pub async fn run_audit(&self) -> Result<String> {
        self.run_gateway_command("audit", None).await
    }

    /// Succeeds if the primary and `min_standby_count` standbys are trusted, and every gateway sees
    /// every host. Returns the index of the primary.
    pub async fn check_health(&self, min_standby_count: usize) -> Result<usize> {
        let host_count = (self
            .machines
            .iter()
            .filter(|machine| split_name(&machine.name).0 == "host"))
        .count();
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
        if self.database_urls.len() > 1 {
            let index = self.find_primary(1, min_standby_count).await?;
            self.second_primary_index.store(index, Ordering::Relaxed);
        }
        self.find_primary(0, min_standby_count).await
    }

    async fn find_primary(&self, cell_index: usize, min_standby_count: usize) -> Result<usize> {
        let arguments = &format!("database status --config replication-{cell_index}.json");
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

    /// Accepts a machine's name, `primary`, `standby-0`, `standby-1`, and `primary-1` for that of cell 1.
    pub fn find_machine(&self, name: &str, primary_index: usize) -> Result<&Machine> {
        match split_name(name) {
            ("primary", 1) => self.find_machine(
                SECOND_CELL_NAMES[self.second_primary_index.load(Ordering::Relaxed)],
                0,
            ),
            ("primary", _) => Ok(&self.machines[primary_index]),
            ("standby", index) => Ok(&self.machines[(primary_index + 1 + usize::from(index)) % 3]),
            _ => (self.machines.iter().find(|machine| machine.name == name))
                .with_context(|| format!("there is no machine {name:?}")),
        }
    }
}
