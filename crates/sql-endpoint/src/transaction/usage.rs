//! What the backend has done to each table that it holds for writing, and what that tells about a
//! statement that ran between two such snapshots. It does no I/O.

use std::collections::{HashMap, HashSet};

use crate::effects::{Effects, Kind, TargetRows};
use crate::literals::list_values;

pub(super) const USAGE_SQL: &str = "SELECT clonesafe_api.list_connection_usage()";

/// A table's OID.
pub(super) type TableId = u32;
/// Stands for all advisory locks. Its `strong_lock_count` is the number of their keys.
pub(super) const ADVISORY_ID: TableId = 0;

#[derive(Clone, Copy, Default, PartialEq)]
struct TableUsage {
    scan_count: u64,
    /// Pages and rows. It also grows while an earlier scan continues.
    read_count: u64,
    inserted_count: u64,
    /// Updated and deleted rows.
    changed_count: u64,
    /// Locks in a mode that blocks writes.
    strong_lock_count: u64,
    /// It has rules, or triggers that use tables. For advisory locks: some function's source mentions them.
    has_code: bool,
    /// A write can change other columns or rows than those that its text names.
    has_derived_values: bool,
}

#[derive(Clone, Default)]
pub(super) struct Usage {
    tables: HashMap<TableId, TableUsage>,
    /// The IDs of the transaction and of its open savepoints, oldest first.
    pub(super) transaction_ids: Vec<u32>,
    /// A view or a policy that locks or writes has been used, so any query may have done that.
    pub(super) has_locking_view: bool,
}

/// A statement that has run while other connections' blocks held locks.
pub(super) struct Overlap<'a> {
    pub(super) effects: &'a Effects,
    pub(super) has_volatile_call: bool,
    /// It continues the scan of a cursor that locks rows.
    pub(super) is_locking_fetch: bool,
    /// The statement's target and its partitions. Rows that it selects there are known to be free.
    pub(super) target_ids: &'a [TableId],
    /// From the command tag.
    pub(super) row_count: u64,
    pub(super) foreign_ids: &'a HashSet<TableId>,
    /// Another block has locked rows explicitly and the statement's own has not, so the check of a
    /// foreign key could wait.
    pub(super) has_foreign_row_locks: bool,
}

impl Usage {
    pub(super) fn parse(output: &[u8]) -> Self {
        let mut usage = Self::default();
        for row in list_values(output) {
            usage.has_locking_view |= row == "views";
            let numbers = row.split(' ').filter_map(|number| number.parse().ok());
            match Vec::<u64>::from_iter(numbers)[..] {
                [id] => usage.transaction_ids.extend(u32::try_from(id)),
                [
                    id,
                    scan_count,
                    read_count,
                    inserted_count,
                    changed_count,
                    strong_lock_count,
                    has_code,
                    has_derived_values,
                ] => {
                    let table = TableUsage {
                        scan_count,
                        read_count,
                        inserted_count,
                        changed_count,
                        strong_lock_count,
                        has_code: has_code > 0,
                        has_derived_values: has_derived_values > 0,
                    };
                    usage.tables.extend(u32::try_from(id).map(|id| (id, table)));
                }
                _ => {}
            }
        }
        usage
    }

    /// Returns the tables that were locked or used since `before`.
    pub(super) fn list_used_ids(&self, before: &Self) -> impl Iterator<Item = TableId> {
        let is_used = |(id, table): &(&TableId, &TableUsage)| before.tables.get(id) != Some(table);
        self.tables.iter().filter(is_used).map(|(id, _)| *id)
    }

    /// Returns the tables whose rows or definitions may have changed since `before`.
    pub(super) fn list_written_ids(&self, before: &Self) -> impl Iterator<Item = TableId> {
        let get_counts = |table: &TableUsage| {
            (
                table.inserted_count,
                table.changed_count,
                table.strong_lock_count,
            )
        };
        let is_written = move |(id, table): &(&TableId, &TableUsage)| {
            **id != ADVISORY_ID && get_counts(&before.get_table(**id)) != get_counts(table)
        };
        self.tables.iter().filter(is_written).map(|(id, _)| *id)
    }

    /// Returns the ID of the newest savepoint, if that has first written since `before`.
    pub(super) fn find_new_id(&self, before: &Self) -> Option<u32> {
        let id = self.transaction_ids.last().copied();
        id.filter(|id| !before.transaction_ids.contains(id))
    }

    pub(super) fn count_scans(&self, before: &Self, id: TableId) -> u64 {
        (self.get_table(id).scan_count).saturating_sub(before.get_table(id).scan_count)
    }

    pub(super) fn count_writes(&self, id: TableId) -> u64 {
        let table = self.get_table(id);
        table.inserted_count + table.changed_count
    }

    pub(super) fn has_table_locks(&self) -> bool {
        (self.tables.iter()).any(|(id, table)| *id != ADVISORY_ID && table.strong_lock_count > 0)
    }

    pub(super) fn has_changed_rows(&self, before: &Self, id: TableId) -> bool {
        self.get_table(id).changed_count > before.get_table(id).changed_count
    }

    fn get_table(&self, id: TableId) -> TableUsage {
        self.tables.get(&id).copied().unwrap_or_default()
    }

    /// Returns whether any of these tables has triggers or rules.
    pub(super) fn has_code(&self, ids: &HashSet<TableId>) -> bool {
        let mut tables = self
            .tables
            .iter()
            .filter(|(id, _)| **id != ADVISORY_ID && ids.contains(id));
        tables.any(|(_, table)| table.has_code)
    }

    pub(super) fn has_derived_values(&self, id: TableId) -> bool {
        self.get_table(id).has_derived_values
    }

    pub(super) fn has_advisory_locks(&self) -> bool {
        self.tables.contains_key(&ADVISORY_ID)
    }

    /// Returns whether the statement since `before` may have needed a lock of another block.
    pub(super) fn has_conflict(&self, before: &Self, overlap: &Overlap) -> bool {
        let Overlap { effects, .. } = overlap;
        let get_change = |id: &TableId| {
            let [old, new] = [before, self].map(|usage| usage.get_table(*id));
            let change = TableUsage {
                scan_count: new.scan_count.saturating_sub(old.scan_count),
                read_count: new.read_count.saturating_sub(old.read_count),
                inserted_count: new.inserted_count.saturating_sub(old.inserted_count),
                changed_count: new.changed_count.saturating_sub(old.changed_count),
                strong_lock_count: new.strong_lock_count.saturating_sub(old.strong_lock_count),
                ..TableUsage::default()
            };
            (old, change)
        };
        let has_run_code = overlap.has_volatile_call
            || self.has_locking_view
            || effects.kind == Kind::Other
            || self.tables.iter().any(|(id, table)| {
                let (_, change) = get_change(id);
                table.has_code && change.inserted_count + change.changed_count > 0
            });
        let rows = effects.target.as_ref().map(|target| &target.rows);
        let has_unknown_rows = effects.kind != Kind::Read && overlap.target_ids.is_empty();
        overlap.foreign_ids.iter().any(|id| {
            let (old, change) = get_change(id);
            if *id == ADVISORY_ID {
                // Taking a key again leaves no trace, so each request must have added one.
                let call_count = effects.advisory_call_count as u64;
                let is_count_unknown = has_run_code && old.has_code
                    || call_count > 0
                        && (effects.has_from_clause
                            || effects.kind == Kind::Other
                            || overlap.row_count > 1);
                return is_count_unknown || change.strong_lock_count < call_count;
            }
            if effects.is_table_lock
                || change.strong_lock_count > 0
                || overlap.is_locking_fetch && change.read_count > 0
            {
                return true;
            }
            if old.strong_lock_count > 0 {
                return change != TableUsage::default();
            }
            match rows.filter(|_| overlap.target_ids.contains(id)) {
                // A trigger or a cascade needs a scan of its own to reach other rows.
                Some(TargetRows::Selected(_)) => {
                    change.scan_count > 1
                        && (has_run_code || change.changed_count > overlap.row_count)
                }
                Some(TargetRows::Inserted) if !has_run_code => false,
                // Each row takes one scan of the unique index.
                Some(TargetRows::Upserted) => {
                    change.changed_count > 0 || change.scan_count > change.inserted_count
                }
                _ => {
                    let may_lock = has_run_code
                        || has_unknown_rows
                        || effects.kind == Kind::Write && overlap.has_foreign_row_locks;
                    change.changed_count > 0 || change.scan_count > 0 && may_lock
                }
            }
        })
    }
}
