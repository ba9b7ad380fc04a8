//! The task that delivers one function's due invocations, or its webhooks, in one cell. It ends when none is left.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use clonesafe_database::parameters;
use clonesafe_faults::is_injected;
use clonesafe_protocol::keys::KeyError;
use clonesafe_protocol::rpc::{MessageConfig, RequestKey};
use clonesafe_protocol::webhooks::{MessageKind, parse_queue_name, parse_stored_id};
use itertools::{Itertools, izip};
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
const MAX_ENDPOINT_CONCURRENCY: i32 = 16;
/// One claim applies one limit to the endpoints, so it must take only a small part of the capacity.
const MAX_WEBHOOK_CLAIM_COUNT: i32 = 512;

struct DueMessage {
    key: RequestKey,
    qualifier: Option<u32>,
    encrypted_payload: Vec<u8>,
    progress: Progress,
}

/// The deliveries that have not ended.
#[derive(Default)]
struct RunningDeliveries {
    /// Each returns its message's ID, its endpoint and the length of its payload.
    tasks: JoinSet<(i64, String, usize)>,
    message_ids: Vec<i64>,
    /// For each of `message_ids`. That of an invocation is empty.
    endpoint_names: Vec<String>,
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
            let (message_id, endpoint_name, byte_count) = result.unwrap_or_default();
            if let Some(index) = izip!(&self.message_ids, &self.endpoint_names)
                .position(|entry| entry == (&message_id, &endpoint_name))
            {
                self.message_ids.swap_remove(index);
                self.endpoint_names.swap_remove(index);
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

    /// The second half of the queue's capacity is only for endpoints without a running delivery, so that
    /// slow endpoints leave some to the others.
    fn get_endpoint_concurrency(&self, config: MessageConfig) -> i32 {
        let is_half_full = self.tasks.len() >= config.max_concurrency as usize / 2
            || self.byte_count >= MAX_RUNNING_BYTES / 2;
        if is_half_full {
            1
        } else {
            MAX_ENDPOINT_CONCURRENCY
        }
    }

    /// Returns a JSON object with the message IDs of each endpoint.
    fn encode_endpoint_ids(&self) -> String {
        serde_json::json!(izip!(&self.endpoint_names, &self.message_ids).into_group_map())
            .to_string()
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
                    has_webhooks: parse_queue_name(function_name).1 == MessageKind::Webhook,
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
    has_webhooks: bool,
}

impl Queue {
    async fn deliver_messages(self: Arc<Self>, signal: Arc<Notify>) {
        let gateway = &self.messages.gateway;
        let mut log = ErrorLog::new("cannot read the due messages");
        let mut running = RunningDeliveries::default();
        let mut had_other_relay = false;
        loop {
            let policy = match self.has_webhooks {
                true => QueuePolicy {
                    config: MessageConfig::WEBHOOKS,
                    is_paused: false,
                },
                false => gateway.get_policy(self.cell_index, &self.function_name),
            };
            // A gateway that is cut off lets its lease expire.
            let claim = match gateway.is_cell_reachable(self.cell_index) {
                true => self.claim_messages(policy, &running).await,
                false => Ok(None),
            };
            let Some(claim) = log.record_result(claim) else {
                sleep(ERROR_DELAY).await;
                continue;
            };
            // The other relay may be about to release its lease without having seen a new message.
            let needs_second_claim = claim.is_none() && !had_other_relay;
            had_other_relay = claim.is_none();
            for message in claim.into_iter().flatten() {
                let entry = (
                    message.key.attempt_id.cast_signed(),
                    parse_stored_id(&message.key.request_id).1.to_owned(),
                    message.encrypted_payload.len(),
                );
                running.message_ids.push(entry.0);
                running.endpoint_names.push(entry.1.clone());
                running.byte_count += entry.2;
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

    /// Returns `None` if another relay has the queue.
    async fn claim_messages(
        &self,
        policy: QueuePolicy,
        running: &RunningDeliveries,
    ) -> Result<Option<Vec<DueMessage>>, MessageError> {
        let store = self.messages.open_store(self.cell_index).await?;
        // A paused function's messages are read only once they have expired.
        let min_age_s = if policy.is_paused {
            policy.config.max_age_s
        } else {
            0
        };
        let limits_endpoints = self.has_webhooks && !is_injected("skip_endpoint_limit");
        let max_count = if self.has_webhooks {
            MAX_WEBHOOK_CLAIM_COUNT
        } else {
            i32::MAX
        };
        let parameters = parameters![
            SystemTime::now(),
            self.messages.gateway.get_relay(self.cell_index).id,
            self.function_name.clone(),
            running.message_ids.clone(),
            min_age_s.cast_signed(),
            running.count_free_capacity(policy.config).min(max_count),
            MAX_READ_BYTES,
            limits_endpoints.then(|| running.get_endpoint_concurrency(policy.config)),
            limits_endpoints.then(|| running.encode_endpoint_ids()),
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
        let result = match progress.is_expired(config) {
            true => AttemptResult::Expired,
            false => (self.attempt_delivery(message).await)
                .unwrap_or(AttemptResult::Finished(Delivery::Unavailable)),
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

    async fn attempt_delivery(&self, due: DueMessage) -> Result<AttemptResult, MessageError> {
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
        if self.has_webhooks {
            return self.messages.send_webhook(&key, payload).await;
        }
        let mut message = Message {
            key,
            qualifier: due.qualifier,
            payload,
        };
        gateway.compute_digests(&mut message).await?;
        Ok(AttemptResult::Finished(
            gateway.deliver_message(self.cell_index, message).await,
        ))
    }
}
