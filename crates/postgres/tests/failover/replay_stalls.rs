//! A standby whose replay is paused, or waits for a client that has stopped reading.

use std::time::Duration;

use rustix::process::Signal;
use tokio_postgres::{Client, CopyOutStream};

use crate::cluster::{Cluster, POLLER};
use crate::damaged_files::query_text;
use crate::writer::start_writing;

/// Longer than two of the agent's timeouts for a stalled replay.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(3);
/// Any vacuum can conflict with a reader's snapshot.
const DISABLE_VACUUM: &str = "ALTER SYSTEM SET autovacuum = off";

/// A session that is blocked in sending rows which its client does not read.
struct Reader {
    pid: String,
    _connection: (Client, CopyOutStream),
}

impl Reader {
    async fn start(cluster: &Cluster, index: usize, table_clause: &str) -> Self {
        let client = cluster.connect_member(index).await;
        let pid = query_text(&client, "SELECT pg_backend_pid()::text").await;
        // One row exceeds the socket's buffers, so the backend never gets to handle a cancellation.
        let columns = "generate_series(1, 1000), repeat('x', 16000000)";
        let statement = format!("COPY (SELECT {columns} {table_clause}) TO STDOUT");
        let rows = client.copy_out(&statement).await.unwrap();
        let reader = Self {
            pid,
            _connection: (client, rows),
        };
        let condition = "wait_event = 'ClientWrite'";
        let is_blocked = async || reader.matches_condition(cluster, index, condition).await;
        POLLER.wait_until("the reader's backend", is_blocked).await;
        reader
    }

    async fn matches_condition(&self, cluster: &Cluster, index: usize, condition: &str) -> bool {
        let pid = &self.pid;
        let query = format!("SELECT FROM pg_stat_activity WHERE pid = {pid} AND {condition}");
        let client = cluster.connect_member(index).await;
        !client.query(&query, &[]).await.unwrap().is_empty()
    }
}

#[tokio::test]
async fn paused_replay_of_the_only_standby_is_resumed() {
    let (mut cluster, writer, [_, standby, other]) = start_writing("").await;
    cluster.kill_member(other);
    let client = cluster.connect_member(standby).await;
    let statement = "SELECT pg_wal_replay_pause()";
    client.batch_execute(statement).await.unwrap();
    writer.wait_for_writes().await;
}

#[tokio::test]
async fn stalled_replay_ends_no_reader_without_a_conflict() {
    let (cluster, writer, [primary, standby, _]) = start_writing("").await;
    let client = cluster.connect_member(primary).await;
    for statement in [
        DISABLE_VACUUM,
        "SELECT pg_reload_conf()",
        "CREATE TABLE dropped AS SELECT 1",
    ] {
        client.batch_execute(statement).await.unwrap();
    }
    let observer = cluster.connect_member(standby).await;
    let has_table = async || observer.batch_execute("TABLE dropped").await.is_ok();
    POLLER.wait_until("the table's replay", has_table).await;
    let unrelated = Reader::start(&cluster, standby, "").await;
    // The unrelated snapshot is the older one.
    writer.wait_for_writes().await;
    let conflicting = Reader::start(&cluster, standby, "FROM dropped").await;

    cluster.signal_child(standby, "startup", Signal::STOP);
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    cluster.signal_child(standby, "startup", Signal::CONT);
    let condition = "backend_xmin IS NOT NULL";
    let is_running =
        async |reader: &Reader| (reader.matches_condition(&cluster, standby, condition)).await;
    assert!(is_running(&unrelated).await, "a slow replay ended a reader");

    let statement = "BEGIN; LOCK dropped; SELECT pg_current_xact_id(); COMMIT";
    client.batch_execute(statement).await.unwrap();
    let is_ended = async || !is_running(&conflicting).await;
    POLLER.wait_until("the end of the reader", is_ended).await;
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    assert!(
        is_running(&unrelated).await,
        "another reader's conflict ended a reader"
    );
}

#[tokio::test]
async fn many_blocked_readers_are_not_ended_one_at_a_time() {
    const READER_COUNT: usize = 6;
    let (mut cluster, writer, [primary, standby, other]) = start_writing("").await;
    cluster.kill_member(other);
    let client = cluster.connect_member(primary).await;
    for statement in [
        DISABLE_VACUUM,
        "SELECT pg_reload_conf()",
        "CREATE TABLE report AS SELECT 1",
    ] {
        client.batch_execute(statement).await.unwrap();
    }
    let mut readers = Vec::new();
    for _ in 0..READER_COUNT {
        readers.push(Reader::start(&cluster, standby, "").await);
    }
    client.batch_execute("DELETE FROM report").await.unwrap();
    let is_ended = async || {
        let statement = "VACUUM (TRUNCATE false) report";
        client.batch_execute(statement).await.unwrap();
        cluster.read_log(standby).contains("ended sessions")
    };
    POLLER.wait_until("the first termination", is_ended).await;
    writer.wait_for_writes().await;
    let round_count = cluster.read_log(standby).matches("ended sessions").count();
    assert!(round_count < READER_COUNT, "each reader took a round");
}
