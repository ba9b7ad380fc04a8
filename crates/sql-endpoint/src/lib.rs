//! The PostgreSQL server that a worker sees inside its sandbox.
//!
//! The host keeps each connection's session: its prepared statements, portals, settings and
//! transaction block. Only statements travel, to a ledger node, where all of one invocation's run in
//! one transaction, a block at a time. This crate recognizes the commands that concern a session. The
//! fence does not depend on that: whatever it lets through, the database refuses to commit.

mod binding;
mod budget;
mod cancellation;
mod client;
mod command;
mod connection;
mod endpoint;
mod error;
mod held_cursor;
mod image_sessions;
mod invocation_boundary;
pub mod lexer;
mod literals;
mod parser;
mod portal;
mod remote;
mod server_failures;
mod session;
mod session_collector;
mod set_config;
mod settings;
mod startup;
mod stream;
mod transaction;

pub use client::SqlClient;
pub use endpoint::{ENDPOINT_ADDRESS, ENVIRONMENT, SqlEndpoint};
pub use image_sessions::ImageSessions;
pub use session_collector::SessionCollector;
pub use transaction::outcome::{TransactionOutcome, UsedTransaction};
