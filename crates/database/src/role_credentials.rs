//! The password and the commit secret of each function's role, which are stored encrypted.

use std::time::Duration;

use aws_lc_rs::digest::{SHA256, digest};
use clonesafe_protocol::keys::{KeyError, KeyPurpose, KeyRing, generate_random_bytes};
use postgres_protocol::password::scram_sha_256;

use crate::timeouts::READ_TIMEOUT;
use crate::{Database, DatabaseError, Row, parameters};

const SECRET_BYTES: usize = 24;
const WRITE_TIMEOUT: Duration = Duration::from_secs(15);

const LOGIN_SQL: &str = "
    SELECT function_name, role_name, encrypted_credentials, suspended_until > now() AS is_suspended,
        current_setting('synchronous_commit') AS commit_mode,
        pg_has_role(role_name, current_user, 'MEMBER') OR has_table_privilege(
            role_name, 'clonesafe.sql_functions', 'SELECT, INSERT, UPDATE') AS is_privileged,
        is_restored_cell AND clonesafe.is_cell_outdated() AS awaits_catalog,
        (SELECT migration_count FROM clonesafe.placements
            WHERE is_restored_cell AND function_name = $1 AND migration_count > 0) AS required_migration_count
    FROM clonesafe.sql_functions, (SELECT EXISTS (
        SELECT FROM clonesafe.cell, clonesafe.history WHERE cell_index > 0 AND restored_at_us > 0) AS is_restored_cell) AS cell
    WHERE function_name = $1 AND encrypted_credentials IS NOT NULL";
const CREDENTIALS_SQL: &str = "
    SELECT function_name, encrypted_credentials FROM clonesafe.sql_functions
    WHERE encrypted_credentials IS NOT NULL";

/// The bytes of the password, and the commit secret.
type Credentials = [[u8; SECRET_BYTES]; 2];

/// It has no `Debug`, so it cannot reach a log.
pub struct RoleLogin {
    pub role_name: String,
    pub(crate) password: String,
    pub commit_secret: Vec<u8>,
    /// The runner's own `synchronous_commit`, which it has checked.
    pub(crate) commit_mode: String,
    /// The role can act as the runner or read its secrets.
    pub is_privileged: bool,
    /// The role has recently taken a lock of the runner.
    pub is_suspended: bool,
    /// The database is a restored cell, whose `required_migration_count` is still that of its backup.
    pub awaits_catalog: bool,
    /// In a restored cell, the number of migrations that the function had according to the catalog.
    pub required_migration_count: Option<i32>,
}

impl Database {
    /// Creates the role `role_name` unless the function has one, and its credentials unless it has
    /// those. The call's parameters are a ciphertext and two hashes, so a server may log them.
    pub async fn create_function_role(
        &self,
        ring: &KeyRing,
        function_name: &str,
        role_name: &str,
    ) -> Result<(), DatabaseError> {
        let credentials: Credentials = [generate_random_bytes(), generate_random_bytes()];
        let [password, commit_secret] = &credentials;
        let parameters = parameters![
            function_name.to_owned(),
            role_name.to_owned(),
            encrypt_credentials(ring, function_name, &credentials),
            digest(&SHA256, commit_secret).as_ref().to_vec(),
            scram_sha_256(hex::encode(password).as_bytes()),
        ];
        let call = self.call_procedure("clonesafe.create_sql_function", parameters, WRITE_TIMEOUT);
        call.await.map(drop)
    }

    /// Returns `None` if the function has no role.
    pub async fn get_role_login(
        &self,
        ring: &KeyRing,
        function_name: &str,
    ) -> Result<Option<RoleLogin>, DatabaseError> {
        let parameters = parameters![function_name.to_owned()];
        let rows = self.query_rows(LOGIN_SQL, parameters, READ_TIMEOUT).await?;
        let Some(row) = rows.first() else {
            return Ok(None);
        };
        let [password, commit_secret] = decrypt_credentials(ring, row)?;
        Ok(Some(RoleLogin {
            role_name: row.get("role_name"),
            password: hex::encode(password),
            commit_secret: commit_secret.into(),
            commit_mode: row.get("commit_mode"),
            is_privileged: row.get("is_privileged"),
            is_suspended: row.get("is_suspended"),
            awaits_catalog: row.get("awaits_catalog"),
            required_migration_count: row.get("required_migration_count"),
        }))
    }

    /// Call it on the catalog's database, after the function's cell has applied `migration_count` migrations.
    pub async fn record_migration_count(
        &self,
        function_name: &str,
        migration_count: usize,
    ) -> Result<(), DatabaseError> {
        let migration_count = i32::try_from(migration_count).unwrap_or(i32::MAX);
        let parameters = parameters![function_name.to_owned(), migration_count];
        let procedure_name = "clonesafe.record_migration_count";
        let call = self.call_procedure(procedure_name, parameters, WRITE_TIMEOUT);
        call.await.map(drop)
    }

    /// Encrypts each role's credentials with the current secret key.
    pub async fn reencrypt_role_credentials(&self, ring: &KeyRing) -> Result<(), DatabaseError> {
        let rows = self.query_rows(CREDENTIALS_SQL, parameters![], WRITE_TIMEOUT);
        for row in rows.await? {
            let credentials = decrypt_credentials(ring, &row)?;
            let parameters = parameters![
                row.get::<_, Vec<u8>>("encrypted_credentials"),
                encrypt_credentials(ring, row.get("function_name"), &credentials),
            ];
            let procedure_name = "clonesafe.replace_role_ciphertext";
            self.call_procedure(procedure_name, parameters, WRITE_TIMEOUT)
                .await?;
        }
        Ok(())
    }
}

/// The first field is not a valid function name, so no secret of a function has this context.
fn build_context(function_name: &str) -> [&[u8]; 2] {
    [b"database role", function_name.as_bytes()]
}

fn encrypt_credentials(ring: &KeyRing, function_name: &str, credentials: &Credentials) -> Vec<u8> {
    let plaintext = credentials.as_flattened();
    ring.encrypt_value(KeyPurpose::Secret, &build_context(function_name), plaintext)
}

fn decrypt_credentials(ring: &KeyRing, row: &Row) -> Result<Credentials, KeyError> {
    let context = build_context(row.get("function_name"));
    let encrypted = row.get("encrypted_credentials");
    let plaintext = ring.decrypt_value(KeyPurpose::Secret, &context, encrypted)?;
    Credentials::try_from(plaintext.as_chunks().0).or(Err(KeyError::Corrupt))
}
