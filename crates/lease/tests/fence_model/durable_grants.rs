//! The model of grants whose takeover commits before the worker starts.
//!
//! One slot of one host is granted to three workers: two under the first epoch and one under the
//! second. Two of them execute the same request, and one sends its commit twice. Any call can be
//! delayed without bound, the lease and the deadline can end at any step, and a transaction is a
//! sequence of steps between which all others run.

use stateright::{Checker, Model, Property};

/// The epoch and the sequence of each worker's grant request.
const GRANTS: [(u8, u8); 3] = [(1, 1), (1, 2), (2, 1)];
/// The worker that sends each copy of a commit.
const SENDERS: [usize; 3] = [0, 0, 2];

#[derive(Clone, Copy, PartialEq)]
enum Defect {
    SkipFence,
    SkipRowLock,
    SkipHostLock,
    SkipSequenceCheck,
    CheckTimeBeforeInsert,
    ReportExpiryWithoutRevoking,
}

/// A grant, a renewal, an expiry or a registration.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Transaction {
    #[default]
    Unsent,
    /// It holds its lock on the host and has passed its check.
    Checked,
    /// It has updated the slot row, and holds that row's lock.
    Updated,
    Finished,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Commit {
    #[default]
    Unsent,
    SlotLocked,
    KeyInserted,
    TimeChecked,
    /// Not inserted. The service looks the request up before it answers.
    NeedsLookup,
    Acknowledged,
    Rejected,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Slot {
    epoch: u8,
    sequence: u8,
    generation: Option<u8>,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    // Committed rows.
    epoch: u8,
    slot: Slot,
    /// The worker whose commit wrote each set of ledger entries.
    ledger: Vec<usize>,
    is_lease_expired: bool,
    is_revoked: bool,
    last_generation: u8,
    is_deadline_passed: bool,

    grants: [Transaction; 3],
    generations: [Option<u8>; 3],
    commits: [Commit; 3],
    renewal: Transaction,
    /// The expiry, then the registration.
    revocations: [Transaction; 2],
    /// Whether the running revocation found a generation in the slot row.
    revokes_slot: bool,

    has_stale_write: bool,
    has_regressed_grant: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    AdvanceGrant(usize),
    AdvanceCommit(usize),
    AdvanceRevocation(usize),
    AdvanceRenewal,
    PassLeaseExpiry,
    PassDeadline,
}

const EXPIRY: usize = 0;

struct FenceModel {
    defect: Option<Defect>,
}

fn is_open(transaction: &Transaction) -> bool {
    matches!(transaction, Transaction::Checked | Transaction::Updated)
}

/// Each `advance_*` method takes one step, or returns `None` if that step is blocked.
impl FenceModel {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    fn is_slot_being_updated(state: &State) -> bool {
        state.grants.contains(&Transaction::Updated)
            || (state.revocations.contains(&Transaction::Updated) && state.revokes_slot)
    }

    fn is_slot_locked(&self, state: &State) -> bool {
        let holds_share_lock = |commit: &Commit| {
            matches!(
                commit,
                Commit::SlotLocked | Commit::KeyInserted | Commit::TimeChecked
            )
        };
        let has_share_lock = state.commits.iter().any(holds_share_lock);
        Self::is_slot_being_updated(state)
            || (has_share_lock && !self.has_defect(Defect::SkipRowLock))
    }

    fn advance_grant(&self, state: &mut State, worker: usize) -> Option<()> {
        let (epoch, sequence) = GRANTS[worker];
        let is_host_locked =
            state.revocations.iter().any(is_open) && !self.has_defect(Defect::SkipHostLock);
        state.grants[worker] = match state.grants[worker] {
            Transaction::Unsent if is_host_locked || epoch > state.epoch => return None,
            Transaction::Unsent if epoch == state.epoch && !state.is_lease_expired => {
                Transaction::Checked
            }
            Transaction::Checked if self.is_slot_locked(state) => return None,
            Transaction::Checked
                if state.slot.epoch != epoch
                    || state.slot.sequence < sequence
                    || self.has_defect(Defect::SkipSequenceCheck) =>
            {
                Transaction::Updated
            }
            Transaction::Unsent | Transaction::Checked => Transaction::Finished,
            Transaction::Updated => {
                state.has_regressed_grant |=
                    (epoch, sequence) < (state.slot.epoch, state.slot.sequence);
                state.last_generation += 1;
                let generation = Some(state.last_generation);
                state.slot = Slot {
                    epoch,
                    sequence,
                    generation,
                };
                state.generations[worker] = generation;
                Transaction::Finished
            }
            Transaction::Finished => return None,
        };
        Some(())
    }

    fn advance_revocation(&self, state: &mut State, kind: usize) -> Option<()> {
        let is_host_locked = state.revocations.iter().any(is_open)
            || is_open(&state.renewal)
            || (state.grants.iter().any(is_open) && !self.has_defect(Defect::SkipHostLock));
        state.revocations[kind] = match state.revocations[kind] {
            Transaction::Unsent if is_host_locked => return None,
            Transaction::Unsent if kind == EXPIRY && !state.is_lease_expired => return None,
            Transaction::Unsent => Transaction::Checked,
            Transaction::Checked => {
                let has_generation = state.slot.generation.is_some();
                if has_generation && self.is_slot_locked(state) {
                    return None;
                }
                state.revokes_slot = has_generation;
                Transaction::Updated
            }
            Transaction::Updated => {
                if std::mem::take(&mut state.revokes_slot) {
                    state.slot.generation = None;
                }
                state.is_revoked = kind == EXPIRY;
                state.is_lease_expired = kind == EXPIRY;
                state.epoch += u8::from(kind != EXPIRY);
                Transaction::Finished
            }
            Transaction::Finished => return None,
        };
        Some(())
    }

    fn advance_renewal(state: &mut State) -> Option<()> {
        state.renewal = match state.renewal {
            Transaction::Unsent
                if !state.is_lease_expired && !state.revocations.iter().any(is_open) =>
            {
                Transaction::Checked
            }
            Transaction::Checked => {
                state.is_lease_expired = false;
                Transaction::Finished
            }
            _ => return None,
        };
        Some(())
    }

    fn advance_commit(&self, state: &mut State, index: usize) -> Option<()> {
        let worker = SENDERS[index];
        let generation = state.generations[worker]?;
        let holds_generation = state.slot.generation == Some(generation);
        let holds_key =
            |commit: &Commit| matches!(commit, Commit::KeyInserted | Commit::TimeChecked);
        let checks_time_first = self.has_defect(Defect::CheckTimeBeforeInsert);
        let skips_fence = self.has_defect(Defect::SkipFence);
        let is_expired = state.is_lease_expired && !skips_fence;
        state.commits[index] = match state.commits[index] {
            Commit::Unsent if !holds_generation && !skips_fence => Commit::NeedsLookup,
            Commit::Unsent
                if Self::is_slot_being_updated(state) && !self.has_defect(Defect::SkipRowLock) =>
            {
                return None;
            }
            Commit::Unsent if checks_time_first && state.is_deadline_passed => Commit::NeedsLookup,
            Commit::Unsent => Commit::SlotLocked,
            Commit::SlotLocked if state.commits.iter().any(holds_key) => return None,
            Commit::SlotLocked if !state.ledger.is_empty() => Commit::NeedsLookup,
            Commit::SlotLocked => Commit::KeyInserted,
            Commit::KeyInserted
                if is_expired && self.has_defect(Defect::ReportExpiryWithoutRevoking) =>
            {
                Commit::NeedsLookup
            }
            // The service asks for the revocation, and sends the commit again.
            Commit::KeyInserted if is_expired => Commit::Unsent,
            Commit::KeyInserted if state.is_deadline_passed && !checks_time_first => {
                Commit::NeedsLookup
            }
            Commit::KeyInserted => Commit::TimeChecked,
            Commit::TimeChecked => {
                let is_epoch_over = GRANTS[worker].0 != state.epoch || state.is_revoked;
                state.has_stale_write |= !holds_generation || is_epoch_over;
                state.ledger.push(worker);
                Commit::Acknowledged
            }
            Commit::NeedsLookup if state.ledger.contains(&worker) => Commit::Acknowledged,
            Commit::NeedsLookup => Commit::Rejected,
            Commit::Acknowledged | Commit::Rejected => return None,
        };
        Some(())
    }
}

impl Model for FenceModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            epoch: 1,
            ..State::default()
        }]
    }

    fn actions(&self, _state: &State, actions: &mut Vec<Action>) {
        actions.extend((0..GRANTS.len()).map(Action::AdvanceGrant));
        actions.extend((0..SENDERS.len()).map(Action::AdvanceCommit));
        actions.extend((0..2).map(Action::AdvanceRevocation));
        actions.extend([
            Action::AdvanceRenewal,
            Action::PassLeaseExpiry,
            Action::PassDeadline,
        ]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::AdvanceGrant(worker) => self.advance_grant(&mut state, worker)?,
            Action::AdvanceCommit(index) => self.advance_commit(&mut state, index)?,
            Action::AdvanceRevocation(kind) => self.advance_revocation(&mut state, kind)?,
            Action::AdvanceRenewal => Self::advance_renewal(&mut state)?,
            Action::PassLeaseExpiry => state.is_lease_expired = true,
            Action::PassDeadline => state.is_deadline_passed = true,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no stale write", |_, state: &State| !state.has_stale_write),
            Property::always("at most one commit", |_, state: &State| {
                state.ledger.len() <= 1
            }),
            Property::always("no delayed grant applies", |_, state: &State| {
                !state.has_regressed_grant
            }),
            Property::always("every answer is final", |_, state: &State| {
                state
                    .commits
                    .iter()
                    .zip(SENDERS)
                    .all(|(commit, worker)| match commit {
                        Commit::Acknowledged => state.ledger.contains(&worker),
                        Commit::Rejected => !state.ledger.contains(&worker),
                        _ => true,
                    })
            }),
            Property::always("no deadlock", |model: &Self, state: &State| {
                // Some open transaction can take a step.
                let is_in_database = |commit: &Commit| {
                    matches!(
                        commit,
                        Commit::SlotLocked | Commit::KeyInserted | Commit::TimeChecked
                    )
                };
                let mut actions = Vec::new();
                model.actions(state, &mut actions);
                actions.retain(|action| match *action {
                    Action::AdvanceGrant(worker) => is_open(&state.grants[worker]),
                    Action::AdvanceCommit(index) => is_in_database(&state.commits[index]),
                    Action::AdvanceRevocation(kind) => is_open(&state.revocations[kind]),
                    _ => false,
                });
                actions.is_empty()
                    || actions
                        .into_iter()
                        .any(|action| model.next_state(state, action).is_some())
            }),
            Property::sometimes(
                "a replacement commits after a takeover",
                |_, state: &State| {
                    state.commits == [Commit::Rejected, Commit::Rejected, Commit::Acknowledged]
                },
            ),
        ]
    }
}

#[test]
fn every_interleaving_keeps_every_property() {
    let checker = FenceModel { defect: None }.checker().spawn_bfs().join();
    checker.assert_properties();
    println!("{} distinct states", checker.unique_state_count());
}

#[test]
fn each_removed_protection_causes_a_violation() {
    for (defect, property_name) in [
        (Defect::SkipFence, "no stale write"),
        (Defect::SkipRowLock, "no stale write"),
        (Defect::SkipHostLock, "no stale write"),
        (Defect::SkipSequenceCheck, "no delayed grant applies"),
        (Defect::CheckTimeBeforeInsert, "every answer is final"),
        (Defect::ReportExpiryWithoutRevoking, "every answer is final"),
    ] {
        let checker = FenceModel {
            defect: Some(defect),
        }
        .checker()
        .spawn_bfs()
        .join();
        checker.assert_any_discovery(property_name);
    }
}
