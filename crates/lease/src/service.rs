//! The gRPC methods. The host ID comes from the certificate, so a host acts only for itself.

use std::time::Instant;

use clonesafe_protocol::cells::split_generation;
use clonesafe_protocol::rpc::lease_server::Lease;
use clonesafe_protocol::rpc::{
    GetSecretsRequest, GetSecretsResponse, GrantSlotsRequest, GrantSlotsResponse, HostLease,
    RegisterHostRequest, ReleaseHostRequest, ReleaseHostResponse, RenewHostRequest,
    RevokeSlotRequest, RevokeSlotResponse,
};
use clonesafe_protocol::time::get_unix_time_ms;
use clonesafe_transport::{Role, authorize_peer, identify_peer};
use tonic::{Request, Response, Status};

use crate::grants::Grants;
use crate::hosts::Hosts;
use crate::metrics::record_grants;
use crate::secrets::Secrets;

const MAX_CLOCK_LEAD_MS: u64 = 100 * 365 * 24 * 3600 * 1000;

pub(crate) struct LeaseService {
    pub(crate) cell_index: usize,
    pub(crate) summarize_membership: crate::SummarySource,
    pub(crate) hosts: Hosts,
    pub(crate) grants: Grants,
    pub(crate) secrets: Secrets,
}

impl LeaseService {
    /// Checks a generation or an epoch that new ones must exceed. Without a bound, one faulty host
    /// could exhaust them for the whole cell, or move them into the range of another.
    fn check_counter(&self, field_name: &str, value: u64) -> Result<(), Status> {
        let (cell_index, time_us) = split_generation(value);
        if cell_index > self.cell_index || time_us / 1000 > get_unix_time_ms() + MAX_CLOCK_LEAD_MS {
            return Err(Status::invalid_argument(format!(
                "{field_name} {value} is more than 100 years ahead of the clock, or from another cell"
            )));
        }
        Ok(())
    }
}

#[tonic::async_trait]
impl Lease for LeaseService {
    async fn register_host(
        &self,
        request: Request<RegisterHostRequest>,
    ) -> Result<Response<HostLease>, Status> {
        let peer = identify_peer(&request, Role::Host)?;
        self.check_counter("previous_epoch", request.get_ref().previous_epoch)?;
        let (host_id, public_key) = (peer.name.clone(), peer.public_key);
        let lease = self
            .hosts
            .register_host(host_id, public_key, request.into_inner());
        lease.await.map(Response::new)
    }

    async fn renew_host(
        &self,
        request: Request<RenewHostRequest>,
    ) -> Result<Response<HostLease>, Status> {
        let host_id = authorize_peer(&request, Role::Host)?;
        let lease = self.hosts.renew_host(host_id.clone(), request.into_inner());
        let mut lease = lease.await?;
        lease.membership = (self.summarize_membership)(&host_id);
        Ok(Response::new(lease))
    }

    async fn release_host(
        &self,
        request: Request<ReleaseHostRequest>,
    ) -> Result<Response<ReleaseHostResponse>, Status> {
        let host_id = authorize_peer(&request, Role::Host)?;
        self.hosts
            .release_host(host_id, request.get_ref().epoch)
            .await?;
        Ok(Response::new(ReleaseHostResponse {}))
    }

    async fn grant_slots(
        &self,
        request: Request<GrantSlotsRequest>,
    ) -> Result<Response<GrantSlotsResponse>, Status> {
        let host_id = authorize_peer(&request, Role::Host)?;
        let request = request.into_inner();
        self.check_counter("epoch", request.epoch)?;
        self.check_counter("highest_seen_generation", request.highest_seen_generation)?;
        let start_time = Instant::now();
        let grants = self.grants.grant_slots(host_id, request).await?;
        record_grants(grants.len(), start_time);
        Ok(Response::new(GrantSlotsResponse { grants }))
    }

    async fn get_secrets(
        &self,
        request: Request<GetSecretsRequest>,
    ) -> Result<Response<GetSecretsResponse>, Status> {
        authorize_peer(&request, Role::Host)?;
        let values = self.secrets.get_secrets(request.into_inner()).await?;
        Ok(Response::new(GetSecretsResponse { values }))
    }

    async fn revoke_slot(
        &self,
        request: Request<RevokeSlotRequest>,
    ) -> Result<Response<RevokeSlotResponse>, Status> {
        let host_id = authorize_peer(&request, Role::Host)?;
        self.hosts
            .revoke_slot(host_id, request.into_inner())
            .await?;
        Ok(Response::new(RevokeSlotResponse {}))
    }
}
