//! Runs one member: `test-member --config FILE --member-index INDEX --data-dir DIR [--zone NAME --preferred-zone NAME]`.

use std::path::Path;

use clonesafe_postgres::{MemberZones, ReplicationConfig, run_member};
use rustix::process::{Signal, set_parent_process_death_signal};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    tracing_subscriber::fmt()
        .with_ansi(false)
        .with_writer(std::io::stderr)
        .init();
    let arguments: Vec<String> = std::env::args().collect();
    let config = ReplicationConfig::load(Path::new(&arguments[2]))?;
    let shutdown = CancellationToken::new();
    let (mut termination, guard) = (
        signal(SignalKind::terminate())?,
        shutdown.clone().drop_guard(),
    );
    tokio::spawn(async move {
        termination.recv().await;
        drop(guard);
    });
    Ok(run_member(
        config,
        arguments[4].parse()?,
        MemberZones {
            zone: arguments.get(8).cloned(),
            preferred_zone: arguments.get(10).cloned(),
        },
        Path::new(&arguments[6]),
        shutdown,
    )
    .await?)
}
