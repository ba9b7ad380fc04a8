//! Runs PostgreSQL as child processes.
//!
//! [`PrivateServer`] is the single server of a local cluster, and [`TemporaryServer`] a disposable
//! one for tests.

mod account;
mod error;
mod files;
mod installation;
mod orphans;
mod server;
mod settings;
mod temporary;

pub use error::PostgresError;
pub use server::PrivateServer;
pub use settings::ServerSize;
pub use temporary::{TemporaryServer, find_free_port};
