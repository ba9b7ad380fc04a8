//! The live hosts, as the peers of an image download.

use std::sync::Arc;

use clonesafe_image::PeerDirectory;
use clonesafe_invoke::routing::RoutingTable;

pub struct LiveHosts(pub Arc<RoutingTable>);

impl PeerDirectory for LiveHosts {
    fn sample_addresses(&self, host_id: &str, zone: &str, count: usize) -> Vec<String> {
        let hosts = self.0.list_live_hosts().into_iter();
        let hosts = hosts.filter(|host| zone.is_empty() || host.get_zone() == zone);
        let others = hosts.filter(|host| host.get_id() != host_id && host.is_responsive());
        let sample = fastrand::choose_multiple(others, count);
        sample
            .iter()
            .map(|host| host.get_address().to_owned())
            .collect()
    }
}
