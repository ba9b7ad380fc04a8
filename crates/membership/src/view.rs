//! What one node knows about the cluster, in the form that its connections use.

use bytes::Bytes;
use clonesafe_protocol::rpc::{ClusterState, NodeCertificate, Service, ServiceAddress};
use clonesafe_transport::{
    NodeIdentity, PrimaryDistance, PublicKey, ReplicaLocation, ReplicaSet, Role, TransportError,
};
use tokio::sync::watch;

const SERVICES: [Service; 4] = [
    Service::Membership,
    Service::Store,
    Service::Lease,
    Service::Ledger,
];

pub struct ClusterView {
    pub identity: NodeIdentity,
    /// In the order of `SERVICES`.
    addresses: [watch::Sender<Vec<ReplicaLocation>>; SERVICES.len()],
}

impl ClusterView {
    pub(crate) fn new(identity: NodeIdentity) -> Self {
        Self {
            identity,
            addresses: Default::default(),
        }
    }

    /// Returns the replicas of `service`: `fixed_addresses` if there are any, and otherwise those
    /// that the cluster currently lists.
    pub fn connect_service(
        &self,
        service: Service,
        fixed_addresses: &[String],
    ) -> Result<ReplicaSet, TransportError> {
        let role = match service {
            Service::Membership | Service::Store => Role::Gateway,
            Service::Lease => Role::Lease,
            Service::Ledger => Role::Ledger,
        };
        if fixed_addresses.is_empty() {
            let addresses = self.addresses[service as usize].subscribe();
            return Ok(ReplicaSet::follow(&self.identity, role, addresses));
        }
        ReplicaSet::new(&self.identity, role, fixed_addresses)
    }

    /// `join_addresses` are Membership addresses that count in addition to those in `state`.
    pub(crate) fn apply_state(
        &self,
        certificate: &NodeCertificate,
        state: &ClusterState,
        join_addresses: &[String],
    ) -> Result<(), TransportError> {
        self.identity.revoke_keys(decode_keys(&state.revoked_keys));
        let authority_keys = decode_keys(&state.authority_keys);
        (self.identity).set_credentials(&certificate.chain, &authority_keys)?;
        for (service, sender) in SERVICES.into_iter().zip(&self.addresses) {
            let mut addresses = Vec::from_iter(list_entries(state, service).map(decode_location));
            if service == Service::Membership {
                addresses.extend(join_addresses.iter().map(ReplicaLocation::from_address));
            }
            sender.send_replace(addresses);
        }
        Ok(())
    }
}

pub(crate) fn list_addresses(state: &ClusterState, service: Service) -> Vec<String> {
    let entries = list_entries(state, service);
    entries.map(|entry| entry.address.clone()).collect()
}

fn list_entries(state: &ClusterState, service: Service) -> impl Iterator<Item = &ServiceAddress> {
    (state.addresses.iter()).filter(move |entry| entry.service() == service)
}

fn decode_location(entry: &ServiceAddress) -> ReplicaLocation {
    ReplicaLocation {
        address: entry.address.clone(),
        zone: entry.zone.clone(),
        primary_distance: match (entry.is_on_primary_machine, entry.is_in_primary_zone) {
            (true, _) => PrimaryDistance::SameMachine,
            (false, true) => PrimaryDistance::SameZone,
            (false, false) => PrimaryDistance::Remote,
        },
    }
}

fn decode_keys(keys: &[Bytes]) -> Vec<PublicKey> {
    Vec::from_iter(keys.iter().filter_map(|key| key[..].try_into().ok()))
}
