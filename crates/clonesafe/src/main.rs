//! The `clonesafe` binary: client commands, node processes and the local cluster.
#![warn(clippy::print_stdout, clippy::print_stderr)]

mod client;
mod cluster_file;
mod commands;
mod config_file;
mod json_lines;
mod lambda_options;
mod local;
mod logging;
#[cfg(test)]
mod manual_tests;
mod node;
mod output;
mod root_key;
mod runtime;
mod secret_prompt;
mod secrets;
mod standard_error;
mod state_directory;
mod store_options;
mod telemetry_options;
mod user_directories;

use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{CommandFactory, FromArgMatches, Parser};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::commands::Command;
use crate::standard_error::print_diagnostic;

const MAX_PREALLOCATED_FD_COUNT: u64 = 1 << 16;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs functions from memory checkpoints, and makes every resumed worker distinct.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

fn main() -> ExitCode {
    let command = logging::initialize_logging().and_then(|()| parse_command());
    let exit_code = match command.and_then(run_command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            print_diagnostic!("error: {error:#}");
            node::choose_exit_code(&error)
        }
    };
    standard_error::flush_records();
    exit_code
}

fn build_parser() -> clap::Command {
    config_file::add_config_option(Arguments::command())
}

fn parse_command() -> Result<Command> {
    let parser = build_parser();
    let arguments = config_file::expand_arguments(&parser, std::env::args_os().collect())?;
    Ok(Arguments::from_arg_matches(&parser.get_matches_from(arguments))?.command)
}

fn run_command(mut command: Command) -> Result<()> {
    node::bind_lifetime_to_supervisor()?;
    raise_descriptor_limit()?;
    disable_core_dumps()?;
    // Only a process with a single thread can enter a user namespace.
    match &mut command {
        Command::Host(_) => clonesafe_host::enter_host_namespaces()?,
        Command::Doctor(arguments) => {
            let result = clonesafe_host::enter_host_namespaces();
            arguments.namespace_error = result.err().map(|error| error.to_string());
        }
        _ => {}
    }
    if command.is_node() {
        standard_error::start_writer_thread().context("cannot start the log writer")?;
    }
    let runtime =
        runtime::build_runtime(&command).context("cannot start the asynchronous runtime")?;
    let result = runtime.block_on(command.run_subcommand());
    // Dropping the runtime would wait for every blocking task.
    runtime.shutdown_background();
    result
}

/// Memory holds card numbers and keys. PostgreSQL and every other child inherit both settings.
fn disable_core_dumps() -> Result<()> {
    if clonesafe_faults::is_injected("allow_core_dumps") {
        let mut limit = getrlimit(Resource::Core);
        limit.current = limit.maximum;
        return Ok(setrlimit(Resource::Core, limit)?);
    }
    // The kernel ignores a limit of 0 when `core_pattern` is a pipe, but not a limit of 1.
    let bytes = Some(
        getrlimit(Resource::Core)
            .maximum
            .map_or(1, |bytes| bytes.min(1)),
    );
    let limit = Rlimit {
        current: bytes,
        maximum: bytes,
    };
    setrlimit(Resource::Core, limit).context("cannot lower RLIMIT_CORE")?;
    // A dump that ignores the limit then has no memory. A kernel without core dumps lacks the file.
    let _ = std::fs::write("/proc/self/coredump_filter", "0");
    Ok(())
}

/// A burst needs several descriptors for each request, and the usual soft limit is 1,024.
fn raise_descriptor_limit() -> Result<()> {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit).context("cannot raise RLIMIT_NOFILE to its hard limit")?;
    // Once there are threads, each doubling of the descriptor table waits for an RCU grace period,
    // and every thread that opens a descriptor waits with it. The table never shrinks.
    let table_size = limit
        .maximum
        .unwrap_or(u64::MAX)
        .min(MAX_PREALLOCATED_FD_COUNT);
    let highest_fd = i32::try_from(table_size - 1)?;
    // A closed stderr costs only this optimization.
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest_fd);
    Ok(())
}
