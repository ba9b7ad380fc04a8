//! `clonesafe hosts`

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clonesafe_protocol::api::{HostState, HostStateRequest, HostStatus};
use clonesafe_transport::check_node_name;
use reqwest::Method;

use crate::client::{CellOption, ClusterOptions, GatewayClient, OutputOptions};
use crate::output::{format_time, print_cell_table, print_json, print_line};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Above the longest timeout of a request.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(16 * 60);

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    list: ListOptions,
}

#[derive(clap::Args)]
struct ListOptions {
    #[command(flatten)]
    cell: CellOption,
    #[command(flatten)]
    options: OutputOptions,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the hosts (the default)
    List(ListOptions),
    /// Stop new traffic to a host, and wait until its requests have finished
    Drain(HostOptions),
    /// Let a drained host serve again
    Undrain(HostOptions),
    /// Fence a compromised host's workers now, and refuse its certificate and its join token
    Revoke(HostOptions),
    /// Forget a drained, stopped or revoked host: its certificate is refused and its name is free
    Remove(HostOptions),
}

#[derive(clap::Args)]
struct HostOptions {
    name: String,
    #[command(flatten)]
    cell: CellOption,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    match arguments.command.unwrap_or(Command::List(arguments.list)) {
        Command::List(options) => print_hosts(options).await,
        Command::Drain(options) => set_state(options, HostState::Drained).await,
        Command::Undrain(options) => set_state(options, HostState::Active).await,
        Command::Revoke(options) => set_state(options, HostState::Revoked).await,
        Command::Remove(options) => set_state(options, HostState::Removed).await,
    }
}

async fn fetch_hosts(client: &GatewayClient, cell: CellOption) -> Result<Vec<HostStatus>> {
    let request = client.build_request(Method::GET, "/v1/hosts");
    client.fetch_document(request.query(&cell)).await
}

async fn print_hosts(ListOptions { cell, options }: ListOptions) -> Result<()> {
    let hosts = fetch_hosts(&options.cluster.connect_client().await?, cell).await?;
    if options.json {
        return print_json(&hosts);
    }
    let format_row = |host: HostStatus| {
        let state = match (host.state, host.has_lease) {
            (HostState::Active, true) => "live".to_owned(),
            (HostState::Active, false) => "offline".to_owned(),
            (HostState::Drained, true) => "draining".to_owned(),
            (state, _) => state.to_string(),
        };
        (
            host.cell,
            [
                host.name,
                state,
                host.address.unwrap_or_else(|| "-".to_owned()),
                format_time(host.certificate_expires_at_unix_ms),
                host.authority_version.to_string(),
            ],
        )
    };
    let headers = ["NAME", "STATE", "ADDRESS", "CERTIFIED_UNTIL", "AUTHORITY"];
    print_cell_table(headers, hosts.into_iter().map(format_row));
    Ok(())
}

async fn set_state(options: HostOptions, state: HostState) -> Result<()> {
    let name = &options.name;
    check_node_name(name)?;
    let client = options.cluster.connect_client().await?;
    let request = client.build_request(Method::PUT, &format!("/v1/hosts/{name}/state"));
    let request = request
        .query(&options.cell)
        .json(&HostStateRequest { state });
    let has_state = async || {
        let hosts = fetch_hosts(&client, options.cell).await?;
        let host = hosts.iter().find(|host| host.name == *name);
        Ok(host.map_or(HostState::Removed, |host| host.state) == state)
    };
    client.send_change(request, has_state).await?;
    if state == HostState::Drained {
        let start_time = Instant::now();
        let is_serving = |host: &HostStatus| host.name == *name && host.has_lease;
        while fetch_hosts(&client, options.cell)
            .await?
            .iter()
            .any(is_serving)
        {
            ensure!(
                start_time.elapsed() < DRAIN_TIMEOUT,
                "host {name} still holds its lease after {DRAIN_TIMEOUT:?}; stop or revoke it"
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    print_line!("Host {name} is {state}");
    if state == HostState::Revoked {
        print_line!("The token with which it joined is revoked too; other hosts are not affected");
    }
    Ok(())
}
