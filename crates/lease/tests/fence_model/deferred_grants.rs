//! The model of grants from reserved ranges, whose takeover can arrive at any later time.
//!
//! Two lease nodes grant one slot to three workers in turn. A new process can register under the
//! host's ID, and one [`Revocation`] can run. Any call can be delayed without bound, and a
//! transaction is a sequence of steps between which all others run.

use std::collections::BTreeSet;
use std::ops::Range;

use stateright::{Checker, Model, Property};

const WORKER_COUNT: usize = 3;
pub const FIRST_EPOCH: u8 = 1;
pub const RANGE_LENGTH: u8 = 2;
/// The generations that `accept_restore` skips, and `allocate_generations` after a `highest_seen`
/// that it has not allocated.
const LOST_HISTORY_GAP: u8 = 40;

#[derive(Clone, Copy, PartialEq)]
pub enum WriteKind {
    /// It carries the takeover.
    FirstCommit,
    /// It follows the worker's first commit.
    LaterCommit,
    /// A takeover before a function error.
    Takeover,
    /// The first commit at a ledger node of release 0.2.0, which ignores its takeover.
    ReleasedCommit,
}

impl WriteKind {
    fn has_takeover(self) -> bool {
        matches!(self, Self::FirstCommit | Self::Takeover)
    }
}

pub const WRITE_COUNT: usize = 5;
/// The writes below this index are copies of one commit.
const COPY_COUNT: usize = 2;

/// The worker and the kind of each write.
const WRITES: [(usize, WriteKind); WRITE_COUNT] = [
    (0, WriteKind::FirstCommit),
    (0, WriteKind::FirstCommit),
    (0, WriteKind::LaterCommit),
    (1, WriteKind::Takeover),
    (2, WriteKind::FirstCommit),
];

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
pub enum Revocation {
    Registration,
    Expiry,
    /// The end of a drain. Revoking the host has the same effect.
    Release,
    Version,
    /// From a backup that was taken in the initial state.
    Restore,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Scenario {
    Revocation(Revocation),
    /// A restore from a backup that lacks the workers' version.
    LostVersion,
    /// A release, while one ledger node ignores takeovers.
    Upgrade,
}

pub const SCENARIOS: [Scenario; 6] = [
    Scenario::Revocation(Revocation::Expiry),
    Scenario::Revocation(Revocation::Release),
    Scenario::Revocation(Revocation::Version),
    Scenario::Revocation(Revocation::Restore),
    Scenario::LostVersion,
    Scenario::Upgrade,
];

#[derive(Clone, Copy, PartialEq)]
enum Defect {
    SkipReservation,
    IgnoreFloor,
    SkipRestoreGap,
    SkipHostLock,
    SkipEpochCheck,
    SkipOrderCheck,
    SkipVersionCheck,
    SkipTombstone,
    AcceptLostVersion,
    ReportRangeEnd,
    TrustReleasedLedger,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub enum Outcome {
    Committed,
    Duplicate,
    Fenced,
    LeaseExpired,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub enum Phase {
    #[default]
    Unsent,
    /// It holds its lock on the host, and has yet to lock the slot row.
    Checked {
        is_version_revoked: bool,
    },
    /// Like `Checked`, with the outcome unless the slot already holds the generation.
    TakeoverRefused(Outcome),
    /// Only its commit remains.
    Decided(Outcome, SlotLock),
    Finished,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub enum SlotLock {
    Unlocked,
    Shared,
    /// With the uncommitted row.
    Exclusive(Slot),
}

/// The default stands for no row.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Slot {
    epoch: u8,
    sequence: u8,
    pub generation: Option<u8>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub struct Lease {
    pub epoch: u8,
    is_expired: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub struct Worker {
    pub epoch: u8,
    /// Starts at 1 in each epoch.
    pub sequence: u8,
    pub generation: u8,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    // The database.
    /// `None` once it is revoked.
    lease: Option<Lease>,
    pub uncommitted_lease: Option<Lease>,
    pub slot: Slot,
    last_generation: u8,
    is_version_revoked: bool,
    is_version_lost: bool,
    /// Whether the first worker's first commit is stored.
    has_first_commit: bool,

    // The memory of the lease nodes and the host.
    pub ranges: [Range<u8>; 2],
    host_epoch: u8,
    pub floor: u8,
    pub workers: Vec<Worker>,

    writes: [Phase; WRITE_COUNT],
    /// The scenario's revocation, then the registration.
    revocations: [Phase; 2],

    /// Someone has seen a successor of each worker below this index act, or its revocation return.
    stale_worker_count: usize,
    is_first_commit_rejected: bool,
    has_stale_write: bool,
    has_slot_moved_backward: bool,
    has_skipped_generations: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
pub enum Action {
    /// For the lease node at this index, like `Grant`.
    Reserve(usize),
    Grant(usize),
    AdvanceWrite(usize),
    AdvanceRevocation(Revocation),
    PassLeaseExpiry,
    /// The first transaction of `revoke_version`.
    MarkVersionRevoked,
}

impl Phase {
    fn is_open(&self) -> bool {
        !matches!(self, Self::Unsent | Self::Finished)
    }
}

impl State {
    pub fn get_highest_seen(&self, node_index: usize) -> u8 {
        (self.floor).max(self.ranges[node_index].end.saturating_sub(1))
    }

    /// Returns `None` unless `action` advances a transaction.
    pub fn get_phase(&self, action: Action) -> Option<Phase> {
        match action {
            Action::AdvanceWrite(index) => Some(self.writes[index]),
            Action::AdvanceRevocation(kind) => {
                Some(self.revocations[usize::from(kind == Revocation::Registration)])
            }
            _ => None,
        }
    }

    /// Returns `None` if another transaction's lock conflicts with `lock`.
    fn lock_slot(&self, lock: SlotLock) -> Option<SlotLock> {
        let conflicts = |phase: &Phase| match phase {
            Phase::Decided(_, SlotLock::Exclusive(_)) => lock != SlotLock::Unlocked,
            Phase::Decided(_, SlotLock::Shared) => matches!(lock, SlotLock::Exclusive(_)),
            _ => false,
        };
        (!self.writes.iter().chain(&self.revocations).any(conflicts)).then_some(lock)
    }
}

pub struct DeferredModel {
    pub scenario: Scenario,
    defect: Option<Defect>,
}

/// Each method that takes a step returns `None` if that step is blocked or impossible.
impl DeferredModel {
    pub fn new(scenario: Scenario) -> Self {
        let defect = None;
        Self { scenario, defect }
    }

    /// Returns the worker's index and the kind of the write at `index`.
    pub fn get_write(&self, index: usize) -> (usize, WriteKind) {
        match (self.scenario, index) {
            (Scenario::Upgrade, 1) => (0, WriteKind::ReleasedCommit),
            _ => WRITES[index],
        }
    }

    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    fn find_generation(&self, state: &State, node_index: usize) -> Option<u8> {
        let mut range = state.ranges[node_index].clone();
        range.find(|generation| *generation > state.floor || self.has_defect(Defect::IgnoreFloor))
    }

    fn reserve_range(&self, state: &mut State, node_index: usize) -> Option<()> {
        if self.find_generation(state, node_index).is_some() {
            return None;
        }
        let highest_seen = match self.has_defect(Defect::ReportRangeEnd) {
            true => state.floor.max(state.ranges[node_index].end),
            false => state.get_highest_seen(node_index),
        };
        let mut start = state.last_generation + 1;
        if highest_seen >= start {
            start = highest_seen + LOST_HISTORY_GAP;
            state.has_skipped_generations = true;
        }
        state.ranges[node_index] = start..start + RANGE_LENGTH;
        if !self.has_defect(Defect::SkipReservation) {
            state.last_generation = start + RANGE_LENGTH - 1;
        }
        Some(())
    }

    fn check_host(&self, state: &State, worker: Worker) -> Option<Phase> {
        if state.revocations.iter().any(Phase::is_open) && !self.has_defect(Defect::SkipHostLock) {
            return None;
        }
        let is_current =
            |lease: &Lease| lease.epoch == worker.epoch || self.has_defect(Defect::SkipEpochCheck);
        Some(match state.lease.filter(is_current) {
            None => Phase::TakeoverRefused(Outcome::Fenced),
            Some(lease) if lease.is_expired => Phase::TakeoverRefused(Outcome::LeaseExpired),
            Some(_) if state.is_version_revoked && self.has_defect(Defect::SkipTombstone) => {
                Phase::Decided(Outcome::Fenced, SlotLock::Unlocked)
            }
            Some(_) => Phase::Checked {
                is_version_revoked: (state.is_version_revoked
                    && !self.has_defect(Defect::SkipVersionCheck))
                    || (state.is_version_lost && !self.has_defect(Defect::AcceptLostVersion)),
            },
        })
    }

    fn check_slot(&self, state: &State, index: usize) -> Option<Phase> {
        let (worker_index, kind) = self.get_write(index);
        let Worker {
            epoch,
            sequence,
            generation,
        } = state.workers[worker_index];
        let mut slot = state.slot;
        let is_newer = slot.epoch != epoch
            || slot.sequence < sequence
            || self.has_defect(Defect::SkipOrderCheck);
        let (lock, refusal) = match state.writes[index] {
            Phase::Checked { is_version_revoked } if kind.has_takeover() => {
                if is_newer {
                    slot = Slot {
                        epoch,
                        sequence,
                        generation: (!is_version_revoked).then_some(generation),
                    };
                }
                let refusal = is_version_revoked.then_some(Outcome::Fenced);
                (SlotLock::Exclusive(slot), refusal)
            }
            Phase::TakeoverRefused(outcome) if slot == Slot::default() => {
                (SlotLock::Unlocked, Some(outcome))
            }
            Phase::TakeoverRefused(outcome) => (SlotLock::Shared, Some(outcome)),
            _ if slot.generation == Some(generation) => (SlotLock::Shared, None),
            _ => (SlotLock::Unlocked, None),
        };
        let outcome = match kind {
            _ if slot.generation != Some(generation) => refusal.unwrap_or(Outcome::Fenced),
            WriteKind::Takeover => refusal.unwrap_or(Outcome::Committed),
            _ if state.lease.is_none_or(|lease| lease.is_expired) => Outcome::LeaseExpired,
            _ if index < COPY_COUNT && state.has_first_commit => Outcome::Duplicate,
            _ => Outcome::Committed,
        };
        Some(Phase::Decided(outcome, state.lock_slot(lock)?))
    }

    fn advance_write(&self, state: &mut State, index: usize) -> Option<()> {
        let (worker_index, kind) = self.get_write(index);
        let worker = *state.workers.get(worker_index)?;
        state.writes[index] = match state.writes[index] {
            Phase::Unsent if kind.has_takeover() => self.check_host(state, worker)?,
            Phase::Unsent if kind == WriteKind::LaterCommit && !state.has_first_commit => {
                return None;
            }
            Phase::Unsent if state.slot.generation != Some(worker.generation) => {
                Phase::Decided(Outcome::Fenced, SlotLock::Unlocked)
            }
            Phase::Unsent => Phase::Checked {
                is_version_revoked: false,
            },
            Phase::Checked { .. } | Phase::TakeoverRefused(_) => self.check_slot(state, index)?,
            Phase::Decided(outcome, lock) => {
                if let SlotLock::Exclusive(slot) = lock {
                    state.has_slot_moved_backward |=
                        slot.generation.is_some() && slot.generation < state.slot.generation;
                    state.slot = slot;
                }
                if outcome == Outcome::Committed {
                    state.has_stale_write |= worker_index < state.stale_worker_count;
                    state.stale_worker_count = state.stale_worker_count.max(worker_index);
                }
                if index < COPY_COUNT {
                    state.has_first_commit |= outcome == Outcome::Committed;
                    // The service reports a rejection only if its lookup misses.
                    state.is_first_commit_rejected |= outcome == Outcome::Fenced
                        && !state.has_first_commit
                        && (kind.has_takeover() || self.has_defect(Defect::TrustReleasedLedger));
                }
                Phase::Finished
            }
            Phase::Finished => return None,
        };
        Some(())
    }

    fn can_start_revocation(&self, state: &State, kind: Revocation) -> bool {
        let holds_host_lock = |index: usize| {
            state.writes[index].is_open()
                && self.get_write(index).1.has_takeover()
                && !self.has_defect(Defect::SkipHostLock)
        };
        let is_host_locked =
            state.revocations.iter().any(Phase::is_open) || (0..WRITE_COUNT).any(holds_host_lock);
        let has_cause = match kind {
            Revocation::Registration => true,
            Revocation::Expiry => state.lease.is_some_and(|lease| lease.is_expired),
            Revocation::Release => state.host_epoch == FIRST_EPOCH,
            Revocation::Version => state.is_version_revoked,
            Revocation::Restore => !state.writes.iter().any(Phase::is_open),
        };
        has_cause && !is_host_locked
    }

    fn advance_revocation(&self, state: &mut State, kind: Revocation) -> Option<()> {
        let index = usize::from(kind == Revocation::Registration);
        state.revocations[index] = match state.revocations[index] {
            Phase::Unsent if !self.can_start_revocation(state, kind) => return None,
            Phase::Unsent if kind == Revocation::Restore => {
                (state.lease, state.slot, state.has_first_commit) = Default::default();
                state.last_generation = match self.has_defect(Defect::SkipRestoreGap) {
                    true => FIRST_EPOCH,
                    false => FIRST_EPOCH + LOST_HISTORY_GAP,
                };
                state.is_version_lost = self.scenario == Scenario::LostVersion;
                state.stale_worker_count = match state.is_version_lost {
                    true => WORKER_COUNT,
                    false => state.workers.len(),
                };
                Phase::Finished
            }
            Phase::Unsent => Phase::Checked {
                is_version_revoked: false,
            },
            Phase::Checked { .. } => {
                let mut slot = state.slot;
                let lock = match slot.generation.take() {
                    Some(_) => state.lock_slot(SlotLock::Exclusive(slot))?,
                    None => SlotLock::Unlocked,
                };
                if kind == Revocation::Registration {
                    state.last_generation += 1;
                    state.uncommitted_lease = Some(Lease {
                        epoch: state.last_generation,
                        is_expired: false,
                    });
                }
                Phase::Decided(Outcome::Committed, lock)
            }
            Phase::Decided(_, lock) => {
                if let SlotLock::Exclusive(slot) = lock {
                    state.slot = slot;
                }
                if let Some(lease) = state.uncommitted_lease {
                    (state.host_epoch, state.floor) = (lease.epoch, lease.epoch);
                }
                if kind != Revocation::Version {
                    state.lease = state.uncommitted_lease.take();
                }
                state.stale_worker_count = state.stale_worker_count.max(match kind {
                    Revocation::Version => WORKER_COUNT,
                    _ => state.workers.len(),
                });
                Phase::Finished
            }
            Phase::TakeoverRefused(_) | Phase::Finished => return None,
        };
        Some(())
    }

    /// Returns whether only the locks of open transactions can keep `action` from its next step.
    pub fn can_send(&self, state: &State, action: Action) -> bool {
        let mut unlocked = state.clone();
        if action != Action::AdvanceRevocation(Revocation::Restore) {
            for phase in unlocked.writes.iter_mut().filter(|phase| phase.is_open()) {
                *phase = Phase::Finished;
            }
        }
        if matches!(action, Action::AdvanceWrite(_)) {
            unlocked.revocations.fill(Phase::Finished);
        }
        self.next_state(&unlocked, action).is_some()
    }
}

impl Model for DeferredModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            lease: Some(Lease {
                epoch: FIRST_EPOCH,
                is_expired: false,
            }),
            last_generation: FIRST_EPOCH,
            host_epoch: FIRST_EPOCH,
            floor: FIRST_EPOCH,
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.workers.len() < WORKER_COUNT {
            actions.extend((0..2).flat_map(|index| [Action::Reserve(index), Action::Grant(index)]));
        }
        actions.extend((0..WRITE_COUNT).map(Action::AdvanceWrite));
        let revocation = match self.scenario {
            Scenario::Revocation(revocation) => revocation,
            Scenario::LostVersion => Revocation::Restore,
            Scenario::Upgrade => Revocation::Release,
        };
        actions.extend([revocation, Revocation::Registration].map(Action::AdvanceRevocation));
        match revocation {
            Revocation::Expiry if state.lease.is_some_and(|lease| !lease.is_expired) => {
                actions.push(Action::PassLeaseExpiry);
            }
            Revocation::Version if !state.is_version_revoked => {
                actions.push(Action::MarkVersionRevoked);
            }
            _ => {}
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Reserve(node_index) => self.reserve_range(&mut state, node_index)?,
            Action::Grant(node_index) => {
                let (epoch, generation) =
                    (state.host_epoch, self.find_generation(&state, node_index)?);
                state.ranges[node_index].start = generation + 1;
                state.floor = state.floor.max(generation);
                let previous = state.workers.last().filter(|worker| worker.epoch == epoch);
                let sequence = previous.map_or(1, |worker| worker.sequence + 1);
                state.workers.push(Worker {
                    epoch,
                    sequence,
                    generation,
                });
                if state.workers.len() == WORKER_COUNT {
                    // Merges the states that differ only in what no grant will use.
                    state.ranges = Default::default();
                }
            }
            Action::AdvanceWrite(index) => self.advance_write(&mut state, index)?,
            Action::AdvanceRevocation(kind) => self.advance_revocation(&mut state, kind)?,
            Action::PassLeaseExpiry => {
                for lease in state.lease.iter_mut().chain(&mut state.uncommitted_lease) {
                    lease.is_expired = true;
                }
            }
            Action::MarkVersionRevoked => state.is_version_revoked = true,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no stale write", |_, state: &State| !state.has_stale_write),
            Property::always("a rejection is final", |_, state: &State| {
                !(state.is_first_commit_rejected && state.has_first_commit)
            }),
            // They need not increase: a replaced process can get one above those of the next epoch.
            Property::always("generations are distinct", |_, state: &State| {
                let generations = state.workers.iter().map(|worker| worker.generation);
                BTreeSet::from_iter(generations).len() == state.workers.len()
            }),
            Property::always("a slot's generation increases", |_, state: &State| {
                !state.has_slot_moved_backward
            }),
            // Each skip uses up to a 64th of the generations below 2^53.
            Property::always("no reservation skips", |_, state: &State| {
                !state.has_skipped_generations
            }),
            Property::sometimes("a late takeover is rejected", |_, state: &State| {
                state.is_first_commit_rejected && state.revocations == [Phase::Unsent; 2]
            }),
        ]
    }
}

#[test]
fn every_interleaving_keeps_every_property() {
    for scenario in SCENARIOS {
        let checker = DeferredModel::new(scenario).checker().spawn_dfs().join();
        checker.assert_properties();
        println!("{scenario:?}: {} states", checker.unique_state_count());
    }
}

#[test]
fn each_removed_protection_causes_a_violation() {
    let [_, release, version, restore, lost_version, upgrade] = SCENARIOS;
    for (defect, scenario, property_name) in [
        (Defect::SkipReservation, release, "generations are distinct"),
        (
            Defect::IgnoreFloor,
            release,
            "a slot's generation increases",
        ),
        (Defect::SkipRestoreGap, restore, "generations are distinct"),
        (Defect::SkipHostLock, release, "no stale write"),
        (Defect::SkipEpochCheck, release, "no stale write"),
        (Defect::SkipOrderCheck, release, "no stale write"),
        (Defect::SkipVersionCheck, version, "no stale write"),
        (Defect::SkipTombstone, version, "a rejection is final"),
        (Defect::AcceptLostVersion, lost_version, "no stale write"),
        (Defect::ReportRangeEnd, release, "no reservation skips"),
        (Defect::TrustReleasedLedger, upgrade, "a rejection is final"),
    ] {
        let defect = Some(defect);
        let condition = stateright::HasDiscoveries::AnyOf([property_name].into());
        let checker = DeferredModel { scenario, defect }.checker();
        let checker = checker.finish_when(condition).spawn_bfs().join();
        checker.assert_any_discovery(property_name);
    }
}
