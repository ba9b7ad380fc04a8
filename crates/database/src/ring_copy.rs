//! A node's copy of the key ring, and its comparison with the stored ring.
//!
//! A restore replaces the stored ring with an older one. Before a node uses such a database, it adds
//! the keys that only it has. If it cannot, it refuses the database and exits: what it has already
//! encrypted may be waiting in any of its queues.

use std::sync::Arc;

use clonesafe_protocol::keys::{KeyError, KeyRing, RootKeys};
use parking_lot::RwLock;
use tokio::sync::SetOnce;

use crate::DatabaseError;
use crate::connection::Connection;

/// Returns one row, which is NULL if there is no ring.
pub(crate) const SELECT_RING: &str = "SELECT (SELECT encrypted_ring FROM clonesafe.key_ring)";

pub(crate) struct RingCopy {
    pub(crate) root_keys: RootKeys,
    pub(crate) loaded: RwLock<LoadedRing>,
    pub(crate) failure: SetOnce<KeyError>,
}

#[derive(Clone)]
pub(crate) struct LoadedRing {
    pub(crate) encrypted_ring: Vec<u8>,
    pub(crate) root_key_index: usize,
    pub(crate) ring: Arc<KeyRing>,
}

impl LoadedRing {
    pub(crate) fn decrypt_ring(
        root_keys: &RootKeys,
        encrypted_ring: &[u8],
    ) -> Result<Self, KeyError> {
        let (ring, root_key_index) = root_keys.decrypt_ring(encrypted_ring)?;
        Ok(Self {
            encrypted_ring: encrypted_ring.to_vec(),
            root_key_index,
            ring: Arc::new(ring),
        })
    }
}

impl RingCopy {
    /// Returns the ring that must replace `stored`, if that lacks one of this node's rotations. It is
    /// encrypted with the root key of `stored`, which is the one that the operator has restored.
    pub(crate) fn build_repair(&self, stored: Option<&[u8]>) -> Result<Option<Vec<u8>>, KeyError> {
        let loaded = self.loaded.read().clone();
        let Some(stored) = stored else {
            return Ok(Some(loaded.encrypted_ring));
        };
        if stored == loaded.encrypted_ring {
            return Ok(None);
        }
        let (stored, merged) = self.merge_stored_ring(stored, &loaded.ring)?;
        let encrypt_ring = || self.root_keys.encrypt_ring(stored.root_key_index, &merged);
        Ok((merged != *stored.ring).then(encrypt_ring))
    }

    /// Loads `stored`, which must be replicated, unless it lacks one of this node's rotations.
    pub(crate) fn load_ring(&self, stored: &[u8]) -> Result<bool, KeyError> {
        let mut loaded = self.loaded.write();
        let (stored, merged) = self.merge_stored_ring(stored, &loaded.ring)?;
        let is_complete = merged == *stored.ring;
        if is_complete {
            *loaded = stored;
        }
        Ok(is_complete)
    }

    /// Returns once the ring behind `connection` has every key of this node.
    pub(crate) async fn check_primary(
        &self,
        connection: &mut Connection,
    ) -> Result<(), DatabaseError> {
        loop {
            let stored: Option<Vec<u8>> = connection.query_rows(SELECT_RING, &[]).await?[0].get(0);
            let Some(repair) = self.build_repair(stored.as_deref())? else {
                return Ok(());
            };
            let sql = "CALL clonesafe.replace_key_ring(NULL, $1, $2)";
            connection.query_rows(sql, &[&stored, &repair]).await?;
            tracing::warn!("adding this node's key rotations to the restored key ring");
        }
    }

    fn merge_stored_ring(
        &self,
        stored: &[u8],
        ring: &KeyRing,
    ) -> Result<(LoadedRing, KeyRing), KeyError> {
        let result = LoadedRing::decrypt_ring(&self.root_keys, stored)
            .and_then(|stored| Ok((stored.ring.merge_ring(ring)?, stored)));
        let (merged, stored) = result.inspect_err(|error| drop(self.failure.set(error.clone())))?;
        Ok((stored, merged))
    }
}
