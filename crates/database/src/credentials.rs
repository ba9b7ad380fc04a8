//! API credentials. The database sees only the ciphertext of their secrets.

use std::collections::HashSet;

use clonesafe_protocol::access::CredentialStatus;
use clonesafe_protocol::keys::{KeyError, KeyPurpose, KeyRing};

use crate::timeouts::{FAILOVER_TIMEOUT, READ_TIMEOUT};
use crate::{Database, DatabaseError, Row, parameters};

/// The most valid credentials. Every gateway holds them in memory.
pub const MAX_CREDENTIAL_COUNT: u16 = 10_000;
/// A credential stays known for 30 days after its expiry, so that a failed login can name it.
const SELECT_CREDENTIALS: &str = "
    SELECT access_key_id, name, scopes, function_names, encrypted_secret, expires_at_unix_ms, is_revoked,
        caller, trusts_invocation_ids IS TRUE AS trusts_invocation_ids
    FROM clonesafe.credentials
    WHERE expires_at_unix_ms > (extract(epoch FROM now() - interval '30 days') * 1000)::bigint
    ORDER BY name, expires_at_unix_ms";

impl Database {
    /// Returns false if a valid credential has the name, or there are too many.
    pub async fn create_credential(
        &self,
        ring: &KeyRing,
        status: &CredentialStatus,
        secret: &[u8],
    ) -> Result<bool, DatabaseError> {
        let parameters = parameters![
            status.access_key_id.clone(),
            status.name.clone(),
            Vec::from_iter(status.scopes.iter().map(ToString::to_string)),
            status.functions.clone(),
            encrypt_secret(ring, &status.access_key_id, secret),
            status.expires_at_unix_ms.cast_signed(),
            status.caller.clone(),
            status.trusts_invocation_ids,
            i64::from(MAX_CREDENTIAL_COUNT),
        ];
        let call = self.call_procedure(
            "clonesafe.create_credential_v2",
            parameters,
            FAILOVER_TIMEOUT,
        );
        Ok(call.await?.get("is_created"))
    }

    pub async fn revoke_credentials(&self, key_ids: Vec<String>) -> Result<(), DatabaseError> {
        let parameters = parameters![key_ids];
        let call =
            self.call_procedure("clonesafe.revoke_credentials", parameters, FAILOVER_TIMEOUT);
        call.await.map(drop)
    }

    /// Returns false if a command with a higher `ticket` has set the caller.
    pub async fn set_credential_caller(
        &self,
        key_ids: Vec<String>,
        caller: String,
        ticket: u64,
    ) -> Result<bool, DatabaseError> {
        let parameters = parameters![key_ids, caller, ticket.cast_signed()];
        let procedure_name = "clonesafe.set_credential_caller";
        let call = self.call_procedure(procedure_name, parameters, FAILOVER_TIMEOUT);
        Ok(call.await?.get("is_applied"))
    }

    /// Returns a value that changes with each change of a credential, and the catalog's revision, which
    /// orders the copies of cells. It is `None` in a cell without an import since its start or restore.
    pub async fn get_credential_revision(
        &self,
    ) -> Result<Option<(String, Vec<i64>)>, DatabaseError> {
        let sql = "SELECT revision, coalesce((
                SELECT CASE cell_index WHEN 0 THEN ARRAY[restored_at_us, catalog_revision[2]] ELSE catalog_revision END
                FROM clonesafe.cell, clonesafe.history), '{}')
            FROM clonesafe.credential_revision
            WHERE EXISTS (SELECT FROM clonesafe.cell) = EXISTS (SELECT FROM clonesafe.current_cell)";
        let rows = self.query_rows(sql, parameters![], READ_TIMEOUT).await?;
        Ok(rows.first().map(|row| (row.get(0), row.get(1))))
    }

    pub async fn list_credentials(&self) -> Result<Vec<CredentialStatus>, DatabaseError> {
        let rows = self.query_rows(SELECT_CREDENTIALS, parameters![], READ_TIMEOUT);
        Ok(rows.await?.iter().map(parse_status).collect())
    }

    /// Returns each credential with its secret.
    pub async fn load_credentials(
        &self,
        ring: &KeyRing,
    ) -> Result<Vec<(CredentialStatus, Vec<u8>)>, DatabaseError> {
        let rows = self.query_rows(SELECT_CREDENTIALS, parameters![], READ_TIMEOUT);
        let parse_row = |row| Ok((parse_status(row), decrypt_secret(ring, row)?));
        rows.await?.iter().map(parse_row).collect()
    }

    /// Encrypts every credential's secret with the current key.
    pub async fn reencrypt_credentials(&self, ring: &KeyRing) -> Result<(), DatabaseError> {
        for (status, secret) in self.load_credentials(ring).await? {
            let encrypted_secret = encrypt_secret(ring, &status.access_key_id, &secret);
            let parameters = parameters![status.access_key_id, encrypted_secret];
            let procedure_name = "clonesafe.replace_credential_ciphertext";
            self.call_procedure(procedure_name, parameters, FAILOVER_TIMEOUT)
                .await?;
        }
        Ok(())
    }

    pub async fn record_upload(
        &self,
        key_id: &str,
        object_id: String,
    ) -> Result<(), DatabaseError> {
        let parameters = parameters![key_id.to_owned(), object_id];
        let call = self.call_procedure("clonesafe.record_upload", parameters, FAILOVER_TIMEOUT);
        call.await.map(drop)
    }

    /// Returns those of `object_ids` that the credential has uploaded.
    pub async fn find_uploads(
        &self,
        key_id: &str,
        object_ids: Vec<String>,
    ) -> Result<HashSet<String>, DatabaseError> {
        let sql = "SELECT object_id FROM clonesafe.credential_uploads
            WHERE access_key_id = $1 AND object_id = ANY ($2)";
        let rows = self.query_rows(
            sql,
            parameters![key_id.to_owned(), object_ids],
            READ_TIMEOUT,
        );
        Ok(rows.await?.iter().map(|row| row.get(0)).collect())
    }
}

fn parse_status(row: &Row) -> CredentialStatus {
    let scopes: Vec<&str> = row.get("scopes");
    CredentialStatus {
        name: row.get("name"),
        access_key_id: row.get("access_key_id"),
        // A scope of a later release permits nothing here.
        scopes: scopes.iter().filter_map(|text| text.parse().ok()).collect(),
        functions: row.get("function_names"),
        expires_at_unix_ms: row.get::<_, i64>("expires_at_unix_ms").cast_unsigned(),
        is_revoked: row.get("is_revoked"),
        caller: row.get("caller"),
        trusts_invocation_ids: row.get("trusts_invocation_ids"),
    }
}

/// The context has one field, and that of a function's secret has two.
fn encrypt_secret(ring: &KeyRing, access_key_id: &str, secret: &[u8]) -> Vec<u8> {
    ring.encrypt_value(KeyPurpose::Secret, &[access_key_id.as_bytes()], secret)
}

fn decrypt_secret(ring: &KeyRing, row: &Row) -> Result<Vec<u8>, KeyError> {
    let context = [row.get::<_, &str>("access_key_id").as_bytes()];
    ring.decrypt_value(KeyPurpose::Secret, &context, row.get("encrypted_secret"))
}
