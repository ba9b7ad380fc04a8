//! A real gateway and PostgreSQL, with hosts and a ledger that the tests control.

mod audit;
mod cancellation;
mod cluster;
mod command_order;
mod deadlines;
mod failures;
mod fairness;
mod http;
mod invocation_ids;
mod isolation;
mod management;
mod peers;
mod qualifiers;
mod request_ids;
mod revoked_commands;
mod setting_order;
mod stalls;
mod versions;
