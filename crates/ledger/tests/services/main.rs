//! The lease and ledger services together, over mutual TLS and on real PostgreSQL servers.

#![cfg(test)]

mod backfill;
mod credentials;
mod exactly_once;
mod failover;
mod fairness;
mod fence;
mod harness;
mod leases;
mod lost_history;
mod negative_controls;
mod partitions;
mod ranges;
mod replication_wait;
mod retention;
mod revocation;
mod sql_batches;
mod takeovers;
mod traffic;
mod unique_values;
