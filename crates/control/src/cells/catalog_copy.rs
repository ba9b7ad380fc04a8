//! Keeps each cell's copy of the catalog current. A command copies its own change before it returns, and a
//! poll covers a cell that was down and a gateway that stopped in between. The poll also merges each cell's
//! state into a restored catalog. See journal/decisions/restored-cells.md.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::{CatalogExport, CatalogFile};
use clonesafe_faults::is_injected;
use clonesafe_invoke::{ApiError, Cell, InvokePath};
use clonesafe_protocol::cells::Placement;
use clonesafe_protocol::keys::KeyRing;
use clonesafe_transport::RepeatFilter;
use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::call_cell;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const CHECK_TIMEOUT: Duration = Duration::from_secs(1);

/// The last export from a time when a cell was down, for its return while cell 0 is down.
pub struct RetainedExport {
    /// With the key ring of cell 0.
    latest: watch::Sender<Option<Arc<(CatalogExport, KeyRing)>>>,
    file: Option<CatalogFile>,
}

impl RetainedExport {
    pub fn load_file(file: Option<CatalogFile>) -> Self {
        let export = file.as_ref().and_then(CatalogFile::read_export);
        Self {
            latest: watch::Sender::new(export.map(Arc::new)),
            file,
        }
    }

    pub async fn refresh_continuously(&self, cells: &[Arc<Cell>]) -> Infallible {
        let (mut is_saved, mut errors) = (false, RepeatFilter::default());
        loop {
            sleep(POLL_INTERVAL).await;
            // The routing table's poll reports an outage of cell 0.
            let has_changed = match cells[1..].iter().any(|cell| cell.is_database_silent()) {
                true => self.refresh_export(&cells[0]).await,
                false => self.discard_export(cells).await,
            };
            if has_changed.unwrap_or(false) || !is_saved {
                let result = self.update_file().await;
                is_saved = result.is_ok();
                if let Some(error) =
                    errors.filter_error(result.err().map(|error| error.to_string()))
                {
                    tracing::warn!(error, "cannot update the file of the retained catalog");
                }
            }
        }
    }

    /// Returns whether the export has changed.
    async fn refresh_export(&self, catalog_cell: &Cell) -> Result<bool, ApiError> {
        let catalog = catalog_cell.database.wait().await;
        let digest = catalog.compute_catalog_digest().await?;
        if (self.latest.borrow().as_ref()).is_some_and(|latest| latest.0.has_digest(&digest)) {
            return Ok(false);
        }
        let mut export = catalog.export_catalog().await?;
        export.mark_as_retained();
        let ring = KeyRing::clone(&*catalog_cell.get_keys()?.get_ring());
        self.latest.send_replace(Some(Arc::new((export, ring))));
        Ok(true)
    }

    /// Discards the export once no cell needs it, so that its file keeps no deleted secret. Returns whether it did.
    async fn discard_export(&self, cells: &[Arc<Cell>]) -> Result<bool, ApiError> {
        if self.latest.borrow().is_none() {
            return Ok(false);
        }
        for cell in &cells[1..] {
            // A cell that fails now must not delay the next export.
            let check = timeout(CHECK_TIMEOUT, has_current_copy(&cells[0], cell));
            if !check.await.unwrap_or(Ok(false))? {
                return Ok(false);
            }
        }
        self.latest.send_replace(None);
        Ok(true)
    }

    async fn update_file(&self) -> io::Result<()> {
        let latest = self.latest.borrow().clone();
        match (&self.file, latest.as_deref()) {
            (Some(file), Some((export, ring))) => file.save_export(export, ring).await,
            (Some(file), None) => file.remove_export().await,
            (None, _) => Ok(()),
        }
    }

    /// Imports each export once, when cell 0 is silent and `cell` is not.
    pub async fn import_continuously(&self, catalog_cell: &Cell, cell: &Cell) -> Infallible {
        let mut exports = self.latest.subscribe();
        exports.mark_changed();
        while exports.changed().await.is_ok() {
            while !catalog_cell.is_database_silent() || cell.is_database_silent() {
                sleep(POLL_INTERVAL / 5).await;
            }
            let latest = exports.borrow_and_update().clone();
            if let Some((export, ring)) = latest.as_deref()
                && let Err(error) = import_with_ring(cell, export, ring).await
            {
                tracing::warn!(cell = cell.index, %error, "cannot import the retained catalog");
                exports.mark_changed();
                sleep(POLL_INTERVAL).await;
            }
        }
        unreachable!("self holds the sender")
    }
}

/// Returns once the cells of `placement` have every change that was acknowledged before the call. The other
/// cells get them too, unless they are down.
pub async fn copy_catalog(invoke_path: &InvokePath, placement: Placement) -> Result<(), ApiError> {
    let (catalog_cell, other_cells) = (invoke_path.get_catalog_cell(), &invoke_path.cells[1..]);
    if other_cells.is_empty() {
        return Ok(());
    }
    let copy_to_cells = async {
        let export = catalog_cell.get_database()?.export_catalog().await?;
        let imports = other_cells.iter().map(async |cell| {
            let import = call_cell(cell, import_catalog(catalog_cell, cell, &export));
            match placement.includes_cell(cell.index) {
                true => import.await,
                false if cell.is_database_silent() => Ok(()),
                false => import.await.or(Ok(())),
            }
        });
        Result::from_iter(join_all(imports).await)
    };
    copy_to_cells.await.map_err(|error: ApiError| {
        ApiError::Unavailable(format!(
            "the change is stored, but a cell may not have it yet and gets it once it answers ({error})"
        ))
    })
}

pub async fn follow_catalog(catalog_cell: &Cell, cell: &Cell) -> Infallible {
    let mut errors = RepeatFilter::default();
    tokio::join!(catalog_cell.database.wait(), cell.database.wait());
    loop {
        let error = update_copy(catalog_cell, cell).await.err();
        if let Some(error) = errors.filter_error(error.map(|error| error.to_string())) {
            tracing::warn!(cell = cell.index, error, "cannot copy the catalog");
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns whether `cell` has the catalog's present content.
pub async fn has_current_copy(catalog_cell: &Cell, cell: &Cell) -> Result<bool, ApiError> {
    let digest = catalog_cell
        .database
        .wait()
        .await
        .compute_catalog_digest()
        .await?;
    Ok(cell.database.wait().await.get_imported_digest().await? == Some(digest))
}

async fn update_copy(catalog_cell: &Cell, cell: &Cell) -> Result<(), ApiError> {
    if is_injected("skip_catalog_poll") {
        return Ok(());
    }
    let (catalog, database) = (
        catalog_cell.database.wait().await,
        cell.database.wait().await,
    );
    let imported_digest = database.get_imported_digest().await?;
    let status = catalog.load_merge_status().await?;
    if imported_digest.is_none() || status.unmerged_cells.contains(&cell.index) {
        catalog.merge_cell(&status, database).await?;
    }
    if imported_digest == Some(catalog.compute_catalog_digest().await?) {
        return Ok(());
    }
    let export = catalog_cell.get_database()?.export_catalog().await?;
    import_catalog(catalog_cell, cell, &export).await
}

async fn import_catalog(
    catalog_cell: &Cell,
    cell: &Cell,
    export: &CatalogExport,
) -> Result<(), ApiError> {
    let catalog_ring = catalog_cell.get_keys()?.get_ring();
    import_with_ring(cell, export, &catalog_ring).await
}

async fn import_with_ring(
    cell: &Cell,
    export: &CatalogExport,
    catalog_ring: &KeyRing,
) -> Result<(), ApiError> {
    let ring = cell.get_keys()?.get_ring();
    Ok((cell.get_database()?)
        .import_catalog(export, catalog_ring, &ring)
        .await?)
}
