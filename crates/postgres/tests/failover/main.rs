//! A replicated database under faults, with real agent and PostgreSQL processes.

#![allow(clippy::unwrap_used)]

mod authentication;
mod cluster;
mod fork_segment;
mod mixed_versions;
mod processes;
mod rebuild;
mod recovery;
mod rewind;
mod safety;
mod writer;
