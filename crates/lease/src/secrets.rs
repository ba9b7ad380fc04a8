//! Decrypts a function's secrets for a host.

use clonesafe_database::{Database, Keys};
use clonesafe_protocol::identifiers::is_valid_function_name;
use clonesafe_protocol::limits::MAX_SECRET_COUNT;
use clonesafe_protocol::rpc::{GetSecretsRequest, SecretValue};
use tokio::sync::Semaphore;
use tonic::Status;

use crate::acquire_permit;

pub(crate) const MAX_CONCURRENT_READS: usize = 1;

pub(crate) struct Secrets {
    database: Database,
    keys: Keys,
    read_permits: Semaphore,
}

impl Secrets {
    pub(crate) fn new(database: Database, keys: Keys) -> Self {
        Self {
            // A host counts each answer as current.
            database: database.with_barrier().without_marker_sync(),
            keys,
            read_permits: Semaphore::new(MAX_CONCURRENT_READS),
        }
    }

    pub(crate) async fn get_secrets(
        &self,
        request: GetSecretsRequest,
    ) -> Result<Vec<SecretValue>, Status> {
        let (function_name, names) = (&request.function_name, &request.names);
        if !is_valid_function_name(function_name) || names.len() > MAX_SECRET_COUNT.into() {
            return Err(Status::invalid_argument(format!(
                "expected a valid function_name and at most {MAX_SECRET_COUNT} names"
            )));
        }
        let _permit = acquire_permit(&self.read_permits, "secrets").await?;
        let ring = self.keys.get_ring();
        Ok(self
            .database
            .load_secrets(&ring, function_name, names)
            .await?)
    }
}
