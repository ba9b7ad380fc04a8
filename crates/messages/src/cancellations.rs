//! Makes a cancellation meet its message while either of them is still in an outbox.

use clonesafe_database::{Database, DatabaseError, parameters};
use clonesafe_protocol::rpc::RequestKey;
use futures::future::try_join_all;

use crate::store::{CALL_TIMEOUT, collect_column};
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
        let searches = source_indexes.into_iter().map(async |source_index| {
            let source = self.open_store(source_index).await?;
            source.source_searches.submit_item(key.clone(), 0).await
        });
        let is_staged = try_join_all(Vec::from_iter(searches))
            .await?
            .contains(&true);
        let store = self.open_store(cell_index).await?;
        // A gateway can have forwarded the cancellation between the claim and those searches.
        let is_cancelled = is_staged || store.target_searches.submit_item(key.clone(), 0).await?;
        if is_cancelled {
            store.cancellations.submit_item(key.clone(), 0).await?;
        }
        Ok(is_cancelled)
    }
}

/// Returns for each of `keys` whether the cell has its tombstone, or its cancellation in the outbox.
pub(crate) async fn search_cancellations(
    database: Database,
    keys: Vec<RequestKey>,
) -> Result<Vec<bool>, DatabaseError> {
    search_keys(&database, CANCELLATION_SEARCH_SQL, &keys).await
}

async fn search_keys(
    database: &Database,
    sql: &str,
    keys: &[RequestKey],
) -> Result<Vec<bool>, DatabaseError> {
    let parameters = parameters![
        collect_column(keys, |key| key.function_name.clone()),
        collect_column(keys, |key| key.request_id.clone()),
    ];
    Ok(database.query_rows(sql, parameters, CALL_TIMEOUT).await?[0].get(0))
}
