//! What each open transaction block holds, as far as the database has shown it. It does no I/O.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::Duration;

use clonesafe_protocol::postgres::{HEADER_BYTES, split_messages};
use clonesafe_protocol::rpc::SqlStatement;
use tokio::time::Instant;

use super::Caller;
use super::row_check::RowLock;
use super::usage::{ADVISORY_ID, Overlap, TableId, Usage};
use super::waits::Waits;
use crate::budget::Charge;
use crate::effects::{CursorUse, Effects, Kind, MAX_NAME_COUNT, TargetRows};
use crate::frames::ConnectionId;
use crate::settings::Settings;

/// How long another block must be idle before a statement tries to run beside it. An implicit block
/// ends at once, so it cannot be part of a deadlock that the longer wait would have avoided.
const EXPLICIT_GRACE_PERIOD: Duration = Duration::from_millis(100);
const IMPLICIT_GRACE_PERIOD: Duration = Duration::from_millis(20);
/// Bounds that wait while the other block is not idle.
const MAX_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// After this many such waits in vain, the handler is taken to overlap its blocks on purpose.
const MAX_EXPIRED_GRACE_COUNT: usize = 3;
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
    /// The tables in which it has updated or deleted rows.
    pub(super) changed_ids: HashSet<TableId>,
    /// The columns that it may have updated, among other names.
    pub(super) assigned_names: BTreeSet<String>,
    /// What its statements have done to each table, by the table's name.
    pub(super) writes: HashMap<String, Writes>,
    /// It may have written in other ways than those.
    pub(super) has_unknown_writes: bool,
    /// How many rows it has written to each table.
    write_counts: HashMap<TableId, u64>,
    /// Those counts can include the rows of earlier blocks.
    pub(super) has_foreign_counts: bool,
    /// Its `COMMIT` has no deferred trigger left to run.
    pub(super) has_run_triggers: bool,
    /// One of its deferred triggers can change a session value, so they must run at its `COMMIT`.
    pub(super) has_deferred_setter: bool,
    /// Its connection's settings after those triggers.
    pub(super) final_settings: Option<Settings>,
    /// The savepoints in which it has changed or locked rows beside another block.
    pub(super) transaction_ids: Vec<u32>,
    pub(super) row_locks: Vec<RowLock>,
    /// It may have locked other rows than those of `row_locks` and those that it has written.
    pub(super) has_unknown_locks: bool,
    /// For explicit and for implicit callers.
    has_expired_grace: [bool; 2],
    pub(super) is_waiting: bool,
    /// Other connections' statements that have failed while they saw this block's writes.
    pub(super) failed_statements: Vec<FailedStatement>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Writes {
    pub(super) has_inserts: bool,
    pub(super) has_updates: bool,
    /// `DELETE`, or `INSERT` with `ON CONFLICT`.
    pub(super) has_replacements: bool,
}

pub(super) struct FailedStatement {
    pub(super) statement: SqlStatement,
    pub(super) settings: Settings,
    pub(super) code: String,
    pub(super) _charge: Charge,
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
    pub(super) capabilities: HashMap<String, String>,
    /// The blocks that have run a statement since the database was asked whether they have written.
    pub(super) reader_ids: HashSet<ConnectionId>,
    /// Those for which it has denied that, and which have run no statement since.
    pub(super) verified_ids: HashSet<ConnectionId>,
    /// A statement beside another block may have written in savepoints of its own, whose IDs are unknown.
    pub(super) has_unrecorded_ids: bool,
    /// Whether the catalog has a view or a policy that locks or writes, once that was needed.
    pub(super) has_locking_relations: Option<bool>,
    pub(super) has_expired_long_grace: bool,
    pub(super) waits: Waits,
    last_active_at: Option<Instant>,
    expired_grace_counts: [usize; 2],
    /// The last connection that has begun to wait for the other blocks, and until when.
    last_wait: Option<(ConnectionId, Instant)>,
    /// Two connections have waited at once, so an idle block is likely to belong to another thread.
    is_concurrent: bool,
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

impl Block {
    fn record_writes(&mut self, effects: &Effects) {
        let (Some(target), Some(name)) = (&effects.target, effects.table_names.first()) else {
            self.has_unknown_writes |= effects.kind >= Kind::Write;
            return;
        };
        let writes = self.writes.entry(name.clone()).or_default();
        match &effects.assigned_names {
            Some(names) if self.assigned_names.len() < MAX_NAME_COUNT => {
                writes.has_updates = true;
                self.assigned_names.extend(names.iter().cloned());
            }
            _ if target.rows == TargetRows::Inserted => writes.has_inserts = true,
            _ => writes.has_replacements = true,
        }
    }

    /// Records that it has locked or written in a way that its statements do not show.
    pub(super) fn record_hidden_locks(&mut self) {
        (self.has_locks, self.has_row_locks, self.may_have_written) = (true, true, true);
        (self.has_unknown_locks, self.has_unknown_writes) = (true, true);
        self.has_foreign_counts = true;
    }

    pub(super) fn record_usage(&mut self, usage: &Usage, before: &Usage) {
        self.table_ids.extend(usage.list_used_ids(before));
        self.written_ids.extend(usage.list_written_ids(before));
        for id in usage.list_written_ids(before) {
            *self.write_counts.entry(id).or_default() +=
                (usage.count_writes(id)).saturating_sub(before.count_writes(id));
        }
        let ids = usage.list_written_ids(before);
        self.changed_ids
            .extend(ids.filter(|id| usage.has_changed_rows(before, *id)));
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

    /// Returns the tables with writes that the connection `id` must see, as of the last snapshot.
    /// Returns `None` if a table lock could make another backend wait.
    pub(super) fn list_visibly_written_ids(&self, id: ConnectionId) -> Option<Vec<TableId>> {
        let is_visible = |table_id: &TableId| {
            let blocks = self
                .list_foreign_blocks(id)
                .filter(|block| !block.has_foreign_counts);
            let counts = blocks.filter_map(|block| block.write_counts.get(table_id));
            counts.sum::<u64>() != self.usage.count_writes(*table_id)
        };
        let no_usage = Usage::default();
        let table_ids = self.usage.list_written_ids(&no_usage).filter(is_visible);
        (!self.usage.has_table_locks()).then(|| table_ids.collect())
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
        block.record_writes(effects);
        if self.usage.has_locking_view {
            block.record_hidden_locks();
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
        // The statement's own savepoint is the newest, and has an ID only if it has used one.
        let own_id = usage.find_new_id(&self.usage);
        let has_volatile_call = self.has_volatile_call(&caller.effects.called_names);
        let has_hidden_write =
            own_id.is_some() && !caller.effects.takes_locks() && !has_volatile_call;
        let overlap = Overlap {
            effects: caller.effects,
            has_volatile_call: has_volatile_call || has_hidden_write,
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
        self.has_unrecorded_ids |= overlap.has_volatile_call
            || caller.effects.kind == Kind::Other
            || usage.has_locking_view
            || usage.has_code(&usage.list_written_ids(&self.usage).collect());
        let block = self.blocks.entry(caller.id).or_default();
        block.has_locks = true;
        block.record_usage(&usage, &self.usage);
        block.table_ids.extend(target_ids);
        if has_hidden_write {
            block.record_hidden_locks();
        }
        block.transaction_ids.extend(own_id);
        self.usage = usage;
        true
    }

    pub(super) fn record_usage(&mut self, usage: Usage) {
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
    pub(super) fn find_grace_end(&mut self, caller: &Caller) -> Option<Instant> {
        let (index, now) = (usize::from(caller.is_implicit), Instant::now());
        if self.blocks.contains_key(&caller.id)
            || self.expired_grace_counts[index] == MAX_EXPIRED_GRACE_COUNT
            || self
                .blocks
                .values()
                .all(|block| block.has_expired_grace[index])
        {
            return None;
        }
        self.is_concurrent |= self
            .last_wait
            .is_some_and(|(id, end)| id != caller.id && now < end);
        let period = match (caller.is_implicit, self.is_concurrent) {
            (true, _) => IMPLICIT_GRACE_PERIOD,
            (false, false) => EXPLICIT_GRACE_PERIOD,
            (false, true) => MAX_GRACE_PERIOD,
        };
        let idle_end = self.last_active_at? + period;
        let end = idle_end.min(caller.started_at + MAX_GRACE_PERIOD);
        if now < end {
            self.last_wait = Some((caller.id, end));
            return Some(end);
        }
        // The other block was active throughout, as in a wait for another transaction's lock.
        self.waits.is_overlap_transient |= end < idle_end;
        self.expired_grace_counts[index] += 1;
        for block in self.blocks.values_mut() {
            block.has_expired_grace[index..].fill(true);
        }
        None
    }
}

fn parse_row_count(output: &[u8]) -> Option<u64> {
    let message = split_messages(output).find(|message| message[0] == b'C')?;
    let tag = str::from_utf8(&message[HEADER_BYTES..]).ok()?;
    tag.trim_end_matches('\0').rsplit(' ').next()?.parse().ok()
}
