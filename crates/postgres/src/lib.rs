//! Runs PostgreSQL as child processes.
//!
//! [`PrivateServer`] is the single server of a local cluster, and [`TemporaryServer`] a disposable
//! one for tests. [`run_member`] runs one of the three members of a replicated database, which
//! `docs/operating/high-availability.md` describes.

mod account;
mod election;
mod error;
mod files;
mod initdb;
mod installation;
mod integrity;
mod member;
mod orphans;
mod readiness;
mod restore;
mod server;
mod settings;
mod temporary;
mod writeback;

pub use election::{DiskState, MEMBER_COUNT, Role, Status};
pub use error::PostgresError;
pub use installation::{find_postgres_directory, has_lz4_support};
pub use member::{
    MemberAddress, MemberZones, ReplicationConfig, accept_data_loss, fetch_statuses,
    read_postmaster_pid, replace_member, run_member,
};
pub use readiness::identify_server;
pub use restore::RestoreServer;
pub use restore::links::check_trial_links;
pub use restore::origin::{accept_moved_data, check_data_origin};
pub use server::PrivateServer;
pub use settings::ServerSize;
pub use temporary::TemporaryServer;
