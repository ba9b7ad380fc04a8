//! This node's copy of the catalog, so that a renewal neither reads it nor carries an unchanged one.

use std::convert::Infallible;
use std::time::Duration;

use clonesafe_database::{Database, DatabaseError};
use clonesafe_protocol::rpc::{Catalog, CatalogUpdate};
use clonesafe_transport::RepeatFilter;
use parking_lot::RwLock;
use prost::Message;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Empty until the first load succeeds.
#[derive(Default)]
pub(crate) struct CatalogCache(RwLock<Option<CatalogUpdate>>);

impl CatalogCache {
    /// Returns `None` if the catalog has `known_digest`.
    pub(crate) fn get_update(&self, known_digest: &[u8]) -> Option<CatalogUpdate> {
        let cached = self.0.read();
        let update = cached.as_ref()?;
        (update.digest != known_digest).then(|| update.clone())
    }

    pub(crate) fn is_version_revoked(&self, version_id: u64) -> bool {
        let cached = self.0.read();
        let catalog = cached.as_ref().and_then(|update| update.catalog.as_ref());
        catalog.is_some_and(|catalog| catalog.revoked_version_ids.contains(&version_id))
    }

    /// Keeps the last catalog while the database is unavailable.
    pub(crate) async fn follow_database(&self, database: &Database) -> Infallible {
        let mut errors = RepeatFilter::default();
        loop {
            let result = self.reload_catalog(database).await;
            if let Some(error) = errors.filter_error(result.err()) {
                tracing::warn!(%error, "cannot load the catalog");
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn reload_catalog(&self, database: &Database) -> Result<(), DatabaseError> {
        let catalog: Catalog = database.load_catalog().await?;
        let digest = blake3::hash(&catalog.encode_to_vec());
        *self.0.write() = Some(CatalogUpdate {
            digest: digest.as_bytes().to_vec().into(),
            catalog: Some(catalog),
        });
        Ok(())
    }
}
