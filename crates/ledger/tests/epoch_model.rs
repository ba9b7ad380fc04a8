//! An exhaustively checked model of key epochs, as in `crates/database/routines` and `src/key_filter`.
//!
//! Three commits have the same key. Each probes a node's filter, and its call can then be delayed without
//! bound. Rotations, expiry, the filter's refresh and damage to its pages happen at any step. Once, the
//! database returns to an earlier state, as after a restore or a failover, while the node keeps running.

use stateright::{Checker, Model, Property};

const EPOCH_COUNT: usize = 3;
const COMMIT_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    SkipEpochLock,
    SkipUnfilteredEpochs,
    OmitMatches,
    TrustEpochNumber,
    IgnoreFirstEpoch,
    SealOnlyUnexpiredKeys,
    SkipChecksum,
    ExpireOpenEpoch,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Key {
    #[default]
    Absent,
    Stored,
    Expired,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Database {
    first_epoch: usize,
    open_epoch: usize,
    keys: [Key; EPOCH_COUNT],
    /// 0 until the epoch is closed.
    content_ids: [u8; EPOCH_COUNT],
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Filter {
    first_epoch: usize,
    /// The last covered epoch and its content ID.
    last_epoch: Option<(usize, u8)>,
    matches: [bool; EPOCH_COUNT],
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Commit {
    #[default]
    Unsent,
    Sent(Filter),
    /// It holds the epoch lock, and has found the key in no closed epoch.
    Searched {
        open_epoch: usize,
    },
    Finished,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct State {
    database: Database,
    backup: Option<Database>,
    is_restored: bool,
    filter: Filter,
    loaded_ids: [u8; EPOCH_COUNT],
    commits: [Commit; COMMIT_COUNT],
    has_refused_new_key: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    AdvanceCommit(usize),
    Rotate,
    ExpireKey,
    DeleteEpoch,
    /// The epochs below `end_epoch` are sealed.
    RefreshFilter {
        end_epoch: usize,
        is_damaged: bool,
    },
    BackUp,
    Restore,
}

struct Epochs(Option<Defect>);

impl Epochs {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    /// `list_unfiltered_epochs` and `find_request_epochs`.
    fn find_closed_key(&self, database: &Database, filter: Filter) -> bool {
        let last_epoch = filter.last_epoch.filter(|&(epoch, content_id)| {
            self.has_defect(Defect::TrustEpochNumber)
                || epoch >= database.first_epoch && database.content_ids[epoch] == content_id
        });
        (database.first_epoch..database.open_epoch).any(|epoch| {
            let is_covered = last_epoch.is_some_and(|(last_epoch, _)| epoch <= last_epoch)
                && (epoch >= filter.first_epoch || self.has_defect(Defect::IgnoreFirstEpoch));
            let is_searched = !is_covered && !self.has_defect(Defect::SkipUnfilteredEpochs)
                || filter.matches[epoch] && !self.has_defect(Defect::OmitMatches);
            is_searched && database.keys[epoch] == Key::Stored
        })
    }

    fn advance_commit(&self, state: &mut State, index: usize) -> Option<Commit> {
        let database = &mut state.database;
        Some(match state.commits[index] {
            // The commits are interchangeable.
            Commit::Unsent if state.commits[..index].contains(&Commit::Unsent) => return None,
            Commit::Unsent => Commit::Sent(state.filter),
            Commit::Sent(filter) if self.find_closed_key(database, filter) => Commit::Finished,
            Commit::Sent(_) => Commit::Searched {
                open_epoch: database.open_epoch,
            },
            Commit::Searched { open_epoch } => {
                match database.keys[open_epoch] {
                    Key::Absent => database.keys[open_epoch] = Key::Stored,
                    Key::Stored => {}
                    Key::Expired => state.has_refused_new_key = true,
                }
                Commit::Finished
            }
            Commit::Finished => return None,
        })
    }

    fn refresh_filter(&self, state: &mut State, end_epoch: usize, is_damaged: bool) {
        let (database, filter) = (&state.database, &mut state.filter);
        (filter.first_epoch, filter.last_epoch) = (database.first_epoch, None);
        for epoch in 0..EPOCH_COUNT {
            if epoch < database.first_epoch
                || state.loaded_ids[epoch] != database.content_ids[epoch]
            {
                (state.loaded_ids[epoch], filter.matches[epoch]) = (0, false);
            }
        }
        for epoch in database.first_epoch..database.open_epoch {
            if state.loaded_ids[epoch] == 0 {
                if epoch >= end_epoch || is_damaged && !self.has_defect(Defect::SkipChecksum) {
                    break;
                }
                state.loaded_ids[epoch] = database.content_ids[epoch];
                filter.matches[epoch] = match database.keys[epoch] {
                    _ if is_damaged => false,
                    Key::Expired => !self.has_defect(Defect::SealOnlyUnexpiredKeys),
                    key => key == Key::Stored,
                };
            }
            filter.last_epoch = Some((epoch, database.content_ids[epoch]));
        }
    }
}

impl Model for Epochs {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend((0..COMMIT_COUNT).map(Action::AdvanceCommit));
        actions.extend([Action::Rotate, Action::ExpireKey, Action::DeleteEpoch]);
        actions.extend([Action::BackUp, Action::Restore]);
        for end_epoch in 0..EPOCH_COUNT {
            actions.extend([false, true].map(|is_damaged| Action::RefreshFilter {
                end_epoch,
                is_damaged,
            }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = *state;
        let holds_lock = |commit: &Commit| matches!(commit, Commit::Searched { .. });
        let database = &mut state.database;
        let has_closed_epoch = database.first_epoch < database.open_epoch;
        let first_key = &mut database.keys[database.first_epoch];
        match action {
            Action::AdvanceCommit(index) => {
                state.commits[index] = self.advance_commit(&mut state, index)?;
            }
            Action::Rotate
                if database.open_epoch + 1 < EPOCH_COUNT
                    && (!state.commits.iter().any(holds_lock)
                        || self.has_defect(Defect::SkipEpochLock)) =>
            {
                database.content_ids[database.open_epoch] = 1 + u8::from(state.is_restored);
                database.open_epoch += 1;
            }
            Action::ExpireKey
                if *first_key == Key::Stored
                    && (has_closed_epoch || self.has_defect(Defect::ExpireOpenEpoch)) =>
            {
                *first_key = Key::Expired;
            }
            Action::DeleteEpoch if has_closed_epoch && *first_key != Key::Stored => {
                database.first_epoch += 1;
            }
            Action::RefreshFilter {
                end_epoch,
                is_damaged,
            } => self.refresh_filter(&mut state, end_epoch, is_damaged),
            Action::BackUp if state.backup.is_none() && !state.is_restored => {
                state.backup = Some(*database);
            }
            Action::Restore => {
                (*database, state.is_restored) = (state.backup.take()?, true);
                for commit in state.commits.iter_mut().filter(|commit| holds_lock(commit)) {
                    *commit = Commit::Finished;
                }
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the key is stored at most once", |_, state: &State| {
                let keys = state.database.keys.iter();
                keys.filter(|key| **key == Key::Stored).count() <= 1
            }),
            Property::always("an expired key is accepted", |_, state: &State| {
                !state.has_refused_new_key
            }),
            Property::sometimes("an expired key commits again", |_, state: &State| {
                state.is_restored
                    && state.database.keys == [Key::Expired, Key::Expired, Key::Stored]
            }),
        ]
    }
}

#[test]
fn key_commits_once_across_rotations_expiry_and_restores() {
    let checker = Epochs(None).checker().spawn_dfs().join();
    checker.assert_properties();
}

#[test]
fn each_rule_is_necessary() {
    let repeat = "the key is stored at most once";
    for (defect, property) in [
        (Defect::SkipEpochLock, repeat),
        (Defect::SkipUnfilteredEpochs, repeat),
        (Defect::OmitMatches, repeat),
        (Defect::TrustEpochNumber, repeat),
        (Defect::IgnoreFirstEpoch, repeat),
        (Defect::SealOnlyUnexpiredKeys, repeat),
        (Defect::SkipChecksum, repeat),
        (Defect::ExpireOpenEpoch, "an expired key is accepted"),
    ] {
        let checker = Epochs(Some(defect)).checker();
        let checker = checker.finish_when(stateright::HasDiscoveries::AnyFailures);
        let discovery = checker.spawn_bfs().join().discovery(property);
        assert!(discovery.is_some(), "{defect:?} violates nothing");
    }
}
