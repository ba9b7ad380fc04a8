//! The loading of a new image on the live hosts.

use std::collections::BTreeSet;
use std::time::Duration;

use clonesafe_protocol::rpc::FunctionVersion;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout, timeout_at};

use super::{DeployError, Reporter, call_host};
use crate::routing::RoutingTable;

const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
const FIRST_LOAD_TIMEOUT: Duration = Duration::from_secs(600);
/// How long the others may take after the first host. They go on loading after the deploy.
const REMAINING_LOADS_TIMEOUT: Duration = Duration::from_secs(60);
/// How long to wait for the database to list all of the hosts as ready, and then for any one.
const ALL_READY_TIMEOUT: Duration = Duration::from_secs(3);
const ANY_READY_TIMEOUT: Duration = Duration::from_secs(15);

/// Returns the number of hosts to which gateways can route `version`, which is at least 1.
pub(super) async fn load_image(
    routing: &RoutingTable,
    version: &FunctionVersion,
    reporter: &Reporter<'_>,
) -> Result<usize, DeployError> {
    let loaded_count = load_on_live_hosts(routing, version, reporter).await;
    if loaded_count == 0 {
        return Err(DeployError::NotLoaded);
    }
    let wait_for_hosts = async |expected_count| {
        while routing.get_ready_host_count(version.version_id) < expected_count {
            routing.request_refresh().await;
        }
    };
    let _ = timeout(ALL_READY_TIMEOUT, wait_for_hosts(loaded_count)).await;
    let _ = timeout(ANY_READY_TIMEOUT, wait_for_hosts(1)).await;
    match routing.get_ready_host_count(version.version_id) {
        0 => Err(DeployError::NotReady),
        ready_count => Ok(ready_count),
    }
}

/// Returns the number of hosts that loaded `version`, and reports each of the others.
async fn load_on_live_hosts(
    routing: &RoutingTable,
    version: &FunctionVersion,
    reporter: &Reporter<'_>,
) -> usize {
    let hosts = routing.list_live_hosts();
    let suffix = if hosts.len() == 1 { "" } else { "s" };
    let message = format!("Loading the image on {} host{suffix}", hosts.len());
    reporter.report_progress(message).await;
    let mut pending_ids = BTreeSet::new();
    let mut loads = FuturesUnordered::new();
    for host in &hosts {
        pending_ids.insert(host.id());
        loads.push(async move {
            let mut client = host.create_client();
            let result = call_host(host, SILENCE_TIMEOUT, client.load_image(version.clone())).await;
            (host.id(), result)
        });
    }
    let mut deadline = Instant::now() + FIRST_LOAD_TIMEOUT;
    let mut loaded_count = 0;
    while let Ok(Some((host_id, result))) = timeout_at(deadline, loads.next()).await {
        pending_ids.remove(host_id);
        if let Err(status) = result {
            let message = format!(
                "host {host_id} did not load the image: {}",
                status.message()
            );
            reporter.report_notice(message).await;
        } else {
            loaded_count += 1;
            deadline = deadline.min(Instant::now() + REMAINING_LOADS_TIMEOUT);
        }
    }
    for host_id in pending_ids {
        let message = format!("host {host_id} is still loading the image");
        reporter.report_notice(message).await;
    }
    loaded_count
}
