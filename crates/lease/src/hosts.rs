//! The life of a host's lease: registration, renewal and revocation.

use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::{Database, Keys, Parameters, Row, parameters};
use clonesafe_protocol::credential::{MAX_CREDENTIAL_LIFETIME_MS, mint_credential_key};
use clonesafe_protocol::rpc::{
    HostLease, RegisterHostRequest, RenewHostRequest, RevokeSlotRequest,
};
use clonesafe_transport::PublicKey;
use tokio::sync::Semaphore;
use tonic::Status;

use crate::catalog::CatalogCache;
use crate::registrations::Registrations;
use crate::renewals::Renewals;
use crate::{CALL_TIMEOUT, acquire_permit};

/// Releases and revocations that run at the same time.
pub(crate) const MAX_UNBATCHED_CALLS: usize = 2;

pub(crate) struct Hosts {
    database: Database,
    keys: Keys,
    catalog: Arc<CatalogCache>,
    ttl_ms: u32,
    registrations: Registrations,
    renewals: Renewals,
    unbatched_calls: Semaphore,
}

impl Hosts {
    pub(crate) fn new(
        database: Database,
        keys: Keys,
        catalog: Arc<CatalogCache>,
        ttl: Duration,
    ) -> Self {
        let ttl_ms = u32::try_from(ttl.as_millis()).unwrap_or(u32::MAX);
        Self {
            database: database.clone(),
            registrations: Registrations::start_batcher(database.clone(), ttl_ms),
            keys,
            catalog,
            ttl_ms,
            renewals: Renewals::start_batcher(database, ttl_ms),
            unbatched_calls: Semaphore::new(MAX_UNBATCHED_CALLS),
        }
    }

    pub(crate) async fn register_host(
        &self,
        host_id: String,
        public_key: PublicKey,
        request: RegisterHostRequest,
    ) -> Result<HostLease, Status> {
        let Some(epoch) = self
            .registrations
            .start_epoch(&host_id, public_key, request)
            .await?
        else {
            let message = format!(
                "host {host_id} is drained or revoked, or another process holds a live lease on its ID"
            );
            return Err(Status::already_exists(message));
        };
        tracing::info!(host = %host_id, epoch = epoch.number, "host registered");
        Ok(self.build_lease(&host_id, epoch.number, epoch.time_us, &[]))
    }

    pub(crate) async fn renew_host(
        &self,
        host_id: String,
        request: RenewHostRequest,
    ) -> Result<HostLease, Status> {
        let epoch = request.epoch;
        let ready_versions = request.ready_versions.unwrap_or_default();
        let renewal = self.renewals.extend_lease(&host_id, epoch, ready_versions);
        let now_us = renewal.await?.ok_or_else(|| build_epoch_error(epoch))?;
        Ok(self.build_lease(&host_id, epoch, now_us, &request.catalog_digest))
    }

    pub(crate) async fn release_host(&self, host_id: String, epoch: u64) -> Result<(), Status> {
        let parameters = parameters![host_id, epoch.cast_signed()];
        self.call_unbatched("clonesafe.release_host", parameters)
            .await?;
        Ok(())
    }

    pub(crate) async fn revoke_slot(
        &self,
        host_id: String,
        request: RevokeSlotRequest,
    ) -> Result<(), Status> {
        let parameters = parameters![
            host_id,
            request.slot_index.cast_signed(),
            request.generation.cast_signed(),
        ];
        self.call_unbatched("clonesafe.revoke_slot", parameters)
            .await?;
        Ok(())
    }

    async fn call_unbatched(&self, procedure: &str, parameters: Parameters) -> Result<Row, Status> {
        let _permit = acquire_permit(&self.unbatched_calls, "revocations").await?;
        Ok(self
            .database
            .call_procedure(procedure, parameters, CALL_TIMEOUT)
            .await?)
    }

    /// The credential key expires by the database's clock, which is also the one that checks it.
    fn build_lease(
        &self,
        host_id: &str,
        epoch: u64,
        now_us: i64,
        catalog_digest: &[u8],
    ) -> HostLease {
        let now_ms = now_us.cast_unsigned() / 1000;
        let expires_at_ms = now_ms + MAX_CREDENTIAL_LIFETIME_MS;
        HostLease {
            epoch,
            ttl_ms: self.ttl_ms,
            credential_key: Some(mint_credential_key(
                &self.keys.get_ring(),
                host_id,
                epoch,
                expires_at_ms,
            )),
            catalog_update: self.catalog.get_update(catalog_digest),
            membership: None,
        }
    }
}

pub(crate) fn build_epoch_error(epoch: u64) -> Status {
    Status::failed_precondition(format!("epoch {epoch} is over; register again"))
}
