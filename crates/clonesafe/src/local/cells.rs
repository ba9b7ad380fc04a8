//! The cells of a local cluster. Cell 0 has the files and the node names of a cluster without cells.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clonesafe_database::{Database, check_layout, form_cells};
use clonesafe_protocol::cells::format_cell_directory;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct LocalCell(pub usize);

impl LocalCell {
    /// Returns the directory with the cell's database.
    pub fn get_directory(self, data_directory: &Path) -> PathBuf {
        data_directory.join(format_cell_directory(self.0))
    }

    pub fn format_node_name(self, name: &str) -> String {
        match self.0 {
            0 => name.to_owned(),
            index => format!("cell-{index}-{name}"),
        }
    }
}

/// Returns the cells that have files in `data_directory`, and at least one.
pub fn list_stored_cells(data_directory: &Path) -> Vec<LocalCell> {
    let cells = (0..).map(LocalCell);
    Vec::from_iter(
        cells.take_while(|cell| cell.0 == 0 || cell.get_directory(data_directory).exists()),
    )
}

/// Returns the cells for the value of `--cells`.
pub fn choose_cells(data_directory: &Path, cell_count: Option<usize>) -> Result<Vec<LocalCell>> {
    let stored_count = list_stored_cells(data_directory).len();
    let cell_count = cell_count.unwrap_or(stored_count);
    ensure!(
        stored_count == 1 || stored_count == cell_count,
        "the data directory has {stored_count} cells, and with --cells {cell_count} retries would go to \
         other cells and execute again; omit --cells, or pass another --data-dir"
    );
    Ok((0..cell_count).map(LocalCell).collect())
}

/// Forms the cells at the first start, and afterwards checks that none is missing.
pub async fn prepare_cells(databases: &[Database]) -> Result<()> {
    if databases.len() > 1 {
        form_cells(databases).await?;
    } else if let Some(layout) = databases[0].load_layout().await? {
        check_layout(&layout, &layout, 0, 1)?;
    }
    Ok(())
}
