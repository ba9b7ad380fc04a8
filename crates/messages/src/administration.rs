//! Listing, redriving and cancelling messages.

use std::time::SystemTime;

use clonesafe_database::{Row, parameters};
use clonesafe_protocol::messages::{MESSAGE_PAGE_SIZE, MessageQuery, MessageState, MessageStatus};
use clonesafe_protocol::rpc::RequestKey;
use clonesafe_protocol::time::convert_to_unix_ms;
use itertools::iproduct;

use crate::cancellations::SUSPENDED_CALL_CONDITION;
use crate::outbox::cancel_keys;
use crate::store::CALL_TIMEOUT;
use crate::{MessageError, Messages};

const MAX_REDRIVE_COUNT: i32 = 5000;
/// Sorts after every request ID.
const MAX_REQUEST_ID: &str = "\x7f";

impl Messages {
    /// Returns one page. Messages with the same request ID are in the same page.
    pub async fn list_messages(
        &self,
        function_name: &str,
        query: &MessageQuery,
    ) -> Result<Vec<MessageStatus>, MessageError> {
        let condition = match query.state {
            Some(MessageState::Pending) => "due_at IS NOT NULL",
            Some(MessageState::Dead) => "state = 'dead'",
            None => "state <> 'cancelled'",
        };
        let sql = format!(
            "SELECT request_id, due_at, failure_count, last_error, dead_letter_cause FROM clonesafe.messages
            WHERE function_name = $1 AND request_id > $2 AND {condition}
            ORDER BY request_id FETCH FIRST {MESSAGE_PAGE_SIZE} ROWS WITH TIES"
        );
        // A suspended function's calls stay in the outbox.
        let sql = match query.state {
            Some(MessageState::Dead) => sql,
            _ => format!(
                "({sql}) UNION ALL (
                SELECT request_id, now() + delay_s * interval '1 s', 0, NULL, NULL FROM clonesafe.outbox
                WHERE {SUSPENDED_CALL_CONDITION}
                ORDER BY request_id FETCH FIRST {MESSAGE_PAGE_SIZE} ROWS WITH TIES)"
            ),
        };
        let mut statuses = Vec::new();
        for store in self.open_all_stores().await? {
            let _permit = store.reader_permits.acquire().await;
            let after = query.after.clone().unwrap_or_default();
            self.delete_cancelled_calls(store, function_name, &after)
                .await?;
            let parameters = parameters![function_name.to_owned(), after];
            let rows = store
                .database
                .with_barrier()
                .query_rows(&sql, parameters, CALL_TIMEOUT)
                .await?;
            statuses.extend(rows.iter().map(decode_status));
        }
        statuses.sort_by(|left, right| left.request_id.cmp(&right.request_id));
        if let Some(last) = statuses.get(MESSAGE_PAGE_SIZE - 1) {
            statuses
                .truncate(statuses.partition_point(|status| status.request_id <= last.request_id));
        }
        Ok(statuses)
    }

    /// Makes the dead letters with `request_id`, or all of them, pending. Returns their number.
    pub async fn redrive_messages(
        &self,
        function_name: &str,
        request_id: Option<&str>,
    ) -> Result<u64, MessageError> {
        let mut message_count = 0;
        for (cell_index, store) in self.open_all_stores().await?.into_iter().enumerate() {
            // A message that fails again at once is not redriven twice.
            let mut first_id = Some(request_id.unwrap_or_default().to_owned());
            while first_id.is_some() {
                let last_id = request_id.unwrap_or(MAX_REQUEST_ID).to_owned();
                let parameters = parameters![
                    SystemTime::now(),
                    function_name.to_owned(),
                    first_id,
                    last_id,
                    MAX_REDRIVE_COUNT
                ];
                let output = store
                    .database
                    .call_procedure("clonesafe.redrive_messages", parameters, CALL_TIMEOUT)
                    .await?;
                message_count += output.get::<_, i64>("message_count").cast_unsigned();
                first_id = output
                    .get::<_, Option<String>>("last_redriven_id")
                    .map(|id| id + " ");
            }
            self.wake_queue(cell_index, function_name);
        }
        if request_id.is_some() && message_count == 0 {
            return Err(MessageError::NotFound(format!(
                "function {function_name} has no dead letter with this request ID, apart from any with \
                 the cause request_id_conflict, which cannot be redriven. After an earlier redrive, \
                 `clonesafe messages list` or `clonesafe request` shows the message"
            )));
        }
        Ok(message_count)
    }

    /// Ends the suspension of a function's deliveries after a restore.
    pub async fn resume_messages(&self, function_name: &str) -> Result<(), MessageError> {
        self.recover_messages(function_name).await?;
        for store in self.open_all_stores().await? {
            let parameters = parameters![function_name.to_owned()];
            let call = (store.database).call_procedure(
                "clonesafe.resume_messages",
                parameters,
                CALL_TIMEOUT,
            );
            call.await?;
        }
        Ok(())
    }

    /// After a success, no message with `request_id` has committed or can commit.
    pub async fn cancel_message(
        &self,
        function_name: &str,
        request_id: &str,
    ) -> Result<(), MessageError> {
        let key = RequestKey {
            function_name: function_name.to_owned(),
            request_id: request_id.to_owned(),
            ..RequestKey::default()
        };
        let absence = MessageError::NotFound(format!(
            "function {function_name} has no message with this request ID"
        ));
        // A wrong name must not get a placement.
        if self.gateway.find_placement(function_name).await?.is_none()
            && !self.search_all_cells(&key).await?
        {
            return Err(absence);
        }
        let (cell_index, keys) = (
            self.gateway.find_cell_index(&key).await?,
            std::slice::from_ref(&key),
        );
        let database = &self.open_store(cell_index).await?.database;
        let is_found = cancel_keys(database, keys, false).await?
            || cancel_keys(database, keys, self.search_all_cells(&key).await?).await?;
        if self.gateway.find_commit(cell_index, key).await?.is_some() {
            let addition = if is_found {
                "; no message with it remains"
            } else {
                ""
            };
            return Err(MessageError::Conflict(format!(
                "the request ID is already committed{addition}"
            )));
        }
        is_found.then_some(()).ok_or(absence)
    }

    /// Returns whether any cell has a row for `key`. A message that leaves an outbox is stored first.
    async fn search_all_cells(&self, key: &RequestKey) -> Result<bool, MessageError> {
        for (table_name, store) in iproduct!(["outbox", "messages"], self.open_all_stores().await?)
        {
            let sql = format!(
                "SELECT FROM clonesafe.{table_name} WHERE function_name = $1 AND request_id = $2 LIMIT 1"
            );
            let parameters = parameters![key.function_name.clone(), key.request_id.clone()];
            let database = store.database.with_barrier();
            if !database
                .query_rows(&sql, parameters, CALL_TIMEOUT)
                .await?
                .is_empty()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn decode_status(row: &Row) -> MessageStatus {
    let due_time: Option<SystemTime> = row.get("due_at");
    MessageStatus {
        request_id: row.get("request_id"),
        state: due_time.map_or(MessageState::Dead, |_| MessageState::Pending),
        due_at_unix_ms: due_time.map(convert_to_unix_ms),
        failure_count: row.get::<_, i32>("failure_count").cast_unsigned(),
        last_error: row.get("last_error"),
        dead_letter_cause: row.get("dead_letter_cause"),
    }
}
