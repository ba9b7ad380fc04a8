//! System tests: real `clonesafe` processes, sockets, disks and PostgreSQL.

#![allow(clippy::unwrap_used)]

mod access;
mod audit;
mod aws_runtimes;
mod checkpoint;
mod client_commands;
mod client_failures;
mod clone_check;
mod cluster;
mod deploy;
mod diagnostics;
mod doctor;
pub mod harness;
mod images;
mod invoke_api;
mod keys;
mod log_failures;
mod manual;
mod membership;
mod misbehaving_guest;
mod monitoring;
mod outbound;
mod promises;
mod python_hooks;
mod python_libraries;
mod python_sdk;
mod restore;
mod retention;
mod rust_libraries;
mod rust_sdk;
mod sandbox;
mod scheduling;
mod secrets;
mod separate_nodes;
mod socket_memory;
mod sql;
mod tokenize;
mod tokenize_python;
mod user_quotas;
mod workers;
