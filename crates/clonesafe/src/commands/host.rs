//! `clonesafe host`

use clap::builder::RangedU64ValueParser;

const DEFAULT_MAX_WORKERS: usize = 1000;
const DEFAULT_MAX_QUEUED_REQUESTS: usize = 10_000;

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
        arguments.extend(self.no_cgroups.then(|| "--no-cgroups".to_owned()));
        arguments
    }
}

fn parse_limit() -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(1..=1_000_000)
}
