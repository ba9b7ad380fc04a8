//! System tests: real `clonesafe` processes, sockets, disks and PostgreSQL.

#![allow(clippy::unwrap_used)]

mod client_commands;
mod cluster;
pub mod harness;
mod rust_libraries;
mod rust_sdk;
mod tokenize;
