//! Makes the locks of one connection's block exclude the invocation's other connections.
//!
//! They share a backend, which never waits for itself. So a statement that may lock first gives the
//! other blocks time to end, which runs the blocks of threads one after another. A block that stays
//! open may belong to the same thread. The statement then runs beside it if the database shows that
//! they use different rows, and otherwise it waits.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::Duration;

use clonesafe_faults::is_injected;
use clonesafe_protocol::postgres::{HEADER_BYTES, create_command, split_messages};
use clonesafe_protocol::rpc::SqlStatement;
use tokio::time::Instant;

use super::reads::Dependents;
use super::row_check::{RowLock, Selection};
use super::usage::{ADVISORY_ID, Overlap, TableId, USAGE_SQL, Usage};
use super::{Caller, Transaction};
use crate::budget::Charge;
use crate::effects::{CursorUse, Kind, MAX_NAME_COUNT, Target, TargetRows};
use crate::error::{GuestError, find_error_code};
use crate::frames::ConnectionId;
use crate::literals::{list_values, quote_text, quote_texts};
use crate::settings::Settings;

/// How long another block must be idle before a statement tries to run beside it. An implicit block
/// ends at once, so it cannot be part of a deadlock that the longer wait would have avoided.
const EXPLICIT_GRACE_PERIOD: Duration = Duration::from_millis(100);
const IMPLICIT_GRACE_PERIOD: Duration = Duration::from_millis(20);
/// Bounds that wait while the other block is not idle.
const MAX_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// Bounds the wait of a statement that is likely to fail the invocation if it runs beside the other block.
const MAX_LONG_GRACE_PERIOD: Duration = Duration::from_millis(1500);
/// After this many such waits in vain, the handler is taken to overlap its blocks on purpose.
const MAX_EXPIRED_GRACE_COUNT: usize = 3;
/// A wait for a lock ends this long before the handler's deadline, so that the handler can return.
const LOCK_TIMEOUT_MARGIN: Duration = Duration::from_millis(500);
/// A block that calls more functions is taken to hold locks.
const MAX_CALLED_NAME_COUNT: usize = 256;
const MAX_ROW_LOCK_COUNT: usize = 32;

/// An open transaction block that may hold locks.
#[derive(Default)]
pub(super) struct Block {
    /// While this is false, it has only queried with calls of `called_names`.
    pub(super) has_locks: bool,
    pub(super) called_names: BTreeSet<String>,
    pub(super) has_row_locks: bool,
    has_locking_cursor: bool,
    pub(super) may_have_written: bool,
    pub(super) is_implicit: bool,
    pub(super) table_ids: HashSet<TableId>,
    pub(super) written_ids: HashSet<TableId>,
    /// The columns that it may have updated, among other names.
    pub(super) assigned_names: BTreeSet<String>,
    /// It may have deleted rows, or have updated other columns than those.
    pub(super) has_unknown_writes: bool,
    pub(super) dependents: Dependents,
    /// Its `COMMIT` has no deferred trigger left to run.
    pub(super) has_run_triggers: bool,
    /// The savepoints in which it has changed or locked rows beside another block.
    pub(super) transaction_ids: Vec<u32>,
    pub(super) row_locks: Vec<RowLock>,
    /// It may have locked other rows than those of `row_locks` and those that it has written.
    pub(super) has_unknown_locks: bool,
    has_expired_grace: bool,
    pub(super) is_waiting: bool,
    /// Other connections' statements that have failed while they saw this block's writes.
    pub(super) failed_statements: Vec<FailedStatement>,
}

pub(super) struct FailedStatement {
    statement: SqlStatement,
    settings: Settings,
    code: String,
    _charge: Charge,
}

#[derive(Default)]
pub(super) struct Locks {
    pub(super) blocks: HashMap<ConnectionId, Block>,
    /// The last snapshot, and the only block that has run statements since.
    pub(super) usage: Usage,
    unmeasured_id: Option<ConnectionId>,
    /// The `transaction_ids` of the blocks that have ended.
    pub(super) finished_ids: Vec<u32>,
    /// The letters of `classify_routines` for each called name.
    capabilities: HashMap<String, String>,
    /// The blocks that have run a query since the last check for locking views.
    pub(super) reader_ids: HashSet<ConnectionId>,
    /// Whether the catalog has a view or a policy that locks or writes, once that was needed.
    pub(super) has_locking_relations: Option<bool>,
    has_expired_long_grace: bool,
    last_active_at: Option<Instant>,
    expired_grace_count: usize,
    /// They must fail again, since the block whose writes they saw is rolled back.
    pub(super) unverified_failures: Vec<FailedStatement>,
}

/// What a function may do, with its letter in `classify_routines`.
#[derive(Clone, Copy)]
#[repr(u8)]
pub(super) enum Capability {
    Write = b'w',
    Read = b'r',
    Notify = b'n',
    UseSequence = b's',
}

pub(super) enum Admission {
    /// No other block holds a lock, or the statement takes none.
    Alone,
    Overlapping {
        /// The tables in which the statement's own scan is known to meet no row of another block.
        target_ids: Vec<TableId>,
    },
    /// Ask again when a block ends, or at this time.
    Blocked(Instant),
}

impl Block {
    /// Records that it has used a view that locks or writes, with rows that are unknown.
    fn record_locking_view(&mut self) {
        (self.has_locks, self.has_row_locks, self.may_have_written) = (true, true, true);
        (self.has_unknown_locks, self.has_unknown_writes) = (true, true);
    }

    fn record_usage(&mut self, usage: &Usage, before: &Usage) {
        self.table_ids.extend(usage.list_used_ids(before));
        self.written_ids.extend(usage.list_written_ids(before));
    }

    pub(super) fn has_advisory_lock(&self) -> bool {
        self.table_ids.contains(&ADVISORY_ID)
    }
}

impl Locks {
    pub(super) fn list_foreign_blocks(&self, id: ConnectionId) -> impl Iterator<Item = &Block> {
        let blocks = self.blocks.iter().filter(move |(owner, _)| **owner != id);
        blocks.map(|(_, block)| block)
    }

    pub(super) fn list_foreign_table_ids(&self, id: ConnectionId) -> HashSet<TableId> {
        let blocks = self.list_foreign_blocks(id);
        blocks
            .flat_map(|block| block.table_ids.iter().copied())
            .collect()
    }

    pub(super) fn has_volatile_call(&self, names: &BTreeSet<String>) -> bool {
        self.has_capability(names, Capability::Write)
    }

    /// Returns true also for a name that is not resolved.
    pub(super) fn has_capability(&self, names: &BTreeSet<String>, capability: Capability) -> bool {
        let has_letter = |letters: &String| letters.as_bytes().contains(&(capability as u8));
        (names.iter()).any(|name| self.capabilities.get(name).is_none_or(has_letter))
    }

    pub(super) fn has_dependents(&self, id: ConnectionId) -> bool {
        self.blocks
            .get(&id)
            .is_some_and(|block| !block.dependents.is_empty())
    }

    pub(super) fn remove_block(&mut self, id: ConnectionId) -> Option<Block> {
        let block = self.blocks.remove(&id)?;
        self.blocks
            .values_mut()
            .for_each(|block| block.is_waiting = false);
        self.finished_ids.extend(&block.transaction_ids);
        self.unmeasured_id.take_if(|owner| *owner == id);
        Some(block)
    }

    /// Records a statement that has run alone, after `baseline` if that was taken.
    pub(super) fn record_unmeasured(&mut self, id: ConnectionId, baseline: Option<Usage>) {
        self.unmeasured_id = Some(id);
        if let Some(baseline) = baseline {
            self.usage = baseline;
        }
    }

    pub(super) fn record_statement(&mut self, caller: &Caller, statement: &SqlStatement) {
        let (effects, block) = (caller.effects, self.blocks.entry(caller.id).or_default());
        block.has_locks |=
            effects.takes_locks() || block.called_names.len() > MAX_CALLED_NAME_COUNT;
        block.has_unknown_locks |= block.called_names.len() > MAX_CALLED_NAME_COUNT;
        if !block.has_unknown_locks {
            block
                .called_names
                .extend(effects.called_names.iter().cloned());
        }
        block.has_row_locks |= effects.has_locking_clause;
        block.has_locking_cursor |=
            effects.has_locking_clause && (effects.cursor_use.is_some() || statement.is_continued);
        if effects.has_locking_clause {
            let lock = RowLock::new(caller, statement)
                .filter(|_| block.row_locks.len() < MAX_ROW_LOCK_COUNT);
            block.has_unknown_locks |= lock.is_none();
            block.row_locks.extend(lock);
        }
        block.has_unknown_locks |= effects.kind == Kind::Other;
        match (&effects.assigned_names, &effects.target) {
            (Some(names), _) if block.assigned_names.len() < MAX_NAME_COUNT => {
                block.assigned_names.extend(names.iter().cloned());
            }
            (
                _,
                Some(Target {
                    rows: TargetRows::Inserted,
                    ..
                }),
            ) => {}
            _ => block.has_unknown_writes |= effects.kind >= Kind::Write,
        }
        if self.usage.has_locking_view {
            block.record_locking_view();
        }
        block.may_have_written |= effects.kind >= Kind::Write || !effects.called_names.is_empty();
        block
            .table_ids
            .extend((effects.advisory_call_count > 0).then_some(ADVISORY_ID));
        (block.is_implicit, block.is_waiting) = (caller.is_implicit, false);
        self.last_active_at = Some(Instant::now());
    }

    /// Returns false if the statement, whose result is `output`, may have needed another block's lock.
    pub(super) fn accept_overlap(
        &mut self,
        caller: &Caller,
        is_continued: bool,
        target_ids: &[TableId],
        output: &[u8],
        usage: Usage,
    ) -> bool {
        let has_row_locks = |block: &Block| block.has_row_locks;
        let overlap = Overlap {
            effects: caller.effects,
            has_volatile_call: self.has_volatile_call(&caller.effects.called_names),
            is_locking_fetch: caller.effects.has_locking_clause
                && (is_continued || caller.effects.cursor_use == Some(CursorUse::Fetch)),
            target_ids,
            row_count: parse_row_count(output).unwrap_or(0),
            foreign_ids: &self.list_foreign_table_ids(caller.id),
            has_foreign_row_locks: self.list_foreign_blocks(caller.id).any(has_row_locks)
                && !self.blocks.get(&caller.id).is_some_and(has_row_locks),
        };
        // A cursor that locks would skip a row that its own transaction has changed since it was opened.
        let cursor_blocks = self
            .list_foreign_blocks(caller.id)
            .filter(|block| block.has_locking_cursor);
        let is_changed = |id: &TableId| usage.has_changed_rows(&self.usage, *id);
        if cursor_blocks
            .flat_map(|block| &block.table_ids)
            .any(is_changed)
            || usage.has_conflict(&self.usage, &overlap)
        {
            return false;
        }
        let block = self.blocks.entry(caller.id).or_default();
        block.has_locks = true;
        block.record_usage(&usage, &self.usage);
        block.table_ids.extend(target_ids);
        // The statement's own savepoint is the newest, and has an ID only if it has used one.
        let own_id = usage.transaction_ids.last();
        let own_id = own_id.filter(|id| !self.usage.transaction_ids.contains(id));
        block.transaction_ids.extend(own_id);
        self.usage = usage;
        true
    }

    fn record_usage(&mut self, usage: Usage) {
        if let Some(id) = self.unmeasured_id.take()
            && let Some(block) = self.blocks.get_mut(&id)
        {
            block.record_usage(&usage, &self.usage);
            block
                .table_ids
                .extend(usage.has_advisory_locks().then_some(ADVISORY_ID));
        }
        self.usage = usage;
    }

    /// Returns the end of the caller's wait for the other blocks, unless that is over.
    fn find_grace_end(&mut self, caller: &Caller) -> Option<Instant> {
        if self.blocks.contains_key(&caller.id)
            || self.expired_grace_count == MAX_EXPIRED_GRACE_COUNT
            || self.blocks.values().all(|block| block.has_expired_grace)
        {
            return None;
        }
        let period = match caller.is_implicit {
            true => IMPLICIT_GRACE_PERIOD,
            false => EXPLICIT_GRACE_PERIOD,
        };
        let end = (self.last_active_at? + period).min(caller.started_at + MAX_GRACE_PERIOD);
        if Instant::now() < end {
            return Some(end);
        }
        self.expired_grace_count += 1;
        self.blocks
            .values_mut()
            .for_each(|block| block.has_expired_grace = true);
        None
    }
}

impl Transaction {
    /// Returns the end of the wait of a statement that can run beside the other blocks only at the
    /// risk of failing the invocation, unless that wait is over. One in vain is the last.
    pub(super) fn find_long_grace_end(&mut self, caller: &Caller) -> Option<Instant> {
        let remaining = (self.remote.begin.handler_deadline).duration_since(caller.started_at);
        let end = caller.started_at
            + match is_injected("extend_sql_grace_period") {
                true => remaining,
                false => MAX_LONG_GRACE_PERIOD.min(remaining / 4),
            };
        let locks = &mut self.locks;
        locks.has_expired_long_grace |= Instant::now() >= end;
        let is_awaited = locks.blocks.contains_key(&caller.id)
            && locks
                .list_foreign_blocks(caller.id)
                .any(|block| block.is_waiting);
        (!locks.has_expired_long_grace && !is_awaited).then_some(end)
    }

    /// Learns from the database which blocks hold locks, and returns whether another one does.
    pub(super) async fn has_foreign_block(
        &mut self,
        caller: &Caller<'_>,
    ) -> Result<bool, GuestError> {
        let has_block = |locks: &Locks| locks.list_foreign_blocks(caller.id).next().is_some();
        let has_reader = self.locks.reader_ids.iter().any(|id| *id != caller.id);
        if (has_reader || has_block(&self.locks)) && self.locks.has_locking_relations.is_none() {
            let query = create_command("SELECT clonesafe_api.list_locking_relations(NULL) LIMIT 1");
            let outputs = self
                .run_isolated(caller.settings, true, vec![query])
                .await?
                .outputs;
            self.locks.has_locking_relations =
                Some(list_values(&outputs.concat()).next().is_some());
        }
        if has_reader && self.locks.has_locking_relations == Some(true) {
            self.measure_usage(caller, None).await?;
            let Locks {
                reader_ids,
                blocks,
                usage,
                ..
            } = &mut self.locks;
            for id in reader_ids.drain().filter(|_| usage.has_locking_view) {
                let block = blocks.entry(id).or_default();
                block.record_locking_view();
                block.record_usage(usage, &Usage::default());
            }
        }
        if has_block(&self.locks) {
            self.resolve_calls(caller).await?;
        }
        Ok(has_block(&self.locks))
    }

    pub(super) async fn admit_statement(
        &mut self,
        caller: &Caller<'_>,
        statement: &SqlStatement,
    ) -> Result<Admission, GuestError> {
        let effects = caller.effects;
        if !effects.may_use_tables() || is_injected("skip_overlap_check") {
            return Ok(Admission::Alone);
        }
        let has_foreign_block = self.has_foreign_block(caller).await?;
        if !self.may_take_locks(caller) {
            return self.admit_query(caller, statement).await;
        }
        if !has_foreign_block && !self.locks.has_dependents(caller.id) {
            return Ok(Admission::Alone);
        }
        let grace_end = match effects.cursor_use.is_some() || statement.is_continued {
            true if has_foreign_block => self.find_long_grace_end(caller),
            _ => self.locks.find_grace_end(caller),
        };
        if let Some(end) = grace_end {
            return Ok(Admission::Blocked(end));
        }
        let target = effects.target.as_ref();
        let target_name = target.map(|target| &statement.text[target.name.clone()]);
        let target_ids = self.measure_usage(caller, target_name).await?;
        let foreign_ids = self.locks.list_foreign_table_ids(caller.id);
        if target_ids.iter().any(|id| foreign_ids.contains(id))
            && let Some(selection) = Selection::new(target, statement, caller.settings)
        {
            if !self.are_rows_free(caller, &selection).await? {
                return self.block_statement(caller).map(Admission::Blocked);
            }
            // That check has scanned tables too.
            self.measure_usage(caller, None).await?;
        }
        Ok(Admission::Overlapping { target_ids })
    }

    /// Takes a snapshot, and returns the table `target_name` with its partitions.
    pub(super) async fn measure_usage(
        &mut self,
        caller: &Caller<'_>,
        target_name: Option<&[u8]>,
    ) -> Result<Vec<TableId>, GuestError> {
        let mut queries = vec![create_command(USAGE_SQL)];
        queries.extend(target_name.map(|name| {
            let name = quote_text(String::from_utf8_lossy(name).trim());
            create_command(format!("SELECT clonesafe_api.list_partitions({name})"))
        }));
        let outputs = self
            .run_isolated(caller.settings, true, queries)
            .await?
            .outputs;
        let usage = Usage::parse(outputs.first().map_or(&[], |output| output));
        if usage.transaction_ids.is_empty() {
            return Err(self.fail_invocation("the backend did not list its locks", false));
        }
        self.locks.record_usage(usage);
        let target_ids = outputs
            .iter()
            .skip(1)
            .flat_map(|output| list_values(output));
        Ok(target_ids.filter_map(|id| id.parse().ok()).collect())
    }

    /// Returns false also if the statement's calls are known to be free of writes.
    pub(super) fn may_take_locks(&self, caller: &Caller) -> bool {
        caller.effects.takes_locks()
            || self.locks.has_volatile_call(&caller.effects.called_names)
            || self.locks.usage.has_locking_view && caller.effects.may_use_tables()
    }

    /// Learns which called functions can write, and forgets the blocks that have called none.
    pub(super) async fn resolve_calls(&mut self, caller: &Caller<'_>) -> Result<(), GuestError> {
        let names = self
            .locks
            .blocks
            .values()
            .flat_map(|block| &block.called_names);
        let names = names.chain(&caller.effects.called_names);
        let is_unknown = |name: &&String| !self.locks.capabilities.contains_key(*name);
        let names = BTreeSet::from_iter(names.filter(is_unknown).cloned());
        if !names.is_empty() {
            let query = format!(
                "SELECT clonesafe_api.classify_routines(ARRAY[pg_catalog.unnest({})], NULL)",
                quote_texts(&names)
            );
            let response = self
                .run_isolated(caller.settings, true, vec![create_command(query)])
                .await?;
            let values = response
                .outputs
                .iter()
                .flat_map(|output| list_values(output));
            let capabilities = names.into_iter().zip(values.map(str::to_owned));
            self.locks.capabilities.extend(capabilities);
        }
        for id in Vec::from_iter(self.locks.blocks.keys().copied()) {
            let block = &self.locks.blocks[&id];
            if !block.has_locks && !self.locks.has_volatile_call(&block.called_names) {
                self.locks.remove_block(id);
            }
        }
        Ok(())
    }

    /// Returns until when the caller waits for a lock of another block.
    pub(super) fn block_statement(&mut self, caller: &Caller) -> Result<Instant, GuestError> {
        if let Some(block) = self.locks.blocks.get_mut(&caller.id) {
            block.is_waiting = true;
            if self.locks.blocks.values().all(|block| block.is_waiting) {
                let message = "the transaction blocks of the handler's connections wait for each other's locks";
                return Err(self.fail_invocation(message, false));
            }
        }
        let deadline = self.remote.begin.handler_deadline - LOCK_TIMEOUT_MARGIN;
        if Instant::now() >= deadline {
            let message = "a statement waited until handler_timeout for rows or locks that the open transaction \
                block of another of the handler's connections may hold; end that block first, or use its connection";
            return Err(self.fail_invocation(message, true));
        }
        Ok(deadline)
    }

    /// On a server, the statement would have waited if it has failed on another block's write.
    pub(super) fn record_failure(
        &mut self,
        caller: &Caller,
        statement: &SqlStatement,
        code: &str,
    ) -> Result<(), GuestError> {
        let blocks = self.locks.blocks.iter_mut();
        for (_, block) in blocks.filter(|(id, block)| **id != caller.id && block.may_have_written) {
            block.failed_statements.push(FailedStatement {
                _charge: caller
                    .worker
                    .budget
                    .charge_bytes(statement.text.len() + statement.binding.len())?,
                statement: statement.clone(),
                settings: caller.settings.clone(),
                code: code.to_owned(),
            });
        }
        Ok(())
    }

    pub(super) async fn verify_failures(&mut self) -> Result<(), GuestError> {
        while let Some(failed) = self.locks.unverified_failures.pop() {
            let response = self
                .run_isolated(&failed.settings, false, vec![failed.statement])
                .await?;
            if !response.has_error
                || find_error_code(&response.outputs.concat()) != Some(&failed.code)
            {
                let message = "a statement failed because of a write that another connection then \
                    rolled back; all connections of an invocation share one transaction, so do not \
                    overlap such blocks";
                return Err(self.fail_invocation(message, true));
            }
        }
        Ok(())
    }
}

/// A rollback does not move a cursor back, so a second run of a fetch would skip rows.
pub(super) fn is_repeatable(caller: &Caller, statement: &SqlStatement) -> bool {
    !statement.is_continued && caller.effects.cursor_use != Some(CursorUse::Fetch)
}

fn parse_row_count(output: &[u8]) -> Option<u64> {
    let message = split_messages(output).find(|message| message[0] == b'C')?;
    let tag = str::from_utf8(&message[HEADER_BYTES..]).ok()?;
    tag.trim_end_matches('\0').rsplit(' ').next()?.parse().ok()
}
