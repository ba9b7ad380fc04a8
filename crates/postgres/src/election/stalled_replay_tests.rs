//! A standby that begins to follow a primary, and then replays slowly or not at all.

use std::time::Duration;

use super::*;

pub(super) const PRIMARY_LSN: u64 = 2000;

pub(crate) fn create_standby_and_primary(rebuilds_after_stalled_replay: bool) -> (Elector, Status) {
    let safeguards = Safeguards {
        distrusts_restarted_member: false,
        rebuilds_after_stalled_replay,
        verifies_history: true,
        verifies_fork: true,
    };
    let create_elector = |member_index| {
        let incarnation = Incarnation {
            member_index,
            id: 1,
        };
        Elector::new(incarnation, 3, safeguards)
    };
    let (elector, mut primary) = (create_elector(0), create_elector(1).get_status().clone());
    primary.role = Role::Primary {
        flushed_lsn: PRIMARY_LSN,
        history: vec![(2, 1000)],
    };
    (elector, primary)
}

/// Returns whether a standby is rebuilt within 60 s. `get_lsns` maps the index of a step of 100 ms
/// to the standby's received and replayed LSN.
fn is_rebuilt(rebuilds_after_stalled_replay: bool, get_lsns: fn(u64) -> (u64, u64)) -> bool {
    let (mut elector, mut primary) = create_standby_and_primary(rebuilds_after_stalled_replay);
    (0..600).any(|step_index| {
        primary.sequence += 1;
        let (received_lsn, replayed_lsn) = get_lsns(step_index);
        let server = ServerState::Standby(StandbyState {
            received_lsn,
            replayed_lsn,
            streaming_timeline: (step_index > 0).then_some(3),
            position: (step_index == 0).then_some(Position {
                timeline: 2,
                flushed_lsn: 1000,
                record_end_lsn: 1000,
            }),
            ..StandbyState::default()
        });
        let peers = [None, Some(primary.clone()), None];
        let action = elector.run_step(&server, &peers, Duration::from_millis(100));
        matches!(action, Some(Action::Copy { .. }))
    })
}

#[test]
fn standby_that_replays_nothing_is_rebuilt() {
    let is_ahead_of_the_primary = |_| (PRIMARY_LSN + 1, 1000);
    let keeps_receiving = |step_index| (1001 + step_index, 1000);
    for get_lsns in [is_ahead_of_the_primary, keeps_receiving] {
        assert!(is_rebuilt(true, get_lsns));
        assert!(!is_rebuilt(false, get_lsns));
    }
}

#[test]
fn standby_that_replays_slowly_or_has_caught_up_keeps_its_data() {
    let replays_slowly = |step_index| (PRIMARY_LSN, 1000 + step_index / 90);
    let has_caught_up = |_| (PRIMARY_LSN, PRIMARY_LSN);
    for get_lsns in [replays_slowly, has_caught_up] {
        assert!(!is_rebuilt(true, get_lsns));
    }
}
