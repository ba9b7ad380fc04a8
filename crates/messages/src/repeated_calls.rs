//! Finds the calls of an execution that a cell's restore has lost, when its request executes again.
//!
//! The lost execution's call stays in force, and the repeated one becomes a dead letter. Handlers know only the
//! repeated call's request ID, so a staged cancellation of that ID also cancels the lost call.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use clonesafe_database::{Database, DatabaseError, parameters};
use clonesafe_protocol::call_paths::{CallPath, CallRelation};
use clonesafe_protocol::keys::KeyRing;
use clonesafe_protocol::messages::FUNCTION_CALLER_PREFIX;
use clonesafe_protocol::rpc::RequestKey;
use futures::future::try_join_all;
use itertools::Itertools;

use crate::receipts::{Source, convert_cell_index, decode_message_key, search_source};
use crate::store::{CALL_TIMEOUT, Store, collect_column};
use crate::{MessageError, Messages};

/// Bounds the search in a large tree of calls. The origin still finds the same call among equal payloads.
const MAX_FAMILY_SIZE: i64 = 10_000;

/// Without a match, its result has one row whose other columns are NULL.
const ORIGIN_SEARCH_SQL: &str = "
    SELECT * FROM (
        SELECT EXISTS (TABLE clonesafe.lost_reservations) AS is_restored, restored_at_us FROM clonesafe.history
    ) AS cell LEFT JOIN (
        SELECT index, receipt.*
        FROM unnest($1::text[], $2::text[], $3::text[], $4::text[], $5::bytea[]) WITH ORDINALITY
            AS search (name, source_name, source_id, own_origin, own_family, index),
        LATERAL (
            SELECT function_name, request_id, message_id, source_cell, source_request_id, retention_tick, encrypted_path, (
                SELECT lost_request_ids FROM clonesafe.messages
                WHERE function_name = name AND request_id = relative.request_id AND conflict_id = 0
            ) FROM (
                SELECT * FROM clonesafe.message_receipts WHERE source_request_id = source_id
                UNION ALL SELECT * FROM clonesafe.message_receipts WHERE source_origin = own_origin
                UNION ALL (SELECT * FROM clonesafe.message_receipts WHERE family = own_family LIMIT $6) OFFSET 0
            ) AS relative
            WHERE caller = source_name AND function_name = name AND source_index IS NOT NULL OFFSET 0
        ) AS receipt
    ) AS match ON true";

/// Returns a row if the cell has staged a call with the request ID `$2`.
const STAGED_CALL_SQL: &str = "
    SELECT FROM clonesafe.forwarded_messages WHERE function_name = $1 AND request_id = $2 AND kind = 'call' AND NOT is_adopted
    UNION ALL SELECT FROM clonesafe.outbox WHERE function_name = $1 AND request_id = $2 AND kind = 'call' LIMIT 1";

const STORED_CALL_SQL: &str = "
    SELECT FROM clonesafe.messages WHERE function_name = $1 AND request_id = $2 AND conflict_id = 0 AND message_id <> 0";

const WAITING_CANCELLATION_SQL: &str = "
    SELECT request_id FROM clonesafe.outbox
    WHERE function_name = $1 AND request_id = ANY ($2) AND kind = 'cancellation'";

/// What one cell knows of a call's source.
pub(crate) struct Origins {
    /// The cell was restored within the retention period.
    is_restored: bool,
    restored_at_us: i64,
    /// The result of each [`ReceiptSearch`] of the call. The calls of a batch share them.
    receipts: Vec<Arc<Vec<Receipt>>>,
}

/// Has one of `source_id`, `origin` and `family`.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct ReceiptSearch<'a> {
    function_name: &'a str,
    caller: &'a str,
    source_id: Option<&'a str>,
    origin: Option<&'a str>,
    family: Option<&'a [u8]>,
}

/// A call that a cell has received from the same request, or through the same functions from the same first request.
struct Receipt {
    key: RequestKey,
    staging_index: usize,
    parent_id: String,
    tick: i32,
    /// `None` if it is corrupt.
    path: Option<CallPath>,
    /// The calls that it repeats itself.
    lost_ids: Vec<String>,
}

/// A lost execution's call, and the clock of the cell that has its receipt.
pub(crate) struct LostCall {
    key: RequestKey,
    cell_index: usize,
    restored_at_us: i64,
    tick: i32,
}

#[derive(Default)]
pub(crate) struct Comparison {
    /// Any cell was restored within the retention period.
    pub has_restored_cell: bool,
    pub is_repeated: bool,
    /// The request IDs of the lost calls that are the same or have the same index, apart from the call's own.
    pub lost_ids: Vec<String>,
    /// The same call, if another cell than the target has it. See [`adopt_lost_call`].
    pub adoptable_call: Option<LostCall>,
}

impl Receipt {
    fn compare_source(&self, source: &Source) -> CallRelation {
        match (&source.path, &self.path) {
            (Some(own), Some(other)) if self.has_same_parent(source) => {
                own.compare_last_step(other)
            }
            (Some(own), Some(other)) => own.compare_chain(other),
            _ => CallRelation::Unknown,
        }
    }

    fn has_same_parent(&self, source: &Source) -> bool {
        source.request_id.as_ref() == Some(&self.parent_id)
    }
}

impl Messages {
    /// Searches for the same call from an execution that a restore has lost. That call can have another
    /// request ID, and so any cell. So can each earlier call of its chain.
    pub(crate) async fn compare_call(
        &self,
        [source_index, target_index]: [usize; 2],
        key: &RequestKey,
        source: &Source,
    ) -> Result<Comparison, MessageError> {
        let origins = self.search_all_origins(key, source).await?;
        let mut comparison = Comparison {
            has_restored_cell: origins.iter().any(|cell| cell.is_restored),
            ..Comparison::default()
        };
        let mut candidates = Vec::new();
        for (cell_index, cell) in origins.iter().enumerate() {
            let receipts = (cell.receipts.iter().flat_map(|receipts| receipts.iter()))
                .filter(|receipt| origins[receipt.staging_index].is_restored)
                // An adopted call does not repeat the dead letter that it has its payload from.
                .filter(|receipt| !receipt.lost_ids.contains(&key.request_id));
            candidates.extend(
                receipts.map(|receipt| (receipt.compare_source(source), cell_index, receipt)),
            );
        }
        candidates.sort_by_key(|(relation, ..)| *relation);
        let candidates = (candidates.into_iter())
            .unique_by(|(.., receipt)| (&receipt.key.request_id, receipt.key.attempt_id));
        let (mut known_parents, mut is_reordered) = (HashMap::new(), false);
        for (relation, cell_index, receipt) in Vec::from_iter(candidates) {
            if relation >= CallRelation::Unknown && comparison.is_repeated
                || relation == CallRelation::Distinct && !is_reordered
            {
                break;
            }
            let other = &receipt.key;
            let has_other_id = other.request_id != key.request_id;
            // This execution has staged the lost call's parent too, and the lost call belongs to that.
            if has_other_id
                && !receipt.has_same_parent(source)
                && let Some(name) = key.caller.strip_prefix(FUNCTION_CALLER_PREFIX)
            {
                if !known_parents.contains_key(&receipt.parent_id) {
                    let is_known = self
                        .is_call_known(&build_key(name, &receipt.parent_id))
                        .await?;
                    known_parents.insert(&receipt.parent_id, is_known);
                }
                if known_parents[&receipt.parent_id] {
                    continue;
                }
            }
            let database = &self.open_store(receipt.staging_index).await?.database;
            if search_source(database, std::slice::from_ref(other)).await?[0] {
                continue;
            }
            // This execution has staged that call too. If their payloads are equal, their order has changed.
            if has_other_id && self.has_staged_call(source_index, other).await? {
                is_reordered |= relation == CallRelation::Same;
                continue;
            }
            comparison.is_repeated = true;
            if has_other_id && relation < CallRelation::Unknown {
                comparison.lost_ids.push(other.request_id.clone());
                if relation == CallRelation::Same
                    && cell_index != target_index
                    && receipt.lost_ids.is_empty()
                {
                    comparison.adoptable_call = Some(LostCall {
                        key: other.clone(),
                        cell_index,
                        restored_at_us: origins[cell_index].restored_at_us,
                        tick: receipt.tick,
                    });
                }
            }
        }
        Ok(comparison)
    }

    async fn search_all_origins(
        &self,
        key: &RequestKey,
        source: &Source,
    ) -> Result<Vec<Origins>, MessageError> {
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
        try_join_all(Vec::from_iter(searches)).await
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

    /// Applies a staged cancellation to its message, and to the lost calls that this repeats, directly or through others.
    pub(crate) async fn apply_cancellation(&self, key: &RequestKey) -> Result<(), MessageError> {
        let mut known_ids = HashSet::from([key.request_id.clone()]);
        let mut pending_keys = vec![key.clone()];
        while let Some(pending_key) = pending_keys.pop() {
            let store = self.open_key_store(&pending_key).await?;
            for lost_id in store.cancellations.submit_item(pending_key, 0).await? {
                if known_ids.insert(lost_id.clone()) {
                    pending_keys.push(build_key(&key.function_name, &lost_id));
                }
            }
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

/// Lets `target`, which has the dead letter of `key`, forward `lost_call` again if a restore of its cell loses it.
/// The cell that has staged `lost_call` no longer can.
pub(crate) async fn adopt_lost_call(
    target: &Store,
    key: &RequestKey,
    source: &Source,
    lost_call: &LostCall,
    payload: &[u8],
) -> Result<(), DatabaseError> {
    let keys = target.keys.get_ring();
    let parameters = parameters![
        key.function_name.clone(),
        key.request_id.clone(),
        key.attempt_id.cast_signed(),
        lost_call.key.request_id.clone(),
        lost_call.key.attempt_id.cast_signed(),
        convert_cell_index(lost_call.cell_index),
        lost_call.restored_at_us,
        lost_call.tick,
        keys.encrypt_payload(&key.function_name, &lost_call.key.request_id, payload),
        source.request_id.clone(),
        source.index,
        source.count,
        source.origin.clone(),
        keys.encrypt_path(&source.parent_path),
        source.step.map(|step| keys.encrypt_path(&step)),
    ];
    let call =
        (target.database).call_procedure("clonesafe.adopt_lost_call", parameters, CALL_TIMEOUT);
    call.await.map(drop)
}

fn list_receipt_searches((key, source): &(RequestKey, Source)) -> [ReceiptSearch<'_>; 3] {
    let mut searches = [ReceiptSearch {
        function_name: &key.function_name,
        caller: &key.caller,
        ..ReceiptSearch::default()
    }; 3];
    searches[0].source_id = source.request_id.as_deref();
    searches[1].origin = source.origin.as_deref();
    searches[2].family = source.get_family();
    searches
}

pub(crate) async fn search_origins(
    database: Database,
    keys: Arc<KeyRing>,
    items: Vec<(RequestKey, Source)>,
) -> Result<Vec<Origins>, DatabaseError> {
    let searches = Vec::from_iter(items.iter().flat_map(list_receipt_searches).unique());
    let parameters = parameters![
        collect_column(&searches, |search| search.function_name.to_owned()),
        collect_column(&searches, |search| search.caller.to_owned()),
        collect_column(&searches, |search| search.source_id.map(str::to_owned)),
        collect_column(&searches, |search| search.origin.map(str::to_owned)),
        collect_column(&searches, |search| search.family.map(<[u8]>::to_vec)),
        MAX_FAMILY_SIZE,
    ];
    let rows = database
        .query_rows(ORIGIN_SEARCH_SQL, parameters, CALL_TIMEOUT)
        .await?;
    let mut results = collect_column(&searches, |_| Vec::new());
    for row in &rows {
        if let Some(ordinality) = row.get::<_, Option<i64>>("index") {
            let index = usize::try_from(ordinality - 1).expect("an ordinality");
            results[index].push(Receipt {
                key: decode_message_key(row),
                staging_index: row.get::<_, i32>("source_cell").cast_unsigned() as usize,
                parent_id: row.get("source_request_id"),
                tick: row.get("retention_tick"),
                path: keys.decrypt_path(row.get("encrypted_path"))?,
                lost_ids: (row.get::<_, Option<_>>("lost_request_ids")).unwrap_or_default(),
            });
        }
    }
    let results: HashMap<_, _> =
        std::iter::zip(searches, results.into_iter().map(Arc::new)).collect();
    Ok(collect_column(&items, |item| Origins {
        is_restored: rows[0].get("is_restored"),
        restored_at_us: rows[0].get("restored_at_us"),
        receipts: Vec::from(
            list_receipt_searches(item).map(|search| Arc::clone(&results[&search])),
        ),
    }))
}
