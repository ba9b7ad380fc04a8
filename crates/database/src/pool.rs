//! A fixed number of connections to the primary, which take statements from one queue.
//!
//! A connection finishes a statement even if its caller has gone. Cancelling would end a
//! replication wait early, and closing would leave the backend waiting while a new one starts.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_transport::RepeatFilter;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio_postgres::Row;
use tokio_postgres::types::ToSql;

use crate::connection::Connection;
use crate::job_queue::JobQueue;
use crate::primary::{POLL_INTERVAL, Primary, PrimaryTracker, StatementTimer};
use crate::primary_view::PrimaryView;
use crate::{DatabaseError, parameters};

const DEFAULT_CONNECTION_COUNT: usize = 3;
const QUEUE_CAPACITY: usize = 64;
const RESEND_DELAY: Duration = Duration::from_millis(10);

/// The values of a statement's parameters. They are owned because a statement outlives its caller.
pub type Parameters = Vec<Box<dyn ToSql + Send + Sync>>;

struct Statement {
    sql: String,
    parameters: Parameters,
    kind: StatementKind,
}

#[derive(Clone, Copy, PartialEq)]
enum StatementKind {
    Query,
    /// A commit marker follows on the same connection, and so on the same primary.
    QueryWithBarrier,
    /// `$1` is a commit marker, which the connection supplies.
    Procedure,
}

struct Job {
    statement: Arc<Statement>,
    reply: oneshot::Sender<Result<(Vec<Row>, Primary), DatabaseError>>,
}

/// A handle to the pool. The connections close when the last clone is dropped.
#[derive(Clone)]
pub struct Database {
    jobs: Arc<JobQueue<Job>>,
    pub(crate) tracker: Arc<PrimaryTracker>,
    query_kind: StatementKind,
    awaits_marker_sync: bool,
    _tasks: Arc<JoinSet<()>>,
    pub(crate) view: Arc<PrimaryView>,
}

impl Database {
    /// [`Self::connect_pool`] with enough connections for the catalog.
    pub async fn connect(url: &str) -> Result<Self, DatabaseError> {
        Self::connect_pool(url, DEFAULT_CONNECTION_COUNT).await
    }

    /// Waits for a primary, migrates it and opens `connection_count` connections to it. One more
    /// connection polls each member in `url`. It fails only on an error that waiting cannot fix.
    pub async fn connect_pool(url: &str, connection_count: usize) -> Result<Self, DatabaseError> {
        Self::connect_to_view(PrimaryView::get_or_start(url)?, connection_count).await
    }

    /// [`Self::connect_pool`] with this pool's URL.
    pub async fn connect_other_pool(&self, connection_count: usize) -> Result<Self, DatabaseError> {
        Self::connect_to_view(Arc::clone(&self.view), connection_count).await
    }

    async fn connect_to_view(
        view: Arc<PrimaryView>,
        connection_count: usize,
    ) -> Result<Self, DatabaseError> {
        let tracker = Arc::clone(&view.tracker);
        let mut fatal_errors = view.fatal_errors.subscribe();
        let mut tasks = JoinSet::new();
        let jobs = Arc::new(JobQueue::new(QUEUE_CAPACITY));
        let (connecting, mut all_connected) = mpsc::channel(1);
        for _ in 0..connection_count {
            let writer = Writer {
                tracker: Arc::clone(&tracker),
                jobs: Arc::clone(&jobs),
                connecting: Some(connecting.clone()),
                writer_index: tracker.add_writer(),
                sequence: 0,
            };
            tasks.spawn(writer.follow_primary());
        }
        drop(connecting);
        tokio::select! {
            Ok(()) = fatal_errors.changed() => {
                return Err(fatal_errors.borrow().clone().expect("only errors are sent"));
            }
            None = all_connected.recv() => {}
        }

        let database = Self {
            jobs,
            tracker,
            query_kind: StatementKind::Query,
            awaits_marker_sync: true,
            _tasks: Arc::new(tasks),
            view,
        };
        database
            .call_procedure("clonesafe.prune_markers", parameters![], Duration::MAX)
            .await?;
        Ok(database)
    }

    /// Calls a procedure whose first parameter is the commit marker, and returns its outputs.
    ///
    /// The call waits for a primary and is resent after an unknown outcome, until `timeout`. After
    /// an error it may still have committed.
    pub async fn call_procedure(
        &self,
        procedure_name: &str,
        parameters: Parameters,
        timeout: Duration,
    ) -> Result<Row, DatabaseError> {
        Ok(self
            .call_on_primary(procedure_name, parameters, timeout)
            .await?
            .0)
    }

    /// As [`Self::call_procedure`], and also returns the primary that has answered.
    pub(crate) async fn call_on_primary(
        &self,
        procedure_name: &str,
        parameters: Parameters,
        timeout: Duration,
    ) -> Result<(Row, Primary), DatabaseError> {
        let placeholders: Vec<_> = (1..=parameters.len() + 1)
            .map(|number| format!("${number}"))
            .collect();
        let statement = Statement {
            sql: format!("CALL {procedure_name}({})", placeholders.join(", ")),
            parameters,
            kind: StatementKind::Procedure,
        };
        let (mut rows, primary) = self.execute_statement(statement, timeout).await?;
        Ok((rows.remove(0), primary))
    }

    /// Returns a handle whose queries end with a replication barrier. Their rows survive a failover,
    /// and reflect every commit that was acknowledged before the call. On a deposed primary such a
    /// query times out, and occupies its connection until the pool follows another primary.
    pub fn with_barrier(&self) -> Self {
        Self {
            query_kind: StatementKind::QueryWithBarrier,
            ..self.clone()
        }
    }

    /// Returns a handle for calls that acknowledge no write, such as polls. They do not wait for this
    /// node's disk, and so continue while it stalls.
    pub fn without_marker_sync(&self) -> Self {
        Self {
            awaits_marker_sync: false,
            ..self.clone()
        }
    }

    /// Runs a query on the primary. Without [`Self::with_barrier`], its rows may not be replicated
    /// yet, and the primary may be deposed.
    pub async fn query_rows(
        &self,
        sql: &str,
        parameters: Parameters,
        timeout: Duration,
    ) -> Result<Vec<Row>, DatabaseError> {
        let statement = Statement {
            sql: sql.to_owned(),
            parameters,
            kind: self.query_kind,
        };
        Ok(self.execute_statement(statement, timeout).await?.0)
    }

    async fn execute_statement(
        &self,
        statement: Statement,
        timeout: Duration,
    ) -> Result<(Vec<Row>, Primary), DatabaseError> {
        let awaits_sync = self.awaits_marker_sync && statement.kind != StatementKind::Query;
        let statement = Arc::new(statement);
        let send_until_answered = async {
            loop {
                let (reply, result) = oneshot::channel();
                let statement = Arc::clone(&statement);
                self.jobs.push_job(Job { statement, reply }).await;
                // The reply is dropped when the connection is lost or the primary changes.
                if let Ok(result) = result.await {
                    if awaits_sync {
                        self.tracker.history.sync_markers().await;
                    }
                    return result;
                }
                tokio::time::sleep(RESEND_DELAY).await;
            }
        };
        let result = tokio::time::timeout(timeout, send_until_answered).await;
        result.unwrap_or(Err(DatabaseError::Timeout))
    }
}

/// The task behind one pooled connection.
struct Writer {
    tracker: Arc<PrimaryTracker>,
    jobs: Arc<JobQueue<Job>>,
    /// Dropped once the first connection is open.
    connecting: Option<mpsc::Sender<Infallible>>,
    writer_index: usize,
    sequence: i64,
}

impl Writer {
    async fn follow_primary(mut self) {
        let mut selection = self.tracker.selection.subscribe();
        let mut errors = RepeatFilter::default();
        loop {
            let Some(primary) = *selection.borrow_and_update() else {
                let _ = selection.changed().await;
                continue;
            };
            let serve_then_pause = async {
                let Err(error) = self.serve_jobs(primary).await;
                if let Some(error) = errors.filter_error(Some(error)) {
                    tracing::warn!(%error, "reopening a database connection");
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            };
            tokio::select! {
                () = serve_then_pause => {}
                _ = selection.changed() => {}
            }
        }
    }

    async fn serve_jobs(&mut self, primary: Primary) -> Result<Infallible, DatabaseError> {
        let mut connection = self.tracker.open_connection(primary).await?;
        self.connecting = None;
        let tracker = Arc::clone(&self.tracker);
        loop {
            let job = tokio::select! {
                job = self.jobs.pop_job() => job,
                error = connection.wait_for_failure() => return Err(error),
            };
            if job.reply.is_closed() {
                continue;
            }
            let _statement = StatementTimer::start(&tracker, self.writer_index);
            match self.run_statement(&mut connection, &job.statement).await {
                Err(error) if error.is_transient() => return Err(error),
                result => drop(job.reply.send(result.map(|rows| (rows, primary)))),
            }
        }
    }

    async fn run_statement(
        &mut self,
        connection: &mut Connection,
        statement: &Statement,
    ) -> Result<Vec<Row>, DatabaseError> {
        self.sequence += 1;
        let history = &self.tracker.history;
        let marker = history.build_marker(self.writer_index, self.sequence);
        let marker = marker.as_slice();
        let mut parameters: Vec<&(dyn ToSql + Sync)> = Vec::new();
        if statement.kind == StatementKind::Procedure {
            parameters.push(&marker);
        }
        parameters.extend(
            statement
                .parameters
                .iter()
                .map(|value| &**value as &(dyn ToSql + Sync)),
        );
        let rows = connection.query_rows(&statement.sql, &parameters).await?;
        let is_marker_committed = match statement.kind {
            StatementKind::Query => false,
            StatementKind::QueryWithBarrier => {
                let barrier = "CALL clonesafe.commit_with_marker($1)";
                connection.query_rows(barrier, &[&marker]).await?;
                true
            }
            // A procedure that wrote no marker returns NULL in its place.
            StatementKind::Procedure => rows[0].get::<_, Option<Vec<i64>>>("marker").is_some(),
        };
        if is_marker_committed {
            history.record_commit(self.writer_index, self.sequence);
        }
        Ok(rows)
    }
}
