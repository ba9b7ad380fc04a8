//! Functions' secrets. The database sees only their ciphertext.

use clonesafe_faults::is_injected;
use clonesafe_protocol::api::SecretStatus;
use clonesafe_protocol::keys::{KeyError, KeyPurpose, KeyRing};
use clonesafe_protocol::limits::MAX_SECRET_COUNT;
use clonesafe_protocol::rpc::SecretValue;

use crate::timeouts::{FAILOVER_TIMEOUT, READ_TIMEOUT};
use crate::{Database, DatabaseError, Row, parameters};

const SELECT_LIVE_SECRETS: &str = "
    SELECT function_name, secret_name, version, encrypted_value,
        (extract(epoch FROM set_at) * 1000)::bigint AS set_at_ms
    FROM clonesafe.secrets WHERE encrypted_value IS NOT NULL";

#[derive(Debug, PartialEq, Eq)]
pub enum SecretOutcome {
    /// With the secret's new version.
    Applied(u32),
    /// A later command for the secret has its ticket.
    Superseded,
    /// There is nothing to delete, or the function has too many secrets.
    Refused,
}

impl Database {
    /// Deletes the secret if `value` is `None`. `ticket` orders the commands for this secret.
    pub async fn set_secret(
        &self,
        ticket: u64,
        ring: &KeyRing,
        function_name: &str,
        name: &str,
        value: Option<&str>,
    ) -> Result<SecretOutcome, DatabaseError> {
        let encrypt = |value: &str| encrypt_secret(ring, function_name, name, value.as_bytes());
        let parameters = parameters![
            ticket.cast_signed(),
            fastrand::i64(..),
            function_name.to_owned(),
            name.to_owned(),
            value.map(encrypt),
            i32::from(MAX_SECRET_COUNT),
        ];
        let call = self.call_procedure(
            "clonesafe.set_secret_with_ticket",
            parameters,
            FAILOVER_TIMEOUT,
        );
        let row = call.await?;
        Ok(match row.get::<_, Option<i32>>("new_version") {
            Some(version) => SecretOutcome::Applied(version.cast_unsigned()),
            None if row.get("is_superseded") => SecretOutcome::Superseded,
            None => SecretOutcome::Refused,
        })
    }

    pub async fn list_secrets(
        &self,
        function_name: &str,
    ) -> Result<Vec<SecretStatus>, DatabaseError> {
        let rows = self.read_secret_rows(function_name).await?;
        let statuses = rows.iter().map(|row| SecretStatus {
            name: row.get("secret_name"),
            version: row.get::<_, i32>("version").cast_unsigned(),
            set_at_unix_ms: row.get::<_, i64>("set_at_ms").cast_unsigned(),
        });
        Ok(statuses.collect())
    }

    /// Returns those of `names` that are set.
    pub async fn load_secrets(
        &self,
        ring: &KeyRing,
        function_name: &str,
        names: &[String],
    ) -> Result<Vec<SecretValue>, DatabaseError> {
        let rows = self.read_secret_rows(function_name).await?;
        let rows = rows
            .iter()
            .filter(|row| names.contains(&row.get("secret_name")));
        let values = rows.map(|row| {
            Ok(SecretValue {
                name: row.get("secret_name"),
                version: row.get::<_, i32>("version").cast_unsigned(),
                value: decrypt_secret(ring, row)?.into(),
            })
        });
        values.collect()
    }

    /// Encrypts every secret with the current key.
    pub async fn reencrypt_secrets(&self, ring: &KeyRing) -> Result<(), DatabaseError> {
        let rows = self.query_rows(SELECT_LIVE_SECRETS, parameters![], FAILOVER_TIMEOUT);
        for row in rows.await? {
            let (function_name, name) = (row.get("function_name"), row.get("secret_name"));
            let parameters = parameters![
                String::from(function_name),
                row.get::<_, Vec<u8>>("encrypted_value"),
                encrypt_secret(ring, function_name, name, &decrypt_secret(ring, &row)?),
            ];
            self.call_procedure(
                "clonesafe.replace_secret_ciphertext",
                parameters,
                FAILOVER_TIMEOUT,
            )
            .await?;
        }
        Ok(())
    }

    async fn read_secret_rows(&self, function_name: &str) -> Result<Vec<Row>, DatabaseError> {
        let sql = format!("{SELECT_LIVE_SECRETS} AND function_name = $1 ORDER BY secret_name");
        self.query_rows(&sql, parameters![function_name.to_owned()], READ_TIMEOUT)
            .await
    }
}

fn encrypt_secret(ring: &KeyRing, function_name: &str, name: &str, value: &[u8]) -> Vec<u8> {
    if is_injected("store_plaintext_secrets") {
        return value.to_vec();
    }
    let context = [function_name, name].map(str::as_bytes);
    ring.encrypt_value(KeyPurpose::Secret, &context, value)
}

fn decrypt_secret(ring: &KeyRing, row: &Row) -> Result<Vec<u8>, KeyError> {
    let encrypted_value: &[u8] = row.get("encrypted_value");
    if is_injected("store_plaintext_secrets") {
        return Ok(encrypted_value.to_vec());
    }
    let context = ["function_name", "secret_name"].map(|name| row.get::<_, &str>(name).as_bytes());
    ring.decrypt_value(KeyPurpose::Secret, &context, encrypted_value)
}
