//! A replicated database under faults, with real PostgreSQL processes.

#![allow(clippy::unwrap_used)]

mod archive;
mod authentication;
mod auxiliary_files;
mod cluster;
mod damaged_files;
mod damaged_pages;
mod divergence;
mod fork_segment;
mod legacy_record;
mod lost_evidence;
mod missing_position;
mod mixed_versions;
mod outages;
mod page_guard;
mod processes;
mod rebuild;
mod recovery;
mod refused_connections;
mod replacement;
mod replay_stalls;
mod restore;
mod retained_wal;
mod rewind;
mod safety;
mod start_check;
mod temporary_files;
mod unconfirmed_data;
mod unrecognized_data;
mod voted_wal;
mod wal_gaps;
mod wal_holes;
mod wal_retention;
mod write_errors;
mod writer;
mod zones;
