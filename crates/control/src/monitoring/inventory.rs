//! The hosts, the versions and the database, as this gateway sees them.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use clonesafe_membership::Registry;
use clonesafe_protocol::api::{HostState, HostStatus};
use clonesafe_protocol::rpc::FunctionTraffic;
use clonesafe_protocol::status::{DatabaseStatus, HostActivity, HostCondition, VersionRollout};
use futures::future::join_all;

use crate::ControlPlane;
use crate::cells::ControlCell;

const DATABASE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Inventory {
    /// By name. While the database is unavailable, only those that last had a lease.
    pub hosts: Vec<HostActivity>,
    pub functions: Vec<FunctionTraffic>,
    pub versions: Vec<VersionRollout>,
    pub database: Option<DatabaseStatus>,
}

/// Returns one for each cell.
pub(super) async fn get_inventories(control: &ControlPlane) -> Arc<Vec<Inventory>> {
    let cache = &control.monitoring.inventory;
    cache
        .get_or_load(join_all(control.cells.iter().map(load_inventory)))
        .await
}

pub(super) async fn load_inventory(cell: &ControlCell) -> Inventory {
    let mut inventory = Inventory::default();
    let mut hosts = BTreeMap::new();
    let query = tokio::time::timeout(DATABASE_TIMEOUT, query_database(cell));
    if let Ok(Some((database, members))) = query.await {
        inventory.database = Some(database);
        for member in members {
            let condition = match member.state {
                HostState::Active => HostCondition::Offline,
                HostState::Drained => HostCondition::Drained,
                HostState::Revoked | HostState::Removed => HostCondition::Revoked,
            };
            hosts.insert(member.name, (member.address, condition));
        }
    }
    let live_hosts = cell.routing.list_live_hosts();
    for host in &live_hosts {
        let entry = hosts.entry(host.get_id().to_owned());
        let (address, condition) = entry.or_insert((None, HostCondition::Offline));
        *address = Some(host.get_address().to_owned());
        if *condition == HostCondition::Offline {
            *condition = match host.is_responsive() {
                true => HostCondition::Live,
                false => HostCondition::Unresponsive,
            };
        }
    }

    let mut image_counts = HashMap::<_, u64>::new();
    for (traffic, routes) in cell.routing.list_functions() {
        for route in routes {
            let ready_hosts = cell.routing.list_ready_hosts(route.get_version_id());
            for host in &ready_hosts {
                *image_counts.entry(host.get_key()).or_default() += 1;
            }
            inventory.versions.push(VersionRollout {
                function: traffic.name.clone(),
                version: route.metrics.number,
                traffic_percent: get_traffic_percent(&traffic, route.metrics.number),
                ready_host_count: ready_hosts.len() as u64,
                live_host_count: live_hosts.len() as u64,
            });
        }
        inventory.functions.push(traffic);
    }
    (inventory.versions).sort_by_cached_key(|item| (item.function.clone(), item.version));

    let hosts_by_name: HashMap<_, _> =
        (live_hosts.iter().map(|host| (host.get_id(), host))).collect();
    for (name, (address, condition)) in hosts {
        let host = hosts_by_name.get(&*name);
        let image_count = host.and_then(|host| image_counts.get(&host.get_key()));
        inventory.hosts.push(HostActivity {
            image_count: image_count.copied().unwrap_or(0),
            call_count: 0,
            zone: host
                .map(|host| host.get_zone().to_owned())
                .filter(|zone| !zone.is_empty()),
            name,
            address,
            condition,
        });
    }
    inventory
}

async fn query_database(cell: &ControlCell) -> Option<(DatabaseStatus, Vec<HostStatus>)> {
    let database = cell.database.get()?;
    let registry = Registry::new(database.clone(), cell.keys.get()?.clone());
    // One after the other, so that routing keeps the pool's other connections.
    let status = database.read_status().await.ok()?;
    Some((status, registry.list_hosts().await.ok()?))
}

fn get_traffic_percent(traffic: &FunctionTraffic, number: u32) -> f64 {
    let canary_percent = (traffic.canary_version).map_or(0.0, |_| traffic.canary_percent);
    match Some(number) {
        _ if traffic.is_paused => 0.0,
        version if version == traffic.current_version => 100.0 - canary_percent,
        version if version == traffic.canary_version => canary_percent,
        _ => 0.0,
    }
}
