//! Exhaustively checked models of the procedures in `crates/database/routines`.

#![cfg(test)]

mod deferred_grants;
mod durable_grants;
mod sql_replay;
