//! The effects that a read-only transaction allows, and that its rollback would silently discard.
//!
//! PostgreSQL shows a pending notification only in the debug message of `trace_notify`.

use bytes::Bytes;
use clonesafe_protocol::postgres::{create_command, split_messages};
use clonesafe_protocol::rpc::{SqlResponse, SqlStatement};

use super::{Caller, StatementError, Transaction};
use crate::error::{GuestError, find_report_field};
use crate::lexer::{Lexer, convert_token};
use crate::literals::quote_text;

/// In the order of `client_min_messages`. A client always gets the severity `INFO`.
const SEVERITIES: [&str; 5] = ["debug", "log", "notice", "warning", "error"];

const TRACE_SQL: &str = "SELECT pg_catalog.set_config('trace_notify', 'on', true), \
    pg_catalog.set_config('client_min_messages', 'debug1', true)";

const MAX_LEVEL_QUERY_TOKEN_COUNT: usize = 6;

const NOTIFICATION_MESSAGE: &str = "cannot execute NOTIFY outside an invocation or in a GET, HEAD \
    or OPTIONS request, where SQL is read-only";

pub(crate) fn create_notification_error() -> GuestError {
    GuestError::new("25006", NOTIFICATION_MESSAGE)
}

impl Transaction {
    /// As [`Self::send_statements`]. In a read-only transaction, they fail if they write or notify.
    pub(super) async fn send_checked_statements(
        &mut self,
        caller: &Caller<'_>,
        mut setup: Vec<SqlStatement>,
        mut statements: Vec<SqlStatement>,
    ) -> Result<Result<SqlResponse, StatementError>, GuestError> {
        if !self.is_read_only() || clonesafe_faults::is_injected("skip_sql_read_only") {
            return self.send_statements(setup, statements).await;
        }
        let level = caller.settings.get_value("client_min_messages");
        let level = level.unwrap_or("notice");
        let shows_level = (statements.first()).is_some_and(|first| is_level_query(&first.text));
        setup.push(match shows_level {
            true => create_command(format!(
                "SELECT pg_catalog.set_config('client_min_messages', {}, true)",
                quote_text(level)
            )),
            false => create_command(TRACE_SQL),
        });
        // An invocation's end checks its session locks. A block outside one may never end.
        let checks_locks = self.remote.begin.request_id.is_none();
        statements.push(create_command(format!(
            "SELECT clonesafe_api.check_read_only_block({checks_locks})"
        )));
        let min_rank = find_rank(level);
        let mut response = match self.send_statements(setup, statements).await? {
            Ok(response) => response,
            Err(mut failed) => {
                failed.error.0 = remove_notices(&failed.error.0, min_rank);
                return Ok(Err(failed));
            }
        };
        response.outputs.pop();
        for output in &mut response.outputs {
            if list_notices(output)
                .any(|notice| find_report_field(notice, b'R') == Some("Async_Notify"))
            {
                return Ok(Err(StatementError {
                    error: create_notification_error(),
                    is_in_setup: false,
                }));
            }
            *output = remove_notices(output, min_rank);
        }
        Ok(Ok(response))
    }
}

/// Returns whether `text` only reads `client_min_messages`, and so cannot notify.
fn is_level_query(text: &[u8]) -> bool {
    let words = Vec::from_iter(
        Lexer::new(text)
            .take(MAX_LEVEL_QUERY_TOKEN_COUNT + 1)
            .map(convert_token),
    );
    let words = Vec::from_iter(words.iter().map(String::as_str));
    let ([words @ .., ";"] | words) = &words[..];
    matches!(
        words,
        ["show", "client_min_messages"]
            | [
                "select",
                "current_setting",
                "(",
                "'client_min_messages'",
                ")"
            ]
    )
}

fn list_notices(output: &[u8]) -> impl Iterator<Item = &[u8]> {
    split_messages(output).filter(|message| message[0] == b'N')
}

fn find_rank(severity: &str) -> usize {
    let severity = severity.to_ascii_lowercase();
    let rank = SEVERITIES
        .iter()
        .position(|name| severity.starts_with(name));
    rank.unwrap_or(SEVERITIES.len())
}

/// Returns `output` without the notices whose severity is below `min_rank`.
fn remove_notices(output: &Bytes, min_rank: usize) -> Bytes {
    if list_notices(output).next().is_none() {
        return output.clone();
    }
    let is_visible = |message: &&[u8]| {
        message[0] != b'N'
            || find_rank(find_report_field(message, b'V').unwrap_or_default()) >= min_rank
    };
    Vec::from_iter(split_messages(output).filter(is_visible))
        .concat()
        .into()
}
