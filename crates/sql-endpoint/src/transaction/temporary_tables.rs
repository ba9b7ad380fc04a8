//! Gives each temporary table an owner and an `ON COMMIT` action, although the connections share a
//! backend whose transaction never commits. It does no I/O.

use std::collections::{BTreeMap, HashSet};

use clonesafe_protocol::postgres::create_command;
use clonesafe_protocol::rpc::SqlStatement;

use super::usage::TableId;
use crate::effects::{Effects, Kind};
use crate::frames::ConnectionId;
use crate::literals::{format_ids, list_values, quote_text, quote_texts};

/// The action precedes the query of `CREATE TABLE AS`, so the start of a long text is enough.
const MAX_DEFINITION_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq)]
enum CommitAction {
    Preserve,
    Delete,
    Drop,
}

struct Table {
    action: CommitAction,
    /// Several connections can take turns with a table that each `COMMIT` empties.
    owner_ids: HashSet<ConnectionId>,
}

#[derive(Default)]
pub(super) struct TemporaryTables {
    tables: BTreeMap<TableId, Table>,
    dropped_ids: Vec<TableId>,
    emptied_ids: Vec<TableId>,
}

/// A statement has asked for a table of its own, and got one with another connection's rows.
pub(super) struct ForeignTable;

impl TemporaryTables {
    /// Returns the query that finds the tables which the statement with `text` has created.
    pub(super) fn create_query(&self, effects: &Effects, text: &[u8]) -> Option<SqlStatement> {
        if effects.kind != Kind::Other && effects.called_names.is_empty() {
            return None;
        }
        let length = if effects.names_temporary_table {
            MAX_DEFINITION_BYTES
        } else {
            0
        };
        let text = quote_text(&String::from_utf8_lossy(&text[..text.len().min(length)]));
        let (known_ids, names) = (
            format_ids(self.tables.keys()),
            quote_texts(&effects.called_names),
        );
        Some(create_command(format!(
            "SELECT clonesafe_api.list_created_tables({known_ids}, {text}, {names})"
        )))
    }

    pub(super) fn record_tables(
        &mut self,
        owner_id: ConnectionId,
        output: &[u8],
    ) -> Result<(), ForeignTable> {
        let rows = list_values(output).filter_map(|row| row.split_once(' '));
        for (id, action) in rows.filter_map(|(id, action)| Some((id.parse().ok()?, action))) {
            let table = self.tables.entry(id).or_insert_with(|| Table {
                action: match action {
                    "drop" => CommitAction::Drop,
                    "delete" => CommitAction::Delete,
                    _ => CommitAction::Preserve,
                },
                owner_ids: HashSet::new(),
            });
            table.owner_ids.insert(owner_id);
            if table.owner_ids.len() > 1 && table.action != CommitAction::Delete {
                return Err(ForeignTable);
            }
        }
        Ok(())
    }

    pub(super) fn record_commit(&mut self, owner_id: ConnectionId) {
        self.tables.retain(|id, table| {
            let action = table.owner_ids.contains(&owner_id).then_some(table.action);
            match action {
                Some(CommitAction::Drop) => self.dropped_ids.push(*id),
                Some(CommitAction::Delete) => self.emptied_ids.push(*id),
                _ => {}
            }
            action != Some(CommitAction::Drop)
        });
    }

    pub(super) fn record_discard(&mut self, owner_id: ConnectionId) {
        let is_abandoned = |_: &TableId, table: &mut Table| {
            table.owner_ids.remove(&owner_id) && table.owner_ids.is_empty()
        };
        let abandoned = self.tables.extract_if(.., is_abandoned);
        self.dropped_ids.extend(abandoned.map(|(id, _)| id));
    }

    pub(super) fn list_owner_ids(&self) -> impl Iterator<Item = ConnectionId> {
        self.tables
            .values()
            .flat_map(|table| table.owner_ids.iter().copied())
    }

    /// Returns the statement that drops and empties tables as recorded since the last call.
    pub(super) fn take_statement(&mut self) -> Option<SqlStatement> {
        let lists = [&mut self.dropped_ids, &mut self.emptied_ids].map(std::mem::take);
        let [dropped_ids, emptied_ids] = lists.each_ref().map(format_ids);
        let call =
            format!("SELECT clonesafe_api.clear_temporary_tables({dropped_ids}, {emptied_ids})");
        lists
            .iter()
            .any(|ids| !ids.is_empty())
            .then(|| create_command(call))
    }
}
