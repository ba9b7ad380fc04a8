//! The ledger feed. A commit appends its entries without positions, and the next reader assigns them.

mod cursor;
mod page;

use std::time::Duration;

use clonesafe_database::{DatabaseError, Row, parameters};
use clonesafe_protocol::cells::Placement;
use clonesafe_protocol::feed::{
    DEFAULT_FEED_LIMIT, FeedPage, FeedQuery, MAX_FEED_LIMIT, MAX_FEED_WAIT_S,
};
use futures::future::{join_all, select_all};
use itertools::izip;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use self::cursor::{CellCursor, decode_cursor, encode_cursor};
use self::page::{Batch, PageBuilder, StoredEntry, check_cursor};
use crate::store::{CALL_TIMEOUT, MAX_READ_BYTES};
use crate::{MessageError, Messages};

/// How often a waiting reader checks for a new batch.
const POLL_INTERVAL: Duration = Duration::from_millis(15);

/// It has no row if the feed is not enabled, and one of NULLs if there is no batch.
const READ_SQL: &str = "
    SELECT batch.* FROM clonesafe.feeds LEFT JOIN clonesafe.read_feed_batches($1, $2, $3, $4) AS batch ON true
    WHERE feeds.function_name = $1";

/// It has a row if the feed is known not to be enabled.
const ABSENCE_SQL: &str = "
    SELECT WHERE NOT clonesafe.is_cell_outdated() AND NOT EXISTS (SELECT FROM clonesafe.feeds WHERE function_name = $1)";

const POLL_SQL: &str = "
    SELECT EXISTS (SELECT FROM clonesafe.feed_batches WHERE function_name = $1 AND last_position > $2)
        OR EXISTS (SELECT FROM clonesafe.feed_batches WHERE function_name = $1 AND last_position IS NULL)";

impl Messages {
    /// Every entry of the function that commits after this has returned is in its feed.
    pub async fn enable_feed(&self, function_name: &str) -> Result<(), MessageError> {
        // Every cell stores it, so that it outlasts the restore of any.
        for cell_index in 0..self.gateway.count_cells() {
            let store = self.open_store(cell_index).await?;
            let parameters = parameters![function_name.to_owned()];
            store
                .database
                .call_procedure("clonesafe.enable_feed", parameters, CALL_TIMEOUT)
                .await?;
        }
        Ok(())
    }

    pub async fn read_feed(
        &self,
        function_name: &str,
        query: &FeedQuery,
    ) -> Result<FeedPage, MessageError> {
        let (max_count, wait_s) = (
            query.limit.unwrap_or(DEFAULT_FEED_LIMIT),
            query.wait_s.unwrap_or(0),
        );
        if !(1..=MAX_FEED_LIMIT).contains(&max_count) || wait_s > MAX_FEED_WAIT_S {
            return Err(MessageError::InvalidRequest(format!(
                "limit must be from 1 to {MAX_FEED_LIMIT}, and wait_s from 0 to {MAX_FEED_WAIT_S}"
            )));
        }
        let cell_count = self.gateway.count_cells();
        let mut cursors = match &query.after {
            Some(text) => decode_cursor(function_name, text, cell_count)?,
            None => vec![CellCursor::OLDEST; cell_count],
        };
        let deadline = Instant::now() + Duration::from_secs(wait_s.into());
        loop {
            let page = self
                .read_page(function_name, &mut cursors, max_count)
                .await?;
            let waits = (cursors.iter().enumerate()).map(|(cell_index, cursor)| {
                Box::pin(self.wait_for_batch(cell_index, function_name, cursor.position))
            });
            if !page.entries.is_empty()
                || Instant::now() >= deadline
                || timeout_at(deadline, select_all(Vec::from_iter(waits)))
                    .await
                    .is_err()
            {
                return Ok(page);
            }
        }
    }

    async fn list_function_cells(&self, function_name: &str) -> Result<Vec<usize>, MessageError> {
        let placement = self.gateway.find_placement(function_name).await?;
        let placement = placement.unwrap_or(Placement::AllCells);
        Ok(Vec::from_iter(
            (0..self.gateway.count_cells()).filter(|index| placement.includes_cell(*index)),
        ))
    }

    async fn read_page(
        &self,
        function_name: &str,
        cursors: &mut [CellCursor],
        max_count: u32,
    ) -> Result<FeedPage, MessageError> {
        let cell_indexes = self.list_function_cells(function_name).await?;
        let count_per_cell = (max_count as usize).div_ceil(cell_indexes.len());
        let reads = cell_indexes.iter().map(|&cell_index| {
            let position = cursors[cell_index].position;
            timeout(
                CALL_TIMEOUT,
                self.read_batches(cell_index, function_name, position, count_per_cell),
            )
        });
        let results = join_all(Vec::from_iter(reads)).await;
        let mut results = Vec::from_iter(cell_indexes.iter().copied().zip(results));
        // With a small limit, the first cell would otherwise fill every page.
        fastrand::shuffle(&mut results);
        let mut page = PageBuilder {
            function_name,
            max_count: max_count as usize,
            entries: Vec::new(),
        };
        let mut unavailable_cells = Vec::new();
        for (cell, result) in results {
            match result.unwrap_or_else(|_| Err(DatabaseError::Timeout.into())) {
                Err(MessageError::Unavailable(_))
                    if unavailable_cells.len() + 1 < cell_indexes.len() =>
                {
                    unavailable_cells.push(cell);
                }
                result => {
                    let (batches, cursor) = (result?, &mut cursors[cell]);
                    check_cursor(cursor, batches.first())?;
                    page.add_batches(cell, cursor, &batches)?;
                }
            }
        }
        unavailable_cells.sort_unstable();
        Ok(FeedPage {
            entries: page.entries,
            cursor: encode_cursor(function_name, cursors),
            unavailable_cells,
        })
    }

    async fn read_batches(
        &self,
        cell_index: usize,
        function_name: &str,
        position: i64,
        max_count: usize,
    ) -> Result<Vec<Batch>, MessageError> {
        if !self.gateway.is_database_reachable(cell_index) {
            return Err(MessageError::Unavailable(
                "the database is unavailable".to_owned(),
            ));
        }
        let store = self.open_store(cell_index).await?;
        let _permit = store.reader_permits.acquire().await;
        let parameters = parameters![function_name.to_owned()];
        (store.database.without_marker_sync())
            .call_procedure("clonesafe.commit_feed_positions", parameters, CALL_TIMEOUT)
            .await?;
        let max_count = i64::try_from(max_count).unwrap_or(i64::MAX);
        let parameters = parameters![
            function_name.to_owned(),
            position,
            max_count,
            MAX_READ_BYTES
        ];
        let rows = store
            .database
            .with_barrier()
            .query_rows(READ_SQL, parameters, CALL_TIMEOUT)
            .await?;
        if rows.is_empty() {
            let rows = (store.database.with_barrier())
                .query_rows(
                    ABSENCE_SQL,
                    parameters![function_name.to_owned()],
                    CALL_TIMEOUT,
                )
                .await?;
            if rows.is_empty() {
                return Err(MessageError::Unavailable(format!(
                    "cell {cell_index} waits for the catalog, which can have the feed of {function_name}"
                )));
            }
            return Err(MessageError::NotFound(format!(
                "function {function_name} has no feed; run `clonesafe feed enable {function_name}`"
            )));
        }
        let mut batches = Vec::from_iter(rows.iter().filter_map(decode_batch));
        batches.sort_by_key(|batch| batch.last_position);
        Ok(batches)
    }

    async fn wait_for_batch(&self, cell_index: usize, function_name: &str, position: i64) {
        loop {
            sleep(POLL_INTERVAL).await;
            if self
                .has_batch_after(cell_index, function_name, position)
                .await
                == Ok(true)
            {
                return;
            }
        }
    }

    async fn has_batch_after(
        &self,
        cell_index: usize,
        function_name: &str,
        position: i64,
    ) -> Result<bool, MessageError> {
        let store = self.open_store(cell_index).await?;
        let _permit = store.reader_permits.acquire().await;
        let parameters = parameters![function_name.to_owned(), position];
        Ok(store
            .database
            .query_rows(POLL_SQL, parameters, CALL_TIMEOUT)
            .await?[0]
            .get(0))
    }
}

fn decode_batch(row: &Row) -> Option<Batch> {
    let last_position = row.get::<_, Option<i64>>("last_position")?;
    let columns = izip!(
        row.get::<_, Vec<String>>("request_ids"),
        row.get::<_, Vec<i32>>("entry_indexes"),
        row.get::<_, Vec<i64>>("generations"),
        row.get::<_, Vec<String>>("entry_texts"),
    );
    let entries = columns.map(|(request_id, entry_index, generation, text)| StoredEntry {
        request_id,
        entry_index,
        generation,
        text,
    });
    Some(Batch {
        last_position,
        history_id: row.get("history_id"),
        commit_time: row.get("committed_at"),
        entries: entries.collect(),
    })
}
