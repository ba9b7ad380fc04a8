//! Makes a cancellation meet its message while either of them is still in an outbox.

use clonesafe_database::{Database, DatabaseError, Row, parameters};
use clonesafe_protocol::messages::MESSAGE_PAGE_SIZE;
use clonesafe_protocol::rpc::RequestKey;
use futures::future::{join_all, try_join_all};

use crate::store::{CALL_TIMEOUT, Store, build_key_parameters};
use crate::{MessageError, Messages};

/// Its result has an element for each key. A staged cancellation leaves its outbox only after its tombstone is stored.
const CANCELLATION_SEARCH_SQL: &str = "
    SELECT ARRAY(SELECT coalesce(
        (SELECT true FROM clonesafe.outbox
        WHERE function_name = name AND request_id = id AND kind = 'cancellation' LIMIT 1),
        (SELECT state = 'cancelled' FROM clonesafe.messages
        WHERE function_name = name AND request_id = id AND conflict_id = 0),
        false
    ) FROM unnest($1::text[], $2::text[]) AS key (name, id))";

/// Its result has a row for each key.
const TARGET_SEARCH_SQL: &str = "
    SELECT stored.* FROM unnest($1::text[], $2::text[]) WITH ORDINALITY AS key (name, id, index) LEFT JOIN LATERAL (
        SELECT state = 'cancelled' OR (
            SELECT true FROM clonesafe.outbox
            WHERE function_name = name AND request_id = id AND kind = 'cancellation' LIMIT 1
        ), repeated_request_ids FROM clonesafe.messages
        WHERE function_name = name AND request_id = id AND conflict_id = 0 OFFSET 0
    ) AS stored ON true ORDER BY index";

/// Its result has an element for each key.
const CALL_SEARCH_SQL: &str = "
    WITH waiting AS MATERIALIZED (
        SELECT function_name, request_id FROM clonesafe.outbox
        WHERE kind = 'call' AND request_id IN (SELECT unnest($2::text[])))
    SELECT ARRAY(SELECT (name, id) IN (TABLE waiting) FROM unnest($1::text[], $2::text[]) AS key (name, id))";

/// Selects the rows of the outbox that a listing has. `$1` is the function, and `$2` the preceding request ID.
pub(crate) const SUSPENDED_CALL_CONDITION: &str =
    "function_name = $1 AND request_id > $2 AND kind = 'call'
    AND EXISTS (SELECT FROM clonesafe.suspended_queues WHERE function_name = $1)";

const MAX_EXPIRY_COUNT: usize = 5000;

/// The row of a message that is about to be delivered.
pub(crate) struct TargetState {
    is_cancelled: bool,
    /// See [`crate::repeated_calls`].
    repeated_ids: Vec<String>,
}

impl Messages {
    /// Returns whether a cancellation that was acknowledged before this call has ended the message, which the
    /// caller has claimed in `cell_index`. That claim has already searched the cell's own outbox.
    pub(crate) async fn apply_staged_cancellation(
        &self,
        cell_index: usize,
        key: &RequestKey,
    ) -> Result<bool, MessageError> {
        let source_indexes = self.find_other_source_cells(cell_index, &key.function_name);
        let source_indexes = source_indexes.await?;
        if source_indexes.is_empty() {
            return Ok(false);
        }
        let searches = source_indexes.iter().map(async |&source_index| {
            let source = self.open_store(source_index).await?;
            source.source_searches.submit_item(key.clone(), 0).await
        });
        let is_staged = try_join_all(Vec::from_iter(searches))
            .await?
            .contains(&true);
        let store = self.open_store(cell_index).await?;
        if is_staged {
            store.cancellations.submit_item(key.clone(), 0).await?;
            return Ok(true);
        }
        // A gateway can have forwarded the cancellation between the claim and those searches.
        let state = store.target_searches.submit_item(key.clone(), 0).await?;
        if state.is_cancelled || state.repeated_ids.is_empty() {
            return Ok(state.is_cancelled);
        }
        let cell_indexes = [source_indexes, vec![cell_index]].concat();
        self.apply_waiting_cancellations(&cell_indexes, &key.function_name, state.repeated_ids)
            .await?;
        Ok(store
            .target_searches
            .submit_item(key.clone(), 0)
            .await?
            .is_cancelled)
    }

    /// Deletes tombstones that are older than the retention period, unless an outbox can still have their call,
    /// as while its function is suspended or its cell is down. Returns whether expired ones remain.
    pub(crate) async fn expire_tombstones(
        &self,
        cell_index: usize,
        store: &Store,
    ) -> Result<bool, MessageError> {
        let sql = format!(
            "SELECT function_name, request_id FROM clonesafe.messages
            WHERE state = 'cancelled' AND cancellation_tick <= (SELECT expired_tick FROM clonesafe.retention)
            LIMIT {MAX_EXPIRY_COUNT}"
        );
        let rows = store
            .database
            .query_rows(&sql, parameters![], CALL_TIMEOUT)
            .await?;
        let mut keys = Vec::from_iter(rows.iter().map(decode_key));
        keys.sort_by(|left, right| left.function_name.cmp(&right.function_name));
        for keys in
            Vec::from_iter(keys.chunk_by(|left, right| left.function_name == right.function_name))
        {
            let mut source_indexes = self
                .find_other_source_cells(cell_index, &keys[0].function_name)
                .await?;
            source_indexes.push(cell_index);
            let searches = source_indexes
                .into_iter()
                .map(|index| self.search_calls(index, keys));
            let results = join_all(Vec::from_iter(searches)).await;
            let is_retained = Vec::from_iter((0..keys.len()).map(|key_index| {
                (results.iter())
                    .any(|result| result.as_ref().is_none_or(|is_found| is_found[key_index]))
            }));
            let mut parameters = build_key_parameters(keys);
            parameters.push(Box::new(is_retained));
            let sql = "CALL clonesafe.expire_tombstones($1, $2, $3)";
            store
                .database
                .query_rows(sql, parameters, CALL_TIMEOUT)
                .await?;
        }
        Ok(keys.len() == MAX_EXPIRY_COUNT)
    }

    /// Returns for each of `keys` whether the cell's outbox has its call, or `None` if the cell does not answer.
    async fn search_calls(&self, cell_index: usize, keys: &[RequestKey]) -> Option<Vec<bool>> {
        if !self.gateway.is_database_reachable(cell_index) {
            return None;
        }
        let database = self
            .open_store(cell_index)
            .await
            .ok()?
            .database
            .with_barrier();
        search_keys(&database, CALL_SEARCH_SQL, keys).await.ok()
    }

    /// Deletes cancelled calls of a suspended function from the outbox of `source`, until the first page after
    /// the request ID `after` has none. No gateway forwards these calls, so they do not meet their tombstones.
    /// A call that can repeat one of a lost execution stays until it has been compared.
    pub(crate) async fn delete_cancelled_calls(
        &self,
        source: &Store,
        function_name: &str,
        after: &str,
    ) -> Result<(), MessageError> {
        let page_sql = format!(
            "SELECT function_name, request_id FROM clonesafe.outbox WHERE {SUSPENDED_CALL_CONDITION}
                AND (is_compared OR is_after_restore IS NOT TRUE AND NOT EXISTS (TABLE clonesafe.lost_reservations))
            ORDER BY request_id FETCH FIRST {MESSAGE_PAGE_SIZE} ROWS WITH TIES"
        );
        loop {
            let parameters = parameters![function_name.to_owned(), after.to_owned()];
            let rows = source
                .database
                .query_rows(&page_sql, parameters, CALL_TIMEOUT)
                .await?;
            let keys = Vec::from_iter(rows.iter().map(decode_key));
            if keys.is_empty() {
                return Ok(());
            }
            let mut cancelled_ids = Vec::new();
            for store in self.open_all_stores().await? {
                let database = store.database.with_barrier();
                let results = search_keys(&database, CANCELLATION_SEARCH_SQL, &keys).await?;
                let pairs =
                    std::iter::zip(&keys, results).filter(|(_, is_cancelled)| *is_cancelled);
                cancelled_ids.extend(pairs.map(|(key, _)| key.request_id.clone()));
            }
            if cancelled_ids.is_empty() {
                return Ok(());
            }
            let sql = "DELETE FROM clonesafe.outbox
                WHERE function_name = $1 AND request_id IN (SELECT unnest($2::text[])) AND kind = 'call'";
            let parameters = parameters![function_name.to_owned(), cancelled_ids];
            source
                .database
                .query_rows(sql, parameters, CALL_TIMEOUT)
                .await?;
        }
    }
}

/// Returns for each of `keys` whether the cell has its tombstone, or its cancellation in the outbox.
pub(crate) async fn search_cancellations(
    database: Database,
    keys: Vec<RequestKey>,
) -> Result<Vec<bool>, DatabaseError> {
    search_keys(&database, CANCELLATION_SEARCH_SQL, &keys).await
}

pub(crate) async fn search_targets(
    database: Database,
    keys: Vec<RequestKey>,
) -> Result<Vec<TargetState>, DatabaseError> {
    let rows = database.query_rows(TARGET_SEARCH_SQL, build_key_parameters(&keys), CALL_TIMEOUT);
    Ok(Vec::from_iter(rows.await?.iter().map(|row| TargetState {
        is_cancelled: row.get::<_, Option<_>>(0).unwrap_or_default(),
        repeated_ids: row.get::<_, Option<_>>(1).unwrap_or_default(),
    })))
}

async fn search_keys(
    database: &Database,
    sql: &str,
    keys: &[RequestKey],
) -> Result<Vec<bool>, DatabaseError> {
    let parameters = build_key_parameters(keys);
    Ok(database.query_rows(sql, parameters, CALL_TIMEOUT).await?[0].get(0))
}

fn decode_key(row: &Row) -> RequestKey {
    RequestKey {
        function_name: row.get("function_name"),
        request_id: row.get("request_id"),
        ..RequestKey::default()
    }
}
