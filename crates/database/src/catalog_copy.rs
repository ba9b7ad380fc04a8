//! Copies the catalog from the database of cell 0 to that of another cell, and merges what a restored
//! catalog has lost in the other direction.

use clonesafe_protocol::keys::{KeyError, KeyPurpose, KeyRing};
use serde_json::Value;

use crate::cells::convert_index;
use crate::timeouts::{FAILOVER_TIMEOUT, READ_TIMEOUT};
use crate::{Database, DatabaseError, parameters};

/// Each list of the document, its column with a ciphertext, and the columns of that one's context.
const ENCRYPTED_COLUMNS: [(&str, &str, &[&str]); 2] = [
    (
        "secrets",
        "encrypted_value",
        &["function_name", "secret_name"],
    ),
    ("credentials", "encrypted_secret", &["access_key_id"]),
];

/// The document of `export_catalog.sql`.
pub struct CatalogExport(pub(crate) Value);

/// What cell 0 has yet to merge.
pub struct MergeStatus {
    restored_at_us: i64,
    /// Cell 0 commits nothing until it has merged those cells.
    pub is_outdated: bool,
    pub unmerged_cells: Vec<usize>,
}

impl CatalogExport {
    pub fn has_digest(&self, digest: &str) -> bool {
        self.0["digest"] == digest
    }

    /// Marks it for an import at any later time, which an outdated cell ignores.
    pub fn mark_as_retained(&mut self) {
        self.0["is_retained"] = true.into();
    }

    /// Each cell has a key ring of its own.
    fn reencrypt_document(&self, source: &KeyRing, target: &KeyRing) -> Result<Value, KeyError> {
        let mut document = self.0.clone();
        for (list_name, column_name, context_names) in ENCRYPTED_COLUMNS {
            for row in document[list_name].as_array_mut().into_iter().flatten() {
                let get_text = |name: &str| row[name].as_str().unwrap_or_default();
                let context = context_names.iter().map(|name| get_text(name).as_bytes());
                let context = Vec::from_iter(context);
                let ciphertext = hex::decode(get_text(column_name).trim_start_matches(r"\x"));
                let ciphertext = ciphertext.map_err(|_| KeyError::Corrupt)?;
                let plaintext = source.decrypt_value(KeyPurpose::Secret, &context, &ciphertext)?;
                let ciphertext = target.encrypt_value(KeyPurpose::Secret, &context, &plaintext);
                row[column_name] = format!(r"\x{}", hex::encode(ciphertext)).into();
            }
        }
        Ok(document)
    }
}

impl Database {
    pub async fn compute_catalog_digest(&self) -> Result<String, DatabaseError> {
        let sql = "SELECT clonesafe.compute_catalog_digest()";
        Ok(self.query_rows(sql, parameters![], READ_TIMEOUT).await?[0].get(0))
    }

    /// Returns `None` if this cell needs an import in any case.
    pub async fn get_imported_digest(&self) -> Result<Option<String>, DatabaseError> {
        let sql = "SELECT (SELECT catalog_digest FROM clonesafe.current_cell WHERE unfenced_version_ids = '{}')";
        Ok(self.query_rows(sql, parameters![], READ_TIMEOUT).await?[0].get(0))
    }

    pub async fn load_merge_status(&self) -> Result<MergeStatus, DatabaseError> {
        let sql = "SELECT restored_at_us, clonesafe.is_cell_outdated(),
            ARRAY(SELECT cell_index FROM clonesafe.unmerged_cells ORDER BY cell_index) FROM clonesafe.history";
        let row = (self.query_rows(sql, parameters![], READ_TIMEOUT).await?).remove(0);
        Ok(MergeStatus {
            restored_at_us: row.get(0),
            is_outdated: row.get(1),
            unmerged_cells: Vec::from_iter(row.get::<_, Vec<_>>(2).into_iter().map(convert_index)),
        })
    }

    /// Adds to this catalog what only `other_cell` has. `status` is this database's.
    pub async fn merge_cell(
        &self,
        status: &MergeStatus,
        other_cell: &Self,
    ) -> Result<(), DatabaseError> {
        let (sql, other_cell) = (
            "SELECT clonesafe.export_cell_state()",
            other_cell.with_barrier(),
        );
        let rows = other_cell.query_rows(sql, parameters![], FAILOVER_TIMEOUT);
        let document: Option<String> = rows.await?[0].get(0);
        let parameters = parameters![status.restored_at_us, document];
        let call = self.call_procedure("clonesafe.merge_cell", parameters, FAILOVER_TIMEOUT);
        call.await.map(drop)
    }

    /// The result has every change that was acknowledged before the call.
    pub async fn export_catalog(&self) -> Result<CatalogExport, DatabaseError> {
        let call = self.call_procedure("clonesafe.export_catalog", parameters![], FAILOVER_TIMEOUT);
        let document = serde_json::from_str(call.await?.get("document"));
        Ok(CatalogExport(
            document.expect("PostgreSQL writes valid JSON"),
        ))
    }

    /// Once this has succeeded, the cell has `export` or a later one, and no worker of a revoked version
    /// can commit. `catalog_ring` is the key ring of cell 0, and `own_ring` that of this cell.
    pub async fn import_catalog(
        &self,
        export: &CatalogExport,
        catalog_ring: &KeyRing,
        own_ring: &KeyRing,
    ) -> Result<(), DatabaseError> {
        let document = export.reencrypt_document(catalog_ring, own_ring)?;
        let call = self.call_procedure(
            "clonesafe.import_catalog",
            parameters![document.to_string()],
            FAILOVER_TIMEOUT,
        );
        let version_ids: Vec<i64> = call.await?.get("version_ids");
        for version_id in version_ids {
            self.revoke_version(version_id.cast_unsigned()).await?;
            let procedure = "clonesafe.record_fenced_version";
            (self.call_procedure(procedure, parameters![version_id], FAILOVER_TIMEOUT)).await?;
        }
        Ok(())
    }
}
