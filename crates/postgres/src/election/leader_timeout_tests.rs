//! For how long a standby lets its primary be silent.

use std::time::Duration;

use super::stalled_replay_tests::PRIMARY_LSN;
use super::*;

const STEP_DURATION: Duration = Duration::from_millis(50);

struct Standby {
    elector: Elector,
    primary: Status,
}

impl Standby {
    /// Returns a standby that has followed a punctual primary for a minute.
    fn start() -> Self {
        let (elector, primary) = create_standby_and_primary(true);
        let mut standby = Self { elector, primary };
        standby.run_steadily(60);
        standby
    }

    /// Returns whether the standby suspects the primary afterwards.
    fn run_step(&mut self, elapsed: Duration, is_primary_alive: bool) -> bool {
        self.primary.sequence += u64::from(is_primary_alive);
        let server = ServerState::Standby(StandbyState {
            received_lsn: PRIMARY_LSN,
            replayed_lsn: PRIMARY_LSN,
            streaming_timeline: Some(3),
            position: Some(
                WalEnd {
                    timeline: 3,
                    lsn: PRIMARY_LSN,
                }
                .into(),
            ),
            ..StandbyState::default()
        });
        let peers = [None, Some(self.primary.clone()), None];
        self.elector.run_step(&server, &peers, elapsed);
        self.elector.get_status().suspects_leader
    }

    fn run_steadily(&mut self, second_count: u32) {
        for _ in 0..20 * second_count {
            assert!(!self.run_step(STEP_DURATION, true));
        }
    }

    /// Returns the milliseconds of silence after which the standby suspects the primary.
    fn measure_timeout_ms(&self) -> usize {
        let mut standby = Self {
            elector: self.elector.clone(),
            primary: self.primary.clone(),
        };
        50 * (0..1000)
            .position(|_| standby.run_step(STEP_DURATION, false))
            .unwrap()
    }
}

#[test]
fn timeout_follows_the_recent_delays_of_the_primary_and_of_the_standby() {
    let mut standby = Standby::start();
    assert_eq!(standby.measure_timeout_ms(), 500);
    for is_primary_alive in [false, false, false, false, false, true] {
        standby.run_step(STEP_DURATION, is_primary_alive);
    }
    assert!((1000..=1200).contains(&standby.measure_timeout_ms()));
    standby.run_steadily(30);
    assert_eq!(standby.measure_timeout_ms(), 500);
    assert!(!standby.run_step(Duration::from_secs(60), false));
    assert!(standby.measure_timeout_ms() > 1000);
}

#[test]
fn timeout_includes_two_round_trips() {
    let mut standby = Standby::start();
    standby.elector.set_round_trip(Duration::from_millis(150));
    assert_eq!(standby.measure_timeout_ms(), 800);
}

#[test]
fn refused_connection_needs_no_timeout() {
    let mut standby = Standby::start();
    standby.elector.set_is_upstream_refusing(true);
    assert!(standby.run_step(Duration::ZERO, false));
    standby.elector.set_is_upstream_refusing(false);
    standby.run_steadily(1);
}
