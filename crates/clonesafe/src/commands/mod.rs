//! One module for each subcommand.

mod archive;
mod audit;
mod bench;
mod credentials;
mod database;
mod deploy;
mod doctor;
mod erase;
mod events;
mod feed;
mod gateway;
mod host;
mod hosts;
mod image;
mod init;
mod init_cells;
mod init_cluster;
mod invoke;
mod join_tokens;
mod keys;
mod lease;
mod ledger;
mod logs;
mod messages;
mod migrate;
mod request;
mod restore;
mod retention;
mod secrets;
mod status;
mod up;
mod versions;
mod webhooks;

use anyhow::Result;

pub use self::host::{IDENTITY_FILE_NAME, WorkerOptions};
use crate::output::write_output;
use crate::standard_error::relay_child_output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a local cluster in the foreground
    Up(up::Arguments),
    /// Show the cluster's health and recent traffic, with a remedy for each problem
    Status(status::Arguments),
    /// Write a new function
    Init(init::Arguments),
    /// Build, check and publish a function
    Deploy(deploy::Arguments),
    /// Create a function's database schema and apply its migrations
    Migrate(migrate::Arguments),
    /// Call a function and print its response
    Invoke(invoke::Arguments),
    #[command(flatten)]
    Versions(versions::Command),
    /// Print a function's recent output from all hosts
    Logs(logs::Arguments),
    /// Show what happened to one request: its attempts, its commit and its ledger entries
    Request(request::Arguments),
    /// Erase one request's stored response; its ID stays committed
    Erase(erase::Arguments),
    /// List, redrive and cancel a function's stored invocations and webhooks
    #[command(subcommand)]
    Messages(messages::Command),
    /// Enable and read a function's feed of ledger entries
    #[command(subcommand)]
    Feed(feed::Command),
    /// Check every stored response and ledger entry
    Audit(audit::Arguments),
    /// Move old ledger entries to the object store, and read them there
    #[command(subcommand)]
    Archive(archive::Command),
    /// Show or set how long request IDs are remembered
    Retention(retention::Arguments),
    /// Describe images
    #[command(subcommand)]
    Image(image::Command),
    /// Set, list and delete a function's secrets
    #[command(subcommand)]
    Secrets(secrets::Command),
    /// Set, list, rotate and delete a function's webhook endpoints
    #[command(subcommand)]
    Webhooks(webhooks::Command),
    /// Create, list and revoke API credentials
    #[command(subcommand)]
    Credentials(credentials::Command),
    /// Print the log of changes and failed logins as JSON lines
    Events(events::Arguments),
    /// List and rotate the cluster's keys
    #[command(subcommand)]
    Keys(keys::Command),
    /// List, drain, revoke and remove hosts
    Hosts(hosts::Arguments),
    /// Create, list and revoke the tokens with which hosts join
    #[command(subcommand)]
    JoinTokens(join_tokens::Command),
    /// Generate the root key and the API token of a cluster on separate machines
    InitCluster(init_cluster::Arguments),
    /// Make several databases the cells of one cluster
    InitCells(init_cells::Arguments),
    /// Run one gateway
    Gateway(gateway::Arguments),
    /// Run one host
    Host(host::Arguments),
    /// Run one lease node
    Lease(lease::Arguments),
    /// Run one ledger node
    Ledger(ledger::Arguments),
    /// Configure, run and inspect the members of a replicated database
    Database(database::Arguments),
    /// Check that a backup or a copy of the database is complete, and let nodes use it
    Restore(restore::Arguments),
    /// Declare that a copied directory replaces its original, which has not run since the copy
    AcceptMove {
        /// The data directory of `up` or of a member, or a host's state directory or identity file
        path: std::path::PathBuf,
    },
    /// Send load, check every answer and report latencies
    Bench(bench::Arguments),
    /// Check that this machine can run nodes, and print a remedy for each problem
    Doctor(doctor::Arguments),
    /// Print the completion script for a shell
    Completions { shell: clap_complete::Shell },
}

impl Command {
    /// Returns whether the command serves until it is stopped.
    pub fn is_node(&self) -> bool {
        match self {
            Self::Up(_) | Self::Gateway(_) | Self::Host(_) | Self::Lease(_) | Self::Ledger(_) => {
                true
            }
            Self::Database(arguments) => arguments.is_member(),
            _ => false,
        }
    }

    pub async fn run_subcommand(self) -> Result<()> {
        match self {
            Self::Up(arguments) => up::run_command(arguments).await,
            Self::Status(arguments) => status::run_command(arguments).await,
            Self::Init(arguments) => init::run_command(arguments),
            Self::Deploy(arguments) => deploy::run_command(arguments).await,
            Self::Migrate(arguments) => migrate::run_command(arguments).await,
            Self::Invoke(arguments) => invoke::run_command(arguments).await,
            Self::Versions(command) => versions::run_command(command).await,
            Self::Logs(arguments) => logs::run_command(arguments).await,
            Self::Request(arguments) => request::run_command(arguments).await,
            Self::Erase(arguments) => erase::run_command(arguments).await,
            Self::Messages(command) => messages::run_command(command).await,
            Self::Feed(command) => feed::run_command(command).await,
            Self::Doctor(arguments) => doctor::run_command(arguments).await,
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(
                    shell,
                    &mut crate::build_parser(),
                    "clonesafe",
                    &mut script,
                );
                write_output(&script);
                Ok(())
            }
            Self::Archive(command) => archive::run_command(command).await,
            Self::Audit(arguments) => audit::run_command(arguments).await,
            Self::Retention(arguments) => retention::run_command(arguments).await,
            Self::Image(command) => image::run_command(command).await,
            Self::Secrets(command) => secrets::run_command(command).await,
            Self::Webhooks(command) => webhooks::run_command(command).await,
            Self::Credentials(command) => credentials::run_command(command).await,
            Self::Events(arguments) => events::run_command(arguments).await,
            Self::Keys(command) => keys::run_command(command).await,
            Self::Hosts(arguments) => hosts::run_command(arguments).await,
            Self::JoinTokens(command) => join_tokens::run_command(command).await,
            Self::InitCluster(arguments) => init_cluster::run_command(arguments),
            Self::InitCells(arguments) => init_cells::run_command(arguments).await,
            Self::Gateway(arguments) => gateway::run_command(arguments).await,
            Self::Host(arguments) => host::run_command(arguments).await,
            Self::Lease(arguments) => lease::run_command(arguments).await,
            Self::Ledger(arguments) => ledger::run_command(arguments).await,
            Self::Database(arguments) => {
                if arguments.is_member() {
                    relay_child_output()?;
                }
                database::run_command(arguments).await
            }
            Self::Restore(arguments) => restore::run_command(arguments).await,
            Self::AcceptMove { path } => restore::accept_move(&path).await,
            Self::Bench(arguments) => bench::run_command(arguments).await,
        }
    }
}
