//! A replicated database under faults, with real PostgreSQL, Patroni and etcd processes.

mod authentication;
mod cluster;
mod recovery;
mod safety;
mod writer;
