//! The task that delivers one function's due messages in one cell. It ends when none is left.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use clonesafe_database::parameters;
use clonesafe_protocol::keys::KeyError;
use clonesafe_protocol::rpc::{MessageConfig, RequestKey};
use itertools::izip;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::metrics::record_attempt;
use crate::relay::ErrorLog;
use crate::settlement::{AttemptResult, Progress, Settlement};
use crate::store::{CALL_TIMEOUT, MAX_READ_BYTES};
use crate::{Delivery, Message, MessageError, Messages, QueuePolicy};

/// While deliveries run, the time in which a message that another gateway has stored is noticed.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const ERROR_DELAY: Duration = Duration::from_millis(200);
/// The payloads of one queue's running deliveries, which count toward the gateway's buffered bytes.
const MAX_RUNNING_BYTES: usize = 128 * 1024 * 1024;

struct DueMessage {
    key: RequestKey,
    qualifier: Option<u32>,
    encrypted_payload: Vec<u8>,
    progress: Progress,
}

/// The deliveries that have not ended.
#[derive(Default)]
struct RunningDeliveries {
    /// Each returns its message's ID and the length of its payload.
    tasks: JoinSet<(i64, usize)>,
    message_ids: Vec<i64>,
    byte_count: usize,
}

impl RunningDeliveries {
    /// Returns after `signal`, the end of a delivery or [`POLL_INTERVAL`].
    async fn wait_for_change(&mut self, signal: &Notify) {
        let first_result = tokio::select! {
            Some(result) = self.tasks.join_next() => Some(result),
            () = signal.notified() => None,
            () = sleep(POLL_INTERVAL) => None,
        };
        for result in first_result
            .into_iter()
            .chain(std::iter::from_fn(|| self.tasks.try_join_next()))
        {
            // A task fails only while the runtime shuts down.
            let (message_id, byte_count) = result.unwrap_or_default();
            if let Some(index) = self.message_ids.iter().position(|id| *id == message_id) {
                self.message_ids.swap_remove(index);
            }
            self.byte_count -= byte_count;
        }
    }

    fn count_free_capacity(&self, config: MessageConfig) -> i32 {
        let count = (config.max_concurrency as usize).saturating_sub(self.tasks.len());
        let count = if self.byte_count < MAX_RUNNING_BYTES {
            count
        } else {
            0
        };
        i32::try_from(count).unwrap_or(i32::MAX)
    }
}

impl Messages {
    pub(crate) fn wake_queue(&self, cell_index: usize, function_name: &str) {
        let mut signals = self.gateway.get_relay(cell_index).queue_signals.lock();
        match signals.entry(function_name.to_owned()) {
            Entry::Occupied(entry) => entry.get().notify_one(),
            Entry::Vacant(entry) => {
                let queue = Queue {
                    messages: self.clone(),
                    cell_index,
                    function_name: function_name.to_owned(),
                };
                tokio::spawn(
                    Arc::new(queue).deliver_messages(Arc::clone(entry.insert(Arc::default()))),
                );
            }
        }
    }
}

struct Queue {
    messages: Messages,
    cell_index: usize,
    function_name: String,
}

impl Queue {
    async fn deliver_messages(self: Arc<Self>, signal: Arc<Notify>) {
        let gateway = &self.messages.gateway;
        let mut log = ErrorLog::new("cannot read the due messages");
        let mut running = RunningDeliveries::default();
        let mut had_other_relay = false;
        loop {
            let claim = async {
                let policy = self.find_policy().await?;
                Ok((self.claim_messages(policy, &running).await?, policy))
            };
            let Some((claim, policy)) = log.record_result(claim.await) else {
                sleep(ERROR_DELAY).await;
                continue;
            };
            // The other relay may be about to release its lease without having seen a new message.
            let needs_second_claim = claim.is_none() && !had_other_relay;
            had_other_relay = claim.is_none();
            for message in claim.into_iter().flatten() {
                let entry = (
                    message.key.attempt_id.cast_signed(),
                    message.encrypted_payload.len(),
                );
                running.message_ids.push(entry.0);
                running.byte_count += entry.1;
                let queue = Arc::clone(&self);
                running.tasks.spawn(async move {
                    queue.deliver_and_settle(message, policy.config).await;
                    entry
                });
            }
            if needs_second_claim {
                sleep(POLL_INTERVAL).await;
            } else if running.tasks.is_empty() {
                break;
            } else {
                running.wait_for_change(&signal).await;
            }
        }
        gateway
            .get_relay(self.cell_index)
            .queue_signals
            .lock()
            .remove(&self.function_name);
        if futures::FutureExt::now_or_never(signal.notified()).is_some() {
            self.messages
                .wake_queue(self.cell_index, &self.function_name);
        }
    }

    async fn find_policy(&self) -> Result<QueuePolicy, MessageError> {
        let mut policy = (self.messages.gateway).get_policy(self.cell_index, &self.function_name);
        if let Some(number) = policy.revoked_number {
            let store = self.messages.open_store(self.cell_index).await?;
            let keys = [(self.function_name.clone(), number)];
            let stored = store.database.find_versions(&keys).await?.pop();
            policy.config =
                stored.map_or(policy.config, |stored| stored.version.get_message_config());
        }
        Ok(policy)
    }

    /// Returns whether a cell is down whose outbox can have a cancellation for this queue.
    async fn has_unreachable_source(&self) -> Result<bool, MessageError> {
        let search = (self.messages).find_other_source_cells(self.cell_index, &self.function_name);
        let is_unreachable = |index| !self.messages.gateway.is_database_reachable(index);
        Ok(search.await?.into_iter().any(is_unreachable))
    }

    async fn record_hold(&self) -> Result<(), MessageError> {
        let store = self.messages.open_store(self.cell_index).await?;
        let database = store.database.without_marker_sync();
        let parameters = parameters![SystemTime::now(), self.function_name.clone()];
        database
            .call_procedure("clonesafe.record_queue_hold", parameters, CALL_TIMEOUT)
            .await?;
        Ok(())
    }

    /// Returns `None` if another relay has the queue.
    async fn claim_messages(
        &self,
        policy: QueuePolicy,
        running: &RunningDeliveries,
    ) -> Result<Option<Vec<DueMessage>>, MessageError> {
        // A gateway that is cut off keeps its lease only for its running deliveries.
        let is_reachable = self.messages.gateway.is_cell_reachable(self.cell_index);
        if !is_reachable && running.tasks.is_empty() {
            return Ok(None);
        }
        let store = self.messages.open_store(self.cell_index).await?;
        // A paused function's messages are read only once they have expired.
        let min_age_s = if policy.is_paused {
            policy.config.max_age_s
        } else {
            0
        };
        let max_count = match self.has_unreachable_source().await? {
            true => self.record_hold().await.map(|()| 0)?,
            false if is_reachable => running.count_free_capacity(policy.config),
            false => 0,
        };
        let parameters = parameters![
            SystemTime::now(),
            self.messages.gateway.get_relay(self.cell_index).id,
            self.function_name.clone(),
            running.message_ids.clone(),
            min_age_s.cast_signed(),
            max_count,
            MAX_READ_BYTES,
        ];
        let database = store.database.without_marker_sync();
        let output = database
            .call_procedure("clonesafe.claim_messages", parameters, CALL_TIMEOUT)
            .await?;
        let Some(message_ids) = output.get::<_, Option<Vec<i64>>>("message_ids") else {
            return Ok((!output.get::<_, bool>("has_other_relay")).then(Vec::new));
        };
        let get_numbers = |name| {
            output
                .get::<_, Vec<i32>>(name)
                .into_iter()
                .map(i32::cast_unsigned)
        };
        let progresses = izip!(
            get_numbers("revisions"),
            get_numbers("failure_counts"),
            get_numbers("refusal_counts"),
            output.get::<_, Vec<f64>>("ages_s"),
        );
        let progresses =
            progresses.map(|(revision, failure_count, refusal_count, age_s)| Progress {
                revision,
                failure_count,
                refusal_count,
                age: Duration::try_from_secs_f64(age_s).unwrap_or_default(),
            });
        let columns = izip!(
            message_ids,
            output.get::<_, Vec<String>>("request_ids"),
            output.get::<_, Vec<String>>("callers"),
            output.get::<_, Vec<Option<i32>>>("qualifiers"),
            output.get::<_, Vec<Vec<u8>>>("encrypted_payloads"),
            progresses,
        );
        let messages = columns.map(
            |(message_id, request_id, caller, qualifier, encrypted_payload, progress)| DueMessage {
                key: RequestKey {
                    function_name: self.function_name.clone(),
                    request_id,
                    attempt_id: message_id.cast_unsigned(),
                    caller,
                    ..RequestKey::default()
                },
                qualifier: qualifier.map(i32::cast_unsigned),
                encrypted_payload,
                progress,
            },
        );
        Ok(Some(messages.collect()))
    }

    async fn deliver_and_settle(&self, message: DueMessage, config: MessageConfig) {
        let (key, progress) = (message.key.clone(), message.progress);
        match (self.messages)
            .apply_staged_cancellation(self.cell_index, &key)
            .await
        {
            Ok(false) => {}
            Ok(true) => return,
            // The message stays due.
            Err(_) => {
                let _ = self.record_hold().await;
                return sleep(ERROR_DELAY).await;
            }
        }
        let is_expired = progress.is_expired(config);
        let result = match self.attempt_delivery(message, is_expired).await {
            Ok(result) => result,
            // A settlement would make it due at once.
            Err(_) if is_expired => return sleep(Duration::from_secs(1)).await,
            Err(_) => AttemptResult::Finished(Delivery::Unavailable),
        };
        let settlement = Settlement::decide_settlement(key, progress, config, &result);
        record_attempt(&result, settlement.as_ref());
        let Some(settlement) = settlement else {
            return;
        };
        let write = async {
            let store = self.messages.open_store(self.cell_index).await?;
            store.settlements.submit_item(settlement, 0).await
        };
        // The message is then still due.
        if write.await.is_err() {
            sleep(Duration::from_secs(1)).await;
        }
    }

    async fn attempt_delivery(
        &self,
        due: DueMessage,
        is_expired: bool,
    ) -> Result<AttemptResult, MessageError> {
        let (gateway, key) = (&self.messages.gateway, due.key);
        let keys = self
            .messages
            .open_store(self.cell_index)
            .await?
            .keys
            .get_ring();
        let payload = match keys.decrypt_payload(&key.function_name, &key.request_id, &{
            due.encrypted_payload
        }) {
            Err(KeyError::Corrupt) => return Ok(AttemptResult::Corrupt),
            result => result?.into(),
        };
        let mut message = Message {
            key,
            qualifier: due.qualifier,
            payload,
        };
        gateway.compute_digests(&mut message).await?;
        let key = message.key.clone();
        let failure = match is_expired {
            true => AttemptResult::Expired,
            false => match gateway.deliver_message(self.cell_index, message).await {
                Delivery::TargetNotFound => AttemptResult::Finished(Delivery::TargetNotFound),
                delivery => return Ok(AttemptResult::Finished(delivery)),
            },
        };
        // A dead letter would invite a second payment if another invocation has committed the request ID.
        let commit = gateway.find_commit(self.cell_index, key).await?;
        Ok(commit.map_or(failure, |commit| {
            AttemptResult::Finished(Delivery::Committed(commit))
        }))
    }
}
