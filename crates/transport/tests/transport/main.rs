#![allow(clippy::unwrap_used)]

mod authentication;
mod batcher;
mod replica_set;
mod server;
