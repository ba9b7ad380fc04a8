//! One request ID whose bucket moves twice, while attempts reach arbitrary cells, as through gateways with
//! stale bucket tables. The commit's check of the owner is built, and the moves are the plan in
//! journal/decisions/cells.md. Every step of a move can be repeated, or arrive late.

use stateright::{Checker, Model, Property};

const CELL_COUNT: usize = 3;
const ATTEMPT_COUNT: usize = 2;

#[derive(Clone, Copy, PartialEq)]
enum Defect {
    SkipCommitCheck,
    SkipLookupCheck,
    /// A release does not wait for the commits that have checked the owner.
    SkipBucketLock,
    AcquireBeforeRelease,
    SkipFormerOwners,
    AskOnlyLastOwner,
    SkipRevisionCheck,
    /// A restored cell uses the bucket table of its backup.
    TrustRestoredTable,
}

/// Move N takes the bucket from cell N - 1 to cell N.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Ownership {
    Future,
    Owner,
    Former,
    /// The cell was restored, and has not read the catalog's table.
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Attempt {
    Unsent,
    /// Its transaction in this cell has checked the owner, and holds the lock.
    Checked(usize),
    Ended,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    ownerships: [Ownership; CELL_COUNT],
    /// The catalog records a move before its first step.
    started_move_count: usize,
    released_move_count: usize,
    has_commit: [bool; CELL_COUNT],
    attempts: [Attempt; ATTEMPT_COUNT],
    has_wrong_miss: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    LookUp(usize),
    CheckOwner(usize, usize),
    Commit(usize),
    StartMove,
    Release(usize),
    Acquire(usize),
    /// The backup has the cell's commits, and lacks its release.
    Restore(usize),
    ReadTable(usize),
}

struct MoveModel {
    defect: Option<Defect>,
}

impl MoveModel {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    /// Returns whether `cell` or a former owner that it asks has the request ID.
    fn find_commit(&self, state: &State, cell: usize) -> bool {
        let first_cell = match self.defect {
            Some(Defect::SkipFormerOwners) => cell,
            Some(Defect::AskOnlyLastOwner) => cell.saturating_sub(1),
            _ => 0,
        };
        state.has_commit[first_cell..=cell].contains(&true)
    }

    fn is_enabled(&self, state: &State, action: Action) -> bool {
        let is_owner = |cell: usize| state.ownerships[cell] == Ownership::Owner;
        let is_locked = |cell| state.attempts.contains(&Attempt::Checked(cell));
        match action {
            Action::LookUp(cell) => is_owner(cell) || self.has_defect(Defect::SkipLookupCheck),
            Action::CheckOwner(index, cell) => {
                state.attempts[index] == Attempt::Unsent
                    && (is_owner(cell) || self.has_defect(Defect::SkipCommitCheck))
            }
            Action::Commit(index) => matches!(state.attempts[index], Attempt::Checked(_)),
            Action::StartMove => {
                is_owner(state.started_move_count) && state.started_move_count + 1 < CELL_COUNT
            }
            Action::Release(cell) => {
                cell < state.started_move_count
                    && (!is_locked(cell) || self.has_defect(Defect::SkipBucketLock))
            }
            Action::Acquire(cell) => {
                let move_count = match self.has_defect(Defect::AcquireBeforeRelease) {
                    true => state.started_move_count,
                    false => state.released_move_count,
                };
                (1..=move_count).contains(&cell)
                    && (state.ownerships[cell] == Ownership::Future
                        || self.has_defect(Defect::SkipRevisionCheck))
            }
            Action::Restore(cell) => {
                state.ownerships[cell] != Ownership::Future && !is_locked(cell)
            }
            Action::ReadTable(cell) => state.ownerships[cell] == Ownership::Unknown,
        }
    }
}

impl Model for MoveModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            ownerships: [Ownership::Owner, Ownership::Future, Ownership::Future],
            started_move_count: 0,
            released_move_count: 0,
            has_commit: [false; CELL_COUNT],
            attempts: [Attempt::Unsent; ATTEMPT_COUNT],
            has_wrong_miss: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(Action::StartMove);
        actions.extend((0..ATTEMPT_COUNT).map(Action::Commit));
        for cell in 0..CELL_COUNT {
            let kinds = [
                Action::LookUp,
                Action::Release,
                Action::Acquire,
                Action::Restore,
                Action::ReadTable,
            ];
            actions.extend(kinds.map(|create_action| create_action(cell)));
            actions.extend((0..ATTEMPT_COUNT).map(|index| Action::CheckOwner(index, cell)));
        }
        actions.retain(|action| self.is_enabled(state, *action));
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        match action {
            Action::LookUp(cell) => {
                state.has_wrong_miss |=
                    last.has_commit.contains(&true) && !self.find_commit(last, cell);
            }
            Action::CheckOwner(index, cell) => {
                state.attempts[index] = match self.find_commit(last, cell) {
                    true => Attempt::Ended,
                    false => Attempt::Checked(cell),
                }
            }
            Action::Commit(index) => {
                if let Attempt::Checked(cell) =
                    std::mem::replace(&mut state.attempts[index], Attempt::Ended)
                {
                    state.has_commit[cell] = true;
                }
            }
            Action::StartMove => state.started_move_count += 1,
            Action::Release(cell) => {
                state.ownerships[cell] = Ownership::Former;
                state.released_move_count = last.released_move_count.max(cell + 1);
            }
            Action::Restore(cell) if !self.has_defect(Defect::TrustRestoredTable) => {
                state.ownerships[cell] = Ownership::Unknown;
            }
            Action::ReadTable(cell) if cell < last.started_move_count => {
                state.ownerships[cell] = Ownership::Former
            }
            Action::Acquire(cell) | Action::Restore(cell) | Action::ReadTable(cell) => {
                state.ownerships[cell] = Ownership::Owner;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("one commit", |_, state: &State| {
                state.has_commit.iter().filter(|has| **has).count() <= 1
            }),
            Property::always("no wrong miss", |_, state: &State| !state.has_wrong_miss),
            Property::sometimes("the last owner commits", |_, state: &State| {
                state.has_commit[CELL_COUNT - 1]
            }),
        ]
    }
}

#[test]
fn no_interleaving_commits_in_two_cells() {
    let checker = MoveModel { defect: None }.checker().spawn_bfs().join();
    checker.assert_properties();
}

#[test]
fn each_seeded_defect_of_a_move_causes_a_violation() {
    for (defect, property_name) in [
        (Defect::SkipCommitCheck, "one commit"),
        (Defect::SkipLookupCheck, "no wrong miss"),
        (Defect::SkipBucketLock, "one commit"),
        (Defect::AcquireBeforeRelease, "one commit"),
        (Defect::SkipFormerOwners, "one commit"),
        (Defect::AskOnlyLastOwner, "one commit"),
        (Defect::SkipRevisionCheck, "one commit"),
        (Defect::TrustRestoredTable, "one commit"),
    ] {
        let model = MoveModel {
            defect: Some(defect),
        };
        model
            .checker()
            .spawn_bfs()
            .join()
            .assert_any_discovery(property_name);
    }
}
