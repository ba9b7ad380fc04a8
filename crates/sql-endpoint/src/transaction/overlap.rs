//! Makes the locks of one connection's block exclude the invocation's other connections.
//!
//! They share a backend, which never waits for itself. So a statement that may lock first gives the
//! other blocks time to end, which runs the blocks of threads one after another. A block that stays
//! open may belong to the same thread. The statement then runs beside it if the database shows that
//! they use different rows, and otherwise it waits.

use std::collections::BTreeSet;
use std::time::Duration;

use clonesafe_faults::is_injected;
use clonesafe_protocol::postgres::create_command;
use clonesafe_protocol::rpc::SqlStatement;
use tokio::time::Instant;

use super::blocks::{FailedStatement, Locks};
use super::row_check::Selection;
use super::usage::{TableId, USAGE_SQL, Usage};
use super::waits::MIN_CONCLUSIVE_WAIT;
use super::{Caller, Transaction};
use crate::effects::CursorUse;
use crate::error::{GuestError, find_error_code};
use crate::frames::ConnectionId;
use crate::literals::{list_values, quote_text, quote_texts};

/// Bounds the wait of a statement that can run beside the other block only at a risk, or on another backend.
const MAX_LONG_GRACE_PERIOD: Duration = Duration::from_millis(1500);
/// A wait for a lock ends this long before the handler's deadline, so that the handler can return.
const LOCK_TIMEOUT_MARGIN: Duration = Duration::from_millis(500);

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

impl Transaction {
    /// Returns the end of a wait for the part of the handler's remaining time that `get_period` gives.
    pub(super) fn limit_wait(
        &self,
        caller: &Caller,
        get_period: fn(Duration) -> Duration,
    ) -> Instant {
        let deadline = self.remote.begin.handler_deadline;
        match is_injected("extend_sql_grace_period") {
            true => deadline,
            false => compute_wait_end(caller.started_at, deadline, get_period),
        }
    }

    /// Returns the end of the wait of a statement that can run beside the other blocks only at the
    /// risk of failing the invocation, unless that wait is over. One in vain is the last.
    pub(super) fn find_long_grace_end(&mut self, caller: &Caller) -> Option<Instant> {
        let end = self.limit_wait(caller, |remaining| MAX_LONG_GRACE_PERIOD.min(remaining / 4));
        let locks = &mut self.locks;
        if !locks.has_expired_long_grace && Instant::now() >= end {
            locks.has_expired_long_grace = true;
            (locks.waits).record_expiry(caller.started_at, end, MIN_CONCLUSIVE_WAIT);
        }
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
        if has_block(&self.locks) {
            self.resolve_calls(caller).await?;
        }
        // A write that is undone, to wait, would leave its ID on the caller's earlier savepoints.
        let may_wait = has_block(&self.locks) && self.may_take_locks(caller);
        self.verify_readers(caller, may_wait).await?;
        Ok(has_block(&self.locks))
    }

    /// Asks the database whether the blocks that seem to have only read have written.
    pub(super) async fn verify_readers(
        &mut self,
        caller: &Caller<'_>,
        includes_caller: bool,
    ) -> Result<(), GuestError> {
        let has_views = self.locks.has_locking_relations == Some(true);
        let is_unverified = |id: &ConnectionId| {
            (*id != caller.id || includes_caller)
                && (has_views || !self.locks.blocks.contains_key(id))
        };
        if !self.locks.reader_ids.iter().any(is_unverified) {
            return Ok(());
        }
        self.measure_usage(caller, None).await?;
        let Locks {
            reader_ids,
            verified_ids,
            blocks,
            usage,
            ..
        } = &mut self.locks;
        for id in reader_ids.drain() {
            // The transaction has the first ID, and a savepoint gets one with its first write.
            let has_id = (self.frames.find_first_index(id))
                .is_some_and(|index| index + 1 < usage.transaction_ids.len());
            if usage.has_locking_view || has_id && !blocks.contains_key(&id) {
                let block = blocks.entry(id).or_default();
                block.record_hidden_locks();
                block.record_usage(usage, &Usage::default());
            } else if !blocks.contains_key(&id) {
                verified_ids.insert(id);
            }
        }
        Ok(())
    }

    /// A query's text can be replaced with one that hides other blocks' rows.
    pub(super) async fn admit_statement(
        &mut self,
        caller: &Caller<'_>,
        statement: &mut SqlStatement,
    ) -> Result<Admission, GuestError> {
        let effects = caller.effects;
        if !effects.may_use_tables() && !effects.is_query || is_injected("skip_overlap_check") {
            return Ok(Admission::Alone);
        }
        let has_foreign_block = self.has_foreign_block(caller).await?;
        if !self.may_take_locks(caller) {
            return self.admit_query(caller, statement).await;
        }
        if !has_foreign_block {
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

    /// Judges a statement that has run beside other blocks, by the `usage` after it. Returns until when
    /// it waits if it must be undone.
    pub(super) async fn check_overlap(
        &mut self,
        caller: &Caller<'_>,
        statement: &SqlStatement,
        target_ids: &[TableId],
        output: &[u8],
        usage: Usage,
    ) -> Result<Option<Instant>, GuestError> {
        if self
            .has_dirty_read(caller, statement, target_ids, &usage)
            .await?
        {
            return self.repeat_later(caller, statement).map(Some);
        }
        if !self.may_take_locks(caller)
            && !usage.has_locking_view
            && usage.find_new_id(&self.locks.usage).is_none()
        {
            self.locks.usage = usage;
        } else if !(self.locks).accept_overlap(
            caller,
            statement.is_continued,
            target_ids,
            output,
            usage,
        ) {
            return self.repeat_later(caller, statement).map(Some);
        }
        Ok(None)
    }

    /// Returns until when a statement waits that has run too early. A fetch fails the invocation.
    pub(super) fn repeat_later(
        &mut self,
        caller: &Caller,
        statement: &SqlStatement,
    ) -> Result<Instant, GuestError> {
        if is_repeatable(caller, statement) {
            return self.block_statement(caller);
        }
        let message = "a cursor that locks, writes or calls a function has read a table that the open transaction \
            block of another of the handler's connections holds; end that block first";
        Err(self.refuse_overlap(message))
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
                self.locks.reader_ids.insert(id);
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
            (self.locks.waits).record_expiry(caller.started_at, deadline, MAX_LONG_GRACE_PERIOD);
            let message = "a statement waited until handler_timeout for rows or locks that the open transaction \
                block of another of the handler's connections may hold; end that block first, or use its connection";
            return Err(self.refuse_overlap(message));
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
                return Err(self.refuse_overlap(message));
            }
        }
        Ok(())
    }
}

pub(super) fn compute_wait_end(
    started_at: Instant,
    deadline: Instant,
    get_period: fn(Duration) -> Duration,
) -> Instant {
    started_at + get_period(deadline.duration_since(started_at))
}

/// A rollback does not move a cursor back, so a second run of a fetch would skip rows.
pub(super) fn is_repeatable(caller: &Caller, statement: &SqlStatement) -> bool {
    !statement.is_continued && caller.effects.cursor_use != Some(CursorUse::Fetch)
}
