//! A bounded set of backends for all functions. A backend serves one function for its whole life.

use std::collections::{HashMap, VecDeque};
use std::num::NonZero;
use std::sync::{Arc, Weak};
use std::time::Duration;

use clonesafe_database::{Database, Keys};
use clonesafe_faults::is_injected;
use parking_lot::Mutex;
use postgres_protocol::escape::escape_literal;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout, timeout_at};

use crate::backend::Backend;
use crate::queue::{Permit, PermitQueue};
use crate::reset::reset_session;
use crate::transaction::BEGIN_SQL;
use crate::{SqlError, Transaction};

const OPEN_TIMEOUT: Duration = Duration::from_secs(8);
const RESET_TIMEOUT: Duration = Duration::from_secs(8);

/// The timeouts apply only after a `RESET`, since each transaction sets its own. It also names its
/// isolation level, so that `clonesafe_api.check_default_isolation` sees the server's default.
const BACKEND_OPTIONS: &str = "\
    -c default_transaction_read_only=off -c client_min_messages=notice -c idle_session_timeout=0 \
    -c statement_timeout=30s -c idle_in_transaction_session_timeout=10s \
    -c tcp_keepalives_idle=10 -c tcp_keepalives_interval=2 -c tcp_user_timeout=40s \
    -c clonesafe.has_passed_fence=off";

/// One in this many backends may wait for other executions of one function's requests.
const WAITER_SHARE_DIVISOR: usize = 8;

/// Numbers the markers of commits that run one after another.
pub(crate) struct MarkerWriter {
    pub(crate) index: usize,
    pub(crate) sequence: i64,
}

pub struct BackendPool {
    pub(crate) database: Database,
    keys: Keys,
    pub(crate) queue: Arc<PermitQueue>,
    /// With their functions' names. The most recently used one is last. Locked before `queue`.
    pub(crate) idle_backends: Mutex<VecDeque<(String, Backend)>>,
    /// At most one for each backend.
    idle_writers: Mutex<Vec<MarkerWriter>>,
    pub(crate) max_backend_count: usize,
    /// Held while spare backends are opened.
    pub(crate) preparation: Arc<tokio::sync::Mutex<()>>,
    /// By function name, for [`Self::wait_for_request`].
    waiter_limits: Mutex<HashMap<String, Weak<Semaphore>>>,
}

impl BackendPool {
    /// Opens no backend yet, so functions without SQL cost no connection.
    pub fn new(database: Database, keys: Keys, max_backend_count: NonZero<usize>) -> Arc<Self> {
        Arc::new(Self {
            database,
            keys,
            queue: PermitQueue::new(max_backend_count.get()),
            idle_backends: Mutex::default(),
            idle_writers: Mutex::default(),
            max_backend_count: max_backend_count.get(),
            preparation: Arc::default(),
            waiter_limits: Mutex::default(),
        })
    }

    /// Waits for a backend, for at most half of `handler_timeout`, the time that the handler has
    /// left. The transaction ends no later than `deadline`. Cancel-safe.
    pub async fn begin_transaction(
        self: &Arc<Self>,
        function_name: &str,
        deadline: Instant,
        handler_timeout: Duration,
    ) -> Result<Transaction, SqlError> {
        let permit = self
            .queue
            .acquire_permit(function_name, deadline, handler_timeout)
            .await?;
        let mut backend = self.take_idle_backend(function_name);
        if let Some(backend) = backend.take_if(Backend::is_usable) {
            return Ok(Transaction::new(self.clone(), backend, permit, deadline));
        }
        // The task keeps the permit for as long as either connection exists.
        let task = tokio::spawn(self.clone().open_backend(permit, backend, deadline));
        match timeout_at(deadline, task).await {
            Ok(Ok(result)) => result,
            _ => Err(SqlError::Deadline),
        }
    }

    /// Waits until no transaction of `request_id` is open. Call it after [`SqlError::OtherExecution`], since
    /// an execution that started at once would only meet the same lock. Cancel-safe.
    ///
    /// Most waiters queue here without a backend. Hedges and retries multiply when transactions are slow,
    /// and would otherwise take the backends that the function's other requests need.
    pub async fn wait_for_request(
        self: &Arc<Self>,
        function_name: &str,
        request_id: &str,
        deadline: Instant,
    ) -> Result<(), SqlError> {
        let limit = self.get_waiter_limit(function_name);
        let _permit = (timeout_at(deadline, limit.acquire()).await).or(Err(SqlError::Deadline))?;
        let transaction = self.begin_transaction(function_name, deadline, Duration::MAX);
        let literal = escape_literal(request_id);
        let script = format!(
            "{BEGIN_SQL}; SET LOCAL statement_timeout = 0; SELECT clonesafe_api.lock_request({literal}); ROLLBACK"
        );
        transaction.await?.run_query(&script).await
    }

    fn get_waiter_limit(&self, function_name: &str) -> Arc<Semaphore> {
        let mut limits = self.waiter_limits.lock();
        limits.retain(|_, limit| limit.strong_count() > 0);
        let entry = limits.entry(function_name.to_owned()).or_default();
        let limit = entry.upgrade().unwrap_or_else(|| {
            Arc::new(Semaphore::new(match is_injected("skip_sql_waiter_limit") {
                true => self.max_backend_count,
                false => self.max_backend_count.div_ceil(WAITER_SHARE_DIVISOR),
            }))
        });
        *entry = Arc::downgrade(&limit);
        limit
    }

    /// The writer has a sequence that no earlier commit has used.
    pub(crate) fn take_marker_writer(&self) -> MarkerWriter {
        let mut writer = self
            .idle_writers
            .lock()
            .pop()
            .unwrap_or_else(|| MarkerWriter {
                index: self.database.add_marker_writer(),
                sequence: 0,
            });
        writer.sequence += 1;
        writer
    }

    pub(crate) fn return_marker_writer(&self, writer: MarkerWriter) {
        self.idle_writers.lock().push(writer);
    }

    fn take_idle_backend(&self, function_name: &str) -> Option<Backend> {
        let mut backends = self.idle_backends.lock();
        let index = backends
            .iter()
            .rposition(|(name, _)| name == function_name)?;
        Some(backends.remove(index)?.1)
    }

    /// Returns the least recently used backend if opening another one would exceed the bound.
    fn take_surplus_backend(&self) -> Option<Backend> {
        let mut backends = self.idle_backends.lock();
        let is_full = backends.len() > self.queue.count_free_permits();
        Some(backends.pop_front_if(|_| is_full)?.1)
    }

    pub(crate) async fn open_backend(
        self: Arc<Self>,
        permit: Permit,
        replaced_backend: Option<Backend>,
        deadline: Instant,
    ) -> Result<Transaction, SqlError> {
        if let Some(backend) = replaced_backend.or_else(|| self.take_surplus_backend()) {
            backend.close_connection(&self.database).await;
        }
        let ring = self.keys.get_ring();
        let open = async {
            let function_name = &permit.function_name;
            let mut backend =
                Backend::open(&self.database, &ring, function_name, BACKEND_OPTIONS).await?;
            backend.check_server(&self.database).await?;
            backend.check_migration_count().await?;
            Ok::<_, SqlError>(backend)
        };
        let backend = timeout(OPEN_TIMEOUT, open).await;
        let backend = backend.or(Err(SqlError::Deadline))??;
        Ok(Transaction::new(self, backend, permit, deadline))
    }

    /// Returns `backend` to the pool without its session's state, or else closes it.
    pub(crate) async fn release_backend(self: Arc<Self>, mut backend: Backend, permit: Permit) {
        if timeout(RESET_TIMEOUT, reset_session(&mut backend)).await != Ok(Some(())) {
            return backend.close_connection(&self.database).await;
        }
        self.add_idle_backend(backend, permit);
    }

    pub(crate) fn add_idle_backend(&self, backend: Backend, permit: Permit) {
        let mut backends = self.idle_backends.lock();
        let index = backend.last_used_at.map_or(0, |_| backends.len());
        backends.insert(index, (permit.function_name.clone(), backend));
        // Under the lock, so that the backend never counts as both idle and in use.
        drop(permit);
    }
}
