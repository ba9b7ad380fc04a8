//! The choice between a host in the gateway's zone and one elsewhere (`journal/decisions/zones.md`).

use std::sync::Arc;

use tokio::time::Instant;

use super::host::Host;
use super::selection::HostSelector;

/// A dispatch to another zone crosses zones once itself, and up to once more for its commit.
const SPILL_ROUND_TRIP_COUNT: u32 = 2;

/// The hosts that have one version ready. For a gateway without a zone, all are local.
#[derive(Default)]
pub struct ZoneSelector {
    local: HostSelector,
    /// With a baseline of its own, so that distance does not count as a slowdown.
    remote: HostSelector,
}

impl ZoneSelector {
    pub fn get_selector(&mut self, host: &Host) -> &mut HostSelector {
        match host.is_remote() {
            true => &mut self.remote,
            false => &mut self.local,
        }
    }

    pub fn has_available_host(&self) -> bool {
        self.local.has_available_host() || self.remote.has_available_host()
    }

    pub fn has_accepting_host(&self, now: Instant) -> bool {
        self.local.has_accepting_host(now) || self.remote.has_accepting_host(now)
    }

    /// Selects a remote host only if it ranks better than the local choice, and that one was tried,
    /// is avoided, or has a queue that costs more time than the distance.
    pub fn select_host(
        &mut self,
        now: Instant,
        requires_new_worker: bool,
        is_tried: impl Fn(&Host) -> bool,
    ) -> Option<Arc<Host>> {
        let select_warm_host = |selector: &mut HostSelector| {
            (!requires_new_worker).then(|| selector.select_warm_host(now, &is_tried))?
        };
        if let Some(host) = select_warm_host(&mut self.local) {
            return Some(host);
        }
        let local_choice = self.local.select_ranked_host(now, &is_tried);
        let Some((remote_rank, remote_host)) = self.remote.select_ranked_host(now, &is_tried)
        else {
            return local_choice.map(|(_, host)| host);
        };
        if let Some((rank, host)) = local_choice {
            let remote_delay = remote_host.get_queue_delay()
                + remote_host.get_round_trip_time() * SPILL_ROUND_TRIP_COUNT;
            let has_capacity = rank.is_eligible() && host.get_queue_delay() <= remote_delay;
            if has_capacity || rank <= remote_rank {
                return Some(host);
            }
        }
        select_warm_host(&mut self.remote).or(Some(remote_host))
    }
}
