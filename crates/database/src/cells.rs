//! Forming cells, and reading their layout and the placements of functions.

use std::collections::{HashMap, HashSet};

use clonesafe_protocol::cells::{CellLayout, MAX_CELL_COUNT, Placement};
use clonesafe_protocol::rpc::Service;

use crate::timeouts::{FAILOVER_TIMEOUT, READ_TIMEOUT};
use crate::{Database, DatabaseError, parameters};

#[derive(Debug, thiserror::Error)]
pub enum CellError {
    #[error(
        "a cluster with cells needs 2 to {MAX_CELL_COUNT} database URLs, one on each line, not {0}"
    )]
    InvalidCount(usize),
    #[error(
        "the cluster has {stored_count} cells, not {given_count}; give the database URL of each cell. \
         Their number cannot change, because retries would go to other cells and execute again"
    )]
    OtherCount {
        stored_count: usize,
        given_count: usize,
    },
    #[error(
        "the database URL for cell {given_index} is that of cell {stored_index}; list each cell once, in order"
    )]
    OtherIndex {
        stored_index: usize,
        given_index: usize,
    },
    #[error("the databases for cells {0} and {1} belong to different clusters")]
    OtherCluster(usize, usize),
    #[error(
        "the database for cell {0} has functions, hosts or a running lease node; only cell 0 can \
         start from a database that is in use"
    )]
    UsedDatabase(usize),
    #[error(
        "the database for cell {0} is not the one that the cell was formed with, and in another one \
         every retry would execute again; correct its URL, or restore a backup of that cell"
    )]
    MissingCell(usize),
    #[error(transparent)]
    Database(#[from] DatabaseError),
}

/// Checks that `layout` is that of cell `given_index` of `given_count`, in the cluster of `known`.
pub fn check_layout(
    layout: &CellLayout,
    known: &CellLayout,
    given_index: usize,
    given_count: usize,
) -> Result<(), CellError> {
    if layout.catalog_id != known.catalog_id {
        Err(CellError::OtherCluster(known.cell_index, given_index))
    } else if layout.cell_count != given_count {
        Err(CellError::OtherCount {
            stored_count: layout.cell_count,
            given_count,
        })
    } else if layout.cell_index != given_index {
        Err(CellError::OtherIndex {
            stored_index: layout.cell_index,
            given_index,
        })
    } else {
        Ok(())
    }
}

/// Makes `databases` the cells of one cluster, or checks that they are. A refusal changes nothing.
///
/// Cell 0 comes last. So an interrupted call can be repeated, and once it has completed, no empty
/// database can take the place of a cell.
pub async fn form_cells(databases: &[Database]) -> Result<(), CellError> {
    let cell_count = databases.len();
    let count = u8::try_from(cell_count).ok();
    let count = count.filter(|count| (2..=MAX_CELL_COUNT).contains(count));
    let count = count.ok_or(CellError::InvalidCount(cell_count))?;
    let expected = CellLayout {
        catalog_id: databases[0].inspect_database().await?.0,
        cell_index: 0,
        cell_count,
        bucket_cells: Vec::new(),
    };
    let is_formed = databases[0].load_layout().await?.is_some();
    let mut indexes_by_id = HashMap::new();
    let mut are_others_in_use = false;
    for (given_index, database) in databases.iter().enumerate() {
        let (database_id, is_used) = database.inspect_database().await?;
        if let Some(stored_index) = indexes_by_id.insert(database_id, given_index) {
            return Err(CellError::OtherIndex {
                stored_index,
                given_index,
            });
        }
        match database.load_layout().await? {
            Some(layout) => check_layout(&layout, &expected, given_index, cell_count)?,
            None if is_formed => return Err(CellError::MissingCell(given_index)),
            None if is_used && given_index > 0 => return Err(CellError::UsedDatabase(given_index)),
            None => {}
        }
        are_others_in_use |= given_index > 0 && is_used;
    }
    for (index, database) in (0..count).zip(databases).rev() {
        let parameters = parameters![
            expected.catalog_id,
            i32::from(index),
            i32::from(count),
            are_others_in_use
        ];
        (database.call_procedure("clonesafe.form_cell_v2", parameters, FAILOVER_TIMEOUT)).await?;
        // A concurrent call can have had another list.
        let layout = database.load_layout().await?;
        let layout = layout.ok_or(CellError::MissingCell(index.into()))?;
        check_layout(&layout, &expected, index.into(), cell_count)?;
    }
    Ok(())
}

impl Database {
    /// Returns `None` in a cluster with one cell.
    pub async fn load_layout(&self) -> Result<Option<CellLayout>, DatabaseError> {
        let sql = "SELECT catalog_id, cell_index, cell_count,
            ARRAY(SELECT cell_index FROM clonesafe.buckets ORDER BY bucket) FROM clonesafe.cell";
        let rows = self.query_rows(sql, parameters![], FAILOVER_TIMEOUT);
        Ok(rows.await?.first().map(|row| CellLayout {
            catalog_id: row.get(0),
            cell_index: convert_index(row.get(1)),
            cell_count: convert_index(row.get(2)),
            bucket_cells: Vec::from_iter(row.get::<_, Vec<_>>(3).into_iter().map(convert_index)),
        }))
    }

    /// [`Self::load_layout`] for a node that starts, and waits through any outage.
    pub async fn wait_for_layout(&self) -> Result<Option<CellLayout>, DatabaseError> {
        loop {
            match self.load_layout().await {
                Err(DatabaseError::Timeout) => {}
                result => return result,
            }
        }
    }

    /// Returns whether this cell was restored within the retention period.
    pub async fn has_lost_reservations(&self) -> Result<bool, DatabaseError> {
        let sql = "SELECT FROM clonesafe.lost_reservations";
        Ok(!self
            .query_rows(sql, parameters![], READ_TIMEOUT)
            .await?
            .is_empty())
    }

    /// Includes deleted functions.
    pub async fn load_placements(&self) -> Result<HashMap<String, Placement>, DatabaseError> {
        let sql = "SELECT function_name, cell_index FROM clonesafe.placements";
        let rows = self.query_rows(sql, parameters![], READ_TIMEOUT).await?;
        let placements = (rows.iter()).map(|row| (row.get(0), decode_placement(row.get(1))));
        Ok(placements.collect())
    }

    /// Returns the functions whose placement differs between cells, or may differ.
    pub async fn load_placement_conflicts(&self) -> Result<HashSet<String>, DatabaseError> {
        let sql = "SELECT function_name FROM clonesafe.placement_conflicts";
        let rows = self.query_rows(sql, parameters![], READ_TIMEOUT).await?;
        Ok(rows.iter().map(|row| row.get(0)).collect())
    }

    /// Stores `placement` unless the function has one, and returns the stored one.
    pub async fn place_function(
        &self,
        function_name: &str,
        placement: Placement,
    ) -> Result<Placement, DatabaseError> {
        let cell_index = match placement {
            Placement::AllCells => None,
            Placement::OneCell(index) => Some(i32::try_from(index).expect("a cell's index")),
        };
        let parameters = parameters![function_name.to_owned(), cell_index];
        let call = self.call_procedure("clonesafe.place_function", parameters, FAILOVER_TIMEOUT);
        Ok(decode_placement(call.await?.get("placement")))
    }

    /// Returns the database's ID, and whether it can have issued a generation or committed a request.
    async fn inspect_database(&self) -> Result<(i64, bool), DatabaseError> {
        let sql = "SELECT cluster_id, EXISTS (SELECT FROM clonesafe.functions)
            OR EXISTS (SELECT FROM clonesafe.sql_functions) OR EXISTS (SELECT FROM clonesafe.hosts)
            OR EXISTS (SELECT FROM clonesafe.service_addresses
                WHERE service = $1 AND announced_at > now() - interval '1 minute')
            FROM clonesafe.cluster_identity";
        let rows = self.query_rows(sql, parameters![Service::Lease as i32], FAILOVER_TIMEOUT);
        let row = rows.await?.remove(0);
        Ok((row.get(0), row.get(1)))
    }
}

pub(crate) fn convert_index(index: i32) -> usize {
    index.cast_unsigned() as usize
}

fn decode_placement(cell_index: Option<i32>) -> Placement {
    (cell_index.map(convert_index)).map_or(Placement::AllCells, Placement::OneCell)
}
