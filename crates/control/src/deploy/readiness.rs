//! Decides when enough hosts hold a version's image for it to get traffic.

use std::collections::HashSet;
use std::pin::pin;
use std::time::Duration;

use clonesafe_invoke::Cell;
use clonesafe_invoke::routing::{Host, RoutingTable};
use clonesafe_protocol::rpc::FunctionVersion;
use tokio::time::{Instant, sleep};

use super::rollout::{SILENCE_TIMEOUT, load_on_live_hosts};
use super::{DeployError, POLL_INTERVAL, Reporter, format_location};

/// The times without a newly ready host after which a smaller share of the hosts is enough.
const LAST_TENTH_TIMEOUT: Duration = Duration::from_secs(3);
const LAST_HALF_TIMEOUT: Duration = Duration::from_secs(60);
/// A dead host's lease expires within this time.
const SILENT_HOST_TIMEOUT: Duration = Duration::from_secs(10);
/// The times without progress after which the rollout fails, with and without running loads.
const LOADING_TIMEOUT: Duration = Duration::from_secs(900);
const REPORTING_TIMEOUT: Duration = Duration::from_secs(15);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

/// Counts of live hosts.
#[derive(Clone, Copy, Debug, Default)]
struct Progress {
    responsive_count: usize,
    /// Responsive hosts that have reported the image to the lease service.
    ready_count: usize,
    /// The hosts that hold the outgoing version.
    serving_count: usize,
    responsive_serving_count: usize,
    /// Set once every host has loaded the image, refused it or fallen silent.
    loaded_count: Option<usize>,
    stall_duration: Duration,
}

#[derive(Debug, PartialEq, Eq)]
enum Decision {
    Wait,
    Switch,
    Fail,
}

impl Progress {
    /// Returns the fewest hosts that may take over the traffic, so that none gets over twice its load.
    fn get_minimum_count(&self) -> usize {
        let serving_count = if self.stall_duration < SILENT_HOST_TIMEOUT {
            self.serving_count
        } else {
            self.responsive_serving_count
        };
        serving_count.div_ceil(2).max(1)
    }

    fn decide_switch(&self) -> Decision {
        let has_share = |percent| self.ready_count * 100 >= self.responsive_count * percent;
        let has_stalled = |timeout| self.stall_duration >= timeout;
        let is_wait_over = has_share(100)
            || (has_share(90) && has_stalled(LAST_TENTH_TIMEOUT))
            || (has_share(50) && has_stalled(LAST_HALF_TIMEOUT))
            || (self.loaded_count)
                .is_some_and(|count| self.ready_count >= count || has_stalled(LAST_TENTH_TIMEOUT));
        let failure_timeout = match self.loaded_count {
            None => LOADING_TIMEOUT,
            Some(0) if self.ready_count == 0 => Duration::ZERO,
            Some(_) => REPORTING_TIMEOUT,
        };
        if is_wait_over && self.ready_count >= self.get_minimum_count() {
            Decision::Switch
        } else if has_stalled(failure_timeout) {
            Decision::Fail
        } else {
            Decision::Wait
        }
    }
}

/// Has the hosts load `version`, and returns the number of ready hosts once that is enough to take
/// over from `outgoing_version_id`. The other hosts go on loading.
pub(super) async fn wait_for_hosts(
    cell: &Cell,
    version: &FunctionVersion,
    outgoing_version_id: Option<u64>,
    reporter: &Reporter<'_>,
) -> Result<usize, DeployError> {
    let (routing, location) = (&*cell.routing, format_location(cell));
    routing.request_refresh().await;
    let mut loads = pin!(load_on_live_hosts(
        cell,
        version,
        outgoing_version_id,
        reporter
    ));
    let mut progress = Progress::default();
    let (mut highest_count, mut reported_count) = (0, None);
    let (mut progress_time, mut report_time) = (Instant::now(), Instant::now());
    loop {
        tokio::select! {
            biased;
            count = &mut loads, if progress.loaded_count.is_none() => {
                progress.loaded_count = Some(count);
                progress_time = Instant::now();
            }
            _ = async { tokio::join!(sleep(POLL_INTERVAL), routing.request_refresh()) } => {}
        }
        count_hosts(
            routing,
            version.version_id,
            outgoing_version_id,
            &mut progress,
        );
        let Progress {
            ready_count,
            responsive_count,
            ..
        } = progress;
        if ready_count > highest_count {
            (highest_count, progress_time) = (ready_count, Instant::now());
        }
        progress.stall_duration = progress_time.elapsed();
        match progress.decide_switch() {
            Decision::Switch => return Ok(ready_count),
            Decision::Fail => {
                return Err(DeployError::TooFewHosts {
                    name: version.function_name.clone(),
                    number: version.number,
                    ready_count,
                    responsive_count,
                    location,
                });
            }
            Decision::Wait => {}
        }
        if reported_count != Some(ready_count) && report_time.elapsed() >= PROGRESS_INTERVAL {
            (reported_count, report_time) = (Some(ready_count), Instant::now());
            let message = format!("{ready_count} of {responsive_count} hosts{location} are ready");
            reporter.report_progress(message).await;
        }
    }
}

pub(super) fn is_responsive(host: &Host) -> bool {
    host.get_unresponsive_duration() < Some(SILENCE_TIMEOUT)
}

fn count_hosts(
    routing: &RoutingTable,
    version_id: u64,
    outgoing_version_id: Option<u64>,
    progress: &mut Progress,
) {
    let live_hosts = routing.list_live_hosts().into_iter();
    let responsive_keys: HashSet<_> = live_hosts
        .filter(|host| is_responsive(host))
        .map(|host| host.get_key())
        .collect();
    let count_responsive = |version_id| {
        let hosts = routing.list_ready_hosts(version_id).into_iter();
        hosts
            .filter(|host| responsive_keys.contains(&host.get_key()))
            .count()
    };
    progress.responsive_count = responsive_keys.len();
    progress.ready_count = count_responsive(version_id);
    progress.serving_count = outgoing_version_id.map_or(0, |id| routing.get_ready_host_count(id));
    progress.responsive_serving_count = outgoing_version_id.map_or(0, count_responsive);
}

#[cfg(test)]
mod tests {
    use super::Decision::{Fail, Switch, Wait};
    use super::*;

    #[test]
    fn traffic_switches_once_enough_hosts_are_ready() {
        // Ready, responsive, serving and loaded hosts, and seconds without progress.
        let cases = [
            ((1, 1, 0, None, 0), Switch),
            ((0, 0, 0, None, 0), Wait),
            ((0, 1, 1, Some(0), 0), Fail),
            ((0, 1, 1, Some(1), 14), Wait),
            ((0, 1, 1, Some(1), 15), Fail),
            // Only the builder is ready during a slow transfer.
            ((1, 1000, 0, None, 899), Wait),
            ((1, 1000, 0, None, 900), Fail),
            ((899, 1000, 1000, None, 59), Wait),
            ((900, 1000, 1000, None, 2), Wait),
            ((900, 1000, 1000, None, 3), Switch),
            ((500, 1000, 1000, None, 60), Switch),
            // Dead hosts.
            ((700, 700, 1000, None, 0), Switch),
            ((100, 100, 1000, Some(100), 9), Wait),
            ((100, 100, 1000, Some(100), 10), Switch),
            // Hosts that refuse the image.
            ((500, 1000, 1000, Some(500), 0), Switch),
            ((499, 1000, 1000, Some(499), 15), Fail),
            ((1, 1000, 0, Some(1), 0), Switch),
        ];
        for ((ready_count, responsive_count, serving_count, loaded_count, seconds), expected) in
            cases
        {
            let progress = Progress {
                responsive_count,
                ready_count,
                serving_count,
                responsive_serving_count: serving_count.min(responsive_count),
                loaded_count,
                stall_duration: Duration::from_secs(seconds),
            };
            assert_eq!(progress.decide_switch(), expected, "{progress:?}");
        }
    }
}
