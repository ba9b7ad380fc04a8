//! Maps the transaction blocks of several connections onto one stack of savepoints. It does no I/O.
//!
//! A connection has one *frame*, a savepoint, for its block and one for each savepoint in it. A
//! rollback also undoes whatever other connections did after that savepoint, so it is possible only
//! if they wrote nothing. Taking an advisory lock or an explicit table lock counts as a write.

pub(crate) type ConnectionId = u64;

struct Frame<State> {
    /// `None` once released. The savepoint remains while others are above it.
    owner: Option<ConnectionId>,
    /// The connections that wrote after this savepoint and before the next one. A write is recorded
    /// only if another connection has a frame at that time.
    writers: Vec<ConnectionId>,
    /// What a rollback to this savepoint restores.
    state: State,
}

pub(crate) struct Frames<State> {
    stack: Vec<Frame<State>>,
    /// Must run before the next statement.
    commands: Vec<String>,
}

/// A rollback would undo a write of another connection.
#[derive(Debug)]
pub(crate) struct ForeignWrite;

impl<State> Frames<State> {
    pub(crate) fn new() -> Self {
        let (stack, commands) = (Vec::new(), Vec::new());
        Self { stack, commands }
    }

    pub(crate) fn take_commands(&mut self) -> Vec<String> {
        std::mem::take(&mut self.commands)
    }

    pub(crate) fn count_frames(&self, owner: ConnectionId) -> usize {
        self.find_frames(owner).count()
    }

    /// Returns the number of savepoints below the owner's first one.
    pub(crate) fn find_first_index(&self, owner: ConnectionId) -> Option<usize> {
        self.find_frames(owner).next()
    }

    pub(crate) fn list_owners(&self) -> impl Iterator<Item = ConnectionId> {
        self.stack.iter().filter_map(|frame| frame.owner)
    }

    pub(crate) fn get_top_owner(&self) -> Option<ConnectionId> {
        self.stack.last()?.owner
    }

    /// Returns whether a write of `owner` must be recorded.
    pub(crate) fn is_shared(&self, owner: ConnectionId) -> bool {
        self.list_owners().any(|other| other != owner)
    }

    /// Returns whether `roll_back_frames` would succeed.
    pub(crate) fn can_roll_back(&self, owner: ConnectionId, kept_count: usize) -> bool {
        let index = self.find_frames(owner).nth(kept_count);
        let undone = &self.stack[index.unwrap_or(self.stack.len())..];
        let mut writers = undone.iter().flat_map(|frame| &frame.writers);
        writers.all(|writer| *writer == owner)
            || clonesafe_faults::is_injected("ignore_foreign_writes")
    }

    pub(crate) fn push_frame(&mut self, owner: ConnectionId, state: State) {
        self.commands
            .push(format!("SAVEPOINT frame_{}", self.stack.len()));
        self.stack.push(Frame {
            owner: Some(owner),
            writers: Vec::new(),
            state,
        });
    }

    pub(crate) fn record_write(&mut self, writer: ConnectionId) {
        if let Some(frame) = self.stack.last_mut()
            && !frame.writers.contains(&writer)
        {
            frame.writers.push(writer);
        }
    }

    /// Keeps the work of the owner's frames after the first `kept_count`, and ends those frames.
    pub(crate) fn release_frames(&mut self, owner: ConnectionId, kept_count: usize) {
        let owned = self
            .stack
            .iter_mut()
            .filter(|frame| frame.owner == Some(owner));
        owned.skip(kept_count).for_each(|frame| frame.owner = None);
        let top_index = self.stack.iter().rposition(|frame| frame.owner.is_some());
        let length = top_index.map_or(0, |index| index + 1);
        if length < self.stack.len() {
            self.commands.push(format!("RELEASE frame_{length}"));
            for frame in self.stack.split_off(length) {
                frame
                    .writers
                    .into_iter()
                    .for_each(|writer| self.record_write(writer));
            }
        }
    }

    /// Undoes the owner's frames after the first `kept_count`, and returns the state before them.
    /// Other connections lose their later frames, which hold no write.
    pub(crate) fn roll_back_frames(
        &mut self,
        owner: ConnectionId,
        kept_count: usize,
    ) -> Result<Option<&State>, ForeignWrite> {
        if !self.can_roll_back(owner, kept_count) {
            return Err(ForeignWrite);
        }
        let Some(index) = self.find_frames(owner).nth(kept_count) else {
            return Ok(None);
        };
        self.commands.push(format!("ROLLBACK TO frame_{index}"));
        self.stack.truncate(index + 1);
        self.stack[index].writers.clear();
        Ok(Some(&self.stack[index].state))
    }

    fn find_frames(&self, owner: ConnectionId) -> impl Iterator<Item = usize> + use<'_, State> {
        (0..self.stack.len()).filter(move |index| self.stack[*index].owner == Some(owner))
    }
}

#[cfg(test)]
mod tests {
    use clonesafe_test_support::create_proptest_config;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// The rows of one transaction, and the row count at each of its savepoints.
    #[derive(Default)]
    struct Server {
        rows: Vec<usize>,
        savepoints: Vec<usize>,
    }

    impl Server {
        fn run_commands(&mut self, commands: Vec<String>) {
            for command in commands {
                let (verb, index) = command.split_once(" frame_").unwrap();
                let index: usize = index.parse().unwrap();
                if verb == "SAVEPOINT" {
                    assert_eq!(index, self.savepoints.len());
                    self.savepoints.push(self.rows.len());
                } else if verb == "RELEASE" {
                    assert!(index < self.savepoints.len());
                    self.savepoints.truncate(index);
                } else {
                    self.rows.truncate(self.savepoints[index]);
                    self.savepoints.truncate(index + 1);
                }
            }
        }
    }

    proptest! {
        #![proptest_config(create_proptest_config(256))]

        /// Each connection's model is its own stack of levels, as on a server of its own.
        #[test]
        fn server_holds_the_rows_of_independent_connections(steps in vec((0..3usize, 0..6u8), 0..60)) {
            let (mut frames, mut server) = (Frames::new(), Server::default());
            let mut models = vec![vec![Vec::new()]; 3];
            for (row, (index, action)) in steps.into_iter().enumerate() {
                let (owner, levels) = (index as u64, &mut models[index]);
                let depth = levels.len() - 1;
                match action {
                    0 => levels.push(Vec::new()),
                    1..=3 if depth > 0 => {
                        while frames.count_frames(owner) < depth {
                            frames.push_frame(owner, ());
                        }
                        server.run_commands(frames.take_commands());
                        if action < 3 {
                            server.rows.push(row);
                            levels[depth].push(row);
                            if frames.is_shared(owner) {
                                frames.record_write(owner);
                            }
                        }
                    }
                    4 if depth > 0 => {
                        frames.release_frames(owner, depth - 1);
                        let released = levels.remove(depth);
                        levels[depth - 1].extend(released);
                    }
                    5 if depth > 0 => {
                        if frames.roll_back_frames(owner, depth - 1).is_err() {
                            return Ok(());
                        }
                        frames.release_frames(owner, depth - 1);
                        levels.pop();
                    }
                    _ => {}
                }
                server.run_commands(frames.take_commands());
                let mut expected = models.concat().concat();
                expected.sort_unstable();
                prop_assert_eq!(&server.rows, &expected);
            }
        }
    }
}
