//! The lease and ledger services together, over mutual TLS and on real PostgreSQL servers.

#![cfg(test)]

mod attempts;
mod backfill;
mod batch_independence;
mod credentials;
mod deposed_primary;
mod exactly_once;
mod failover;
mod fairness;
mod fence;
mod harness;
mod key_epochs;
mod leases;
mod lost_history;
mod negative_controls;
mod ranges;
mod replication_settings;
mod replication_wait;
mod restored_counters;
mod restored_sequences;
mod retention;
mod revocation;
mod sql_commits;
mod takeovers;
mod traffic;
mod unique_values;
