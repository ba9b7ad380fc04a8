//! The database's end of the SQL endpoint: each function's role and migrations, a bounded pool of
//! backends that log in as those roles, and transactions that only the runner can commit.
//!
//! Nothing here parses SQL. The safety of a transaction rests on checks that the database makes.

mod authorization;
mod backend;
mod collector;
mod error;
mod migrate;
mod migration_order;
mod migration_transaction;
mod permits;
mod pg_dump;
mod pool;
mod queue;
mod reset;
mod row_security;
mod server_error;
mod spare_backends;
mod transaction;
mod wire;

pub use error::SqlError;
pub use migrate::{MigrationError, apply_migrations};
pub use pool::BackendPool;
pub use server_error::ServerError;
pub use transaction::{CommitAttempt, Transaction};
