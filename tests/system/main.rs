//! System tests: real `clonesafe` processes, sockets, disks and PostgreSQL.

#![allow(clippy::unwrap_used)]

pub mod harness;
