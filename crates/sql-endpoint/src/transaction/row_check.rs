//! Finds out whether the rows that a statement selects are written or locked by another open block.
//!
//! A row names the savepoint that wrote it in `xmin`, and the one that locked it in `xmax`. But locking
//! a row again leaves `xmax` as it is. Such rows are compared with those of the other blocks' queries.

use std::collections::HashSet;

use bytes::Bytes;
use clonesafe_protocol::postgres::create_command;
use clonesafe_protocol::rpc::SqlStatement;

use super::{Caller, Transaction};
use crate::binding::{Binding, TEXT_FORMAT};
use crate::budget::Charge;
use crate::effects::{Target, TargetRows, find_query};
use crate::error::GuestError;
use crate::lexer::Lexer;
use crate::literals::{format_ids, list_values};
use crate::portal::parse_parameter_types;
use crate::settings::Settings;

const ROW_ID_SQL: &str = "pg_catalog.concat(tableoid, ctid)";

/// The rows that a statement on one table selects.
#[derive(Clone)]
pub(super) struct Selection {
    statement: SqlStatement,
    /// The table and the condition.
    source: Bytes,
    settings: Settings,
}

/// A query with a locking clause that selects the same rows for as long as they are only locked.
pub(super) struct RowLock {
    selection: Selection,
    _charge: Charge,
}

impl Selection {
    pub(super) fn new(
        target: Option<&Target>,
        statement: &SqlStatement,
        settings: &Settings,
    ) -> Option<Self> {
        let TargetRows::Selected(ranges) = &target?.rows else {
            return None;
        };
        Some(Self {
            source: ranges
                .clone()
                .map(|range| &statement.text[range])
                .concat()
                .into(),
            statement: statement.clone(),
            settings: settings.clone(),
        })
    }

    /// Returns the rows of the query in `statement`, as the table `clonesafe_result`.
    pub(super) fn from_query(statement: &SqlStatement, settings: &Settings) -> Option<Self> {
        Some(Self {
            source: [b"(", find_query(&statement.text)?, b") AS clonesafe_result"]
                .concat()
                .into(),
            statement: statement.clone(),
            settings: settings.clone(),
        })
    }
}

impl RowLock {
    pub(super) fn new(caller: &Caller, statement: &SqlStatement) -> Option<Self> {
        let selection = Selection::new(caller.effects.target.as_ref(), statement, caller.settings)?;
        let has_subquery = Lexer::new(&selection.source).any(|token| token.is_keyword("select"));
        let byte_count = 2 * statement.text.len() + statement.binding.len();
        let _charge = caller.worker.budget.charge_bytes(byte_count).ok()?;
        (!has_subquery && caller.effects.called_names.is_empty())
            .then_some(Self { selection, _charge })
    }
}

impl Transaction {
    /// Returns the call that classifies a row, of which `locker` is the `xmax`.
    pub(super) fn format_row_check(&self, caller: &Caller, locker: &str) -> String {
        let own_block = self.locks.blocks.get(&caller.id);
        let own_ids = format_ids(
            own_block
                .into_iter()
                .flat_map(|block| &block.transaction_ids),
        );
        let finished_ids = format_ids(&self.locks.finished_ids);
        // The transaction has the first ID, and a savepoint gets one only after all below it.
        let owners = self.locks.blocks.keys().filter(|id| **id != caller.id);
        let first_index = owners
            .filter_map(|id| self.frames.find_first_index(*id))
            .min();
        let first_id =
            first_index.and_then(|index| self.locks.usage.transaction_ids.get(index + 1));
        let first_id = first_id.map_or("NULL".to_owned(), |id| format!("'{id}'"));
        format!(
            "clonesafe_api.classify_row({ROW_ID_SQL}, xmin, {locker}, {own_ids}, {finished_ids}, {first_id})"
        )
    }

    /// Returns false if that is unknown.
    pub(super) async fn are_rows_free(
        &mut self,
        caller: &Caller<'_>,
        selection: &Selection,
    ) -> Result<bool, GuestError> {
        let column = self.format_row_check(caller, "xmax");
        let Some(row_ids) = self
            .select_values(selection, &column)
            .await?
            .filter(|values| !values.contains("held"))
        else {
            return Ok(false);
        };
        if row_ids.is_empty() {
            return Ok(true);
        }
        let mut selections = Vec::new();
        for block in self.locks.list_foreign_blocks(caller.id) {
            if block.has_unknown_locks
                || self.locks.has_volatile_call(&block.called_names)
                || self.locks.usage.has_code(&block.table_ids)
            {
                return Ok(false);
            }
            selections.extend(block.row_locks.iter().map(|lock| lock.selection.clone()));
        }
        for selection in selections {
            let locked_ids = self.select_values(&selection, ROW_ID_SQL).await?;
            if locked_ids.is_none_or(|locked_ids| !locked_ids.is_disjoint(&row_ids)) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns the values of `column` other than NULL, or `None` if the query fails.
    pub(super) async fn select_values(
        &mut self,
        selection: &Selection,
        column: &str,
    ) -> Result<Option<HashSet<String>>, GuestError> {
        let Selection {
            statement,
            source,
            settings,
        } = selection;
        let Some(binding) = Binding::parse(&statement.binding) else {
            return Ok(None);
        };
        let mut parameter_types = statement.parameter_types.clone();
        // The server cannot infer the type of a parameter that the condition does not use.
        if !binding.values.is_empty() {
            let describe = SqlStatement {
                text: statement.text.clone(),
                parameter_types,
                ..SqlStatement::default()
            };
            let response = self.run_isolated(settings, true, vec![describe]).await?;
            parameter_types = parse_parameter_types(&response.outputs.concat());
        }
        let select = format!("SELECT DISTINCT {column} FROM ");
        let query = SqlStatement {
            text: [select.as_bytes(), source].concat().into(),
            parameter_types,
            binding: binding.encode_with_formats(&[TEXT_FORMAT]),
            ..create_command("")
        };
        let response = self.run_isolated(settings, true, vec![query]).await?;
        let values = response
            .outputs
            .iter()
            .flat_map(|output| list_values(output));
        let values = values.filter(|value| !value.is_empty()).map(str::to_owned);
        Ok((!response.has_error).then(|| values.collect()))
    }
}
