//! A former primary that returns with WAL beyond its successor's, in the segment of the fork.

use std::time::Duration;

use rustix::process::Signal;

use crate::cluster::{POLLER, find_primary};
use crate::writer::start_writing;

/// How long a test offers a write that must not be acknowledged.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(3);

#[tokio::test]
async fn diverged_member_acknowledges_nothing() {
    let (mut cluster, writer, [former, first, second]) = start_writing("").await;
    writer.set_paused(true);
    let client = cluster.connect_member(former).await;
    // The last commit waits for a standby, so the timeline forks at the start of a segment.
    for setup in [
        "CHECKPOINT",
        "SELECT pg_switch_wal()",
        "CREATE TABLE later ()",
    ] {
        client.batch_execute(setup).await.unwrap();
    }
    cluster.isolate_standby(first, former).await;
    cluster.isolate_standby(second, former).await;
    // About 1 MB of WAL, which is half of the segment.
    let statement = "SET synchronous_commit = local;
        CREATE TABLE unreplicated AS SELECT generate_series(1, 15000)";
    client.batch_execute(statement).await.unwrap();
    cluster.kill_member(former);
    cluster.signal_member(first, Signal::CONT);
    cluster.signal_member(second, Signal::CONT);
    let primary = cluster.wait_for_statuses("a primary", find_primary).await;
    let standby = if primary == first { second } else { first };

    // Without a spare copy, the diverged member keeps its WAL for the streaming timeout.
    cluster.signal_postmaster(standby, Signal::STOP);
    let log_offset = cluster.read_log(former).len();
    cluster.start_member(former);
    POLLER
        .wait_until(
            "the former primary to stream or to be rebuilt",
            async || {
                let log = &cluster.read_log(former)[log_offset..];
                log.contains("forked off") || log.contains("ing the data")
            },
        )
        .await;

    cluster.isolate_standby(former, primary).await;
    cluster.isolate_standby(standby, primary).await;
    let client = cluster.connect_member(primary).await;
    let commit = client.batch_execute("INSERT INTO later DEFAULT VALUES");
    let result = tokio::time::timeout(OBSERVATION_PERIOD, commit).await;
    assert!(
        result.is_err(),
        "a commit returned without a standby: {result:?}"
    );

    cluster.signal_member(former, Signal::CONT);
    cluster.signal_member(standby, Signal::CONT);
    writer.set_paused(false);
    writer.assert_recovery(&cluster).await;
}
