//! System tests: real `clonesafe` processes, sockets, disks and PostgreSQL.

#![allow(clippy::unwrap_used)]

pub mod harness;
mod rust_libraries;
mod rust_sdk;
mod tokenize;
