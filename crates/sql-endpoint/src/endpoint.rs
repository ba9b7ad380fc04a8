//! The endpoint of one generation.

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use clonesafe_protocol::outbound::SQL_ENDPOINT_PORT;
use clonesafe_protocol::rpc::SqlStatement;
use parking_lot::Mutex;
use rustix::net::sockopt::set_socket_linger;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use crate::budget::{Budget, MemoryPermit};
use crate::cancellation::generate_connection_ids;
use crate::connection::{serve_connection, serve_replaced_connection};
use crate::image_sessions::ImageSessions;
use crate::invocation_boundary::ConnectionId;
use crate::invocation_boundary::InvocationBoundary;
use crate::remote::Begin;
use crate::server_failures::ServerFailures;
use crate::session_collector::{SessionCollector, SessionRequests};
use crate::stream::GuestStream;
use crate::transaction::{SharedTransaction, Transaction};
use crate::{SqlClient, UsedTransaction};

pub const ENDPOINT_ADDRESS: SocketAddrV4 =
    SocketAddrV4::new(Ipv4Addr::LOCALHOST, SQL_ENDPOINT_PORT);

/// The variables through which drivers find the endpoint. It accepts any user and database name.
pub const ENVIRONMENT: [(&str, &str); 4] = [
    (
        "DATABASE_URL",
        "postgresql://function@127.0.0.1:5432/function",
    ),
    ("PGHOST", "127.0.0.1"),
    ("PGUSER", "function"),
    ("PGDATABASE", "function"),
];

pub(crate) const MAX_CONNECTION_COUNT: usize = 128;
const MAX_RECORDED_BYTES: usize = 64 * 1024;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(10);

/// What the connections of one worker share.
pub(crate) struct WorkerState {
    pub(crate) client: Arc<SqlClient>,
    pub(crate) function_name: String,
    pub(crate) budget: Budget,
    pub(crate) boundary: InvocationBoundary,
    pub(crate) image_sessions: ImageSessions,
    pub(crate) session_requests: SessionRequests,
    pub(crate) server_failures: Arc<ServerFailures>,
    invocation: Mutex<Option<Invocation>>,
    /// See [`SqlEndpoint::is_worker_inconsistent`].
    pub(crate) is_inconsistent: AtomicBool,
    /// The statements that have failed because a migration changed their results, and have not run since.
    pub(crate) outdated_statements: Mutex<HashMap<(ConnectionId, Bytes), MemoryPermit>>,
    /// Set in a clone under test.
    recording: Mutex<Option<Vec<u8>>>,
}

struct Invocation {
    begin: Begin,
    /// Created by the first statement.
    transaction: Option<SharedTransaction>,
}

impl WorkerState {
    pub(crate) fn record_statement(&self, statement: &SqlStatement) {
        if statement.is_executed
            && let Some(recording) = &mut *self.recording.lock()
        {
            let bytes = statement.text.iter().chain(&statement.binding);
            recording.extend(bytes.take(MAX_RECORDED_BYTES - recording.len()));
        }
    }

    /// Returns `None` if the connection's current message was sent outside an invocation.
    pub(crate) fn join_transaction(&self, id: ConnectionId) -> Option<SharedTransaction> {
        let mut invocation = self.invocation.lock();
        let invocation = invocation.as_mut();
        let invocation = invocation.filter(|_| self.boundary.is_in_invocation(id))?;
        Some(invocation.get_transaction(self).clone())
    }

    async fn drain_invocation(self: &Arc<Self>) -> Option<UsedTransaction> {
        let deadline = self.invocation.lock().as_ref()?.begin.deadline;
        // A connection that is not drained by then counts as having lost a message.
        let _ = timeout_at(deadline, self.boundary.wait_until_drained()).await;
        let pending = self.boundary.end_invocation();
        let mut invocation = self.invocation.lock().take()?;
        let abort_cause = self.server_failures.find_cause();
        if pending.has_lost_message || pending.has_late_statement || abort_cause.is_some() {
            self.is_inconsistent.store(true, Ordering::Relaxed);
            invocation.get_transaction(self);
        }
        let transaction = invocation.transaction?;
        Some(UsedTransaction::new(
            self.clone(),
            transaction,
            pending,
            abort_cause,
        ))
    }
}

impl Invocation {
    fn get_transaction(&mut self, worker: &WorkerState) -> &SharedTransaction {
        let create = || Arc::new(Transaction::new(worker, self.begin.clone()).into());
        self.transaction.get_or_insert_with(create)
    }
}

/// Dropping it closes the listener and all connections, and rolls the running invocation back.
pub struct SqlEndpoint {
    state: Arc<WorkerState>,
    _acceptor: JoinSet<()>,
}

impl SqlEndpoint {
    /// `replaced_connections` has the host's end of a new connection for each of `image_sessions`.
    pub fn start(
        listener: TcpListener,
        replaced_connections: Vec<std::net::TcpStream>,
        image_sessions: ImageSessions,
        client: Arc<SqlClient>,
        function_name: &str,
    ) -> Self {
        let state = Arc::new(WorkerState {
            client,
            function_name: function_name.to_owned(),
            budget: Budget::new(),
            boundary: InvocationBoundary::default(),
            image_sessions,
            session_requests: SessionRequests::default(),
            server_failures: Arc::default(),
            invocation: Mutex::new(None),
            is_inconsistent: AtomicBool::new(false),
            outdated_statements: Mutex::default(),
            recording: Mutex::new(None),
        });
        let mut acceptor = JoinSet::new();
        let connections = start_replaced_connections(replaced_connections, &state);
        acceptor.spawn(accept_connections(listener, connections, state.clone()));
        Self {
            state,
            _acceptor: acceptor,
        }
    }

    /// Returns the collector for the checkpoint of this endpoint's guest.
    pub fn create_session_collector(&self) -> Arc<SessionCollector> {
        Arc::new(SessionCollector::new(self.state.clone()))
    }

    /// Returns whether the guest may have seen a failure of the server before its first invocation.
    pub fn has_server_failure(&self) -> bool {
        self.state.server_failures.find_cause().is_some()
    }

    /// Keeps the start of what each invocation executes, for the clone check.
    pub fn start_recording(&self) {
        *self.state.recording.lock() = Some(Vec::new());
    }

    /// Returns the name of this output, and the statements and parameters since the last call.
    pub fn take_recording(&self) -> Option<(String, Vec<u8>)> {
        let bytes = std::mem::take(self.state.recording.lock().as_mut()?);
        (!bytes.is_empty()).then(|| ("sql".to_owned(), bytes))
    }

    /// Statements that the guest sends from now on join one transaction, which ends no later than
    /// `deadline`. It begins once no other transaction of `request_id` is open.
    pub fn begin_invocation(
        &self,
        request_id: &str,
        is_read_only: bool,
        deadline: Instant,
        handler_deadline: Instant,
    ) {
        let begin = Begin {
            request_id: Some(request_id.to_owned()),
            is_read_only,
            deadline,
            handler_deadline,
        };
        let transaction = None;
        *self.state.invocation.lock() = Some(Invocation { begin, transaction });
        self.state.server_failures.record_hooks_end();
        self.state.boundary.begin_invocation();
    }

    /// Call it before the guest learns that its result has arrived. Later statements are read-only.
    pub fn record_handler_return(&self) {
        self.state.boundary.start_draining();
    }

    /// Waits until the messages that the handler has sent are processed. Returns `None` if they had
    /// no statement.
    pub async fn end_invocation(&self) -> Option<UsedTransaction> {
        self.state.drain_invocation().await
    }

    /// Returns whether the worker must not get another request, even after a commit. Either a handler has
    /// not waited for its statements, and the guest may send more of them at any time. Or it has left a
    /// connection whose block's cursors, locks or settings are lost, or one to which a routine may have given a setting.
    pub fn is_worker_inconsistent(&self) -> bool {
        self.state.is_inconsistent.load(Ordering::Relaxed)
    }
}

/// Resets those whose sessions are outdated. That precedes the guest's start, so a pool's check sees it.
fn start_replaced_connections(
    streams: Vec<std::net::TcpStream>,
    state: &Arc<WorkerState>,
) -> JoinSet<Option<()>> {
    let mut connections = JoinSet::new();
    for ((index, stream), saved) in streams
        .into_iter()
        .enumerate()
        .zip(state.image_sessions.0.iter())
    {
        if saved.is_outdated.load(Ordering::Relaxed) {
            let _ = set_socket_linger(&stream, Some(Duration::ZERO));
        } else if let Ok(stream) = stream
            .set_nodelay(true)
            .and_then(|()| TcpStream::from_std(stream))
        {
            let stream = GuestStream::new(stream, saved.id, state.clone());
            connections.spawn(serve_replaced_connection(stream, index, state.clone()));
        }
    }
    connections
}

async fn accept_connections(
    listener: TcpListener,
    mut connections: JoinSet<Option<()>>,
    state: Arc<WorkerState>,
) {
    let last_id = state.image_sessions.0.iter().map(|saved| saved.id).max();
    for connection_id in generate_connection_ids(last_id) {
        let Ok((stream, client_address)) = listener.accept().await else {
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        while connections.try_join_next().is_some() {}
        // Up to as many again are open only to be told about the limit.
        if connections.len() < 2 * MAX_CONNECTION_COUNT {
            let is_excess = connections.len() >= MAX_CONNECTION_COUNT;
            connections.spawn(serve_connection(
                stream,
                client_address,
                connection_id,
                is_excess,
                state.clone(),
            ));
        }
    }
}
