//! Listing, redriving and cancelling messages.

use std::collections::BTreeSet;
use std::time::SystemTime;

use clonesafe_database::{Row, parameters};
use clonesafe_protocol::messages::{MESSAGE_PAGE_SIZE, MessageQuery, MessageState, MessageStatus};
use clonesafe_protocol::rpc::RequestKey;
use clonesafe_protocol::time::convert_to_unix_ms;
use clonesafe_protocol::webhooks::{format_stored_id, format_webhook_queue_name, parse_stored_id};
use itertools::{Itertools, iproduct};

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
        let columns = "request_id, due_at, failure_count, last_error, dead_letter_cause";
        let mut sql = build_page_query(columns, "messages", condition);
        // A suspended function's calls stay in the outbox.
        if query.state != Some(MessageState::Dead) {
            let columns = "request_id, now() + delay_s * interval '1 s', 0, NULL, NULL";
            let condition = "kind = 'call' AND EXISTS (SELECT FROM clonesafe.suspended_queues WHERE function_name = $1)";
            sql = format!(
                "{sql} UNION ALL {}",
                build_page_query(columns, "outbox", condition)
            );
        }
        let last_id = format_stored_id(query.after.as_deref().unwrap_or_default(), MAX_REQUEST_ID);
        let mut statuses = Vec::new();
        for (store, queue_name) in iproduct!(
            self.open_all_stores().await?,
            list_queue_names(function_name)
        ) {
            let _permit = store.reader_permits.acquire().await;
            let rows = store
                .database
                .with_barrier()
                .query_rows(&sql, parameters![queue_name, last_id.clone()], CALL_TIMEOUT)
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
    /// `endpoint_name` limits that to one endpoint's webhooks.
    pub async fn redrive_messages(
        &self,
        function_name: &str,
        request_id: Option<&str>,
        endpoint_name: Option<&str>,
    ) -> Result<u64, MessageError> {
        let mut message_count = 0;
        let stores = self.open_all_stores().await?.into_iter().enumerate();
        for ((cell_index, store), queue_name) in iproduct!(stores, list_queue_names(function_name))
        {
            // A message that fails again at once is not redriven twice.
            let mut first_id = Some(request_id.unwrap_or_default().to_owned());
            while first_id.is_some() {
                let last_id =
                    format_stored_id(request_id.unwrap_or(MAX_REQUEST_ID), MAX_REQUEST_ID);
                let parameters = parameters![
                    SystemTime::now(),
                    queue_name.clone(),
                    first_id,
                    last_id,
                    MAX_REDRIVE_COUNT,
                    endpoint_name.map(str::to_owned),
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
            self.wake_queue(cell_index, &queue_name);
        }
        if request_id.is_some() && message_count == 0 {
            return Err(MessageError::NotFound(format!(
                "function {function_name} has no dead letter with this request ID, apart from any with \
                 the cause request_id_conflict, which cannot be redriven"
            )));
        }
        Ok(message_count)
    }

    /// Ends the suspension of a function's deliveries after a restore.
    pub async fn resume_messages(&self, function_name: &str) -> Result<(), MessageError> {
        for (store, queue_name) in iproduct!(
            self.open_all_stores().await?,
            list_queue_names(function_name)
        ) {
            let parameters = parameters![queue_name];
            let call = (store.database).call_procedure(
                "clonesafe.resume_messages",
                parameters,
                CALL_TIMEOUT,
            );
            call.await?;
        }
        Ok(())
    }

    /// After a success, the invocation has not committed and cannot commit, or the webhook is not claimed again.
    /// Without `endpoint_name`, an invocation with `request_id` takes precedence over a webhook.
    pub async fn cancel_message(
        &self,
        function_name: &str,
        request_id: &str,
        endpoint_name: Option<&str>,
    ) -> Result<(), MessageError> {
        let [invocation_key, mut webhook_key] =
            list_queue_names(function_name).map(|function_name| RequestKey {
                function_name,
                request_id: request_id.to_owned(),
                ..RequestKey::default()
            });
        webhook_key.request_id = match endpoint_name {
            Some(name) => format_stored_id(request_id, name),
            None => match self.cancel_key(function_name, invocation_key).await {
                Err(absence @ MessageError::NotFound(_)) => {
                    let stored_ids = self.find_stored_ids(&webhook_key).await?.into_iter();
                    let cause =
                        "webhooks to several endpoints have this ID; select one with --endpoint";
                    stored_ids
                        .at_most_one()
                        .map_err(|_| MessageError::InvalidRequest(cause.to_owned()))?
                        .ok_or(absence)?
                }
                result => return result,
            },
        };
        self.cancel_key(function_name, webhook_key).await
    }

    async fn cancel_key(&self, function_name: &str, key: RequestKey) -> Result<(), MessageError> {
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

    /// Returns whether any cell has a row for `key`.
    async fn search_all_cells(&self, key: &RequestKey) -> Result<bool, MessageError> {
        Ok(!self.find_stored_ids(key).await?.is_empty())
    }

    /// Returns the ID of each row for `key`, with any endpoint. A message that leaves an outbox is stored first.
    async fn find_stored_ids(&self, key: &RequestKey) -> Result<BTreeSet<String>, MessageError> {
        let mut stored_ids = BTreeSet::new();
        for (table_name, store) in iproduct!(["outbox", "messages"], self.open_all_stores().await?)
        {
            let sql = format!(
                "SELECT request_id FROM clonesafe.{table_name}
                WHERE function_name = $1 AND request_id >= $2 AND request_id < $2 || '!'"
            );
            let parameters = parameters![key.function_name.clone(), key.request_id.clone()];
            let database = store.database.with_barrier();
            let rows = database.query_rows(&sql, parameters, CALL_TIMEOUT).await?;
            stored_ids.extend(rows.iter().map(|row| row.get::<_, String>(0)));
        }
        Ok(stored_ids)
    }
}

fn list_queue_names(function_name: &str) -> [String; 2] {
    [
        function_name.to_owned(),
        format_webhook_queue_name(function_name),
    ]
}

/// Selects a page of queue `$1` after the stored ID `$2`, and the other rows with its last request ID.
fn build_page_query(columns: &str, table_name: &str, condition: &str) -> String {
    let rows = format!(
        "clonesafe.{table_name} WHERE function_name = $1 AND request_id > $2 AND {condition}"
    );
    format!(
        "SELECT {columns} FROM {rows} AND request_id < coalesce((
            SELECT split_part(request_id, ' ', 1) || '!' FROM {rows}
            ORDER BY request_id OFFSET {MESSAGE_PAGE_SIZE} - 1 LIMIT 1), '{MAX_REQUEST_ID}')"
    )
}

fn decode_status(row: &Row) -> MessageStatus {
    let due_time: Option<SystemTime> = row.get("due_at");
    let (request_id, endpoint_name) = parse_stored_id(row.get("request_id"));
    MessageStatus {
        request_id: request_id.to_owned(),
        endpoint: (!endpoint_name.is_empty()).then(|| endpoint_name.to_owned()),
        state: due_time.map_or(MessageState::Dead, |_| MessageState::Pending),
        due_at_unix_ms: due_time.map(convert_to_unix_ms),
        failure_count: row.get::<_, i32>("failure_count").cast_unsigned(),
        last_error: row.get("last_error"),
        dead_letter_cause: row.get("dead_letter_cause"),
    }
}
