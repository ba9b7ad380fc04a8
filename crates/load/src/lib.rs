//! An open-loop load generator that checks every answer.
//!
//! Latency runs from a request's scheduled send time to its final response, so it includes the
//! generator's own delay, refusals and retries. A slow cluster does not slow the schedule.

mod check;
mod checker;
mod client;
mod collector;
mod gateway;
mod payment;
mod plan;
mod report;
mod requests;
mod runner;

pub use payment::Payment;
pub use plan::{LoadPlan, Payload, Traffic, Workload};
pub use report::{LatencySummary, LoadReport, WindowReport, WorkloadReport};
pub use runner::run_load;

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error("gateway URL {0:?} is not supported: expected http[s]://HOST:PORT")]
    InvalidGatewayUrl(String),
    #[error("the API token must be visible ASCII")]
    InvalidToken,
    #[error("function name {0:?} is invalid: expected 1 to 64 letters, digits, `-` and `_`")]
    InvalidFunctionName(String),
    #[error("cannot open {connection_count} connections to {address}: {source}")]
    Connect {
        connection_count: usize,
        address: String,
        source: std::io::Error,
    },
    #[error("the plan has no gateway URL")]
    NoGateway,
    #[error("a task of the load generator failed: {0}")]
    Task(#[from] tokio::task::JoinError),
}
