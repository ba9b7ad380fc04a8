//! The statements of the image store's index. `migrations/*_image_store.sql` explains them.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::{Database, DatabaseError, parameters};

/// Outlasts a failover, and is below the timeout of a host's call to the store.
const CALL_TIMEOUT: Duration = Duration::from_secs(20);

/// Has a row for each object of each version that is not yet released.
const VERSION_OBJECTS: &str = "clonesafe.function_versions
    JOIN clonesafe.image_references USING (version_id) JOIN clonesafe.image_objects USING (object_id)";

/// What a collector must do in the store.
pub struct CollectionWork {
    pub garbage_names: Vec<String>,
    /// Objects under an earlier key.
    pub stale_ids: Vec<String>,
}

/// What a gateway needs to recognize the cluster's store.
pub struct StoreIdentity {
    /// `None` until a gateway has registered its store.
    pub store_id: Option<String>,
    pub is_loss_accepted: bool,
    /// Differs between a database and each restore of it.
    pub restored_at_us: i64,
    /// Whether the last restore was accepted on a schema that records the store's owner, or just before it.
    pub is_restored: bool,
    /// Whether no other database uses the store, by the operator's word since the last restore.
    pub is_claimed: bool,
    /// Whether the store has had the active versions' objects since the last restore, if there was one.
    pub is_restore_verified: bool,
}

/// An idempotent change of one object's entry.
pub enum IndexChange {
    /// Yields whether the object exists. If so, it is not collected during the next hours.
    Renew { object_id: String },
    /// Precedes the write of `store_name`.
    Reserve {
        object_id: String,
        store_name: String,
    },
    /// Yields false if the reservation has expired, or the object no longer has `expected_name`.
    Record {
        object_id: String,
        store_name: String,
        key_version: u32,
        expected_name: Option<String>,
    },
}

impl Database {
    pub async fn load_store_identity(&self) -> Result<StoreIdentity, DatabaseError> {
        let sql = "SELECT store_id, is_loss_accepted, restored_at_us,
                first_generation > 0 AS is_restored,
                claimed_restore_us = restored_at_us AND restored_at_us > 0 AS is_claimed,
                verified_restore_us = restored_at_us AS is_restore_verified
            FROM clonesafe.image_store, clonesafe.history";
        let row = self
            .query_rows(sql, parameters![], CALL_TIMEOUT)
            .await?
            .remove(0);
        Ok(StoreIdentity {
            store_id: row.get("store_id"),
            is_loss_accepted: row.get("is_loss_accepted"),
            restored_at_us: row.get("restored_at_us"),
            is_restored: row.get("is_restored"),
            is_claimed: row.get("is_claimed"),
            is_restore_verified: row.get("is_restore_verified"),
        })
    }

    pub async fn list_published_store_names(&self) -> Result<Vec<String>, DatabaseError> {
        let sql =
            format!("SELECT DISTINCT store_name FROM {VERSION_OBJECTS} WHERE state = 'published'");
        let rows = self.query_rows(&sql, parameters![], CALL_TIMEOUT).await?;
        Ok(rows.iter().map(|row| row.get(0)).collect())
    }

    /// Returns the IDs of the published versions that have an object with `store_name`.
    pub async fn list_versions_of_store_name(
        &self,
        store_name: &str,
    ) -> Result<Vec<u64>, DatabaseError> {
        let sql = format!(
            "SELECT version_id FROM {VERSION_OBJECTS} WHERE state = 'published' AND store_name = $1"
        );
        let rows = self
            .query_rows(&sql, parameters![store_name.to_owned()], CALL_TIMEOUT)
            .await?;
        Ok(rows
            .iter()
            .map(|row| row.get::<_, i64>(0).cast_unsigned())
            .collect())
    }

    /// Keeps the objects of `version_id` for a day, also if the version is revoked.
    pub async fn delay_collection(&self, version_id: u64) -> Result<(), DatabaseError> {
        let parameters = parameters![version_id.cast_signed()];
        let call =
            self.call_procedure("clonesafe.delay_image_collection", parameters, CALL_TIMEOUT);
        call.await.map(drop)
    }

    /// Returns the functions whose active versions need one of `missing_names`. If there is none, the
    /// restore at `restored_at_us` counts as verified.
    pub async fn conclude_store_check(
        &self,
        restored_at_us: i64,
        missing_names: Vec<String>,
    ) -> Result<BTreeSet<String>, DatabaseError> {
        let sql = format!(
            "SELECT DISTINCT function_name FROM {VERSION_OBJECTS}
            WHERE store_name IN (SELECT unnest($1::text[]))
                AND version_id IN (SELECT version_id FROM clonesafe.active_versions)"
        );
        let rows = self
            .query_rows(&sql, parameters![missing_names], CALL_TIMEOUT)
            .await?;
        if rows.is_empty() {
            let sql = "UPDATE clonesafe.image_store SET verified_restore_us = $1";
            self.query_rows(sql, parameters![restored_at_us], CALL_TIMEOUT)
                .await?;
        }
        Ok(rows.iter().map(|row| row.get(0)).collect())
    }

    /// Confirms `erased_names`, and returns the next names to erase. An idle store costs one read.
    pub async fn claim_image_erasures(
        &self,
        erased_names: Vec<String>,
    ) -> Result<Vec<String>, DatabaseError> {
        let sql = "SELECT FROM clonesafe.due_image_erasures LIMIT 1";
        if erased_names.is_empty()
            && self
                .query_rows(sql, parameters![], CALL_TIMEOUT)
                .await?
                .is_empty()
        {
            return Ok(Vec::new());
        }
        let parameters = parameters![erased_names];
        let call = self.call_procedure("clonesafe.claim_image_erasures", parameters, CALL_TIMEOUT);
        Ok(call.await?.get("due_names"))
    }

    /// Returns the registered ID, which is `store_id` unless another gateway came first.
    pub async fn register_store(&self, store_id: String) -> Result<String, DatabaseError> {
        let call = self.call_procedure(
            "clonesafe.register_image_store",
            parameters![store_id],
            CALL_TIMEOUT,
        );
        Ok(call.await?.get("new_id"))
    }

    /// Returns the names of up to 16 indexed objects. Object IDs are hashes, so the choice is unbiased.
    pub async fn sample_store_names(&self) -> Result<Vec<String>, DatabaseError> {
        let sql = "SELECT store_name FROM clonesafe.image_objects ORDER BY object_id LIMIT 16";
        let rows = self.query_rows(sql, parameters![], CALL_TIMEOUT).await?;
        Ok(rows.iter().map(|row| row.get(0)).collect())
    }

    pub async fn find_store_name(&self, object_id: &str) -> Result<Option<String>, DatabaseError> {
        let sql = "SELECT store_name FROM clonesafe.image_objects WHERE object_id = $1";
        let rows = self.query_rows(sql, parameters![object_id.to_owned()], CALL_TIMEOUT);
        Ok(rows.await?.first().map(|row| row.get(0)))
    }

    /// Applies `changes` in order and in one commit, and returns the result of each.
    pub async fn change_image_index(
        &self,
        changes: Vec<IndexChange>,
    ) -> Result<Vec<bool>, DatabaseError> {
        let mut columns: (Vec<_>, Vec<_>, Vec<_>, Vec<_>, Vec<_>) = Default::default();
        columns.extend(changes.into_iter().map(|change| match change {
            IndexChange::Renew { object_id } => ("renew", object_id, None, 0, None),
            IndexChange::Reserve {
                object_id,
                store_name,
            } => ("reserve", object_id, Some(store_name), 0, None),
            IndexChange::Record {
                object_id,
                store_name,
                key_version,
                expected_name,
            } => (
                "record",
                object_id,
                Some(store_name),
                i64::from(key_version),
                expected_name,
            ),
        }));
        let (kinds, object_ids, store_names, key_versions, expected_names) = columns;
        let parameters = parameters![kinds, object_ids, store_names, key_versions, expected_names];
        let call = self.call_procedure("clonesafe.change_image_index", parameters, CALL_TIMEOUT);
        Ok(call.await?.get("results"))
    }

    /// Returns false if one of `object_ids` has been collected. Each occurs once for each upload.
    pub async fn pin_image_objects(
        &self,
        version_id: u64,
        object_ids: Vec<String>,
    ) -> Result<bool, DatabaseError> {
        let parameters = parameters![version_id.cast_signed(), object_ids];
        let call = self.call_procedure("clonesafe.pin_image_objects", parameters, CALL_TIMEOUT);
        Ok(call.await?.get("is_pinned"))
    }

    /// Confirms `deleted_names` and claims more work. An idle store costs one read and no commit.
    pub async fn collect_image_objects(
        &self,
        current_key_version: u32,
        deleted_names: Vec<String>,
    ) -> Result<Option<CollectionWork>, DatabaseError> {
        let key_version = i64::from(current_key_version);
        let sql = "SELECT EXISTS (SELECT FROM clonesafe.releasable_image_pins)
            OR EXISTS (SELECT FROM clonesafe.image_garbage WHERE delete_after <= now())
            OR (SELECT min(expires_at) <= now() FROM clonesafe.image_objects) IS TRUE
            OR ((SELECT min(key_version) < $1 FROM clonesafe.image_objects) IS TRUE AND EXISTS (
                SELECT FROM clonesafe.image_objects
                WHERE key_version < $1 AND reencrypt_after <= now()))";
        let rows = self.query_rows(sql, parameters![key_version], CALL_TIMEOUT);
        if deleted_names.is_empty() && !rows.await?[0].get::<_, bool>(0) {
            return Ok(None);
        }
        let parameters = parameters![key_version, deleted_names];
        let row = self
            .call_procedure("clonesafe.collect_image_objects", parameters, CALL_TIMEOUT)
            .await?;
        Ok(Some(CollectionWork {
            garbage_names: row.get("garbage_names"),
            stale_ids: row.get("stale_ids"),
        }))
    }

    /// Returns how many of a version's objects each version of the image key encrypts.
    pub async fn count_objects_by_key(
        &self,
        version_id: u64,
    ) -> Result<Vec<(u64, u64)>, DatabaseError> {
        let sql = "SELECT key_version, count(*) FROM clonesafe.image_references
            JOIN clonesafe.image_objects USING (object_id) WHERE version_id = $1 GROUP BY 1";
        let rows = self
            .query_rows(sql, parameters![version_id.cast_signed()], CALL_TIMEOUT)
            .await?;
        let get_number = |row: &crate::Row, index| row.get::<_, i64>(index).cast_unsigned();
        Ok(rows
            .iter()
            .map(|row| (get_number(row, 0), get_number(row, 1)))
            .collect())
    }
}
