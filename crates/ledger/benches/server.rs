//! Runs a command beside the database server of `clonesafe up`, with its URL in `DATABASE_URL`.
//!
//! `cargo bench -p clonesafe-ledger --bench server -- DATA_DIRECTORY COMMAND...`

#![cfg(test)]

use std::fs::File;
use std::path::Path;
use std::process::Command;

use clonesafe_postgres::{PrivateServer, ServerSize};
use clonesafe_transport::ReservedPort;
use rustix::process::{Pid, Signal, kill_process};

#[tokio::main]
async fn main() {
    let arguments = std::env::args().skip(1);
    let arguments = Vec::from_iter(arguments.filter(|argument| argument != "--bench"));
    let [directory, program, arguments @ ..] = arguments.as_slice() else {
        return eprintln!("arguments: DATA_DIRECTORY COMMAND...");
    };
    let (directory, port) = (Path::new(directory), ReservedPort::pick().unwrap());
    let server = PrivateServer::prepare(directory, port.get_address().port(), ServerSize::Machine);
    let server = server.unwrap();
    let mut command = server.create_command().unwrap();
    command.stderr(File::create(directory.join("server.log")).unwrap());
    let mut postmaster = command.spawn().unwrap();
    // Waits for the server, and creates the schema.
    let database = clonesafe_database::Database::connect_pool(server.get_url(), 1).await;
    drop(database.unwrap());

    let mut command = Command::new(program);
    let status = command
        .args(arguments)
        .env("DATABASE_URL", server.get_url())
        .status();
    kill_process(Pid::from_child(&postmaster), Signal::INT).unwrap();
    postmaster.wait().unwrap();
    assert!(status.unwrap().success(), "{program} failed");
}
