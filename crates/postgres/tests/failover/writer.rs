//! Writes continuously to every member that claims to be a primary, and records acknowledgements.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::time::{Duration, Instant};

use clonesafe_postgres::MEMBER_COUNT;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::cluster::{Cluster, POLLER, connect_database, find_primary};

const CONNECTIONS_PER_MEMBER: usize = 2;
const RETRY_DELAY: Duration = Duration::from_millis(50);

struct Acknowledgement {
    time: Instant,
    row_id: i64,
}

#[derive(Default)]
struct State {
    next_row_id: AtomicI64,
    is_paused: AtomicBool,
    accepts_unreplayed_commits: AtomicBool,
    acknowledgements: Mutex<Vec<Acknowledgement>>,
}

pub struct Writer {
    state: Arc<State>,
    _tasks: JoinSet<()>,
}

/// Starts a cluster with the faults `fault_names` and a writer. Also returns the index of the
/// primary, followed by the standbys'.
pub async fn start_writing(fault_names: &'static str) -> (Cluster, Writer, [usize; MEMBER_COUNT]) {
    let cluster = Cluster::start(fault_names).await;
    let writer = Writer::start(&cluster).await;
    let indexes = cluster.wait_until_healthy().await;
    (cluster, writer, indexes)
}

impl Writer {
    /// Starts writing, and waits for the first acknowledgements.
    pub async fn start(cluster: &Cluster) -> Self {
        let client = connect_database(&cluster.config.format_url())
            .await
            .expect("connect");
        let statement = "CREATE TABLE rows (id bigint PRIMARY KEY, padding text)";
        client.batch_execute(statement).await.expect("create");
        let state = Arc::<State>::default();
        let mut tasks = JoinSet::new();
        for index in 0..MEMBER_COUNT * CONNECTIONS_PER_MEMBER {
            let (url, state) = (
                cluster.config.format_member_url(index % MEMBER_COUNT),
                state.clone(),
            );
            tasks.spawn(async move {
                loop {
                    let _ = write_rows(&url, &state).await;
                    sleep(RETRY_DELAY).await;
                }
            });
        }
        let writer = Self {
            state,
            _tasks: tasks,
        };
        writer.wait_for_writes().await;
        writer
    }

    pub fn set_paused(&self, is_paused: bool) {
        self.state.is_paused.store(is_paused, Ordering::SeqCst);
    }

    /// Counts a commit as acknowledged once a standby has flushed it, as on a member of version 0.1.0.
    pub fn accept_unreplayed_commits(&self) {
        (self.state.accepts_unreplayed_commits).store(true, Ordering::SeqCst);
    }

    /// Returns the longest time without an acknowledgement since `start_time`.
    #[allow(dead_code, reason = "only the benchmark measures time")]
    pub fn find_longest_gap(&self, start_time: Instant) -> Duration {
        let acknowledgements = self.state.acknowledgements.lock();
        let pairs = acknowledgements
            .windows(2)
            .filter(|pair| pair[1].time > start_time);
        pairs
            .map(|pair| pair[1].time - pair[0].time)
            .max()
            .unwrap_or_default()
    }

    /// Returns a function that counts the acknowledged writes that were sent after this call.
    pub fn create_counter(&self) -> impl Fn() -> usize {
        let first_row_id = self.state.next_row_id.load(Ordering::SeqCst);
        move || {
            self.state
                .acknowledgements
                .lock()
                .iter()
                .filter(|a| a.row_id >= first_row_id)
                .count()
        }
    }

    pub async fn wait_for_writes(&self) {
        let count_writes = self.create_counter();
        POLLER
            .wait_for_value("acknowledged writes", async || {
                (count_writes() >= 50).then_some(())
            })
            .await;
    }

    /// Returns how many acknowledged rows the current primary lacks.
    pub async fn count_lost_rows(&self, cluster: &Cluster) -> i64 {
        let primary_index = cluster.wait_for_statuses("a primary", find_primary).await;
        self.count_missing_rows(cluster, primary_index).await
    }

    /// Asserts that writes are acknowledged again and that each member has every acknowledged row.
    pub async fn assert_recovery(&self, cluster: &Cluster) {
        self.wait_for_writes().await;
        let [_, standby_indexes @ ..] = cluster.wait_until_healthy().await;
        assert_eq!(self.count_lost_rows(cluster).await, 0);
        self.set_paused(true);
        for index in standby_indexes {
            let has_all_rows =
                async || (self.count_missing_rows(cluster, index).await == 0).then_some(());
            POLLER
                .wait_for_value("a standby to have every row", has_all_rows)
                .await;
        }
        self.set_paused(false);
    }

    async fn count_missing_rows(&self, cluster: &Cluster, index: usize) -> i64 {
        let row_ids: Vec<i64> = self
            .state
            .acknowledgements
            .lock()
            .iter()
            .map(|a| a.row_id)
            .collect();
        let query =
            "SELECT count(*) FROM (SELECT unnest($1::bigint[]) EXCEPT SELECT id FROM rows) missing";
        cluster
            .connect_member(index)
            .await
            .query_one(query, &[&row_ids])
            .await
            .expect("count")
            .get(0)
    }
}

async fn write_rows(url: &str, state: &State) -> Result<(), tokio_postgres::Error> {
    let client = connect_database(url).await?;
    while client
        .query_one("SELECT pg_is_in_recovery()", &[])
        .await?
        .get(0)
    {
        sleep(RETRY_DELAY).await;
    }
    let statement = client
        .prepare("INSERT INTO rows VALUES ($1, repeat('x', 200))")
        .await?;
    loop {
        if state.accepts_unreplayed_commits.load(Ordering::SeqCst) {
            client.batch_execute("SET synchronous_commit = on").await?;
        }
        if !state.is_paused.load(Ordering::SeqCst) {
            let row_id = state.next_row_id.fetch_add(1, Ordering::SeqCst);
            client.execute(&statement, &[&row_id]).await?;
            state.acknowledgements.lock().push(Acknowledgement {
                time: Instant::now(),
                row_id,
            });
        }
        sleep(Duration::from_millis(2)).await;
    }
}
