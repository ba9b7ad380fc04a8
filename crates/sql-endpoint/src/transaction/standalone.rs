//! Runs a statement in a read-only transaction of its own, which the same request rolls back.
//!
//! That serves a statement outside an invocation, and a query that would see an open block's writes.
//! Another backend sees none of the invocation's writes. So its result is that of a server only if
//! those open blocks are the only writers of the tables that the query reads.

use std::time::Duration;

use clonesafe_protocol::postgres::create_command;
use clonesafe_protocol::rpc::sql_request::End;
use clonesafe_protocol::rpc::{SqlResponse, SqlRollback, SqlStatement};
use tokio::time::Instant;

use super::{Attempt, Caller, StatementOutput, Transaction};
use crate::error::GuestError;
use crate::literals::{format_ids, list_values};
use crate::remote::Begin;
use crate::setting_changes::SettingQueries;

/// Bounds a statement outside an invocation.
const STANDALONE_TIMEOUT: Duration = Duration::from_secs(30);

impl Transaction {
    /// Runs `statement` outside an invocation. A write fails instead of disappearing.
    pub(crate) async fn run_standalone(
        caller: &Caller<'_>,
        statement: SqlStatement,
    ) -> Result<StatementOutput, GuestError> {
        let deadline = Instant::now() + STANDALONE_TIMEOUT;
        let (mut output, _) = Self::run_read_only(caller, statement, None, deadline).await?;
        output.settings.remove_unknown_values();
        Ok(output)
    }

    /// Runs a blocked query on another backend, once the other blocks have had time to end. Any
    /// other statement stays blocked until `retry_time`.
    pub(super) async fn bypass_blocks(
        &mut self,
        caller: &Caller<'_>,
        statement: &SqlStatement,
        retry_time: Instant,
    ) -> Result<Attempt, GuestError> {
        if self.may_take_locks(caller)
            || !statement.is_executed
            || !statement.portal_name.is_empty()
            || caller.effects.cursor_use.is_some()
            || caller.settings.has_any_unknown_value()
            || self.has_changed_schema
            || self.block_ends.has_writing_trigger
            || self.temporary_tables.list_owner_ids().next().is_some()
        {
            return Ok(Attempt::Blocked(retry_time));
        }
        if let Some(end) = self.find_long_grace_end(caller) {
            return Ok(Attempt::Blocked(end.min(retry_time)));
        }
        self.measure_usage(caller, None).await?;
        let Some(table_ids) = self.locks.list_visibly_written_ids(caller.id) else {
            return Ok(Attempt::Blocked(retry_time));
        };
        let check = create_command(format!(
            "SELECT clonesafe_api.may_have_read_tables({})",
            format_ids(&table_ids)
        ));
        let is_complete = |response: &SqlResponse| {
            (response.outputs.last()).is_some_and(|output| list_values(output).eq(["f"]))
        };
        match Self::run_read_only(caller, statement.clone(), Some(check), retry_time).await {
            Ok((output, response))
                if is_complete(&response) && !output.settings.has_any_unknown_value() =>
            {
                Self::check_cancellation(caller).map(|()| Attempt::Finished(output))
            }
            _ => Ok(Attempt::Blocked(retry_time)),
        }
    }

    /// The output of `check` is the last one in the response.
    async fn run_read_only(
        caller: &Caller<'_>,
        statement: SqlStatement,
        check: Option<SqlStatement>,
        deadline: Instant,
    ) -> Result<(StatementOutput, SqlResponse), GuestError> {
        let begin = Begin {
            request_id: String::new(),
            deadline,
            handler_deadline: deadline,
        };
        let mut transaction = Self::new(caller.worker, begin);
        let mut statements = match clonesafe_faults::is_injected("skip_sql_read_only") {
            true => Vec::new(),
            false => vec![create_command("SET TRANSACTION READ ONLY")],
        };
        statements.extend(transaction.apply_settings(caller.settings));
        let mut queries = SettingQueries::new(caller, &statement, &transaction.setters);
        statements.extend(queries.watch.take());
        let index = statements.len();
        statements.push(statement);
        statements.extend(queries.reads.iter().cloned().chain(check));
        let end = End::Rollback(SqlRollback::default());
        let response = transaction.send_statements(statements, Some(end)).await?;
        let output = transaction.extract_output(caller, &queries, &response, index)?;
        Ok((output, response))
    }
}
