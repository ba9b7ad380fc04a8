//! The loading of a new image on the live hosts.

use std::collections::HashSet;
use std::time::Duration;

use clonesafe_invoke::Cell;
use clonesafe_invoke::routing::{HostKey, RoutingTable};
use clonesafe_protocol::rpc::FunctionVersion;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tonic::Code;

use super::{Reporter, call_host, format_location};

pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// In a large fleet, many hosts fail for one cause.
const MAX_NOTICE_COUNT: usize = 10;

/// Returns the number of hosts that loaded `version`, and reports the others.
///
/// Where `version` does not fit beside the outgoing one, half of the hosts replace that one now.
/// The other half serves it until the traffic has moved, and loads `version` afterwards.
pub(super) async fn load_on_live_hosts(
    cell: &Cell,
    version: &FunctionVersion,
    outgoing_version_id: Option<u64>,
    reporter: &Reporter<'_>,
) -> usize {
    let (routing, location) = (&*cell.routing, format_location(cell));
    let hosts = routing.list_live_hosts();
    let suffix = if hosts.len() == 1 { "" } else { "s" };
    let message = format!(
        "Loading the image on {} host{suffix}{location}",
        hosts.len()
    );
    reporter.report_progress(message).await;
    let serving_keys = outgoing_version_id.map(|id| select_serving_hosts(routing, id, hosts.len()));
    let mut loads = FuturesUnordered::new();
    for host in &hosts {
        let may_replace =
            (serving_keys.as_ref()).is_some_and(|keys| !keys.contains(&host.get_key()));
        let load = async move {
            let mut client = host.create_client();
            match may_replace {
                true => client.replace_image(version.clone()).await,
                false => client.load_image(version.clone()).await,
            }
        };
        loads.push(async move {
            (
                host.get_id(),
                may_replace,
                call_host(host, SILENCE_TIMEOUT, load).await,
            )
        });
    }
    let (mut loaded_count, mut failed_count) = (0, 0);
    while let Some((host_id, may_replace, result)) = loads.next().await {
        let Err(status) = result else {
            loaded_count += 1;
            continue;
        };
        failed_count += 1;
        let outcome = match status.code() {
            Code::ResourceExhausted if !may_replace => "loads the image once another is dropped",
            _ => "did not load the image",
        };
        if failed_count <= MAX_NOTICE_COUNT {
            let message = format!("host {host_id} {outcome}: {}", status.message());
            reporter.report_notice(message).await;
        }
    }
    if failed_count > MAX_NOTICE_COUNT {
        let message = format!("{failed_count} hosts in all have not loaded the image");
        reporter.report_notice(message).await;
    }
    loaded_count
}

/// Returns the hosts that must keep the outgoing version. Concurrent rollouts select the same ones.
fn select_serving_hosts(
    routing: &RoutingTable,
    outgoing_version_id: u64,
    host_count: usize,
) -> HashSet<HostKey> {
    let mut holders = routing.list_ready_hosts(outgoing_version_id);
    holders.sort_by_cached_key(|host| (!host.is_responsive(), host.get_id().to_owned()));
    let serving_count = match clonesafe_faults::is_injected("replace_on_all_hosts") {
        true => 0,
        false => (host_count / 2).max(1),
    };
    holders
        .iter()
        .take(serving_count)
        .map(|host| host.get_key())
        .collect()
}
