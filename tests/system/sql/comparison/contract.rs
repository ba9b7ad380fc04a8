//! A model of the manual's rules, which says which refusals they allow for a program.
//!
//! It knows only the declared effect of each statement, and the answers of a plain server.

use super::session::Answer;
use super::{CONNECTIONS, Refusal};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Effect {
    Begin,
    Commit,
    Rollback,
    Read,
    /// A write, cursor, savepoint, row lock or setting, after which a block keeps the session.
    Hold,
    /// Takes an advisory lock or a table's lock, after which no block of the invocation yields.
    Lock,
    /// Can leave a temporary object, unless its block is rolled back.
    TemporaryObject,
    /// Writes a table with a deferrable trigger.
    DeferrableTrigger,
    /// Can leave a session lock, which outlives a rollback, and would outlive the invocation.
    SessionLock,
    /// A routine resets `app.tenant`.
    RoutineReset,
}

/// What the routines of a schema can do.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub enum Routines {
    #[default]
    Stable,
    Volatile,
    Dynamic,
    LocalSettings,
    SessionSettings,
}

/// The endpoint finds a deferred violation only after the block's `COMMIT` has succeeded. Until then
/// it runs statements that the server has skipped, and can find another broken rule first.
const VIOLATION_REFUSALS: [Refusal; 5] = [
    Refusal::DeferredViolation,
    Refusal::TemporaryObject,
    Refusal::SessionLock,
    Refusal::DeferrableTrigger,
    Refusal::SessionSetting,
];

#[derive(Default)]
pub struct Contract {
    pub routines: Routines,
    /// For each connection, the effects of the statements in its open block.
    open_blocks: [Vec<Effect>; CONNECTIONS.len()],
    has_lock: bool,
    /// A block that has done more than read has committed.
    has_committed_effect: bool,
    /// The rules that any further statement breaks.
    pub pending_refusals: Vec<Refusal>,
    pub allowed_refusals: Vec<Refusal>,
}

impl Contract {
    pub fn new(routines: Routines) -> Self {
        Self {
            routines,
            ..Self::default()
        }
    }

    /// Returns the connection whose open block does not yield the session.
    pub fn find_owner(&self) -> Option<usize> {
        let can_yield = !self.has_lock
            && (self.routines == Routines::Stable
                || self.routines == Routines::Volatile && !self.has_committed_effect);
        let is_holding = |effect: &Effect| *effect != Effect::Read || !can_yield;
        let mut blocks = self.open_blocks.iter();
        blocks.position(|effects| effects.iter().any(is_holding))
    }

    pub fn end_block(&mut self, connection_index: usize, is_committed: bool) {
        for effect in std::mem::take(&mut self.open_blocks[connection_index]) {
            self.has_committed_effect |= is_committed && effect != Effect::Read;
            self.pending_refusals.extend(match effect {
                Effect::TemporaryObject if is_committed => Some(Refusal::TemporaryObject),
                Effect::DeferrableTrigger if is_committed => Some(Refusal::DeferrableTrigger),
                Effect::SessionLock => Some(Refusal::SessionLock),
                _ => None,
            });
            if is_committed && self.routines == Routines::SessionSettings {
                self.pending_refusals.push(Refusal::SessionSetting);
            }
        }
    }

    /// Records the `statements` of one request, up to the first that has failed.
    pub fn record_step(
        &mut self,
        connection_index: usize,
        statements: &[(Effect, String)],
        answer: &Answer,
    ) {
        let owner_index = self.find_owner();
        if owner_index.is_some_and(|index| index != connection_index) {
            self.allowed_refusals.push(Refusal::IdleBlock);
        }
        let success_count = answer.results.len();
        for (index, (effect, text)) in statements.iter().enumerate().take(success_count + 1) {
            let mut effects = self.open_blocks[connection_index].iter();
            if text.ends_with("READ ONLY") && effects.any(|effect| *effect != Effect::Read) {
                self.allowed_refusals.push(Refusal::LateReadOnly);
            }
            match (effect, answer.results.get(index)) {
                (Effect::Commit | Effect::Rollback, Some(tag)) => {
                    self.end_block(connection_index, tag == "COMMIT");
                }
                (Effect::Begin | Effect::Commit | Effect::Rollback, _) => {}
                _ => {
                    self.allowed_refusals.extend(&self.pending_refusals);
                    if *effect == Effect::RoutineReset
                        && CONNECTIONS[connection_index].1.contains("app.tenant")
                    {
                        self.allowed_refusals.push(Refusal::ResetSetting);
                    }
                    if *effect == Effect::SessionLock {
                        self.allowed_refusals.push(Refusal::SessionLock);
                    }
                    self.has_lock |= matches!(effect, Effect::Lock | Effect::SessionLock);
                    self.open_blocks[connection_index].push(*effect);
                }
            }
        }
        if answer.transaction_status == 'I' {
            self.end_block(connection_index, answer.error.is_none());
            // The name of each deferrable constraint has this prefix.
            if (answer.error.as_ref()).is_some_and(|error| error.contains(" deferrable_")) {
                self.allowed_refusals.extend(VIOLATION_REFUSALS);
            }
        }
    }
}
