//! One module for each subcommand.

mod audit;
mod bench;
mod deploy;
mod init;
mod invoke;

use anyhow::Result;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a new function
    Init(init::Arguments),
    /// Build, check and publish a function
    Deploy(deploy::Arguments),
    /// Call a function and print its response
    Invoke(invoke::Arguments),
    /// Check every stored response and ledger entry
    Audit(audit::Arguments),
    /// Send load, check every answer and report latencies
    Bench(bench::Arguments),
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Init(arguments) => init::run(arguments),
            Self::Deploy(arguments) => deploy::run(arguments).await,
            Self::Invoke(arguments) => invoke::run(arguments).await,
            Self::Audit(arguments) => audit::run(arguments).await,
            Self::Bench(arguments) => bench::run(arguments).await,
        }
    }

    /// Returns the number of Tokio worker threads. `TOKIO_WORKER_THREADS` overrides it.
    pub fn choose_thread_count(&self) -> usize {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let max_thread_count = 8;
        std::env::var("TOKIO_WORKER_THREADS")
            .ok()
            .and_then(|text| text.parse().ok())
            .filter(|thread_count| *thread_count > 0)
            .unwrap_or(core_count.min(max_thread_count))
    }
}
