//! The invoke path as the relay of messages uses it.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_messages::{
    Commit, Delivery, Gateway, Message, MessageError, Messages, QueuePolicy, Relay,
};
use clonesafe_protocol::cells::Placement;
use clonesafe_protocol::messages::MAX_MESSAGE_BYTES;
use clonesafe_protocol::rpc::{MessageConfig, RequestKey};
use tokio::time::Instant;

use crate::attempts::{Invocation, Outcome};
use crate::cell::Cell;
use crate::error::ApiError;
use crate::http::{Destination, complete_request_key, create_request_key, find_destination};
use crate::routing::Target;
use crate::state::InvokePath;

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(7);

impl InvokePath {
    pub fn get_messages(self: &Arc<Self>) -> Messages {
        Messages::new(Arc::<Self>::clone(self))
    }

    async fn run_delivery(&self, cell: &Cell, message: Message) -> Result<Outcome, ApiError> {
        let Message {
            key,
            qualifier,
            payload,
        } = message;
        if self.cell_directory.has_conflict(&key.function_name) {
            let cause = "the function has conflicting placements";
            return Err(ApiError::Unavailable(cause.to_owned()));
        }
        let route = match find_destination(self, cell, get_target(&key, qualifier)).await? {
            Destination::Route(route) => route,
            Destination::ReplayOnly(error) => return Err(error),
        };
        let admission =
            (self.admission).read_payload(&key.function_name, payload.into(), MAX_MESSAGE_BYTES);
        let (payload, mut admission_permit) = admission.await?;
        admission_permit.start_invocation(route.get_max_concurrent_requests())?;
        let has_sql_endpoint = route.has_sql_endpoint;
        let invocation = Invocation {
            key,
            is_request_id_new: false,
            requires_own_response: false,
            qualifier,
            payload,
            requests_log_tail: false,
            traceparent: String::new(),
            aws_trace_header: String::new(),
            route_mode: None,
            _admission_permit: admission_permit,
            _cell_permit: None,
            deadline: Instant::now() + route.get_attempt_timeout(),
            route,
        };
        let mut outcome = pin!(cell.invoker.run_invocation(invocation));
        Ok(tokio::select! {
            outcome = &mut outcome => outcome,
            () = cell.wait_for_stall(), if has_sql_endpoint => outcome.await.excuse_timeout(),
        })
    }
}

fn get_target(key: &RequestKey, qualifier: Option<u32>) -> Target<'_> {
    Target {
        function_name: &key.function_name,
        request_id: &key.request_id,
        qualifier,
    }
}

fn convert_outcome(outcome: Outcome) -> Delivery {
    match outcome {
        Outcome::Acknowledged(acknowledgement) => Delivery::Committed(Commit::Same {
            attempt_id: acknowledgement.response.attempt_id,
        }),
        Outcome::Conflict => Delivery::Committed(Commit::OtherPayload),
        Outcome::CallerConflict | Outcome::ForeignCommit => {
            Delivery::Committed(Commit::OtherCaller)
        }
        Outcome::FunctionError { document, .. } => Delivery::FunctionError(document.body),
        Outcome::Refused(_) => Delivery::Refused,
        Outcome::Unavailable(_) | Outcome::TimedOut => Delivery::Unavailable,
    }
}

#[tonic::async_trait]
impl Gateway for InvokePath {
    fn count_cells(&self) -> usize {
        self.cells.len()
    }

    fn get_relay(&self, cell_index: usize) -> &Relay {
        &self.cells[cell_index].invoker.relay
    }

    fn is_database_reachable(&self, cell_index: usize) -> bool {
        self.cells[cell_index].health.is_database_reachable()
    }

    fn is_cell_reachable(&self, cell_index: usize) -> bool {
        self.cells[cell_index].health.check_dependencies().is_ok()
    }

    fn get_policy(&self, cell_index: usize, function_name: &str) -> QueuePolicy {
        let policy = self.cells[cell_index]
            .routing
            .get_queue_policy(function_name);
        policy.unwrap_or(QueuePolicy {
            config: MessageConfig::DEFAULT,
            is_paused: false,
            revoked_number: None,
        })
    }

    async fn find_cell_index(&self, key: &RequestKey) -> Result<usize, MessageError> {
        let name = &key.function_name;
        let placement = match self.find_placement(name).await? {
            Some(_) => return Ok(self.find_cell(name, &key.request_id).await?.index),
            // No message ever moves, and only a single cell suits a function that turns out to have `[sql]`.
            None => {
                let database = self.get_catalog_cell().get_database()?;
                database.place_function(name, Placement::OneCell(0)).await?
            }
        };
        Ok(match placement {
            Placement::OneCell(cell_index) => cell_index,
            Placement::AllCells => {
                (self.cell_directory)
                    .find_bucket_cell(name, &key.request_id)
                    .await
            }
        })
    }

    async fn find_placement(&self, function_name: &str) -> Result<Option<Placement>, MessageError> {
        if self.cells.len() == 1 {
            return Ok(Some(Placement::OneCell(0)));
        }
        // It waits for a placement that this gateway has yet to load.
        self.find_placed_cell(function_name, "").await?;
        if self.cell_directory.has_conflict(function_name) {
            return Ok(Some(Placement::AllCells));
        }
        Ok(self.cell_directory.get_placement(function_name))
    }

    async fn compute_digests(&self, message: &mut Message) -> Result<(), MessageError> {
        let mut key = create_request_key(get_target(&message.key, None), None, &message.payload);
        complete_request_key(self, &mut key, &message.payload, Instant::now()).await?;
        message.key.payload_digest = key.payload_digest;
        message.key.canonical_digest = key.canonical_digest;
        Ok(())
    }

    async fn find_commit(
        &self,
        cell_index: usize,
        key: RequestKey,
    ) -> Result<Option<Commit>, MessageError> {
        let replay =
            (self.cells[cell_index].invoker).find_replay(key, Instant::now() + LOOKUP_TIMEOUT);
        match replay.await.map(convert_outcome) {
            None => Ok(None),
            Some(Delivery::Committed(commit)) => Ok(Some(commit)),
            Some(_) => Err(MessageError::Unavailable(
                "the ledger is unavailable".to_owned(),
            )),
        }
    }

    async fn deliver_message(&self, cell_index: usize, message: Message) -> Delivery {
        match self.run_delivery(&self.cells[cell_index], message).await {
            Ok(outcome) => convert_outcome(outcome),
            Err(ApiError::NotFound(_)) => Delivery::TargetNotFound,
            Err(ApiError::Refused(_)) => Delivery::Refused,
            Err(_) => Delivery::Unavailable,
        }
    }
}

impl From<ApiError> for MessageError {
    fn from(error: ApiError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl From<MessageError> for ApiError {
    fn from(error: MessageError) -> Self {
        let message = error.to_string();
        match error {
            MessageError::Unavailable(_) => Self::Unavailable(message),
            MessageError::InvalidRequest(_) => Self::InvalidRequest(message),
            MessageError::NotFound(_) => Self::NotFound(message),
            MessageError::Conflict(_) => Self::Superseded(message),
            MessageError::ExpiredCursor => Self::ExpiredCursor(message),
        }
    }
}
