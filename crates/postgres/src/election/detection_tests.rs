//! When a standby that has caught up suspects its primary, in simulated time.

use std::time::Duration;

use super::*;

const STEP_MS: u64 = 25;
/// The length of the healthy period before each case, and of the case.
const PERIOD_MS: u64 = 60_000;

/// What the standby observes in one step.
#[derive(Clone, Copy, PartialEq)]
enum Observation {
    Healthy,
    SilentPrimary,
    SilentPeers,
    /// The primary's agent is silent, and its server sends WAL.
    OnlyWal,
    ClosedStream,
    ClosedStreamAndSilentPrimary,
}

use Observation::*;

/// Returns the milliseconds until the first suspicion. `observe` takes the time in milliseconds.
fn find_suspicion_time(observe: impl Fn(u64) -> Observation) -> Option<u64> {
    let safeguards = Safeguards {
        distrusts_restarted_member: true,
        rebuilds_after_stalled_replay: true,
    };
    let [mut elector, primary, standby] = [0, 1, 2].map(|member_index| {
        Elector::new(
            Incarnation {
                member_index,
                id: 1,
            },
            3,
            safeguards,
        )
    });
    let [mut primary, mut standby] = [primary, standby].map(|peer| peer.get_status().clone());
    primary.role = Role::Primary {
        flushed_lsn: 0,
        history: Vec::new(),
    };
    standby.role = Role::Standby { is_caught_up: true };
    let mut received_lsn = 0;
    let mut times_ms = (0..2 * PERIOD_MS / STEP_MS).map(|index| index * STEP_MS);
    let suspicion_time_ms = times_ms.find(|time_ms| {
        let observation = time_ms.checked_sub(PERIOD_MS).map_or(Healthy, &observe);
        let has_status = matches!(observation, Healthy | ClosedStream);
        let is_streaming = !matches!(observation, ClosedStream | ClosedStreamAndSilentPrimary);
        primary.sequence += u64::from(has_status);
        received_lsn += u64::from(observation == OnlyWal);
        let server = ServerState::Standby(StandbyState {
            received_lsn,
            streaming_timeline: is_streaming.then_some(3),
            ..StandbyState::default()
        });
        elector.set_responsive_members([true, has_status, observation != SilentPeers]);
        let peers = [None, Some(primary.clone()), Some(standby.clone())];
        elector.run_step(&server, &peers, Duration::from_millis(STEP_MS));
        elector.get_status().suspects_leader
    })?;
    Some(suspicion_time_ms - PERIOD_MS)
}

/// Returns observations that are healthy for the first `healthy_ms` of each `cycle_ms`.
fn create_cycle(healthy_ms: u64, cycle_ms: u64, fault: Observation) -> impl Fn(u64) -> Observation {
    move |time_ms| {
        if time_ms % cycle_ms < healthy_ms {
            Healthy
        } else {
            fault
        }
    }
}

#[test]
fn closed_stream_is_a_failure_at_once_unless_the_primary_still_responds() {
    assert_eq!(
        find_suspicion_time(|_| ClosedStreamAndSilentPrimary),
        Some(50)
    );
    assert_eq!(find_suspicion_time(|_| ClosedStream), None);
}

#[test]
fn recent_delays_extend_the_timeout_up_to_a_limit() {
    assert_eq!(find_suspicion_time(|_| SilentPrimary), Some(500));
    let find_timeout = |failure_time_ms| {
        let observe = |time_ms| match time_ms {
            0..250 | 2000..2700 => SilentPrimary,
            _ if time_ms >= failure_time_ms => SilentPrimary,
            _ => Healthy,
        };
        find_suspicion_time(observe).unwrap() - failure_time_ms
    };
    assert!((1000..1500).contains(&find_timeout(5000)));
    assert_eq!(find_timeout(30_000), 500);
}

#[test]
fn primary_that_runs_a_fraction_of_the_time_is_suspected() {
    for (healthy_ms, cycle_ms) in [(25, 100), (50, 300), (150, 1000)] {
        let time_ms = find_suspicion_time(create_cycle(healthy_ms, cycle_ms, SilentPrimary));
        assert!(time_ms.unwrap() < 2500, "{time_ms:?} with {cycle_ms} ms");
    }
}

#[test]
fn busy_primary_is_not_suspected() {
    assert_eq!(find_suspicion_time(|_| OnlyWal), None);
    assert_eq!(
        find_suspicion_time(create_cycle(50, 300, SilentPeers)),
        None
    );
    assert_eq!(
        find_suspicion_time(create_cycle(600, 1000, SilentPrimary)),
        None
    );
}
