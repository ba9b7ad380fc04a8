//! The endpoint of one generation.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use clonesafe_protocol::outbound::SQL_ENDPOINT_PORT;
use clonesafe_protocol::rpc::SqlStatement;
use parking_lot::Mutex;
use rustix::net::sockopt::set_socket_linger;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use crate::budget::Budget;
use crate::connection::{serve_connection, serve_replaced_connection};
use crate::frames::ConnectionId;
use crate::image_sessions::ImageSessions;
use crate::membership::Membership;
use crate::remote::Begin;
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
    pub(crate) membership: Membership,
    pub(crate) image_sessions: ImageSessions,
    pub(crate) session_requests: SessionRequests,
    invocation: Mutex<Option<Invocation>>,
    /// See [`SqlEndpoint::is_worker_inconsistent`].
    pub(crate) is_inconsistent: AtomicBool,
    /// The image's connections that the endpoint has reset.
    reset_connection_count: AtomicUsize,
    /// The handler has failed, which can leave one of its tasks behind, to resume in the next request.
    pub(crate) may_have_task: AtomicBool,
    /// The runtime has become ready without a report on its threads and tasks.
    lacks_report: AtomicBool,
    /// The handler has failed on a reset connection of the image. Every new worker would fail alike.
    pub(crate) is_error_expected: AtomicBool,
    /// The backend closes these portals before its next statement.
    pub(crate) closed_portal_names: Mutex<Vec<Bytes>>,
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
        if let Some(recording) = &mut *self.recording.lock() {
            let bytes = statement.text.iter().chain(&statement.binding);
            recording.extend(bytes.take(MAX_RECORDED_BYTES - recording.len()));
        }
    }

    /// Returns `None` if the connection's current message was sent outside an invocation.
    pub(crate) fn join_transaction(&self, id: ConnectionId) -> Option<SharedTransaction> {
        let mut invocation = self.invocation.lock();
        let invocation = invocation.as_mut();
        let invocation = invocation.filter(|_| self.membership.is_in_invocation(id))?;
        Some(invocation.get_transaction(self).clone())
    }

    async fn drain_invocation(self: &Arc<Self>) -> Option<UsedTransaction> {
        let deadline = self.invocation.lock().as_ref()?.begin.deadline;
        // A connection that is not drained by then counts as having lost a message.
        let _ = timeout_at(deadline, self.membership.wait_until_drained()).await;
        let remainder = self.membership.end_invocation();
        let mut invocation = self.invocation.lock().take()?;
        if remainder.has_lost_message || remainder.has_late_statement {
            self.is_inconsistent.store(true, Ordering::Relaxed);
            invocation.get_transaction(self);
        }
        let transaction = invocation.transaction?;
        Some(UsedTransaction::new(self.clone(), transaction, remainder))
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
            membership: Membership::default(),
            image_sessions,
            session_requests: SessionRequests::default(),
            invocation: Mutex::new(None),
            is_inconsistent: AtomicBool::new(false),
            reset_connection_count: AtomicUsize::new(0),
            may_have_task: AtomicBool::new(false),
            lacks_report: AtomicBool::new(false),
            is_error_expected: AtomicBool::new(false),
            closed_portal_names: Mutex::default(),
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

    /// Returns how many of the image's sessions were outdated, so that their connections are reset.
    pub fn count_reset_connections(&self) -> usize {
        self.state.reset_connection_count.load(Ordering::Relaxed)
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
    pub fn begin_invocation(&self, request_id: &str, deadline: Instant, handler_deadline: Instant) {
        let begin = Begin {
            request_id: request_id.to_owned(),
            deadline,
            handler_deadline,
            is_second_backend: false,
        };
        let transaction = None;
        *self.state.invocation.lock() = Some(Invocation { begin, transaction });
        self.state.membership.begin_invocation();
    }

    /// Call it before the guest learns that its result has arrived. Later statements are read-only.
    pub fn record_handler_return(&self, is_error: bool, has_read_reset: bool) {
        let state = &self.state;
        state
            .is_error_expected
            .store(is_error && has_read_reset, Ordering::Relaxed);
        state
            .may_have_task
            .store(is_error && !has_read_reset, Ordering::Relaxed);
        state.lacks_report.store(false, Ordering::Relaxed);
        state.membership.start_draining();
    }

    /// Takes the runtime's report on the last handler's threads and tasks, or `None` if it has none.
    pub fn record_background_work(&self, has_background_work: Option<bool>) {
        let state = &self.state;
        state
            .lacks_report
            .store(has_background_work.is_none(), Ordering::Relaxed);
        state
            .is_inconsistent
            .fetch_or(has_background_work == Some(true), Ordering::Relaxed);
    }

    /// Waits until the messages that the handler has sent are processed. Returns `None` if they had
    /// no statement.
    pub async fn end_invocation(&self) -> Option<UsedTransaction> {
        self.state.drain_invocation().await
    }

    /// Returns whether the worker must not get another request. Either a handler may have left a task or
    /// has not waited for its statements, and the guest may send more of them at any time. Or
    /// writes that the driver saw committed were rolled back, and the guest may remember them.
    pub fn is_worker_inconsistent(&self) -> bool {
        let state = &self.state;
        state.is_inconsistent.load(Ordering::Relaxed)
            || state.may_have_task.load(Ordering::Relaxed)
                && state.lacks_report.load(Ordering::Relaxed)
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
            state.reset_connection_count.fetch_add(1, Ordering::Relaxed);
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
    let first_id = state
        .image_sessions
        .0
        .iter()
        .map(|saved| saved.id + 1)
        .max();
    for connection_id in first_id.unwrap_or(0).. {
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
