//! Runs a statement in a read-only transaction of its own, which the same request rolls back.
//!
//! That serves a statement outside an invocation, and a query that would see an open block's writes.
//! Another backend sees none of the invocation's writes. So its result is that of a server only if
//! those open blocks are the only writers of the tables that the query reads.

use std::time::Duration;

use clonesafe_protocol::postgres::{create_command, is_transient_sqlstate};
use clonesafe_protocol::rpc::sql_request::End;
use clonesafe_protocol::rpc::{SqlResponse, SqlRollback, SqlStatement};
use tokio::time::Instant;

use super::{Attempt, Caller, StatementOutput, Transaction};
use crate::error::{GuestError, find_error_code};
use crate::literals::{format_ids, list_values, quote_text};
use crate::remote::Begin;
use crate::setting_changes::SettingQueries;

/// Bounds a statement outside an invocation.
const STANDALONE_TIMEOUT: Duration = Duration::from_secs(30);
/// A query waits half of this for a second backend. Invocations that each hold one wait for each other.
const SECOND_BACKEND_TIMEOUT: Duration = Duration::from_secs(1);
/// Another ledger node can still be connected to a former primary.
const SERVER_ID_SQL: &str =
    "EXTRACT(epoch FROM pg_catalog.pg_postmaster_start_time())::pg_catalog.text";
/// A write to a catalog, as of a large object, keeps no lock.
const CATALOG_WRITE_SQL: &str = "EXISTS (SELECT FROM pg_catalog.pg_class \
    WHERE oid < 16384 AND relkind = 'r' AND clonesafe_api.count_writes(oid) > 0)";

impl Transaction {
    /// Runs `statement` outside an invocation. A write fails instead of disappearing.
    pub(crate) async fn run_standalone(
        caller: &Caller<'_>,
        statement: SqlStatement,
    ) -> Result<StatementOutput, GuestError> {
        let deadline = Instant::now() + STANDALONE_TIMEOUT;
        let mut transaction = Self::create_read_only(caller, deadline, deadline, false);
        let (mut output, _) = transaction.run_read_only(caller, statement, None).await?;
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
        let query = format!("SELECT {SERVER_ID_SQL} WHERE NOT {CATALOG_WRITE_SQL}");
        let response = self
            .run_isolated(caller.settings, true, vec![create_command(query)])
            .await?;
        let Some(server_id) = list_values(&response.outputs.concat())
            .next()
            .map(quote_text)
        else {
            return Ok(Attempt::Blocked(retry_time));
        };
        let check = create_command(format!(
            "SELECT clonesafe_api.may_have_read_tables({}) WHERE {SERVER_ID_SQL} OPERATOR(pg_catalog.=) {server_id}",
            format_ids(&table_ids)
        ));
        let is_complete = |response: &SqlResponse| {
            (response.outputs.last()).is_some_and(|output| list_values(output).eq(["f"]))
        };
        let handler_deadline = Instant::now() + SECOND_BACKEND_TIMEOUT;
        let deadline = self.remote.begin.handler_deadline;
        let mut second = Self::create_read_only(caller, deadline, handler_deadline, true);
        match second
            .run_read_only(caller, statement.clone(), Some(check))
            .await
        {
            // The abort frees this backend for the others, and the request is retried.
            Err(_)
                if (second.failure.as_ref()).is_some_and(|failure| !failure.is_function_fault) =>
            {
                let message =
                    "a query beside another connection's open block got no second backend";
                Err(self.fail_invocation(message, false))
            }
            Ok((output, response))
                if is_complete(&response) && !output.settings.has_any_unknown_value() =>
            {
                Self::check_cancellation(caller).map(|()| Attempt::Finished(output))
            }
            result => {
                self.locks.waits.is_overlap_transient |= match result {
                    // The check has no row on another server.
                    Ok((_, response)) => (response.outputs.last())
                        .is_some_and(|output| list_values(output).next().is_none()),
                    Err(error) => find_error_code(&error.0).is_some_and(is_transient_sqlstate),
                };
                Ok(Attempt::Blocked(retry_time))
            }
        }
    }

    fn create_read_only(
        caller: &Caller,
        deadline: Instant,
        handler_deadline: Instant,
        is_second_backend: bool,
    ) -> Self {
        let begin = Begin {
            request_id: String::new(),
            deadline,
            handler_deadline,
            is_second_backend,
        };
        Self::new(caller.worker, begin)
    }

    /// The output of `check` is the last one in the response.
    async fn run_read_only(
        &mut self,
        caller: &Caller<'_>,
        statement: SqlStatement,
        check: Option<SqlStatement>,
    ) -> Result<(StatementOutput, SqlResponse), GuestError> {
        let mut statements = match clonesafe_faults::is_injected("skip_sql_read_only") {
            true => Vec::new(),
            false => vec![create_command("SET TRANSACTION READ ONLY")],
        };
        statements.extend(self.apply_settings(caller.settings));
        statements.extend(self.create_plan_reset(caller.id));
        let mut queries = SettingQueries::new(caller, &statement, &self.setters);
        statements.extend(queries.watch.take());
        let index = statements.len();
        statements.push(statement);
        statements.extend(queries.reads.iter().cloned().chain(check));
        let end = End::Rollback(SqlRollback::default());
        let response = self.send_statements(statements, Some(end)).await?;
        let output = self.extract_output(caller, &queries, &response, index)?;
        Ok((output, response))
    }
}
