//! Gives each declared cursor an owner and the effects of its query. A released savepoint closes no
//! cursor, so the end of a block must. It does no I/O.

use std::collections::HashMap;

use bytes::Bytes;

use super::blocks::Block;
use super::{Caller, Transaction};
use crate::effects::{CursorUse, Effects, Kind};
use crate::frames::ConnectionId;

/// The cursors beyond this count stay open, like those that a function opens.
const MAX_CURSOR_COUNT: usize = 1024;

struct Cursor {
    owner_id: ConnectionId,
    /// The depth of the savepoint whose rollback closes it.
    depth: usize,
    fetch_effects: Effects,
}

#[derive(Default)]
pub(super) struct Cursors {
    cursors: HashMap<String, Cursor>,
    /// The backend closes these cursors and portals before its next statement.
    pub(super) closed_names: Vec<Bytes>,
}

impl Cursors {
    pub(super) fn record_statement(&mut self, caller: &Caller) {
        let effects = caller.effects;
        if effects.cursor_use == Some(CursorUse::Declare)
            && !effects.cursor_name.is_empty()
            && (self.cursors.len() < MAX_CURSOR_COUNT
                || self.cursors.contains_key(&effects.cursor_name))
        {
            let cursor = Cursor {
                owner_id: caller.id,
                depth: caller.depth,
                fetch_effects: create_fetch_effects(effects),
            };
            self.cursors.insert(effects.cursor_name.clone(), cursor);
        }
    }

    /// Closes the owner's cursors from its levels after the first `kept_count`.
    pub(super) fn close_cursors(&mut self, owner_id: ConnectionId, kept_count: usize) {
        let is_closed = |_: &String, cursor: &mut Cursor| {
            cursor.owner_id == owner_id && cursor.depth > kept_count
        };
        let closed = self.cursors.extract_if(is_closed);
        self.closed_names
            .extend(closed.map(|(name, _)| name.into()));
    }

    pub(super) fn record_release(&mut self, owner_id: ConnectionId, kept_count: usize) {
        let owned = self
            .cursors
            .values_mut()
            .filter(|cursor| cursor.owner_id == owner_id);
        owned.for_each(|cursor| cursor.depth = cursor.depth.min(kept_count));
    }
}

impl Transaction {
    /// Returns the effects of the cursor's query if `effects` are those of a `FETCH` or `MOVE`.
    pub(crate) fn find_fetch_effects(
        &self,
        id: ConnectionId,
        effects: &Effects,
    ) -> Option<Effects> {
        // A function has opened a cursor that is unknown, so it can do what the block's calls can.
        let describe_unknown = |block: &Block| Effects {
            has_locking_clause: block.has_unknown_locks
                || self.locks.has_volatile_call(&block.called_names),
            ..Effects::default()
        };
        (effects.cursor_use == Some(CursorUse::Fetch)).then(|| {
            match self.cursors.cursors.get(&effects.cursor_name) {
                Some(cursor) => create_fetch_effects(&cursor.fetch_effects),
                None => create_fetch_effects(
                    &self
                        .locks
                        .blocks
                        .get(&id)
                        .map(describe_unknown)
                        .unwrap_or_default(),
                ),
            }
        })
    }

    pub(crate) fn close_cursors(&mut self, id: ConnectionId) {
        self.cursors.close_cursors(id, 0);
    }
}

fn create_fetch_effects(query: &Effects) -> Effects {
    Effects {
        kind: if query.has_locking_clause {
            Kind::Lock
        } else {
            Kind::Read
        },
        called_names: query.called_names.clone(),
        advisory_call_count: query.advisory_call_count,
        has_locking_clause: query.has_locking_clause,
        is_notifying: query.is_notifying,
        has_from_clause: true,
        is_query: true,
        cursor_use: Some(CursorUse::Fetch),
        ..Effects::default()
    }
}
