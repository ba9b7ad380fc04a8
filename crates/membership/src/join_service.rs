//! The Membership service, through which gateways admit hosts and keep them informed.

use std::sync::Arc;
use std::time::Duration;

use clonesafe_protocol::rpc::membership_server::{Membership, MembershipServer};
use clonesafe_protocol::rpc::{JoinClusterRequest, MembershipUpdate, SyncMembershipRequest};
use clonesafe_protocol::time::convert_from_unix_ms;
use clonesafe_transport::{
    NodeIdentity, Role, accept_join_connections, build_server, check_node_name, identify_peer,
};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tonic::{Request, Response, Status};

use crate::registry::{Snapshot, refuse_former_host};
use crate::snapshot_cache::{LoadedSnapshot, SnapshotCache};
use crate::{MembershipError, Registry};

/// Of joins, and separately of renewals, so that callers without a token cannot delay a renewal.
const MAX_PENDING_CALLS: usize = 256;
const MAX_REQUEST_BYTES: usize = 1024;

pub(crate) struct JoinService {
    registry: Registry,
    identity: NodeIdentity,
    snapshot: SnapshotCache,
    certificate_lifetime: Duration,
    join_permits: Semaphore,
    renewal_permits: Semaphore,
}

impl JoinService {
    pub(crate) fn new(
        registry: Registry,
        identity: NodeIdentity,
        snapshot: SnapshotCache,
        certificate_lifetime: Duration,
    ) -> Self {
        Self {
            registry,
            identity,
            snapshot,
            certificate_lifetime,
            join_permits: Semaphore::new(MAX_PENDING_CALLS),
            renewal_permits: Semaphore::new(MAX_PENDING_CALLS),
        }
    }

    pub(crate) async fn serve_hosts(self, listener: TcpListener) -> Result<(), MembershipError> {
        let connections = accept_join_connections(&self.identity, listener);
        let service = MembershipServer::new(self).max_decoding_message_size(MAX_REQUEST_BYTES);
        let server = build_server().serve_with_incoming(service, connections);
        Ok(server.await?)
    }

    fn get_snapshot(&self) -> Result<Arc<LoadedSnapshot>, Status> {
        (self.snapshot.get_recent_snapshot())
            .ok_or_else(|| Status::unavailable("the gateway cannot reach the database"))
    }
}

#[tonic::async_trait]
impl Membership for JoinService {
    async fn join_cluster(
        &self,
        request: Request<JoinClusterRequest>,
    ) -> Result<Response<MembershipUpdate>, Status> {
        let request = request.into_inner();
        let host_id = &request.host_id;
        check_node_name(host_id).map_err(|error| Status::permission_denied(error.to_string()))?;
        let key = request.public_key[..].try_into();
        let key = key.map_err(|_| Status::permission_denied("public_key must have 32 bytes"))?;
        let _permit = self.join_permits.try_acquire().map_err(describe_overload)?;
        let loaded = self.get_snapshot()?;
        let authority = &loaded.snapshot.authority;
        let certificate =
            authority.sign_key(Role::Host, host_id, key, self.certificate_lifetime)?;
        let secret = &request.token_secret;
        let admission = self.registry.admit_host(secret, host_id, key, &certificate);
        let is_drained = admission.await?;
        tracing::info!(host = host_id, "host joined");
        Ok(Response::new(MembershipUpdate {
            certificate: Some(certificate),
            state: Some(loaded.snapshot.state.clone()),
            is_drained,
        }))
    }

    /// Uses the database only when the host's certificate changes.
    async fn sync_membership(
        &self,
        request: Request<SyncMembershipRequest>,
    ) -> Result<Response<MembershipUpdate>, Status> {
        let host = identify_peer(&request, Role::Host)?;
        let (host_id, key) = (&host.name, &host.public_key);
        if self.identity.is_key_revoked(key) {
            return Err(refuse_former_host(host_id).into());
        }
        let request = request.get_ref();
        let saved_certificate = request.certificate.clone().unwrap_or_default();
        let loaded = self.get_snapshot()?;
        let Snapshot {
            authority,
            state,
            drained_host_ids,
            ..
        } = &loaded.snapshot;
        let mut update = MembershipUpdate {
            certificate: None,
            state: (request.state_digest != state.digest).then(|| state.clone()),
            is_drained: drained_host_ids.contains(host_id),
        };
        let is_renewal_due = authority.is_renewal_due(&saved_certificate);
        if is_renewal_due || request.is_certificate_new {
            let _permit = (self.renewal_permits.try_acquire()).map_err(describe_overload)?;
            let sign_key =
                || authority.sign_key(Role::Host, host_id, key, self.certificate_lifetime);
            update.certificate = is_renewal_due.then(sign_key).transpose()?;
            let expiry = (update.certificate.as_ref())
                .map(|certificate| convert_from_unix_ms(certificate.expires_at_unix_ms));
            let version = saved_certificate.authority_version;
            let record = (self.registry).record_certificate(host_id, key, version, expiry);
            update.is_drained = record.await?.ok_or_else(|| {
                Status::unauthenticated(
                    "the cluster has no valid certificate on record for this host",
                )
            })?;
        }
        Ok(Response::new(update))
    }
}

fn describe_overload(_: tokio::sync::TryAcquireError) -> Status {
    Status::unavailable(format!("{MAX_PENDING_CALLS} hosts are already waiting"))
}
