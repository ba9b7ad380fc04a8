//! A bounded set of backends for all functions. A backend serves one function for its whole life.

use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::{Database, Keys};
use clonesafe_faults::is_injected;
use clonesafe_protocol::keys::generate_random_bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout, timeout_at};

use crate::backend::Backend;
use crate::queue::{Permit, PermitQueue};
use crate::{SqlError, Transaction};

const OPEN_TIMEOUT: Duration = Duration::from_secs(8);
const RESET_TIMEOUT: Duration = Duration::from_secs(8);

/// The timeouts apply only after a `RESET`, since each transaction sets its own.
const BACKEND_OPTIONS: &str = "-c default_transaction_isolation=read\\ committed \
    -c default_transaction_read_only=off -c client_min_messages=notice -c idle_session_timeout=0 \
    -c statement_timeout=30s -c idle_in_transaction_session_timeout=10s \
    -c tcp_keepalives_idle=10 -c tcp_keepalives_interval=2 -c tcp_user_timeout=40s";

/// `DISCARD ALL`, but without `DISCARD PLANS`, after which the next commit would plan every
/// statement of the fence again.
const RESET_SQL: &str = "RESET ALL; SET SESSION AUTHORIZATION DEFAULT; CLOSE ALL; DEALLOCATE ALL; \
    UNLISTEN *; DISCARD TEMP; DISCARD SEQUENCES; SELECT pg_catalog.pg_advisory_unlock_all()";

pub struct BackendPool {
    pub(crate) database: Database,
    keys: Keys,
    queue: Arc<PermitQueue>,
    /// With their functions' names. The most recently used one is last. Locked before `queue`.
    idle_backends: Mutex<VecDeque<(String, Backend)>>,
}

impl BackendPool {
    /// Opens backends on demand, so functions without SQL cost no connection.
    pub fn new(database: Database, keys: Keys, max_backend_count: NonZero<usize>) -> Arc<Self> {
        Arc::new(Self {
            database,
            keys,
            queue: PermitQueue::new(max_backend_count.get()),
            idle_backends: Mutex::default(),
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

    async fn open_backend(
        self: Arc<Self>,
        permit: Permit,
        unusable_backend: Option<Backend>,
        deadline: Instant,
    ) -> Result<Transaction, SqlError> {
        if let Some(backend) = unusable_backend.or_else(|| self.take_surplus_backend()) {
            backend.close_connection(&self.database).await;
        }
        let ring = self.keys.get_ring();
        let open = Backend::open(
            &self.database,
            &ring,
            &permit.function_name,
            BACKEND_OPTIONS,
        );
        let backend = timeout(OPEN_TIMEOUT, open).await;
        let backend = backend.or(Err(SqlError::Deadline))??;
        Ok(Transaction::new(self, backend, permit, deadline))
    }

    /// Returns `backend` to the pool without its session's state, or else closes it.
    pub(crate) async fn release_backend(self: Arc<Self>, mut backend: Backend, permit: Permit) {
        if timeout(RESET_TIMEOUT, reset_session(&mut backend)).await != Ok(Some(())) {
            return backend.close_connection(&self.database).await;
        }
        let mut backends = self.idle_backends.lock();
        backends.push_back((permit.function_name.clone(), backend));
        // Under the lock, so that the backend never counts as both idle and in use.
        drop(permit);
    }
}

async fn reset_session(backend: &mut Backend) -> Option<()> {
    let rollback = if backend.status? == b'I' {
        ""
    } else {
        "ROLLBACK;"
    };
    // After a function's setseed(), the next worker would otherwise get predictable numbers.
    let seed = i64::from_le_bytes(generate_random_bytes()) as f64 / i64::MAX as f64;
    let script = match is_injected("skip_session_reset") {
        true => rollback.to_owned(),
        false => format!("{rollback} {RESET_SQL}, pg_catalog.setseed('{seed}')"),
    };
    backend.run_query(&script).await.ok().map(drop)
}
