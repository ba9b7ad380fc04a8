//! The endpoint of one generation.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use clonesafe_protocol::outbound::SQL_ENDPOINT_PORT;
use clonesafe_protocol::rpc::SqlStatement;
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::budget::Budget;
use crate::connection::serve_connection;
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
    invocation: Mutex<Option<Invocation>>,
    /// Set in a clone under test.
    recording: Mutex<Option<Vec<u8>>>,
}

struct Invocation {
    deadline: Instant,
    handler_deadline: Instant,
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
            transaction,
        } = invocation.as_mut()?;
        let create = || Arc::new(Transaction::new(self, *deadline, *handler_deadline).into());
        Some(transaction.get_or_insert_with(create).clone())
    }
}

/// Dropping it closes the listener and all connections, and rolls the running invocation back.
pub struct SqlEndpoint {
    state: Arc<WorkerState>,
    _acceptor: JoinSet<()>,
}

impl SqlEndpoint {
    pub fn start(listener: TcpListener, client: Arc<SqlClient>, function_name: &str) -> Self {
        let state = Arc::new(WorkerState {
            client,
            function_name: function_name.to_owned(),
            budget: Budget::new(),
            invocation: Mutex::new(None),
            recording: Mutex::new(None),
        });
        let mut acceptor = JoinSet::new();
        acceptor.spawn(accept_connections(listener, state.clone()));
        Self {
            state,
            _acceptor: acceptor,
        }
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

    /// From now on, statements join one transaction, which ends no later than `deadline`.
    pub fn begin_invocation(&self, deadline: Instant, handler_deadline: Instant) {
        let transaction = None;
        *self.state.invocation.lock() = Some(Invocation {
            deadline,
            handler_deadline,
            transaction,
        });
    }

    /// Returns `None` if the invocation has sent no statement. Later statements are read-only.
    pub fn end_invocation(&self) -> Option<UsedTransaction> {
        let invocation = self.state.invocation.lock().take();
        invocation?.transaction.map(UsedTransaction::new)
    }
}

async fn accept_connections(listener: TcpListener, state: Arc<WorkerState>) {
    let mut connections = JoinSet::new();
    for connection_id in 0.. {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        while connections.try_join_next().is_some() {}
        // Up to as many again are open only to be told about the limit.
        if connections.len() < 2 * MAX_CONNECTION_COUNT {
            let is_excess = connections.len() >= MAX_CONNECTION_COUNT;
            connections.spawn(serve_connection(
                stream,
                connection_id,
                is_excess,
                state.clone(),
            ));
        }
    }
}
