//! The key ring in the database: creating it, following it and rotating its keys.

use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use clonesafe_protocol::keys::{KeyError, KeyPurpose, KeyRing, RootKeys};
use clonesafe_transport::RepeatFilter;
use parking_lot::RwLock;
use tokio::sync::SetOnce;

use crate::ring_copy::{LoadedRing, RingCopy, SELECT_RING};
use crate::ring_file::{add_saved_authority, read_saved_ring, save_ring};
use crate::timeouts::FAILOVER_TIMEOUT;
use crate::{Database, DatabaseError, parameters};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The time between storing a key and using it. A node that has not loaded the key by then
/// answers "unknown" for values made with it, and its callers retry.
const ACTIVATION_DELAY: Duration = Duration::from_secs(3);

/// A handle to the current key ring. Following stops when the last clone is dropped.
#[derive(Clone)]
pub struct Keys(Arc<Follower>);

struct Follower {
    database: Database,
    copy: Arc<RingCopy>,
}

impl Keys {
    /// Loads the ring, or creates it in a new database, and then follows its changes. From then on,
    /// `database` uses only a primary whose ring has every key of this handle.
    pub async fn follow(database: Database, root_keys: RootKeys) -> Result<Self, DatabaseError> {
        let new_ring = root_keys.encrypt_ring(0, &KeyRing::generate());
        let stored = replace_ring(&database, None, Some(new_ring), Duration::MAX).await?;
        let copy = Arc::new(RingCopy {
            loaded: RwLock::new(LoadedRing::decrypt_ring(
                &root_keys,
                &stored.unwrap_or_default(),
            )?),
            root_keys,
            failure: SetOnce::new(),
        });
        database
            .tracker
            .ring_copies
            .lock()
            .push(Arc::downgrade(&copy));
        let follower = Arc::new(Follower { database, copy });
        follower.restore_authority().await?;
        tokio::spawn(poll_ring(Arc::downgrade(&follower)));
        if let Some(directory) = follower.database.view.state_directory {
            tokio::spawn(save_rings(&directory.path, Arc::downgrade(&follower.copy)));
        }
        Ok(Self(follower))
    }

    pub fn get_ring(&self) -> Arc<KeyRing> {
        Arc::clone(&self.0.copy.loaded.read().ring)
    }

    /// Returns a ring with every rotation that was acknowledged before the call.
    pub async fn load_current_ring(&self) -> Result<Arc<KeyRing>, DatabaseError> {
        self.0.refresh_ring(&self.0.database.with_barrier()).await?;
        Ok(self.get_ring())
    }

    /// Completes when this node cannot use the stored ring. The node must then exit.
    pub async fn wait_for_failure(&self) -> DatabaseError {
        self.0.copy.failure.wait().await.clone().into()
    }

    /// See [`RootKeys::list_key_ids`].
    pub fn list_root_key_ids(&self) -> Vec<Vec<u8>> {
        self.0.copy.root_keys.list_key_ids()
    }

    /// Replaces the current key for `purpose`, and returns the new version. If the future is
    /// dropped, the ring may keep a version that is never used.
    pub async fn rotate_key(&self, purpose: KeyPurpose) -> Result<u32, DatabaseError> {
        let add_key = |ring: &mut KeyRing| Ok(ring.add_key(purpose));
        let version = self.0.update_ring(None, add_key).await?;
        tokio::time::sleep(ACTIVATION_DELAY).await;
        let sql = "SELECT clonesafe.get_unix_time_us() / 1000";
        let rows = self
            .0
            .database
            .query_rows(sql, parameters![], FAILOVER_TIMEOUT);
        let now_ms = rows.await?[0].get::<_, i64>(0).cast_unsigned();
        let activate_key = |ring: &mut KeyRing| ring.activate_key(purpose, version, now_ms);
        self.0.update_ring(None, activate_key).await?;
        Ok(version)
    }

    /// Encrypts the ring with this node's first root key. Returns false if it already was.
    pub async fn rotate_root_key(&self) -> Result<bool, DatabaseError> {
        self.load_current_ring().await?;
        if self.0.copy.loaded.read().root_key_index == 0 {
            return Ok(false);
        }
        self.0.update_ring(Some(0), |_| Ok(true)).await
    }
}

impl Follower {
    async fn restore_authority(&self) -> Result<(), DatabaseError> {
        let mut ring = KeyRing::clone(&self.copy.loaded.read().ring);
        let saved_ring = (self.database.view.state_directory)
            .and_then(|directory| read_saved_ring(&directory.path, &self.copy.root_keys));
        if let Some(saved_ring) = saved_ring.filter(|saved| add_saved_authority(&mut ring, saved)) {
            tracing::warn!("adding the hosts' certificate authority to the restored key ring");
            let update = |ring: &mut KeyRing| Ok(add_saved_authority(ring, &saved_ring));
            self.update_ring(None, update).await?;
        }
        Ok(())
    }

    /// Applies `update` to the latest ring, again if another node changes the ring first. The
    /// root key stays the same unless `root_key_index` is set, as other nodes may lack a newer one.
    async fn update_ring<T>(
        &self,
        root_key_index: Option<usize>,
        update: impl Fn(&mut KeyRing) -> Result<T, KeyError>,
    ) -> Result<T, DatabaseError> {
        loop {
            let loaded = self.copy.loaded.read().clone();
            let mut ring = KeyRing::clone(&loaded.ring);
            let result = update(&mut ring)?;
            let root_key_index = root_key_index.unwrap_or(loaded.root_key_index);
            let new_ring = Some(self.copy.root_keys.encrypt_ring(root_key_index, &ring));
            if self
                .offer_ring(Some(loaded.encrypted_ring), new_ring)
                .await?
            {
                return Ok(result);
            }
        }
    }

    async fn refresh_ring(&self, database: &Database) -> Result<(), DatabaseError> {
        let rows = database.query_rows(SELECT_RING, parameters![], FAILOVER_TIMEOUT);
        let stored: Option<Vec<u8>> = rows.await?[0].get(0);
        if stored.as_ref() != Some(&self.copy.loaded.read().encrypted_ring) {
            self.offer_ring(None, None).await?;
        }
        Ok(())
    }

    /// Stores `new_ring` if the database has `expected_ring`. Returns whether it did, and loads the
    /// database's ring, with this node's rotations added if it lacks one.
    async fn offer_ring(
        &self,
        expected_ring: Option<Vec<u8>>,
        new_ring: Option<Vec<u8>>,
    ) -> Result<bool, DatabaseError> {
        let replace = |expected, new| replace_ring(&self.database, expected, new, FAILOVER_TIMEOUT);
        let mut stored = replace(expected_ring, new_ring.clone()).await?;
        // Another rotation can follow at once, and does not undo this one.
        let is_stored = stored == new_ring;
        while stored
            .as_deref()
            .map(|ring| self.copy.load_ring(ring))
            .transpose()?
            != Some(true)
        {
            let repair = self.copy.build_repair(stored.as_deref())?;
            stored = replace(stored, repair).await?;
        }
        Ok(is_stored)
    }
}

async fn replace_ring(
    database: &Database,
    expected_ring: Option<Vec<u8>>,
    new_ring: Option<Vec<u8>>,
    timeout: Duration,
) -> Result<Option<Vec<u8>>, DatabaseError> {
    let parameters = parameters![expected_ring, new_ring];
    let call = database.call_procedure("clonesafe.replace_key_ring", parameters, timeout);
    Ok(call.await?.get("stored_ring"))
}

async fn poll_ring(follower: Weak<Follower>) {
    let mut errors = RepeatFilter::default();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let Some(follower) = follower.upgrade() else {
            return;
        };
        let result = follower.refresh_ring(&follower.database).await;
        if let Some(error) = errors.filter_error(result.err()) {
            tracing::warn!(%error, "cannot refresh the key ring");
        }
    }
}

/// A task of its own, so that a slow disk delays no poll.
async fn save_rings(directory: &'static Path, copy: Weak<RingCopy>) {
    let (mut saved_ring, mut errors) = (Vec::new(), RepeatFilter::default());
    while let Some(ring) = copy
        .upgrade()
        .map(|copy| copy.loaded.read().encrypted_ring.clone())
    {
        if ring != saved_ring {
            let result = save_ring(directory, ring.clone())
                .await
                .map(|()| saved_ring = ring);
            if let Some(error) = errors.filter_error(result.err().map(|error| error.to_string())) {
                tracing::warn!(error, "cannot save the key ring");
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
