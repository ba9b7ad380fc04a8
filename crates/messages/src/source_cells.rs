//! The cells whose outboxes can have a call or a cancellation for a function.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use clonesafe_database::{Database, DatabaseError, parameters};
use clonesafe_protocol::cells::Placement;
use clonesafe_protocol::rpc::FunctionVersion;
use prost::Message;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::receipts::convert_cell_index;
use crate::store::CALL_TIMEOUT;
use crate::{MessageError, Messages};

const MAX_CACHE_AGE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct SourceCache(Mutex<Sources>);

#[derive(Default)]
struct Sources {
    load_time: Option<Instant>,
    version_ids: Vec<i64>,
    cells_by_target: HashMap<String, BTreeSet<usize>>,
}

impl Sources {
    /// Includes deleted and revoked versions, which can still have rows in an outbox.
    async fn load_new_versions(
        &mut self,
        database: &Database,
        cell_count: usize,
    ) -> Result<(), DatabaseError> {
        let sql = "SELECT version_id, cell_index, encoded_version
            FROM clonesafe.function_versions LEFT JOIN clonesafe.placements USING (function_name)
            WHERE version_id NOT IN (SELECT unnest($1::bigint[]))";
        let (load_time, parameters) = (Instant::now(), parameters![self.version_ids.clone()]);
        for row in database.query_rows(sql, parameters, CALL_TIMEOUT).await? {
            let version = FunctionVersion::decode(row.get::<_, &[u8]>("encoded_version"))?;
            let cell_indexes = match row.get::<_, Option<i32>>("cell_index") {
                Some(index) => vec![index.cast_unsigned() as usize],
                None => Vec::from_iter(0..cell_count),
            };
            for target_name in version.config.unwrap_or_default().call_targets {
                let entry = self.cells_by_target.entry(target_name);
                entry.or_default().extend(&cell_indexes);
            }
            self.version_ids.push(row.get("version_id"));
        }
        let sql = "SELECT target_name, cell_index FROM clonesafe.call_sources";
        for row in database
            .query_rows(sql, parameters![], CALL_TIMEOUT)
            .await?
        {
            let entry = self.cells_by_target.entry(row.get(0)).or_default();
            entry.insert(row.get::<_, i32>(1).cast_unsigned() as usize);
        }
        self.load_time = Some(load_time);
        Ok(())
    }
}

impl Messages {
    /// Once this has returned, each delivery to `target_names` in `cell_index` searches the outboxes of `placement`.
    pub async fn add_call_sources(
        &self,
        cell_index: usize,
        target_names: Vec<String>,
        placement: Placement,
    ) -> Result<(), MessageError> {
        let source_indexes =
            (0..self.gateway.count_cells()).filter(|index| placement.includes_cell(*index));
        let parameters = parameters![
            target_names,
            Vec::from_iter(source_indexes.map(convert_cell_index))
        ];
        let database = &self.open_store(cell_index).await?.database;
        (database.call_procedure("clonesafe.add_call_sources", parameters, CALL_TIMEOUT)).await?;
        sleep(MAX_CACHE_AGE).await;
        Ok(())
    }

    /// Returns the cells, apart from `cell_index`, that serve a version whose `calls` list `function_name`.
    /// It reads only the catalog of `cell_index`.
    pub(crate) async fn find_other_source_cells(
        &self,
        cell_index: usize,
        function_name: &str,
    ) -> Result<Vec<usize>, MessageError> {
        let (cell_count, start_time) = (self.gateway.count_cells(), Instant::now());
        if cell_count == 1 {
            return Ok(Vec::new());
        }
        let store = self.open_store(cell_index).await?;
        let sources = &mut *store.source_cache.0.lock().await;
        if (sources.load_time).is_none_or(|time| time + MAX_CACHE_AGE < start_time) {
            sources
                .load_new_versions(&store.database, cell_count)
                .await?;
        }
        let cells = sources.cells_by_target.get(function_name).into_iter();
        Ok(Vec::from_iter(
            cells
                .flatten()
                .copied()
                .filter(|index| *index != cell_index),
        ))
    }
}
