//! Keeps a statement from acting on the uncommitted writes of another connection's block.
//!
//! A query that selects a row of such a block waits for its end. One that has only scanned a table of
//! the block waits for a while, and then becomes a *dependent* of it: the invocation fails if the
//! block's later writes or its rollback change that query's result.

use std::collections::HashSet;

use clonesafe_protocol::rpc::SqlStatement;

use super::blocks::{Block, Capability};
use super::overlap::{Admission, is_repeatable};
use super::row_check::Selection;
use super::usage::{TableId, Usage};
use super::{Caller, Transaction};
use crate::budget::Charge;
use crate::effects::{CursorUse, Kind, TargetRows, list_names};
use crate::error::GuestError;
use crate::frames::ConnectionId;

const MAX_QUERY_COUNT: usize = 32;
/// Does not depend on the order of the rows.
const DIGEST_SQL: &str =
    "pg_catalog.sum(pg_catalog.hashtextextended(clonesafe_result::pg_catalog.text, 0))";

/// Other connections' statements that may have seen a block's writes.
#[derive(Default)]
pub(super) struct Dependents {
    queries: Vec<(Selection, Charge)>,
    /// The tables that were scanned by statements whose results cannot be compared.
    table_ids: HashSet<TableId>,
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
        statement: &SqlStatement,
    ) -> Result<Admission, GuestError> {
        let (effects, locks) = (caller.effects, &self.locks);
        let may_lock = locks.has_locking_relations == Some(true);
        let has_hidden_reads =
            effects.has_subquery || locks.has_capability(&effects.called_names, Capability::Read);
        // A cursor has its snapshot from the statement that has opened it.
        if !is_repeatable(caller, statement)
            || !effects.has_from_clause && !has_hidden_reads
            || !(locks.list_foreign_blocks(caller.id))
                .any(|block| block.may_have_written || may_lock)
        {
            return Ok(Admission::Alone);
        }
        let source = effects.source.as_ref().filter(|_| !has_hidden_reads);
        let source_name = source.map(|source| &statement.text[source.name.clone()]);
        let mut target_ids = self.measure_usage(caller, source_name).await?;
        let is_writer = |block: &&Block| target_ids.iter().any(|id| block.written_ids.contains(id));
        let writers = Vec::from_iter(self.locks.list_foreign_blocks(caller.id).filter(is_writer));
        if !writers.is_empty()
            && let Some(selection) = Selection::new(source, statement, caller.settings)
        {
            // The query cannot see a row that a block has deleted, or has moved out of its condition.
            let names = list_names(selection.get_condition());
            let may_miss_rows = writers.iter().any(|block| {
                block.has_unknown_writes
                    || self.locks.has_volatile_call(&block.called_names)
                    || self.locks.usage.has_code(&block.table_ids)
                    || (names.as_ref())
                        .is_none_or(|names| !names.is_disjoint(&block.assigned_names))
            });
            let check = self.format_row_check(caller, "'0'");
            let column = format!("CASE WHEN pg_catalog.age(xmin) <= 0 THEN {check} END");
            match self.select_values(&selection, &column).await? {
                Some(values) if values.contains("held") => {
                    return self.block_statement(caller).map(Admission::Blocked);
                }
                Some(_) if !may_miss_rows => {}
                _ => target_ids.clear(),
            }
            // That check has scanned tables too.
            self.measure_usage(caller, None).await?;
        }
        Ok(Admission::Overlapping { target_ids })
    }

    /// Returns the tables with other blocks' writes that the statement before `usage` may have read.
    pub(super) fn list_dirty_ids(
        &self,
        caller: &Caller,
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
                // The scans come later.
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
        let is_query = !self.may_take_locks(caller);
        let byte_count = 2 * statement.text.len() + statement.binding.len();
        for (id, block) in &mut self.locks.blocks {
            if *id == caller.id || block.written_ids.is_disjoint(dirty_ids) {
                continue;
            }
            let Dependents { queries, table_ids } = &mut block.dependents;
            match caller.worker.budget.charge_bytes(byte_count) {
                Ok(charge) if is_query && queries.len() < MAX_QUERY_COUNT => {
                    queries.push((Selection::from_query(statement, caller.settings), charge));
                }
                _ => table_ids.extend(dirty_ids),
            }
        }
    }

    /// Call it before a write or a rollback of the block of `id`, and `check_digests` after that.
    pub(super) async fn compute_digests(&mut self, id: ConnectionId) -> Digests {
        let queries = self
            .locks
            .blocks
            .get(&id)
            .into_iter()
            .flat_map(|block| &block.dependents.queries);
        let mut digests = Digests::default();
        for selection in Vec::from_iter(queries.map(|(selection, _)| selection.clone())) {
            let digest = self.select_digest(&selection).await;
            digests.0.push((selection, digest));
        }
        digests
    }

    pub(super) async fn check_digests(&mut self, digests: Digests) -> Result<(), GuestError> {
        for (selection, digest) in digests.0 {
            if digest.is_none() || self.select_digest(&selection).await != digest {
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
