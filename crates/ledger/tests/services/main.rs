//! The lease and ledger services together, over mutual TLS and on real PostgreSQL servers.

mod credentials;
mod exactly_once;
mod fence;
mod harness;
mod leases;
