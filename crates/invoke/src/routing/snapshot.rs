//! The functions and the routable hosts. An update takes time in proportion to what has changed.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use clonesafe_database::{HostChanges, HostRoute};
use clonesafe_protocol::rpc::Catalog;

use super::functions::FunctionRoutes;
use super::host::{Host, HostKey};
use super::route::Route;

struct Member {
    host: Arc<Host>,
    epoch: u64,
    ready_version_ids: HashSet<u64>,
}

#[derive(Default)]
pub struct Snapshot {
    pub functions: FunctionRoutes,
    /// Whether the cell waits for the catalog, so that `functions` can lack a deployed version.
    pub is_outdated: bool,
    catalog: Catalog,
    /// By route digest.
    members: HashMap<i64, Member>,
    /// By version ID, unpublished versions included.
    ready_hosts: HashMap<u64, HashMap<HostKey, Arc<Host>>>,
}

impl Snapshot {
    pub fn list_digests(&self) -> Vec<i64> {
        self.members.keys().copied().collect()
    }

    pub fn list_live_hosts(&self) -> impl ExactSizeIterator<Item = &Arc<Host>> {
        self.members.values().map(|member| &member.host)
    }

    pub fn list_ready_hosts(&self, version_id: u64) -> impl Iterator<Item = &Arc<Host>> {
        let hosts = self.ready_hosts.get(&version_id);
        hosts.into_iter().flat_map(HashMap::values)
    }

    pub fn apply_catalog(&mut self, catalog: Catalog) {
        if catalog == self.catalog {
            return;
        }
        self.functions.apply_catalog(&catalog, |version| {
            let route = Route::new(version);
            let hosts = self.ready_hosts.get(&version.version_id);
            for host in hosts.into_iter().flat_map(HashMap::values) {
                route.add_host(host);
            }
            Arc::new(route)
        });
        self.catalog = catalog;
    }

    /// Calls `connect_host` only for a new epoch, since a [`Host`] holds a connection and health.
    pub fn apply_host_changes(
        &mut self,
        changes: HostChanges,
        connect_host: impl Fn(&HostRoute) -> Option<Arc<Host>>,
    ) {
        let mut removed: HashMap<_, _> = (changes.removed_digests.iter())
            .filter_map(|digest| self.members.remove(digest))
            .map(|member| ((member.host.get_id().to_owned(), member.epoch), member))
            .collect();
        for record in changes.added_routes {
            let previous = removed.remove(&(record.host_id.clone(), record.epoch));
            let previous = previous.map(|member| (member.host, member.ready_version_ids));
            let Some((host, previous_ids)) =
                previous.or_else(|| Some((connect_host(&record)?, HashSet::new())))
            else {
                continue;
            };
            let member = Member {
                host,
                epoch: record.epoch,
                ready_version_ids: record.ready_version_ids.into_iter().collect(),
            };
            self.update_ready_versions(&member.host, &previous_ids, &member.ready_version_ids);
            self.members.insert(record.digest, member);
        }
        for member in removed.into_values() {
            self.update_ready_versions(&member.host, &member.ready_version_ids, &HashSet::new());
        }
    }

    fn update_ready_versions(
        &mut self,
        host: &Arc<Host>,
        previous_ids: &HashSet<u64>,
        current_ids: &HashSet<u64>,
    ) {
        for &version_id in previous_ids.symmetric_difference(current_ids) {
            let hosts = self.ready_hosts.entry(version_id).or_default();
            let route = self.functions.get_route(version_id);
            if current_ids.contains(&version_id) {
                hosts.insert(host.get_key(), Arc::clone(host));
                route.inspect(|route| route.add_host(host));
            } else {
                hosts.remove(&host.get_key());
                route.inspect(|route| route.remove_host(host));
            }
            if hosts.is_empty() {
                self.ready_hosts.remove(&version_id);
            }
        }
    }
}
