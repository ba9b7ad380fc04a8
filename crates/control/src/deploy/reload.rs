//! The return of a current version to hosts whose memory holds the function's other versions.
//!
//! A host drops an image only when a gateway asks it to. Without this, a function would stay down
//! after the last holder of its current version is gone, although hosts hold its canary.

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::Database;
use clonesafe_invoke::routing::{Host, RoutingTable};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::versions::FunctionState;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// In this time, a rollout moves the traffic to the version that the hosts hold.
const DISPLACEMENT_TIMEOUT: Duration = Duration::from_secs(3);
/// A host has begun the replacement by then, and finishes it by itself.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);

pub async fn reload_current_versions(routing: &RoutingTable, database: &Database) -> Infallible {
    let mut displacement_times = HashMap::new();
    loop {
        sleep(CHECK_INTERVAL).await;
        let displaced = find_displaced_functions(routing);
        displacement_times.retain(|name, _| displaced.contains_key(name));
        for (name, (number, hosts)) in displaced {
            let time = *(displacement_times.entry(name.clone())).or_insert_with(Instant::now);
            if time.elapsed() >= DISPLACEMENT_TIMEOUT {
                replace_on_hosts(database, &name, number, &hosts).await;
                displacement_times.remove(&name);
            }
        }
    }
}

/// Returns the number of each current version that has no host, and half of the hosts that hold
/// the function's other versions. Every gateway selects the same ones.
fn find_displaced_functions(routing: &RoutingTable) -> HashMap<String, (u32, Vec<Arc<Host>>)> {
    let functions = routing.list_functions().into_iter();
    let displaced = functions.filter_map(|(traffic, routes)| {
        let number = (traffic.current_version).filter(|_| !traffic.is_current_version_revoked)?;
        let version_ids = routes.iter().map(|route| route.get_version_id());
        let is_current = |id: &u64| routing.get_version_number(*id) == Some(number);
        let current_id = version_ids.clone().find(is_current)?;
        if routing.get_ready_host_count(current_id) > 0 {
            return None;
        }
        let holders = version_ids.flat_map(|id| routing.list_ready_hosts(id));
        let holders = BTreeMap::from_iter(holders.map(|host| (host.get_id().to_owned(), host)));
        let host_count = holders.len().div_ceil(2);
        let hosts = Vec::from_iter(holders.into_values().take(host_count));
        (host_count > 0).then_some((traffic.name, (number, hosts)))
    });
    displaced.collect()
}

async fn replace_on_hosts(database: &Database, name: &str, number: u32, hosts: &[Arc<Host>]) {
    // The routing table may be out of date.
    let Ok(state) = FunctionState::load_function(database, name).await else {
        return;
    };
    let Some(version) = (state.get_current_version()).filter(|version| version.number == number)
    else {
        return;
    };
    tracing::warn!(function = name, number, "no host holds the current version");
    let replace =
        async |host: &Arc<Host>| host.create_client().replace_image(version.clone()).await;
    let _ = timeout(CALL_TIMEOUT, join_all(hosts.iter().map(replace))).await;
}
