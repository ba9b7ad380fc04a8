//! Returns the primary to the preferred zone.

use std::time::Duration;

use super::Elector;
use crate::election::{Action, MEMBER_COUNT, Role, Status};

const MIN_DELAY: Duration = Duration::from_secs(10);
/// The longest delay is about 21 minutes.
const MAX_DOUBLING_COUNT: u32 = 7;
/// A primary that has lasted this long did not flap.
const STABLE_DURATION: Duration = Duration::from_secs(600);
/// The longest time in which a standby may replay the WAL that its primary had at one moment.
const MAX_REPLAY_LAG: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Default)]
pub(super) struct HandoverTimer {
    /// For how long all members have worked, and this one has kept up.
    healthy_duration: Duration,
    leading_duration: Duration,
    /// Each request doubles the delay before the next one.
    request_count: u32,
    /// An LSN of the primary, and for how long this standby has not replayed it.
    replay_lag: (u64, Duration),
}

impl Elector {
    /// Has a standby in the preferred zone request a handover, and a primary outside it perform one.
    pub(super) fn plan_handover(&mut self, peers: &[&Status], elapsed: Duration) -> Option<Action> {
        let (status, timer) = (&mut self.status, &mut self.handover_timer);
        let are_all_working = status.is_working()
            && peers.iter().filter(|peer| peer.is_working()).count() == MEMBER_COUNT - 1;
        let primary_lsn = peers.iter().find_map(|peer| match peer.role {
            Role::Primary { flushed_lsn, .. } if !peer.is_preferred => Some(flushed_lsn),
            _ => None,
        });
        timer.replay_lag = match primary_lsn {
            Some(_) if self.progress.1 < timer.replay_lag.0 => {
                (timer.replay_lag.0, timer.replay_lag.1 + elapsed)
            }
            lsn => (lsn.unwrap_or(0), Duration::ZERO),
        };
        let is_ready = status.is_preferred
            && are_all_working
            && !status.has_unreadable_page
            && primary_lsn.is_some()
            && timer.replay_lag.1 <= MAX_REPLAY_LAG;
        timer.healthy_duration = (timer.healthy_duration + elapsed) * u32::from(is_ready);
        timer.leading_duration = (timer.leading_duration + elapsed) * u32::from(status.is_leader());
        let is_due =
            timer.healthy_duration > MIN_DELAY * (1 << timer.request_count.min(MAX_DOUBLING_COUNT));
        timer.request_count += u32::from(status.requests_handover && !is_due);
        if timer.leading_duration > STABLE_DURATION {
            timer.request_count = 0;
        }
        status.requests_handover = is_due;
        let is_requested = peers.iter().any(|peer| peer.requests_handover);
        (status.is_leader() && !status.is_preferred && are_all_working && is_requested)
            .then_some(Action::HandOver)
    }
}
