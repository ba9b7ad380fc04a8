//! Finds the calls of an execution that a cell's restore has lost, when its request executes again.
//!
//! The lost execution's call stays in force, and the repeated one becomes a dead letter. Handlers know only the
//! repeated call's request ID, so a staged cancellation of that ID also cancels the lost call.

use clonesafe_database::{Database, DatabaseError, parameters};
use clonesafe_protocol::messages::FUNCTION_CALLER_PREFIX;
use clonesafe_protocol::rpc::RequestKey;
use futures::future::try_join_all;

use crate::receipts::{Source, decode_message_key, search_source};
use crate::store::{CALL_TIMEOUT, Store, collect_column};
use crate::{MessageError, Messages};

/// If two executions have staged different numbers of calls to a function, any of them can be the same.
/// Without a match, its result has one row whose other columns are NULL.
const ORIGIN_SEARCH_SQL: &str = "
    SELECT * FROM (SELECT EXISTS (TABLE clonesafe.lost_reservations) AS is_restored) AS cell LEFT JOIN (
        SELECT index, receipt.*
        FROM unnest($1::text[], $2::text[], $3::text[], $4::integer[], $5::integer[], $6::text[]) WITH ORDINALITY
            AS call (name, source_name, source_id, own_index, own_count, own_origin, index),
        LATERAL (
            SELECT function_name, request_id, message_id, source_cell, source_count = own_count AS is_same_call,
                nullif(source_request_id, source_id) AS other_parent_id
            FROM (
                SELECT * FROM clonesafe.message_receipts WHERE source_request_id = source_id
                UNION SELECT * FROM clonesafe.message_receipts WHERE source_origin = own_origin OFFSET 0
            ) AS sibling
            WHERE caller = source_name AND function_name = name
                AND (source_index = own_index OR source_count <> own_count) OFFSET 0
        ) AS receipt
    ) AS match ON true";

/// Returns a row if the cell has staged a call with the request ID `$2`.
const STAGED_CALL_SQL: &str = "
    SELECT FROM clonesafe.forwarded_messages WHERE function_name = $1 AND request_id = $2 AND kind = 'call'
    UNION ALL SELECT FROM clonesafe.outbox WHERE function_name = $1 AND request_id = $2 AND kind = 'call' LIMIT 1";

const STORED_CALL_SQL: &str = "
    SELECT FROM clonesafe.messages WHERE function_name = $1 AND request_id = $2 AND conflict_id = 0 AND message_id <> 0";

const WAITING_CANCELLATION_SQL: &str = "
    SELECT request_id FROM clonesafe.outbox
    WHERE function_name = $1 AND request_id = ANY ($2) AND kind = 'cancellation'";

/// What one cell knows of a call's source.
#[derive(Clone)]
pub(crate) struct Origins {
    /// The cell was restored within the retention period.
    is_restored: bool,
    receipts: Vec<Receipt>,
}

/// A call that a cell has received from the same request.
#[derive(Clone)]
struct Receipt {
    key: RequestKey,
    staging_index: usize,
    /// It has the same index among the same number of calls.
    is_same_call: bool,
    /// The ID of its staging request, if only that request's origin is the same.
    other_parent_id: Option<String>,
}

#[derive(Default)]
pub(crate) struct Comparison {
    /// Any cell was restored within the retention period.
    pub has_restored_cell: bool,
    pub is_repeated: bool,
    /// The request IDs of the lost calls that are known to be the same, apart from the call's own.
    pub lost_ids: Vec<String>,
}

impl Messages {
    /// Searches for the same call from an execution that a restore has lost. That call can have another
    /// request ID, and so any cell. So can each earlier call of its chain.
    pub(crate) async fn compare_call(
        &self,
        source_index: usize,
        key: &RequestKey,
        source: &Source,
    ) -> Result<Comparison, MessageError> {
        let searches = (0..self.gateway.count_cells()).map(async |index| {
            if !self.gateway.is_database_reachable(index) {
                return Err(MessageError::Unavailable(format!(
                    "cell {index} is down, and can have this call from before a restore"
                )));
            }
            let store = self.open_store(index).await?;
            let item = (key.clone(), source.clone());
            store.origin_searches.submit_item(item, 0).await
        });
        let origins = try_join_all(Vec::from_iter(searches)).await?;
        let mut comparison = Comparison {
            has_restored_cell: origins.iter().any(|cell| cell.is_restored),
            ..Comparison::default()
        };
        for receipt in origins.iter().flat_map(|cell| &cell.receipts) {
            let (staging_index, other) = (receipt.staging_index, &receipt.key);
            let database = &self.open_store(staging_index).await?.database;
            if !origins[staging_index].is_restored
                || search_source(database, std::slice::from_ref(other)).await?[0]
            {
                continue;
            }
            if other.request_id != key.request_id {
                // This execution has staged that call too, at another index.
                if self.has_staged_call(source_index, other).await? {
                    continue;
                }
                // So has an earlier one of the chain, and the lost call belongs to that.
                if let Some(parent_id) = &receipt.other_parent_id
                    && let Some(name) = key.caller.strip_prefix(FUNCTION_CALLER_PREFIX)
                    && self.is_call_known(&build_key(name, parent_id)).await?
                {
                    continue;
                }
                if receipt.is_same_call {
                    comparison.lost_ids.push(other.request_id.clone());
                }
            }
            comparison.is_repeated = true;
        }
        Ok(comparison)
    }

    async fn has_staged_call(
        &self,
        cell_index: usize,
        key: &RequestKey,
    ) -> Result<bool, MessageError> {
        let database = self.open_store(cell_index).await?.database.with_barrier();
        let parameters = parameters![key.function_name.clone(), key.request_id.clone()];
        let rows = database.query_rows(STAGED_CALL_SQL, parameters, CALL_TIMEOUT);
        Ok(!rows.await?.is_empty())
    }

    /// Returns whether the call is staged, stored or committed. It searches in the order in which a call moves.
    async fn is_call_known(&self, key: &RequestKey) -> Result<bool, MessageError> {
        for cell_index in 0..self.gateway.count_cells() {
            if self.has_staged_call(cell_index, key).await? {
                return Ok(true);
            }
        }
        let cell_index = self.gateway.find_cell_index(key).await?;
        let database = self.open_store(cell_index).await?.database.with_barrier();
        let parameters = parameters![key.function_name.clone(), key.request_id.clone()];
        let rows = database.query_rows(STORED_CALL_SQL, parameters, CALL_TIMEOUT);
        Ok(!rows.await?.is_empty()
            || (self.gateway.find_commit(cell_index, key.clone()).await?).is_some())
    }

    /// Links the dead letter or the tombstone of `key` in `target` with the calls that it repeats.
    pub(crate) async fn link_lost_calls(
        &self,
        target: &Store,
        key: &RequestKey,
        lost_ids: Vec<String>,
    ) -> Result<(), MessageError> {
        let (name, id) = (&key.function_name, &key.request_id);
        let parameters = parameters![
            name.clone(),
            id.clone(),
            key.attempt_id.cast_signed(),
            lost_ids.clone()
        ];
        let call =
            (target.database).call_procedure("clonesafe.link_lost_calls", parameters, CALL_TIMEOUT);
        match call.await?.get("is_cancelled") {
            None => {}
            Some(true) => self.apply_cancellation(key).await?,
            Some(false) => {
                for lost_id in lost_ids {
                    let store = self.open_key_store(&build_key(name, &lost_id)).await?;
                    let parameters = parameters![name.clone(), lost_id, id.clone()];
                    let procedure = "clonesafe.link_repeated_call";
                    (store
                        .database
                        .call_procedure(procedure, parameters, CALL_TIMEOUT))
                    .await?;
                }
            }
        }
        Ok(())
    }

    /// Applies a staged cancellation to its message, and to the lost calls that this repeats.
    pub(crate) async fn apply_cancellation(&self, key: &RequestKey) -> Result<(), MessageError> {
        let store = self.open_key_store(key).await?;
        for lost_id in store.cancellations.submit_item(key.clone(), 0).await? {
            let lost_key = build_key(&key.function_name, &lost_id);
            let store = self.open_key_store(&lost_key).await?;
            store.cancellations.submit_item(lost_key, 0).await?;
        }
        Ok(())
    }

    /// Applies the cancellations of `request_ids` that are in the outboxes of `cell_indexes`. Each leaves its outbox
    /// only after [`Self::apply_cancellation`].
    pub(crate) async fn apply_waiting_cancellations(
        &self,
        cell_indexes: &[usize],
        function_name: &str,
        request_ids: Vec<String>,
    ) -> Result<(), MessageError> {
        for &cell_index in cell_indexes {
            let database = self.open_store(cell_index).await?.database.with_barrier();
            let parameters = parameters![function_name.to_owned(), request_ids.clone()];
            for row in database
                .query_rows(WAITING_CANCELLATION_SQL, parameters, CALL_TIMEOUT)
                .await?
            {
                self.apply_cancellation(&build_key(function_name, row.get(0)))
                    .await?;
            }
        }
        Ok(())
    }

    async fn open_key_store(&self, key: &RequestKey) -> Result<&Store, MessageError> {
        self.open_store(self.gateway.find_cell_index(key).await?)
            .await
    }
}

fn build_key(function_name: &str, request_id: &str) -> RequestKey {
    RequestKey {
        function_name: function_name.to_owned(),
        request_id: request_id.to_owned(),
        ..RequestKey::default()
    }
}

pub(crate) async fn search_origins(
    database: Database,
    items: Vec<(RequestKey, Source)>,
) -> Result<Vec<Origins>, DatabaseError> {
    let parameters = parameters![
        collect_column(&items, |(key, _)| key.function_name.clone()),
        collect_column(&items, |(key, _)| key.caller.clone()),
        collect_column(&items, |(_, source)| source.request_id.clone()),
        collect_column(&items, |(_, source)| source.index),
        collect_column(&items, |(_, source)| source.count),
        collect_column(&items, |(_, source)| source.origin.clone()),
    ];
    let rows = database
        .query_rows(ORIGIN_SEARCH_SQL, parameters, CALL_TIMEOUT)
        .await?;
    let origins = Origins {
        is_restored: rows[0].get("is_restored"),
        receipts: Vec::new(),
    };
    let mut results = vec![origins; items.len()];
    for row in &rows {
        if let Some(ordinality) = row.get::<_, Option<i64>>("index") {
            let index = usize::try_from(ordinality - 1).expect("an ordinality");
            let staging_index = row.get::<_, i32>("source_cell").cast_unsigned() as usize;
            results[index].receipts.push(Receipt {
                key: decode_message_key(row),
                staging_index,
                is_same_call: row.get("is_same_call"),
                other_parent_id: row.get("other_parent_id"),
            });
        }
    }
    Ok(results)
}
