//! Keeps the filter equal to the database's sealed epochs.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::{Database, DatabaseError, Row, parameters};
use clonesafe_faults::is_injected;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use uuid::Uuid;

use super::segment::Segment;
use super::{Coverage, KeyFilter, SHORT_HASH_BYTES, compute_sha256, read_short_hash};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The pages of one query become one segment.
const QUERY_PAGE_COUNT: u16 = 128;

const COVERAGE_SQL: &str = "SELECT (SELECT min(epoch) FROM clonesafe.key_epochs), (
    SELECT content_id FROM clonesafe.key_epochs
    WHERE epoch < (SELECT min(epoch) FROM clonesafe.key_epochs WHERE page_count IS NULL)
    ORDER BY epoch DESC LIMIT 1)";
const EPOCHS_SQL: &str =
    "SELECT epoch, content_id, page_count FROM clonesafe.key_epochs ORDER BY epoch";
const PAGES_SQL: &str = "SELECT checksum, short_hashes FROM clonesafe.filter_pages
    WHERE epoch = $1 AND page_index >= $2 AND page_index < $3 ORDER BY page_index";

#[derive(Clone, Copy)]
struct SealedEpoch {
    epoch: i64,
    content_id: Uuid,
    page_count: i32,
}

pub(crate) struct FilterLoader {
    database: Database,
    filter: Arc<KeyFilter>,
    /// The content ID of each epoch whose keys are all in the filter's segments.
    loaded_ids: HashMap<i64, Uuid>,
}

impl FilterLoader {
    pub(crate) fn new(database: &Database, filter: Arc<KeyFilter>) -> Self {
        Self {
            database: database.without_marker_sync(),
            filter,
            loaded_ids: HashMap::new(),
        }
    }

    pub(crate) async fn follow_epochs(mut self) -> Infallible {
        loop {
            sleep(POLL_INTERVAL).await;
            self.refresh_filter().await;
        }
    }

    /// Waits for the database. After an error, the filter stays valid for the epochs that it covers.
    pub(crate) async fn refresh_filter(&mut self) {
        let refresh = async {
            while self.is_filter_stale().await? {
                self.load_new_epochs().await?;
            }
            Ok::<_, DatabaseError>(())
        };
        if let Err(error) = refresh.await {
            tracing::warn!(%error, "cannot load the key filter");
        }
    }

    async fn is_filter_stale(&self) -> Result<bool, DatabaseError> {
        let query = (self.database).query_rows(COVERAGE_SQL, parameters![], Duration::MAX);
        let row = query.await?.remove(0);
        let coverage = self.filter.snapshot.lock().coverage;
        Ok((coverage.first_epoch, coverage.content_id) != (row.get(0), row.get(1)))
    }

    async fn load_new_epochs(&mut self) -> Result<(), DatabaseError> {
        // The procedures would ignore the whole filter if a failover lost its last epoch.
        let database = self.database.with_barrier();
        let query = database.query_rows(EPOCHS_SQL, parameters![], Duration::MAX);
        let rows = query.await?;
        let mut coverage = Coverage {
            first_epoch: rows[0].get("epoch"),
            content_id: None,
        };
        let mut has_gap = false;
        for row in &rows {
            has_gap |= !self.load_epoch(row).await?;
            if !has_gap {
                coverage.content_id = row.get("content_id");
            }
        }

        let read_id = |row: &Row| (row.get("epoch"), row.get("content_id"));
        let stored_ids: HashMap<i64, Option<Uuid>> = rows.iter().map(read_id).collect();
        (self.loaded_ids).retain(|epoch, id| stored_ids.get(epoch) == Some(&Some(*id)));
        let is_loaded = |epoch| self.loaded_ids.contains_key(&epoch);
        self.filter.update_snapshot(|snapshot| {
            snapshot.coverage = coverage;
            (snapshot.segments).retain(|segment| segment.epochs.iter().copied().any(is_loaded));
        });
        self.filter.segments_added.notify_one();
        Ok(())
    }

    /// Returns whether the filter's segments now have all keys of the epoch in `row`.
    async fn load_epoch(&mut self, row: &Row) -> Result<bool, DatabaseError> {
        let (epoch, Some(content_id)) = (row.get("epoch"), row.get("content_id")) else {
            return Ok(false);
        };
        if self.loaded_ids.get(&epoch) == Some(&content_id) {
            return Ok(true);
        }
        let Some(page_count) = row.get("page_count") else {
            return Ok(false);
        };
        let sealed = SealedEpoch {
            epoch,
            content_id,
            page_count,
        };
        let Some(segments) = self.read_segments(sealed).await? else {
            let sql = "CALL clonesafe.discard_filter_pages($1)";
            let call = (self.database).query_rows(sql, parameters![content_id], Duration::MAX);
            // Otherwise the epoch has expired meanwhile, or another node has reported it.
            if call.await?[0].get("is_discarded") {
                tracing::error!(
                    epoch,
                    "the filter pages are damaged, and will be written again"
                );
            }
            return Ok(false);
        };
        (self.filter).update_snapshot(|snapshot| snapshot.segments.extend(segments));
        self.loaded_ids.insert(epoch, content_id);
        Ok(true)
    }

    /// Returns `None` if a page is missing or damaged.
    async fn read_segments(
        &self,
        sealed: SealedEpoch,
    ) -> Result<Option<Vec<Arc<Segment>>>, DatabaseError> {
        let mut segments = Vec::new();
        // Even an empty epoch has a page.
        let page_count = sealed.page_count.max(1);
        for start_index in (0..page_count).step_by(QUERY_PAGE_COUNT.into()) {
            let end_index = page_count.min(start_index.saturating_add(QUERY_PAGE_COUNT.into()));
            let parameters = parameters![sealed.epoch, start_index, end_index];
            let query = (self.database).query_rows(PAGES_SQL, parameters, Duration::MAX);
            let rows = query.await?;
            let decode_pages = spawn_blocking(move || {
                let (mut rows, mut short_hashes) = (rows.iter(), Vec::new());
                for page_index in start_index..end_index {
                    let bytes = sealed.verify_page(page_index, rows.next()?)?;
                    short_hashes.extend(bytes.chunks_exact(SHORT_HASH_BYTES).map(read_short_hash));
                }
                let has_keys = !short_hashes.is_empty();
                Some(has_keys.then(|| Segment::build_segment(sealed.epoch, short_hashes)))
            });
            // The task is cancelled only when the runtime shuts down.
            match decode_pages.await.map_err(|_| DatabaseError::Timeout)? {
                Some(segment) => segments.extend(segment.map(Arc::new)),
                None => return Ok(None),
            }
        }
        Ok(Some(segments))
    }
}

impl SealedEpoch {
    /// Returns the short hashes in `row`, if it is this epoch's page at `page_index`.
    fn verify_page(self, page_index: i32, row: &Row) -> Option<&[u8]> {
        let short_hashes = row.get("short_hashes");
        let checksum = compute_sha256(&[
            self.content_id.as_bytes(),
            &page_index.to_be_bytes(),
            &[u8::from(page_index + 1 == self.page_count)],
            short_hashes,
        ]);
        let is_valid = checksum.as_ref() == row.get::<_, &[u8]>("checksum");
        (is_valid || is_injected("skip_filter_checksum")).then_some(short_hashes)
    }
}
