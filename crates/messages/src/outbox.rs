//! Applies what committed requests have staged, in the cell of each request ID.
//!
//! A row is deleted only after it has been applied. Applying it again changes nothing, and a call and its
//! cancellation have the same result in either order. For another cell, see [`crate::receipts`].

use std::collections::HashSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::{Database, DatabaseError, parameters};
use clonesafe_protocol::call_paths::{CallPath, CallStep};
use clonesafe_protocol::keys::{KeyError, KeyRing};
use clonesafe_protocol::rpc::RequestKey;
use itertools::izip;
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout_at};

use crate::enqueue::Staging;
use crate::receipts::{ForwardedRow, Source, convert_cell_index};
use crate::relay::ErrorLog;
use crate::repeated_calls::{Comparison, adopt_lost_call};
use crate::store::{CALL_TIMEOUT, MAX_READ_BYTES, Store, build_key_parameters, collect_column};
use crate::{Admission, Message, MessageError, Messages};

pub(crate) const MAX_FORWARDED_BYTES: usize = 32 * 1024 * 1024;
/// What a row counts toward [`MAX_FORWARDED_BYTES`] at least.
const MIN_ROW_BYTES: u32 = 16 * 1024;
const MAX_CLAIM_COUNT: i32 = 512;
/// Half of the time for which a claim hides its rows.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(1);

/// `outbox_id` and `message_id`. A restore can repeat the first.
pub(crate) type OutboxKey = (i64, i64);

struct OutboxRow {
    outbox_id: i64,
    key: RequestKey,
    is_call: bool,
    /// It is a cancellation, or a call whose cancellation is in the same claim.
    is_cancelled: bool,
    delay_s: u32,
    encrypted_payload: Vec<u8>,
    /// It has its paths only after [`Self::decrypt_paths`].
    source: Source,
    encrypted_source_path: Option<Vec<u8>>,
    encrypted_step: Option<Vec<u8>>,
    /// A request of a restored cell has staged it, or a call from which it descends.
    is_after_restore: bool,
    /// It was claimed only for [`Messages::compare_call`].
    is_suspended: bool,
}

impl OutboxRow {
    fn decrypt_paths(&mut self, keys: &KeyRing) -> Result<(), KeyError> {
        let source = &mut self.source;
        let (Some(parent_id), Some(index), Some(count)) =
            (&source.request_id, source.index, source.count)
        else {
            return Ok(());
        };
        source.parent_path = (keys.decrypt_path(self.encrypted_source_path.as_deref())?)
            .unwrap_or_else(|| CallPath::create_root(&self.key.caller, parent_id));
        let released_step = (count > 1).then_some(CallStep {
            index: index.cast_unsigned(),
            sibling_count: count.cast_unsigned(),
            digests: None,
        });
        source.step = (keys.decrypt_path(self.encrypted_step.as_deref())?).or(released_step);
        source.path =
            Some((source.parent_path.clone()).append_call(&self.key.function_name, source.step));
        Ok(())
    }
}

impl Messages {
    pub(crate) async fn forward_continuously(&self, cell_index: usize) -> Infallible {
        let signal = &self.gateway.get_relay(cell_index).outbox_signal;
        let mut claim_log = ErrorLog::new("cannot read the outbox");
        let row_log = Arc::new(Mutex::new(ErrorLog::new("cannot forward a staged message")));
        loop {
            signal.notified().await;
            if !self.gateway.is_cell_reachable(cell_index) {
                continue;
            }
            let claim = async { claim_rows(self.open_store(cell_index).await?).await };
            let rows = claim_log.record_result(claim.await);
            let deadline = Instant::now() + PERMIT_TIMEOUT;
            for row in rows.into_iter().flatten() {
                let Ok(Some(permit)) = timeout_at(deadline, self.acquire_permit(&row)).await else {
                    continue;
                };
                signal.notify_one();
                let (messages, row_log) = (self.clone(), Arc::clone(&row_log));
                tokio::spawn(async move {
                    if let error @ Err(_) = messages.forward_row(cell_index, row).await {
                        row_log.lock().record_result(error);
                    }
                    drop(permit);
                });
            }
        }
    }

    async fn acquire_permit(&self, row: &OutboxRow) -> Option<OwnedSemaphorePermit> {
        let target_index = self.gateway.find_cell_index(&row.key).await.ok();
        let target_index = target_index.filter(|index| self.gateway.is_cell_reachable(*index))?;
        let permits = Arc::clone(&self.gateway.get_relay(target_index).forwarded_bytes);
        let byte_count = u32::try_from(row.encrypted_payload.len()).ok()?;
        permits
            .acquire_many_owned(byte_count.max(MIN_ROW_BYTES))
            .await
            .ok()
    }

    async fn forward_row(
        &self,
        source_index: usize,
        mut row: OutboxRow,
    ) -> Result<(), MessageError> {
        let source = self.open_store(source_index).await?;
        row.decrypt_paths(&source.keys.get_ring())?;
        let outbox_key = (row.outbox_id, row.key.attempt_id.cast_signed());
        let target_index = self.gateway.find_cell_index(&row.key).await?;
        let target = self.open_store(target_index).await?;
        let comparison = match row.is_call && row.is_after_restore {
            true => {
                (self.compare_call([source_index, target_index], &row.key, &row.source)).await?
            }
            false => Comparison::default(),
        };
        // A repeated call becomes a dead letter, which its function's suspension permits.
        if row.is_suspended && comparison.lost_ids.is_empty() {
            return source.compared_rows.submit_item(outbox_key, 0).await;
        }
        if target_index == source_index {
            self.apply_row(source, target, row, comparison).await?;
            return source.outbox_deletions.submit_item(outbox_key, 0).await;
        }
        let reception = target
            .receipt_searches
            .submit_item(row.key.clone(), 0)
            .await?;
        if !reception.is_received {
            row.source.cell_index = Some(convert_cell_index(source_index));
            self.apply_row(source, target, row, comparison).await?;
        }
        let forwarded_row = ForwardedRow {
            outbox_key,
            target_index: convert_cell_index(target_index),
            reception,
        };
        source.forwarded_rows.submit_item(forwarded_row, 0).await
    }

    async fn apply_row(
        &self,
        source: &Store,
        target: &Store,
        row: OutboxRow,
        comparison: Comparison,
    ) -> Result<(), MessageError> {
        let (key, needs_link) = (&row.key, !comparison.lost_ids.is_empty());
        let mut call_payload = None;
        if row.is_cancelled {
            self.apply_cancellation(key).await?;
        } else {
            let keys = source.keys.get_ring();
            let payload = match keys.decrypt_payload(
                &key.function_name,
                &key.request_id,
                &row.encrypted_payload,
            ) {
                Err(KeyError::Corrupt) => {
                    let outbox_key = (row.outbox_id, key.attempt_id.cast_signed());
                    return Ok(convert_to_dead_letter(&source.database, outbox_key).await?);
                }
                result => result?.into(),
            };
            let mut message = Message {
                key: key.clone(),
                qualifier: None,
                payload,
            };
            self.gateway.compute_digests(&mut message).await?;
            let staging = Staging {
                source: Source {
                    // The receipt must follow the link, because it stops every later attempt.
                    cell_index: row.source.cell_index.filter(|_| !needs_link),
                    ..row.source.clone()
                },
                dead_letter_cause: comparison.is_repeated.then_some("repeated_after_restore"),
                is_after_restore: comparison.has_restored_cell,
            };
            let admission = self.enqueue_or_dead_letter(&message, row.delay_s, &staging);
            // The transaction that has stored the message has also stored its receipt.
            if admission.await? == Admission::Stored && !needs_link {
                return Ok(());
            }
            call_payload = Some(message.payload);
        }
        if needs_link {
            self.link_lost_calls(target, key, comparison.lost_ids)
                .await?;
        }
        if let (Some(lost_call), Some(payload)) = (&comparison.adoptable_call, call_payload) {
            adopt_lost_call(target, key, &row.source, lost_call, &payload).await?;
        }
        if row.source.cell_index.is_some() {
            target
                .receipts
                .submit_item((row.key, row.source), 0)
                .await?;
        }
        Ok(())
    }
}

async fn claim_rows(store: &Store) -> Result<Vec<OutboxRow>, MessageError> {
    let database = store.database.without_marker_sync();
    let parameters = parameters![MAX_CLAIM_COUNT, MAX_READ_BYTES, true];
    let output = database
        .call_procedure("clonesafe.claim_outbox_v2", parameters, CALL_TIMEOUT)
        .await?;
    let Some(outbox_ids) = output.get::<_, Option<Vec<i64>>>("outbox_ids") else {
        return Ok(Vec::new());
    };
    let get_texts = |name| output.get::<_, Vec<&str>>(name);
    let keys = Vec::from_iter(izip!(get_texts("function_names"), get_texts("request_ids")));
    // A call does not overtake a cancellation that is already here.
    let cancelled_keys: HashSet<_> = izip!(&keys, get_texts("kinds"))
        .filter_map(|(key, kind)| (kind == "cancellation").then_some(key))
        .collect();
    let sources = izip!(
        output.get::<_, Vec<Option<String>>>("source_request_ids"),
        output.get::<_, Vec<Option<i32>>>("source_indexes"),
        output.get::<_, Vec<Option<i32>>>("source_counts"),
        output.get::<_, Vec<Option<String>>>("source_origins"),
        output.get::<_, Vec<Option<Vec<u8>>>>("encrypted_source_paths"),
        output.get::<_, Vec<Option<Vec<u8>>>>("encrypted_steps"),
    );
    let flags = izip!(
        get_texts("kinds"),
        output.get::<_, Vec<bool>>("is_after_restore"),
        output.get::<_, Vec<bool>>("is_suspended"),
    );
    let columns = izip!(
        outbox_ids,
        &keys,
        output.get::<_, Vec<i64>>("message_ids"),
        output.get::<_, Vec<String>>("callers"),
        output.get::<_, Vec<i32>>("delays_s"),
        output.get::<_, Vec<Vec<u8>>>("encrypted_payloads"),
        sources,
        flags,
    );
    let rows = columns.map(
        |(outbox_id, key, message_id, caller, delay_s, encrypted_payload, source, flags)| {
            let (request_id, index, count, origin, encrypted_source_path, encrypted_step) = source;
            let (kind, is_after_restore, is_suspended) = flags;
            OutboxRow {
                outbox_id,
                key: RequestKey {
                    function_name: key.0.to_owned(),
                    request_id: key.1.to_owned(),
                    attempt_id: message_id.cast_unsigned(),
                    caller,
                    ..RequestKey::default()
                },
                is_call: kind == "call",
                is_cancelled: cancelled_keys.contains(key),
                delay_s: delay_s.cast_unsigned(),
                encrypted_payload,
                source: Source {
                    request_id,
                    index,
                    count,
                    origin,
                    ..Source::default()
                },
                encrypted_source_path,
                encrypted_step,
                is_after_restore,
                is_suspended,
            }
        },
    );
    Ok(rows.collect())
}

async fn convert_to_dead_letter(database: &Database, key: OutboxKey) -> Result<(), DatabaseError> {
    let sql = "WITH deleted AS (DELETE FROM clonesafe.outbox WHERE outbox_id = $1 AND message_id = $2 RETURNING *)
        INSERT INTO clonesafe.messages (
            function_name, request_id, conflict_id, message_id, caller, encrypted_payload, state, dead_letter_cause)
        SELECT function_name, request_id, message_id, message_id, caller, encrypted_payload, 'dead', 'corrupt_payload'
        FROM deleted ON CONFLICT DO NOTHING";
    database
        .query_rows(sql, parameters![key.0, key.1], CALL_TIMEOUT)
        .await
        .map(drop)
}

pub(crate) async fn write_cancellations(
    database: Database,
    keys: Vec<RequestKey>,
) -> Result<Vec<Vec<String>>, DatabaseError> {
    let (procedure, parameters) = ("clonesafe.apply_cancellations", build_key_parameters(&keys));
    let output = database
        .call_procedure(procedure, parameters, CALL_TIMEOUT)
        .await?;
    let mut lost_ids = vec![Vec::new(); keys.len()];
    for (index, lost_id) in izip!(
        output.get::<_, Vec<i32>>("lost_items"),
        output.get::<_, Vec<String>>("lost_ids")
    ) {
        lost_ids[index.cast_unsigned() as usize].push(lost_id);
    }
    Ok(lost_ids)
}

/// Returns whether any of `keys` has a row.
pub(crate) async fn cancel_keys(
    database: &Database,
    keys: &[RequestKey],
    includes_future: bool,
) -> Result<bool, DatabaseError> {
    let parameters = parameters![
        collect_column(keys, |key| key.function_name.clone()),
        collect_column(keys, |key| key.request_id.clone()),
        includes_future,
    ];
    let call = database.call_procedure("clonesafe.cancel_messages", parameters, CALL_TIMEOUT);
    Ok(call.await?.get("is_found"))
}

pub(crate) async fn delete_rows(
    database: Database,
    keys: Vec<OutboxKey>,
) -> Result<Vec<()>, DatabaseError> {
    let sql = "DELETE FROM clonesafe.outbox WHERE outbox_id = ANY ($1) AND message_id = ANY ($2)";
    change_rows(&database, sql, &keys).await
}

pub(crate) async fn mark_compared_rows(
    database: Database,
    keys: Vec<OutboxKey>,
) -> Result<Vec<()>, DatabaseError> {
    let sql = "UPDATE clonesafe.outbox SET is_compared = true WHERE outbox_id = ANY ($1) AND message_id = ANY ($2)";
    change_rows(&database, sql, &keys).await
}

async fn change_rows(
    database: &Database,
    sql: &str,
    keys: &[OutboxKey],
) -> Result<Vec<()>, DatabaseError> {
    let parameters = parameters![
        collect_column(keys, |key| key.0),
        collect_column(keys, |key| key.1)
    ];
    database.query_rows(sql, parameters, CALL_TIMEOUT).await?;
    Ok(vec![(); keys.len()])
}
