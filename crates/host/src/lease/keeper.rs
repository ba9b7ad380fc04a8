//! Registers the host and renews its lease.

use std::sync::Arc;
use std::time::Duration;

use clonesafe_faults::is_injected;
use clonesafe_protocol::credential::MAX_CREDENTIAL_LIFETIME_MS;
use clonesafe_protocol::limits::MAX_RPC_MESSAGE_BYTES;
use clonesafe_protocol::rpc::lease_client::LeaseClient;
use clonesafe_protocol::rpc::{
    CatalogUpdate, HostLease, MembershipSummary, ReadyVersions, RegisterHostRequest,
    ReleaseHostRequest, RenewHostRequest,
};
use clonesafe_transport::ReplicaSet;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};
use tonic::transport::Channel;
use tonic::{Code, Status};

use super::epoch::{Epoch, Renewal};
use super::{CALL_TIMEOUT, create_backoff};
use crate::images::ImageCache;
use crate::pool::Pool;

/// The mean time between renewals. Jitter spreads the hosts that registered together.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// A copy waits for the row lock of the original, so an early hedge only slows a busy database.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
/// A lease that is not released expires.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct LeaseKeeper {
    pub service: ReplicaSet,
    pub advertised_address: String,
    pub zone: String,
    pub membership_summaries: watch::Sender<MembershipSummary>,
    pub current_epoch: watch::Sender<Option<Arc<Epoch>>>,
    /// While it is set, the host reports no ready version, and so gets no traffic.
    pub is_draining: watch::Receiver<bool>,
    pub pool: Arc<Pool>,
    pub images: Arc<ImageCache>,
}

impl LeaseKeeper {
    /// Never returns.
    pub async fn keep_lease(&self) {
        let mut request = RegisterHostRequest {
            instance_id: format!("{:032x}", fastrand::u128(..)),
            previous_epoch: 0,
            address: self.advertised_address.clone(),
            zone: self.zone.clone(),
        };
        let mut catalog = CatalogUpdate::default();
        loop {
            let epoch = self.register_host(&request, &mut catalog).await;
            request.previous_epoch = epoch.number;
            tracing::info!(epoch = epoch.number, "registered with the lease service");
            self.current_epoch.send_replace(Some(epoch.clone()));
            self.pool.allow_starts(true);
            let reason = tokio::select! {
                biased;
                () = wait_for_expiry(&epoch) => "it expired".to_owned(),
                status = self.renew_until_refused(&epoch, &mut catalog) => status.message().to_owned(),
            };
            tracing::warn!(
                epoch = epoch.number,
                reason,
                "the lease ended; terminating all workers"
            );
            self.end_epoch();
        }
    }

    /// Lets a registration in flight finish, because only a known epoch can be released.
    pub async fn wait_for_registration(&self) {
        let mut epochs = self.current_epoch.subscribe();
        let _ = timeout(RELEASE_TIMEOUT, epochs.wait_for(Option::is_some)).await;
    }

    /// Terminates the workers and ends the lease. [`Self::keep_lease`] must have stopped.
    pub async fn release_lease(&self) {
        let epoch = self
            .current_epoch
            .borrow()
            .as_ref()
            .map(|epoch| epoch.number);
        self.end_epoch();
        let Some(epoch) = epoch else { return };
        let call = self
            .service
            .call_any_replica(RELEASE_TIMEOUT, async |channel| {
                LeaseClient::new(channel)
                    .release_host(ReleaseHostRequest { epoch })
                    .await
            });
        match call.await {
            Ok(_) => tracing::info!(epoch, "released the lease"),
            Err(status) => tracing::warn!(cause = status.message(), "cannot release the lease"),
        }
    }

    fn end_epoch(&self) {
        self.pool.allow_starts(false);
        if let Some(epoch) = self.current_epoch.send_replace(None) {
            epoch.record_end();
        }
    }

    async fn register_host(
        &self,
        request: &RegisterHostRequest,
        catalog: &mut CatalogUpdate,
    ) -> Arc<Epoch> {
        let mut backoff = create_backoff();
        loop {
            let send = |mut client: LeaseClient<_>| async move {
                client.register_host(request.clone()).await
            };
            match self.request_lease(catalog, send).await {
                Ok((number, renewal)) => return Arc::new(Epoch::new(number, renewal)),
                Err(status) => tracing::warn!(cause = status.message(), "cannot register the host"),
            }
            backoff.wait_for_retry().await;
        }
    }

    async fn renew_until_refused(&self, epoch: &Epoch, catalog: &mut CatalogUpdate) -> Status {
        let mut backoff = create_backoff();
        let mut report = ReadyVersions::default();
        let mut is_draining = self.is_draining.clone();
        let mut stored_sequence = report.sequence;
        loop {
            let mut version_ids = self.images.list_ready_versions();
            if *is_draining.borrow_and_update() {
                version_ids.clear();
            }
            version_ids.sort_unstable();
            if version_ids != report.version_ids {
                report.sequence += 1;
                report.version_ids = version_ids;
            }
            let request = &RenewHostRequest {
                epoch: epoch.number,
                ready_versions: (report.sequence != stored_sequence).then(|| report.clone()),
                catalog_digest: catalog.digest.clone(),
            };
            let send = |mut client: LeaseClient<_>| async move {
                client.renew_host(request.clone()).await
            };
            match self.request_lease(catalog, send).await {
                Ok((_, renewal)) => {
                    stored_sequence = report.sequence;
                    epoch.record_renewal(renewal);
                    self.pool.allow_starts(true);
                    backoff.reset_delay();
                    let interval = RENEWAL_INTERVAL.mul_f64(0.9 + fastrand::f64() / 5.0);
                    tokio::select! {
                        _ = timeout(interval, self.images.wait_for_change()) => {}
                        Ok(()) = is_draining.changed() => {}
                    }
                }
                Err(status) if status.code() == Code::FailedPrecondition => return status,
                Err(status) => {
                    tracing::warn!(cause = status.message(), "cannot renew the host's lease");
                    self.pool.allow_starts(is_injected("serve_without_grant"));
                    backoff.wait_for_retry().await;
                }
            }
        }
    }

    /// Returns the epoch number and the renewal, updates `known_catalog` and passes it to the
    /// image cache.
    async fn request_lease<Call>(
        &self,
        known_catalog: &mut CatalogUpdate,
        send: impl Fn(LeaseClient<Channel>) -> Call,
    ) -> Result<(u64, Renewal), Status>
    where
        Call: Future<Output = Result<tonic::Response<HostLease>, Status>>,
    {
        let sent_at = Instant::now();
        let service = self.service.clone().with_hedge_delay(HEDGE_DELAY);
        let call = service.call_any_replica(CALL_TIMEOUT, |channel| {
            send(LeaseClient::new(channel).max_decoding_message_size(MAX_RPC_MESSAGE_BYTES))
        });
        let lease = call.await?.into_inner();
        if let Some(summary) = lease.membership {
            self.membership_summaries.send_replace(summary);
        }
        if let Some(update) = lease.catalog_update {
            *known_catalog = update;
        }
        if let Some(catalog) = &known_catalog.catalog {
            self.images.apply_catalog(catalog);
        }
        let renewal = Renewal {
            expires_at: sent_at + Duration::from_millis(lease.ttl_ms.into()),
            credential_key: lease.credential_key.unwrap_or_default(),
            credential_expires_at: sent_at + Duration::from_millis(MAX_CREDENTIAL_LIFETIME_MS),
        };
        Ok((lease.epoch, renewal))
    }
}

async fn wait_for_expiry(epoch: &Epoch) {
    while Instant::now() < epoch.get_expiry() {
        sleep_until(epoch.get_expiry()).await;
    }
}
