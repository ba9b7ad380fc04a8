//! The parts of a local cluster, which `clonesafe up` puts together.

pub mod cells;
pub mod cluster;
pub mod data_directory;
pub mod database;
mod host_share;
mod log_rotation;
mod membership;
pub mod ports;
mod readiness;
pub mod services;
pub mod supervisor;
