//! One gateway's relay for one cell. It sends no statement until a signal says that there is work.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;

use clonesafe_database::{Database, Keys, parameters};
use clonesafe_protocol::messages::QueueStatus;
use clonesafe_transport::RepeatFilter;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, SetOnce};

use crate::outbox::MAX_FORWARDED_BYTES;
use crate::store::{CALL_TIMEOUT, Store};
use crate::{MessageError, Messages};

pub struct Relay {
    pub(crate) id: i64,
    pub(crate) store: SetOnce<Store>,
    pub(crate) store_signal: Notify,
    survey_signal: Notify,
    pub(crate) outbox_signal: Notify,
    pub(crate) maintenance_signal: Notify,
    /// By function name, for each queue that has a task.
    pub(crate) queue_signals: Mutex<HashMap<String, Arc<Notify>>>,
    /// Bounds the staged messages on their way to this cell.
    pub(crate) forwarded_bytes: Arc<Semaphore>,
    pub(crate) statuses: Mutex<Vec<QueueStatus>>,
}

impl Default for Relay {
    fn default() -> Self {
        Self {
            id: fastrand::i64(..),
            store: SetOnce::new(),
            store_signal: Notify::new(),
            survey_signal: Notify::new(),
            outbox_signal: Notify::new(),
            maintenance_signal: Notify::new(),
            queue_signals: Mutex::default(),
            forwarded_bytes: Arc::new(Semaphore::new(MAX_FORWARDED_BYTES)),
            statuses: Mutex::default(),
        }
    }
}

impl Relay {
    /// Takes each result of `clonesafe.has_relay_work()`, which the gateway polls with the clock.
    pub fn record_poll(&self, has_work: bool) {
        if has_work {
            self.survey_signal.notify_one();
            self.maintenance_signal.notify_waiters();
        } else {
            self.statuses.lock().clear();
        }
    }

    /// Forwards what a request has just committed, without waiting for the next poll.
    pub fn wake_outbox(&self) {
        self.outbox_signal.notify_one();
    }
}

impl Messages {
    pub async fn run_relay(
        &self,
        cell_index: usize,
        database: &Database,
        keys: &Keys,
    ) -> Infallible {
        let relay = self.gateway.get_relay(cell_index);
        let connection = async {
            let mut log = ErrorLog::new("cannot open the database connections for messages");
            // `open_store` sends no signal once the store is set.
            loop {
                relay.store_signal.notified().await;
                if !relay.store.initialized()
                    && let Some(store) = log.record_result(Store::connect(database, keys).await)
                {
                    let _ = relay.store.set(store);
                }
            }
        };
        let surveys = async {
            let mut log = ErrorLog::new("cannot list the due messages");
            loop {
                relay.survey_signal.notified().await;
                log.record_result(self.wake_due_queues(cell_index).await);
            }
        };
        tokio::select! {
            never = connection => never,
            never = surveys => never,
            never = self.forward_continuously(cell_index) => never,
            never = self.maintain_continuously(cell_index) => never,
            never = self.reconcile_continuously(cell_index) => never,
        }
    }

    async fn wake_due_queues(&self, cell_index: usize) -> Result<(), MessageError> {
        let sql = "SELECT ARRAY(SELECT clonesafe.list_due_queues()), EXISTS (SELECT FROM clonesafe.outbox)";
        let database = &self.open_store(cell_index).await?.database;
        let row = database
            .query_rows(sql, parameters![], CALL_TIMEOUT)
            .await?
            .remove(0);
        for function_name in row.get::<_, Vec<&str>>(0) {
            self.wake_queue(cell_index, function_name);
        }
        if row.get(1) {
            self.gateway.get_relay(cell_index).wake_outbox();
        }
        Ok(())
    }
}

/// Logs each failure of a loop once.
pub(crate) struct ErrorLog {
    summary: &'static str,
    errors: RepeatFilter<MessageError>,
}

impl ErrorLog {
    pub fn new(summary: &'static str) -> Self {
        let errors = RepeatFilter::default();
        Self { summary, errors }
    }

    pub fn record_result<T>(&mut self, result: Result<T, MessageError>) -> Option<T> {
        if let Some(error) = self.errors.filter_error(result.as_ref().err().cloned()) {
            tracing::warn!(%error, "{}", self.summary);
        }
        result.ok()
    }
}
