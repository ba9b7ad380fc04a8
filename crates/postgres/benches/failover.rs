//! Measures how long commits stall when a member fails, and counts false failovers under load.
//!
//! `cargo bench -p clonesafe-postgres -- [ROUND_COUNT [OVERLOAD_SECONDS]]`

// The benchmark needs only some of the faults that the tests inject.
#![allow(dead_code)]

#[path = "../tests/failover/cluster.rs"]
mod cluster;
#[path = "../tests/failover/processes.rs"]
mod processes;
#[path = "../tests/failover/writer.rs"]
mod writer;

use std::time::{Duration, Instant};

use rustix::process::Signal;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::writer::{Writer, start_writing};

/// Separates the rounds, so that each fault meets a steady cluster.
const SETTLING_PERIOD: Duration = Duration::from_secs(4);
const BUSY_THREADS_PER_CORE: usize = 8;

#[derive(Clone, Copy, Debug)]
enum Fault {
    KillPrimary,
    StopPrimary,
    KillPostmaster,
    KillStandby,
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    // `cargo test --all-targets` runs benchmarks without this flag.
    if !std::env::args().any(|argument| argument == "--bench") {
        return;
    }
    let mut numbers = std::env::args().filter_map(|argument| argument.parse::<u64>().ok());
    let (round_count, overload_seconds) =
        (numbers.next().unwrap_or(10), numbers.next().unwrap_or(60));
    let (mut cluster, writer, _) = start_writing("").await;
    for fault in [
        Fault::KillPrimary,
        Fault::StopPrimary,
        Fault::KillPostmaster,
        Fault::KillStandby,
    ] {
        let mut stalls = Vec::new();
        for _ in 0..round_count {
            stalls.push(measure_stall(&mut cluster, &writer, fault).await);
        }
        stalls.sort_unstable();
        println!("{fault:?}: longest gap between commits in each round: {stalls:.2?}");
    }

    let term = read_term(&cluster).await;
    let (start_time, duration) = (Instant::now(), Duration::from_secs(overload_seconds));
    let thread_count =
        BUSY_THREADS_PER_CORE * std::thread::available_parallelism().map_or(1, usize::from);
    for _ in 0..thread_count {
        std::thread::spawn(move || while start_time.elapsed() < duration {});
    }
    sleep(duration).await;
    println!(
        "{thread_count} busy threads for {duration:?}: {} new terms, longest gap {:.2?}",
        read_term(&cluster).await - term,
        writer.find_longest_gap(start_time)
    );
    writer.assert_recovery(&cluster).await;
}

/// Injects `fault`, repairs it once commits continue, and checks every acknowledged row.
async fn measure_stall(cluster: &mut Cluster, writer: &Writer, fault: Fault) -> Duration {
    sleep(SETTLING_PERIOD).await;
    let [primary, standby, _] = cluster.wait_until_healthy().await;
    let start_time = Instant::now();
    match fault {
        Fault::KillPrimary => cluster.kill_member(primary),
        Fault::StopPrimary => cluster.signal_member(primary, Signal::STOP),
        Fault::KillPostmaster => cluster.signal_postmaster(primary, Signal::KILL),
        Fault::KillStandby => cluster.kill_member(standby),
    }
    sleep(Duration::from_millis(200)).await;
    writer.wait_for_writes().await;
    match fault {
        Fault::KillPrimary => cluster.start_member(primary),
        Fault::StopPrimary => cluster.signal_member(primary, Signal::CONT),
        Fault::KillPostmaster => {}
        Fault::KillStandby => cluster.start_member(standby),
    }
    cluster.wait_until_healthy().await;
    sleep(SETTLING_PERIOD).await;
    let stall = writer.find_longest_gap(start_time);
    writer.assert_recovery(cluster).await;
    stall
}

async fn read_term(cluster: &Cluster) -> u32 {
    cluster
        .wait_for_statuses("a status", |statuses| {
            statuses.iter().flatten().map(|status| status.term).max()
        })
        .await
}
