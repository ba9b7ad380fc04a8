//! The endpoint of one generation.

use std::net::{Ipv4Addr, SocketAddrV4, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use clonesafe_protocol::outbound::SQL_ENDPOINT_PORT;
use clonesafe_protocol::rpc::SqlStatement;
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::net::TcpListener;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::budget::Budget;
use crate::connection::{serve_connection, serve_replaced_connection};
use crate::image_sessions::ImageSessions;
use crate::session_collector::{SessionCollector, SessionRequests};
use crate::transaction::policy::DeferralPolicy;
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
    pub(crate) image_sessions: ImageSessions,
    pub(crate) session_requests: SessionRequests,
    pub(crate) is_initializer: AtomicBool,
    pub(crate) misprediction: Arc<Notify>,
    invocation: Mutex<Option<Invocation>>,
    deferral_policy: Mutex<Option<Arc<DeferralPolicy>>>,
    /// Set in a clone under test.
    recording: Mutex<Option<Vec<u8>>>,
}

struct Invocation {
    deadline: Instant,
    handler_deadline: Instant,
    /// Later, too little time might remain to repeat the invocation.
    deferral_deadline: Instant,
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

    /// Returns `None` outside an invocation.
    pub(crate) fn join_transaction(&self) -> Option<SharedTransaction> {
        let mut invocation = self.invocation.lock();
        let Invocation {
            deadline,
            handler_deadline,
            deferral_deadline,
            transaction,
        } = invocation.as_mut()?;
        let create = || {
            let policy = self.deferral_policy.lock().clone();
            let policy = policy.filter(|_| Instant::now() < *deferral_deadline);
            Transaction::new(self, *deadline, *handler_deadline)
                .into_shared(policy, *deferral_deadline)
        };
        Some(transaction.get_or_insert_with(create).clone())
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
        replaced_connections: Vec<TcpStream>,
        image_sessions: ImageSessions,
        client: Arc<SqlClient>,
        function_name: &str,
    ) -> Self {
        // This precedes the guest's start, so that a pool's check sees the reset.
        let replaced_connections =
            reset_outdated_connections(replaced_connections, &image_sessions);
        let state = Arc::new(WorkerState {
            client,
            function_name: function_name.to_owned(),
            budget: Budget::new(),
            image_sessions,
            session_requests: SessionRequests::default(),
            is_initializer: AtomicBool::new(false),
            misprediction: Arc::default(),
            invocation: Mutex::new(None),
            deferral_policy: Mutex::new(None),
            recording: Mutex::new(None),
        });
        let mut acceptor = JoinSet::new();
        acceptor.spawn(serve_connections(
            listener,
            replaced_connections,
            state.clone(),
        ));
        Self {
            state,
            _acceptor: acceptor,
        }
    }

    /// Lets the guest, an initializer, write in transaction blocks that it rolls back.
    pub fn allow_warm_up(&self) {
        self.state.is_initializer.store(true, Ordering::Relaxed);
    }

    /// Returns the collector for the checkpoint of this endpoint's guest.
    pub fn create_session_collector(&self) -> Arc<SessionCollector> {
        Arc::new(SessionCollector::new(self.state.clone()))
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

    /// With a `policy`, the next invocation may defer its inserts. The guest must have no way to
    /// act outside its sandbox except through this endpoint.
    pub fn set_deferral_policy(&self, policy: Option<Arc<DeferralPolicy>>) {
        *self.state.deferral_policy.lock() = policy;
    }

    /// Returns when a deferred insert has had another result than the guest was told. The worker
    /// should then terminate at once, to leave the request's time to its next execution.
    pub fn wait_for_misprediction(&self) -> impl Future<Output = ()> + use<> {
        let misprediction = self.state.misprediction.clone();
        async move { misprediction.notified().await }
    }

    /// From now on, statements join one transaction, which ends no later than `deadline`.
    pub fn begin_invocation(&self, deadline: Instant, handler_deadline: Instant) {
        let (now, transaction) = (Instant::now(), None);
        *self.state.invocation.lock() = Some(Invocation {
            deadline,
            handler_deadline,
            deferral_deadline: now + (deadline - now) / 4,
            transaction,
        });
    }

    /// Returns `None` if the invocation has sent no statement. Later statements are read-only.
    pub fn end_invocation(&self) -> Option<UsedTransaction> {
        let invocation = self.state.invocation.lock().take();
        invocation?.transaction.map(UsedTransaction::new)
    }
}

/// Resets the connections whose sessions are outdated, and returns the others with their indexes.
fn reset_outdated_connections(
    connections: Vec<TcpStream>,
    sessions: &ImageSessions,
) -> Vec<(usize, TcpStream)> {
    let mut current_connections = Vec::with_capacity(connections.len());
    for ((index, stream), saved) in connections.into_iter().enumerate().zip(sessions.0.iter()) {
        match saved.is_outdated.load(Ordering::Relaxed) {
            true => drop(SockRef::from(&stream).set_linger(Some(Duration::ZERO))),
            false => current_connections.push((index, stream)),
        }
    }
    current_connections
}

async fn serve_connections(
    listener: TcpListener,
    replaced_connections: Vec<(usize, TcpStream)>,
    state: Arc<WorkerState>,
) {
    let (mut connections, mut connection_ids) = (JoinSet::new(), 0..);
    for ((index, stream), id) in replaced_connections.into_iter().zip(&mut connection_ids) {
        connections.spawn(serve_replaced_connection(stream, id, index, state.clone()));
    }
    for connection_id in connection_ids {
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
