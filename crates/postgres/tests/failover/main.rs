//! A replicated database under faults, with real PostgreSQL, Patroni and etcd processes.

#![allow(clippy::unwrap_used)]

mod authentication;
mod cluster;
mod recovery;
mod safety;
mod writer;
