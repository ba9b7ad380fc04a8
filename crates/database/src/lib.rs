//! The schema, and a fixed set of connections that follows the primary.
//!
//! [`Database::call_procedure`] runs one of the procedures in `routines/`, and returns only once its commit
//! is as durable as the server's settings make it. Every procedure is idempotent, because a call
//! with an unknown outcome is resent.

mod audit;
mod catalog;
mod catalog_copy;
mod catalog_file;
mod cells;
mod connection;
mod credentials;
mod error;
mod events;
mod expiry;
mod health;
mod history;
mod hosts;
mod image_store;
mod job_queue;
mod keys;
mod lock_monitor;
mod marker_log;
mod member_list;
mod members;
mod migrations;
mod mutation;
mod pool;
mod primary;
mod primary_view;
mod read_confirmation;
mod reloads;
mod replication_wait;
mod request_history;
mod restore;
mod retention;
mod ring_copy;
mod ring_file;
mod role_credentials;
mod role_sessions;
mod secrets;
mod spare_connections;
mod state_directory;
mod timeouts;
mod tls;

pub use audit::OrphanEntries;
pub use catalog::{StoredVersion, TrafficOutcome};
pub use catalog_copy::{CatalogExport, MergeStatus};
pub use catalog_file::CatalogFile;
pub use cells::{CellError, check_layout, form_cells};
pub use credentials::MAX_CREDENTIAL_COUNT;
pub use error::DatabaseError;
pub use hosts::{HostChanges, HostRoute};
pub use image_store::{CollectionWork, IndexChange, StoreIdentity};
pub use keys::Keys;
pub use marker_log::wait_for_marker_failure;
pub use mutation::Mutation;
pub use pool::{Database, Parameters};
pub use read_confirmation::ReadConfirmer;
pub use restore::{ExpectedEnd, ExpectedMarkers, RestoreError, RestoreOptions, accept_restore};
pub use retention::RetentionOutcome;
pub use role_credentials::RoleLogin;
pub use role_sessions::{PrimaryWatch, Socket};
pub use secrets::SecretOutcome;
pub use state_directory::{TrialPolicy, open_state_directory};
pub use tokio_postgres::Row;

/// Builds [`Parameters`] from owned values.
#[macro_export]
macro_rules! parameters {
    ($($value:expr),* $(,)?) => { vec![$(Box::new($value) as _),*] };
}
