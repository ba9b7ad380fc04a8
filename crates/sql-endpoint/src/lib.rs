//! The PostgreSQL server that a worker sees inside its sandbox.
//!
//! The host keeps each connection's session: its prepared statements, portals, settings and
//! transaction block. Only statements travel, to a ledger node, where all of one invocation's run in
//! one transaction. This crate recognizes commands in order to emulate them. Safety does not depend
//! on that: whatever it lets through, the database refuses to commit.

mod binding;
mod budget;
mod client;
mod command;
mod connection;
mod effects;
mod endpoint;
mod error;
mod frames;
mod image_sessions;
mod lexer;
mod literals;
mod membership;
mod parser;
mod portal;
mod remote;
mod session;
mod session_collector;
mod setting_changes;
mod settings;
mod startup;
mod stream;
mod transaction;

pub use client::SqlClient;
pub use endpoint::{ENDPOINT_ADDRESS, ENVIRONMENT, SqlEndpoint};
pub use image_sessions::ImageSessions;
pub use session_collector::SessionCollector;
pub use transaction::conclusion::{Conclusion, UsedTransaction};
