//! One member's state machine.

mod failure_detection;
mod following;
mod handover;
mod intermittence;
mod leader_timeout;
mod repair;
mod voting;

use std::time::Duration;

use self::handover::HandoverTimer;
use self::intermittence::Intermittence;
use self::leader_timeout::AdaptiveTimeout;
use super::quorum::is_diverged;
use super::status::{DiskState, Incarnation, Role, Status, Statuses};
use super::{Action, MEMBER_COUNT, RetainedWal, ServerState, WalEnd};

/// How long a leader may send neither a new status nor WAL, unless an [`AdaptiveTimeout`] applies.
const LEADER_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long a promotion may replay nothing.
const PROMOTION_TIMEOUT: Duration = Duration::from_secs(30);
/// The most time that one step counts, so a member that was itself stalled accuses nobody.
const MAX_STEP_DURATION: Duration = Duration::from_millis(250);

/// Protections that only negative controls turn off.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Safeguards {
    pub(crate) distrusts_restarted_member: bool,
    pub(crate) rebuilds_after_stalled_replay: bool,
    pub(crate) verifies_history: bool,
    pub(crate) verifies_fork: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Detached,
    /// The term has a primary, but the local WAL is not known to be a prefix of that primary's.
    Verifying,
    /// `target_lsn` is where the primary was when this incarnation began to follow it.
    Following {
        target_lsn: u64,
        is_caught_up: bool,
    },
    /// The new timeline must have all WAL up to `required_end`.
    Leading {
        required_end: WalEnd,
    },
}

/// Turns probes of the local server and the peers' statuses into actions and a status.
#[derive(Clone, Debug)]
pub(crate) struct Elector {
    status: Status,
    phase: Phase,
    safeguards: Safeguards,
    /// Members whose term this process has seen. Only they know what it promised before it started.
    has_heard_from: [bool; MEMBER_COUNT],
    /// The primary to whose history the data was rewound just before this incarnation.
    rewind_source: Option<Incarnation>,
    /// Known only while this incarnation has no server, or a detached one with incomplete data.
    wal_end: Option<WalEnd>,
    /// Known only while this incarnation has no server.
    retained_wal: Option<RetainedWal>,
    leader_sequence: u64,
    /// The local received and replayed LSN.
    progress: (u64, u64),
    leader_silence: Duration,
    primary_timeout: AdaptiveTimeout,
    /// The round trip to the most distant peer.
    round_trip: Duration,
    is_upstream_refusing: bool,
    leader_intermittence: Intermittence,
    /// The other standby's last sequence number, and its intermittence.
    standby_activity: (u64, Intermittence),
    /// For how long streaming or the promotion has made no progress.
    stall_duration: Duration,
    /// For how long data with an unreadable page could have been replaced.
    replacement_wait: Duration,
    handover_timer: HandoverTimer,
}

impl Elector {
    /// Starts in the newest term that the disk shows, with that term's vote already spent.
    pub(crate) fn new(incarnation: Incarnation, newest_term: u32, safeguards: Safeguards) -> Self {
        let mut has_heard_from = [!safeguards.distrusts_restarted_member; MEMBER_COUNT];
        has_heard_from[incarnation.member_index] = true;
        Self {
            status: Status {
                term: newest_term,
                role: Role::Unavailable,
                is_trusted: !safeguards.distrusts_restarted_member,
                disk_state: DiskState::Healthy,
                waiting_reason: None,
                incarnation,
                sequence: 0,
                vote: Some(Incarnation {
                    id: incarnation.id.wrapping_sub(1),
                    ..incarnation
                }),
                suspects_leader: false,
                is_stream_stalled: false,
                has_unreadable_page: false,
                has_orphaned_pages: false,
                is_replaying: false,
                is_preferred: false,
                requests_handover: false,
            },
            phase: Phase::Detached,
            safeguards,
            has_heard_from,
            rewind_source: None,
            wal_end: None,
            retained_wal: None,
            leader_sequence: 0,
            progress: (0, 0),
            leader_silence: Duration::ZERO,
            primary_timeout: AdaptiveTimeout::default(),
            round_trip: Duration::ZERO,
            is_upstream_refusing: false,
            leader_intermittence: Intermittence::default(),
            standby_activity: Default::default(),
            stall_duration: Duration::ZERO,
            replacement_wait: Duration::ZERO,
            handover_timer: HandoverTimer::default(),
        }
    }

    pub(crate) fn get_status(&self) -> &Status {
        &self.status
    }

    pub(crate) fn set_disk_state(&mut self, disk_state: DiskState) {
        self.status.disk_state = disk_state;
    }

    pub(crate) fn set_is_preferred(&mut self, is_preferred: bool) {
        self.status.is_preferred = is_preferred;
    }

    pub(crate) fn set_round_trip(&mut self, round_trip: Duration) {
        self.round_trip = round_trip;
    }

    /// Records whether this standby's stream has ended, and its primary's port refuses connections.
    pub(crate) fn set_is_upstream_refusing(&mut self, is_upstream_refusing: bool) {
        self.is_upstream_refusing = is_upstream_refusing;
    }

    pub(crate) fn set_has_unreadable_page(&mut self, has_unreadable_page: bool) {
        self.status.has_unreadable_page = has_unreadable_page;
    }

    pub(crate) fn set_has_orphaned_pages(&mut self, has_orphaned_pages: bool) {
        self.status.has_orphaned_pages = has_orphaned_pages;
    }

    /// Lets a member with damaged, broken or incomplete data vote.
    pub(crate) fn set_wal_end(&mut self, wal_end: Option<WalEnd>) {
        self.wal_end = wal_end;
    }

    /// Describes the WAL of damaged or broken data. Damaged data without WAL can be discarded.
    pub(crate) fn set_retained_wal(&mut self, retained_wal: Option<RetainedWal>) {
        self.retained_wal = retained_wal;
    }

    /// Records that the server has stopped or will be stopped, and that the next one starts
    /// detached. Later steps must get only statuses that were requested after it stopped.
    pub(crate) fn start_incarnation(&mut self) {
        self.status.incarnation.id = self.status.incarnation.id.wrapping_add(1);
        self.status.is_trusted = !self.safeguards.distrusts_restarted_member;
        self.set_phase(Phase::Detached);
        self.leader_silence = Duration::ZERO;
        self.rewind_source = None;
        self.wal_end = None;
        self.retained_wal = None;
        self.status.has_unreadable_page = false;
        self.status.is_replaying = false;
    }

    /// Records that this incarnation's data was rewound to, or copied from, the primary `source`.
    pub(crate) fn record_rewind(&mut self, source: Incarnation) {
        self.rewind_source = Some(source);
    }

    /// Enters `term` if it is newer than the current one.
    fn enter_term(&mut self, term: u32) -> Option<Action> {
        if term <= self.status.term {
            return None;
        }
        self.status.term = term;
        self.set_vote(None);
        let action = match self.phase {
            Phase::Detached => return None,
            Phase::Verifying => None,
            Phase::Following { .. } => Some(Action::Detach),
            Phase::Leading { .. } => Some(Action::Restart),
        };
        self.set_phase(Phase::Detached);
        action
    }

    /// Advances by `elapsed`. `server` must have been probed after the previous action ended, and
    /// the entry of `peers` for this member is ignored.
    pub(crate) fn run_step(
        &mut self,
        server: &ServerState,
        peers: &Statuses,
        elapsed: Duration,
    ) -> Option<Action> {
        let own_index = self.status.incarnation.member_index;
        let is_peer = |status: &&Status| status.incarnation.member_index != own_index;
        let mut peers: Vec<&Status> = peers.iter().flatten().filter(is_peer).collect();
        for peer in &peers {
            self.has_heard_from[peer.incarnation.member_index] = true;
        }
        self.status.sequence += 1;
        self.status.waiting_reason = None;
        let newest_term = peers.iter().map(|peer| peer.term).max().unwrap_or(0);
        if let Some(action) = self.enter_term(newest_term) {
            return Some(action);
        }
        peers.retain(|peer| peer.term == self.status.term);

        self.primary_timeout.record_step(elapsed);
        let elapsed = elapsed.min(MAX_STEP_DURATION);
        // A new copy would not help a member whose own disk makes no progress.
        if self.status.disk_state != DiskState::Stalled {
            self.stall_duration += elapsed;
        }
        if let Some(action) = self.replace_unreadable_data(&peers, elapsed) {
            return Some(action);
        }
        if let Some(action) = self.plan_handover(&peers, elapsed) {
            return Some(action);
        }
        if let Phase::Leading { required_end } = self.phase {
            return self.lead_term(server, &peers, required_end);
        }
        self.update_role(server);
        self.substitute_wal_end(server, &peers);
        self.detect_leader_failure(server, &peers, elapsed);
        if server.is_seed() && self.status.suspects_leader && self.phase != Phase::Detached {
            self.set_phase(Phase::Detached);
            return Some(Action::Detach);
        }
        match peers.iter().find(|peer| peer.is_leader()) {
            Some(leader) if !self.status.suspects_leader => {
                self.follow_leader(server, leader, &peers)
            }
            _ if self.is_rebuild_stalled(server, &peers) => Some(Action::Discard),
            _ => self
                .find_first_data(&peers)
                .or_else(|| self.run_election(&peers))
                .or_else(|| self.select_repair(server, &peers)),
        }
    }

    /// The role is unknown until the next probe, because the previous one predates the change.
    fn set_phase(&mut self, phase: Phase) {
        if self.status.role != Role::Empty {
            self.status.role = Role::Unavailable;
        }
        self.phase = phase;
        self.stall_duration = Duration::ZERO;
    }

    fn set_vote(&mut self, vote: Option<Incarnation>) {
        self.status.vote = vote;
        self.status.suspects_leader = false;
        self.leader_silence = Duration::ZERO;
    }

    fn lead_term(
        &mut self,
        server: &ServerState,
        peers: &[&Status],
        required_end: WalEnd,
    ) -> Option<Action> {
        self.track_progress(server);
        self.status.role = match server {
            ServerState::Primary {
                timeline,
                flushed_lsn,
                history,
            } if *timeline == self.status.term => {
                if self.safeguards.verifies_fork
                    && is_diverged(required_end.into(), *timeline, history)
                {
                    return Some(Action::Restart);
                }
                self.status.is_trusted = true;
                Role::Primary {
                    flushed_lsn: *flushed_lsn,
                    history: history.clone(),
                }
            }
            ServerState::Standby(_) | ServerState::Recovering { .. }
                if self.stall_duration < PROMOTION_TIMEOUT =>
            {
                Role::Elected
            }
            ServerState::Unavailable if !self.is_blocking_election(peers) => Role::Unavailable,
            _ => return Some(Action::Restart),
        };
        None
    }

    fn update_role(&mut self, server: &ServerState) {
        self.status.role = match (server, &mut self.phase) {
            (ServerState::Empty, _) => Role::Empty,
            (
                ServerState::Standby(standby),
                Phase::Following {
                    target_lsn,
                    is_caught_up,
                },
            ) => {
                *is_caught_up |= standby.streaming_timeline == Some(self.status.term)
                    && standby.replayed_lsn >= *target_lsn;
                self.status.is_trusted |= *is_caught_up;
                Role::Standby {
                    is_caught_up: *is_caught_up,
                }
            }
            _ => server
                .get_position()
                .map_or(Role::Unavailable, |position| Role::Detached {
                    position,
                    is_seed: server.is_seed() && server.is_replay_complete(),
                }),
        };
        self.status.is_replaying = matches!(server, ServerState::Recovering { .. })
            || (server.get_position().is_some() && !server.is_replay_complete());
    }
}
