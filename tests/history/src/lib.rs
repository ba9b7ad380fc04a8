//! A history checker, written from the promises and the documentation alone.
//!
//! - [`record`] sends load and writes every attempt to a [`history`] file.
//! - [`timeline`] summarizes the latency and the availability in such a file.
//! - [`check`] compares it with the ledger.
//! - [`inject`] does all three on a cluster of its own, while it injects faults.
//!
//! The guests are `tests/functions/history` and `tests/functions/history-sql`.

pub mod check;
pub mod history;
pub mod inject;
mod messages;
pub mod record;
pub mod timeline;
pub mod workload;
