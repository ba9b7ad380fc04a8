//! Signals and pauses after which commits must continue without an operator.

use rustix::process::Signal;

use crate::cluster::POLLER;
use crate::writer::start_writing;

#[tokio::test]
async fn postmaster_that_gets_sigterm_is_restarted() {
    let (mut cluster, writer, [primary, standby, _]) = start_writing("").await;
    cluster.signal_postmaster(standby, Signal::TERM);
    let has_restarted = async || {
        cluster
            .read_log(standby)
            .matches("starting PostgreSQL")
            .count()
            >= 2
    };
    POLLER.wait_until("the restart", has_restarted).await;
    cluster.wait_until_healthy().await;
    cluster.kill_member(primary);
    writer.wait_for_writes().await;
}

#[tokio::test]
async fn primary_without_standbys_keeps_its_server() {
    let (mut cluster, writer, [primary, first, second]) = start_writing("").await;
    cluster.kill_member(first);
    cluster.signal_member(second, Signal::STOP);
    let has_timed_out = async || cluster.read_log(primary).contains("replication timeout");
    POLLER
        .wait_until("the end of the last stream", has_timed_out)
        .await;
    cluster.signal_member(second, Signal::CONT);
    writer.wait_for_writes().await;
    let log = cluster.read_log(primary);
    assert!(
        !log.contains("shutdown request"),
        "the server was stopped: {log}"
    );
}

/// `VACUUM FULL` takes this lock. No standby can log in to acknowledge the commit that releases it.
#[tokio::test]
async fn primary_that_hangs_restarts_for_an_election_of_all_three() {
    let (mut cluster, writer, [primary, first, second]) = start_writing("").await;
    let client = cluster.connect_member(primary).await;
    cluster.kill_member(first);
    cluster.kill_member(second);
    let statement = "BEGIN; CREATE TABLE unreplicated (); LOCK pg_authid";
    client.batch_execute(statement).await.unwrap();
    tokio::spawn(async move { client.batch_execute("COMMIT").await });
    cluster.start_member(first);
    cluster.start_member(second);
    writer.assert_recovery(&cluster).await;
}

#[tokio::test]
async fn client_that_stops_reading_from_the_only_standby_blocks_no_commit() {
    let (mut cluster, writer, [primary, standby, other]) = start_writing("").await;
    cluster.kill_member(other);
    let client = cluster.connect_member(primary).await;
    let statement = "CREATE TABLE report WITH (autovacuum_enabled = off) AS SELECT 1";
    client.batch_execute(statement).await.unwrap();
    let reader = cluster.connect_member(standby).await;
    let statement = "COPY (SELECT generate_series(1, 1000000000) FROM report) TO STDOUT";
    let _unread_rows = reader.copy_out(statement).await.unwrap();
    let observer = cluster.connect_member(standby).await;
    let query = "SELECT FROM pg_stat_activity WHERE wait_event = 'ClientWrite'";
    let is_blocked = async || !observer.query(query, &[]).await.unwrap().is_empty();
    POLLER.wait_until("the reader's backend", is_blocked).await;
    // Removing the row conflicts with the reader's snapshot.
    client.batch_execute("DELETE FROM report").await.unwrap();
    let is_ended = async || {
        client
            .batch_execute("VACUUM (TRUNCATE false) report")
            .await
            .unwrap();
        // A backend whose socket buffer has grown is cancelled in time, and stays. This query can
        // conflict too.
        let query = "SELECT FROM pg_stat_activity
            WHERE query LIKE 'COPY%' AND backend_xmin IS NOT NULL";
        let rows = cluster
            .connect_member(standby)
            .await
            .query(query, &[])
            .await;
        rows.is_ok_and(|rows| rows.is_empty())
    };
    POLLER.wait_until("the end of the reader", is_ended).await;
    writer.wait_for_writes().await;
}

/// The end of both streams is no failure while the primary accepts connections.
#[tokio::test]
async fn primary_whose_streams_are_terminated_stays() {
    let (cluster, writer, [primary, ..]) = start_writing("").await;
    let client = cluster.connect_member(primary).await;
    for _ in 0..3 {
        let statement = "SELECT pg_terminate_backend(pid) FROM pg_stat_replication";
        client.batch_execute(statement).await.unwrap();
        writer.wait_for_writes().await;
    }
    assert_eq!(cluster.wait_until_healthy().await[0], primary);
}
