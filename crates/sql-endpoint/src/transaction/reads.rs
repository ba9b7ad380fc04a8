//! Keeps a statement from acting on the uncommitted writes of another connection's block.
//!
//! A query of one table skips the rows that such a block has inserted, and waits for those that it has
//! updated. Any other statement that has scanned a table of the block waits for a while, and then
//! becomes a *dependent* of it: the invocation fails if the block's later writes or its rollback change its result.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;

use bytes::Bytes;
use clonesafe_protocol::postgres::create_command;
use clonesafe_protocol::rpc::SqlStatement;

use super::blocks::{Block, Capability, Writes};
use super::overlap::Admission;
use super::row_check::Selection;
use super::usage::{TableId, Usage};
use super::{Caller, Transaction};
use crate::budget::Charge;
use crate::effects::{CursorUse, Kind, Target, TargetRows, list_column_names, list_names};
use crate::error::GuestError;
use crate::frames::ConnectionId;
use crate::lexer::Lexer;
use crate::literals::{list_values, quote_texts};

const MAX_QUERY_COUNT: usize = 32;
/// Does not depend on the order of the rows.
const DIGEST_SQL: &str =
    "pg_catalog.sum(pg_catalog.hashtextextended(clonesafe_result::pg_catalog.text, 0))";

/// Other connections' statements that may have seen a block's writes.
#[derive(Default)]
pub(super) struct Dependents {
    queries: Vec<Query>,
    /// The tables that were scanned by statements whose results cannot be compared.
    table_ids: HashSet<TableId>,
}

struct Query {
    selection: Selection,
    table_ids: HashSet<TableId>,
    _charge: Charge,
}

/// A block's dependent queries, each with the digest of its result.
#[derive(Default)]
pub(super) struct Digests(Vec<(Selection, Option<HashSet<String>>)>);

impl Dependents {
    pub(super) fn is_empty(&self) -> bool {
        self.queries.is_empty() && self.table_ids.is_empty()
    }
}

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
        if locks.list_foreign_blocks(caller.id).next().is_none() && !locks.has_dependents(caller.id)
        {
            return Ok(Admission::Alone);
        }
        let source = effects
            .source
            .as_ref()
            .filter(|_| !has_hidden_reads && !statement.is_continued);
        let source_name = source.map(|source| &statement.text[source.name.clone()]);
        let mut target_ids = self.measure_usage(caller, source_name).await?;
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

    /// Returns the tables with other blocks' writes that the statement before `usage` may have read.
    pub(super) fn list_dirty_ids(
        &self,
        caller: &Caller,
        is_fetch: bool,
        target_ids: &[TableId],
        usage: &Usage,
    ) -> HashSet<TableId> {
        let (effects, locks) = (caller.effects, &self.locks);
        let is_dirty = |id: &TableId| {
            let (scan_count, is_target) = (
                usage.count_scans(&locks.usage, *id),
                target_ids.contains(id),
            );
            match effects.target.as_ref().map(|target| &target.rows) {
                // A cursor has its snapshot from the statement that has opened it, and scans later.
                _ if is_fetch && effects.kind == Kind::Read => false,
                _ if effects.cursor_use == Some(CursorUse::Declare) => effects.kind == Kind::Read,
                _ if effects.kind == Kind::Read => scan_count > 0 && !is_target,
                // Any other scan is that of a constraint.
                _ if !effects.has_subquery
                    && !locks.has_capability(&effects.called_names, Capability::Read) =>
                {
                    false
                }
                Some(TargetRows::Selected(_)) if is_target => scan_count > 1,
                _ => scan_count > 0,
            }
        };
        let ids = locks
            .list_foreign_blocks(caller.id)
            .flat_map(|block| &block.written_ids);
        ids.copied().filter(is_dirty).collect()
    }

    pub(super) fn record_dependent(
        &mut self,
        caller: &Caller,
        statement: &SqlStatement,
        dirty_ids: &HashSet<TableId>,
    ) {
        let effects = caller.effects;
        let is_insert = effects
            .target
            .as_ref()
            .is_some_and(|target| target.rows == TargetRows::Inserted);
        let is_comparable = !self.may_take_locks(caller)
            || is_insert && !self.locks.has_volatile_call(&effects.called_names);
        let byte_count = 2 * statement.text.len() + statement.binding.len();
        for (id, block) in &mut self.locks.blocks {
            if *id == caller.id || block.written_ids.is_disjoint(dirty_ids) {
                continue;
            }
            let Dependents { queries, table_ids } = &mut block.dependents;
            let selection = Selection::from_query(statement, caller.settings);
            match (selection, caller.worker.budget.charge_bytes(byte_count)) {
                (Some(selection), Ok(_charge))
                    if is_comparable && queries.len() < MAX_QUERY_COUNT =>
                {
                    queries.push(Query {
                        selection,
                        table_ids: dirty_ids.clone(),
                        _charge,
                    });
                }
                _ => table_ids.extend(dirty_ids),
            }
        }
    }

    /// Call it before a write or a rollback of the block of `id`, and `check_digests` after that.
    pub(super) async fn compute_digests(&mut self, id: ConnectionId) -> Digests {
        let take_dependents = |block: &mut Block| std::mem::take(&mut block.dependents);
        let mut dependents = self
            .locks
            .blocks
            .get_mut(&id)
            .map(take_dependents)
            .unwrap_or_default();
        let mut digests = Digests::default();
        for query in std::mem::take(&mut dependents.queries) {
            let digest = self.select_digest(&query.selection).await;
            // A result with random values cannot be compared.
            if digest.is_some() && self.select_digest(&query.selection).await == digest {
                digests.0.push((query.selection.clone(), digest));
                dependents.queries.push(query);
            } else {
                dependents.table_ids.extend(query.table_ids);
            }
        }
        if let Some(block) = self.locks.blocks.get_mut(&id) {
            block.dependents = dependents;
        }
        digests
    }

    pub(super) async fn check_digests(&mut self, digests: Digests) -> Result<(), GuestError> {
        for (selection, digest) in digests.0 {
            if self.select_digest(&selection).await != digest {
                return Err(self.fail_dirty_read());
            }
        }
        Ok(())
    }

    /// Fails the invocation if the block of `id` has changed a table of its dependents before
    /// `usage`. A rollback, which has no `usage`, changes them all.
    pub(super) fn check_dependent_tables(
        &mut self,
        id: ConnectionId,
        usage: Option<&Usage>,
    ) -> Result<(), GuestError> {
        let is_changed = |block: &Block| {
            let table_ids = &block.dependents.table_ids;
            usage.map_or(!table_ids.is_empty(), |usage| {
                (usage.list_written_ids(&self.locks.usage)).any(|id| table_ids.contains(&id))
            })
        };
        match self.locks.blocks.get(&id).is_some_and(is_changed) {
            true => Err(self.fail_dirty_read()),
            false => Ok(()),
        }
    }

    async fn select_digest(&mut self, selection: &Selection) -> Option<HashSet<String>> {
        self.select_values(selection, DIGEST_SQL).await.ok()?
    }

    fn fail_dirty_read(&mut self) -> GuestError {
        let message = "a statement may have read the uncommitted writes of another of the handler's \
            connections, whose transaction block then changed them or rolled back; end that block first, or use its connection";
        self.fail_invocation(message, true)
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
