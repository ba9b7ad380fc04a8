//! Exhaustively checked models of the procedures in `crates/database/routines`.

#![cfg(test)]

mod bucket_moves;
mod deferred_grants;
mod durable_grants;
mod sql_replay;
