//! Keeps a statement from acting on the uncommitted writes of another connection's block.
//!
//! A query of one table skips the rows that such a block has inserted, and waits for those that it has
//! updated. Any other statement that has scanned a table of the block is undone, and waits for the block's end.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;

use bytes::Bytes;
use clonesafe_protocol::postgres::create_command;
use clonesafe_protocol::rpc::SqlStatement;
use tokio::time::Instant;

use super::blocks::{Block, Capability, Writes};
use super::overlap::{Admission, is_repeatable};
use super::row_check::Selection;
use super::usage::{TableId, USAGE_SQL, Usage};
use super::{Caller, Transaction};
use crate::effects::{CursorUse, Kind, Target, TargetRows, list_column_names, list_names};
use crate::error::{GuestError, QUERY_CANCELED, find_error_code};
use crate::lexer::Lexer;
use crate::literals::{format_ids, list_values, quote_texts};

/// Evaluates each column of a query.
const ROW_TEST_SQL: &str = "clonesafe_result::pg_catalog.text IS NULL";

impl Transaction {
    /// Admits a statement that takes no lock.
    pub(super) async fn admit_query(
        &mut self,
        caller: &Caller<'_>,
        statement: &mut SqlStatement,
    ) -> Result<Admission, GuestError> {
        let (effects, locks) = (caller.effects, &self.locks);
        let has_hidden_reads =
            effects.has_subquery || locks.has_capability(&effects.called_names, Capability::Read);
        // It is measured all the same, since only the database can tell that it writes nothing.
        if locks.list_foreign_blocks(caller.id).next().is_none() {
            return Ok(Admission::Alone);
        }
        let source = effects
            .source
            .as_ref()
            .filter(|_| !has_hidden_reads && !statement.is_continued);
        let source_name = source.map(|source| &statement.text[source.name.clone()]);
        let mut target_ids = self.measure_usage(caller, source_name).await?;
        // A cursor takes its snapshot now and scans later, so its query runs here to show its tables.
        if effects.cursor_use == Some(CursorUse::Declare)
            && (self.locks.list_foreign_blocks(caller.id))
                .any(|block| !block.written_ids.is_empty())
        {
            let values = match Selection::from_query(statement, caller.settings) {
                Some(selection) => self.select_values(&selection, ROW_TEST_SQL).await?,
                None => None,
            };
            if values.is_none() {
                return self.block_statement(caller).map(Admission::Blocked);
            }
        }
        let is_written = |block: &Block| target_ids.iter().any(|id| block.written_ids.contains(id));
        let has_writer = self.locks.list_foreign_blocks(caller.id).any(is_written);
        let hidden_code = match has_writer {
            true => self.list_hidden_code(caller, &statement.text).await?,
            false => None,
        };
        let may_have_code = |kind| {
            hidden_code
                .as_ref()
                .is_none_or(|kinds| kinds.contains(kind))
        };
        let is_writer = |block: &&Block| target_ids.iter().any(|id| block.written_ids.contains(id));
        let writers = Vec::from_iter(self.locks.list_foreign_blocks(caller.id).filter(is_writer));
        if !writers.is_empty()
            && let Some(selection) = Selection::new(source, statement, caller.settings)
            && let Some(Target {
                name,
                rows: TargetRows::Selected([table, condition]),
            }) = source
        {
            let text = statement.text.clone();
            let table_name = list_names(&text[name.clone()])
                .unwrap_or_default()
                .pop_first()
                .unwrap_or_default();
            let has_writes = |is_kind: fn(&Writes) -> bool| {
                writers
                    .iter()
                    .any(|block| block.writes.get(&table_name).is_some_and(is_kind))
            };
            let (has_inserts, has_updates) = (
                has_writes(|writes| writes.has_inserts),
                has_writes(|writes| writes.has_updates),
            );
            let has_changes =
                |block: &&Block| target_ids.iter().any(|id| block.changed_ids.contains(id));
            let is_opaque = !has_updates && writers.iter().any(has_changes)
                || has_writes(|writes| writes.has_replacements)
                || writers.iter().any(|block| {
                    block.has_unknown_writes
                        || self.locks.has_volatile_call(&block.called_names)
                        || self.locks.usage.has_code(&block.table_ids)
                })
                || writers
                    .iter()
                    .flat_map(|block| block.writes.values())
                    .any(|writes| writes.has_updates || writes.has_replacements)
                    && target_ids
                        .iter()
                        .any(|id| self.locks.usage.has_derived_values(*id));
            let are_unchanged = |names: Option<BTreeSet<String>>| {
                let is_unassigned = |names: BTreeSet<_>| {
                    writers
                        .iter()
                        .all(|block| names.is_disjoint(&block.assigned_names))
                };
                !is_opaque
                    && (!has_updates || !may_have_code("call") && names.is_some_and(is_unassigned))
            };
            // The query cannot see a row that a block has deleted, or has moved out of its condition.
            let has_all_rows = are_unchanged(list_column_names(
                &text[table.start..condition.end],
                0..table.len(),
            ));
            if has_updates && !has_inserts && are_unchanged(list_column_names(&text, table.clone()))
            {
                return Ok(Admission::Overlapping { target_ids });
            }
            // A row that another connection has written in a subtransaction would look like the block's.
            let mut other_ids = self
                .locks
                .blocks
                .get(&caller.id)
                .into_iter()
                .flat_map(|block| &block.transaction_ids)
                .chain(&self.locks.finished_ids);
            let is_alone = other_ids.next().is_none();
            let can_hide_rows = (is_alone || !may_have_code("savepoints"))
                && has_inserts
                && !has_updates
                && !is_opaque
                && !self.locks.has_unrecorded_ids;
            let check = self.format_row_check(caller, "'0'");
            let column = format!("CASE WHEN pg_catalog.age(xmin) <= 0 THEN {check} END");
            match self.select_values(&selection, &column).await? {
                Some(values) if values.contains("held") && can_hide_rows => {
                    statement.text = add_condition(
                        &text,
                        condition.clone(),
                        &format!("{column} IS DISTINCT FROM 'held'"),
                    );
                }
                Some(values) if values.contains("held") => {
                    return self.block_statement(caller).map(Admission::Blocked);
                }
                Some(_) if has_all_rows => {}
                _ => target_ids.clear(),
            }
            // That check has scanned tables too.
            self.measure_usage(caller, None).await?;
        }
        Ok(Admission::Overlapping { target_ids })
    }

    /// Returns the rows of the routine of this name for the names in `text`, or `None` if they are unknown.
    async fn list_hidden_code(
        &mut self,
        caller: &Caller<'_>,
        text: &[u8],
    ) -> Result<Option<HashSet<String>>, GuestError> {
        let Some(names) = list_names(text) else {
            return Ok(None);
        };
        let query = format!(
            "SELECT clonesafe_api.list_hidden_code({})",
            quote_texts(names)
        );
        let response = self
            .run_isolated(caller.settings, true, vec![create_command(query)])
            .await?;
        let output = response.outputs.concat();
        Ok((!response.has_error).then(|| list_values(&output).map(str::to_owned).collect()))
    }

    /// Returns whether the statement before `usage` may have read the writes of another block.
    pub(super) async fn has_dirty_read(
        &mut self,
        caller: &Caller<'_>,
        statement: &SqlStatement,
        target_ids: &[TableId],
        usage: &Usage,
    ) -> Result<bool, GuestError> {
        let [is_dirty, is_dirty_with_code] = [false, true]
            .map(|has_code| self.has_dirty_scan(caller, statement, target_ids, usage, has_code));
        if is_dirty || !is_dirty_with_code || target_ids.is_empty() {
            return Ok(is_dirty_with_code);
        }
        let query = format!(
            "SELECT clonesafe_api.has_reading_code({})",
            format_ids(target_ids)
        );
        let response = self
            .run_isolated(caller.settings, true, vec![create_command(query)])
            .await?;
        Ok(!list_values(&response.outputs.concat()).eq(["f"]))
    }

    /// `has_code` assumes that a write's target has a trigger, a policy or an expression that reads tables.
    fn has_dirty_scan(
        &self,
        caller: &Caller,
        statement: &SqlStatement,
        target_ids: &[TableId],
        usage: &Usage,
        has_code: bool,
    ) -> bool {
        let (effects, locks) = (caller.effects, &self.locks);
        let has_reading_call = locks.has_capability(&effects.called_names, Capability::Read);
        let has_visible_read = effects.has_subquery || has_reading_call;
        let is_dirty = |id: &TableId| {
            let (scan_count, is_target) = (
                usage.count_scans(&locks.usage, *id),
                target_ids.contains(id),
            );
            match effects.target.as_ref().map(|target| &target.rows) {
                // A cursor has its snapshot from the statement that has opened it, but a function takes a new one.
                _ if !is_repeatable(caller, statement) && effects.kind == Kind::Read => {
                    has_reading_call && scan_count > 0
                }
                _ if effects.cursor_use == Some(CursorUse::Declare)
                    && self.may_take_locks(caller) =>
                {
                    effects.kind == Kind::Read
                }
                _ if effects.kind == Kind::Read => scan_count > 0 && !is_target,
                // Any other scan is that of a constraint.
                _ if !has_visible_read && !has_code => false,
                Some(TargetRows::Selected(_)) if is_target => scan_count > 1,
                // Each row takes one scan of the unique index.
                Some(TargetRows::Upserted) if is_target && !has_visible_read => {
                    locks.usage.count_writes(*id) + scan_count > usage.count_writes(*id)
                }
                _ => scan_count > 0,
            }
        };
        let blocks = locks.list_foreign_blocks(caller.id);
        blocks.flat_map(|block| &block.written_ids).any(is_dirty)
    }

    /// Returns until when a statement waits whose `error` may come from the writes of another block.
    pub(super) async fn check_failed_read(
        &mut self,
        caller: &Caller<'_>,
        statement: &SqlStatement,
        target_ids: &[TableId],
        error: &GuestError,
    ) -> Result<Option<Instant>, GuestError> {
        if matches!(
            find_error_code(&error.0),
            Some(QUERY_CANCELED | "55P03" | "40P01") | None
        ) {
            return Ok(None);
        }
        let query = vec![create_command(USAGE_SQL)];
        let response = self.run_isolated(caller.settings, true, query).await?;
        let usage = Usage::parse(&response.outputs.concat());
        let is_dirty = self
            .has_dirty_read(caller, statement, target_ids, &usage)
            .await?;
        is_dirty
            .then(|| self.repeat_later(caller, statement))
            .transpose()
    }
}

/// Returns `text` with a further condition. `clause` is the range of its `WHERE` clause, which can be empty.
fn add_condition(text: &[u8], clause: Range<usize>, condition: &str) -> Bytes {
    let mut lexer = Lexer::new(&text[clause.clone()]);
    let old_condition = match lexer.next() {
        Some(_) => &text[clause.start + lexer.get_offset()..clause.end],
        None => b"true",
    };
    let parts = [
        &text[..clause.start],
        b" WHERE (",
        old_condition,
        b") AND ",
        condition.as_bytes(),
        b" ",
        &text[clause.end..],
    ];
    parts.concat().into()
}
