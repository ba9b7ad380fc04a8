//! What went wrong with recent requests. A gateway keeps it in memory, and asks the others for theirs.
//!
//! A request that succeeds at once adds nothing: its row in the ledger describes it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_protocol::rpc::gateway_client::GatewayClient;
use clonesafe_protocol::rpc::gateway_server::Gateway;
use clonesafe_protocol::rpc::{FindEventsRequest, FindEventsResponse, RequestEvent};
use clonesafe_protocol::time::get_unix_time_ms;
use clonesafe_transport::{ReplicaSet, Role, authorize_peer};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::timeout;
use tonic::{Request, Response, Status};

const MAX_EVENT_COUNT: usize = 100_000;
const MAX_DESCRIPTION_BYTES: usize = 300;
const MAX_RESULT_COUNT: usize = 1000;
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
pub struct RequestEvents(Arc<Mutex<VecDeque<RequestEvent>>>);

impl RequestEvents {
    /// `description` must hold nothing from a payload.
    pub fn record_event(&self, function_name: &str, request_id: &str, mut description: String) {
        description.truncate(description.floor_char_boundary(MAX_DESCRIPTION_BYTES));
        description.shrink_to_fit();
        let event = RequestEvent {
            unix_time_ms: get_unix_time_ms(),
            function_name: function_name.to_owned(),
            request_id: request_id.to_owned(),
            description,
        };
        let mut events = self.0.lock();
        if events.len() == MAX_EVENT_COUNT {
            events.pop_front();
        }
        events.push_back(event);
    }
}

#[tonic::async_trait]
impl Gateway for RequestEvents {
    async fn find_events(
        &self,
        request: Request<FindEventsRequest>,
    ) -> Result<Response<FindEventsResponse>, Status> {
        authorize_peer(&request, Role::Gateway)?;
        let query = request.into_inner();
        let events = self.0.lock();
        let matches = events.iter().rev().filter(|event| {
            event.request_id == query.request_id && event.function_name == query.function_name
        });
        let events = matches.take(MAX_RESULT_COUNT).cloned().collect();
        Ok(Response::new(FindEventsResponse { events }))
    }
}

/// Returns the events of all gateways in the order of their time, and the addresses of those that
/// did not answer.
pub async fn collect_events(
    gateways: &ReplicaSet,
    query: &FindEventsRequest,
) -> (Vec<RequestEvent>, Vec<String>) {
    let calls = gateways
        .list_channels()
        .into_iter()
        .map(async |(address, channel)| {
            let mut client = GatewayClient::new(channel);
            (
                address,
                timeout(CALL_TIMEOUT, client.find_events(query.clone())).await,
            )
        });
    let (mut events, mut silent_addresses) = (Vec::new(), Vec::new());
    for (address, result) in join_all(calls).await {
        match result {
            Ok(Ok(response)) => events.extend(response.into_inner().events.into_iter().rev()),
            _ => silent_addresses.push(address),
        }
    }
    events.sort_by_key(|event| event.unix_time_ms);
    (events, silent_addresses)
}
