//! One call of `Host.Invoke`, and what its result teaches the routing table.

use std::error::Error;
use std::sync::{Arc, OnceLock};

use clonesafe_protocol::commit::encode_error_document;
use clonesafe_protocol::phase::Phase;
use clonesafe_protocol::rpc::invoke_call::Message;
use clonesafe_protocol::rpc::invoke_response::Outcome as HostOutcome;
use clonesafe_protocol::rpc::{
    self, CommitItem, CommitResult, Execution, InvokeRequest, InvokeResponse, PhaseTiming,
    RequestKey,
};
use clonesafe_transport::OpenCall;
use tokio::time::Instant;
use tonic::{ConnectError, Status};

use super::ledger::LedgerAccess;
use super::outcome::{Acknowledgement, DispatchResult, ErrorDocument};
use crate::routing::{Host, HostCall, Route};

/// A larger payload gets a unary call, so that it does not delay the other calls of the stream.
pub const MAX_STREAMED_PAYLOAD_BYTES: usize = 16 * 1024;

type StreamedCall = OpenCall<Message, InvokeResponse>;

/// A call that has been started, or for a unary one prepared. Dropping it cancels the call.
pub struct Dispatch {
    route: Arc<Route>,
    call: HostCall,
    transport: Transport,
}

enum Transport {
    Streamed(StreamedCall),
    /// The host prepares a worker, and runs no handler until the dispatch continues.
    Speculative(StreamedCall),
    /// Unlike the stream, a unary call connects, and can prove that nothing was sent.
    Unary(InvokeRequest),
}

/// Tells the host the result of the commit, which is unknown if the dispatch is cancelled.
struct CommitReport(StreamedCall, CommitResult);

impl Drop for CommitReport {
    fn drop(&mut self) {
        self.0
            .send_message(Message::CommitResult(std::mem::take(&mut self.1)));
    }
}

impl Dispatch {
    pub fn start(route: Arc<Route>, call: HostCall, request: InvokeRequest) -> Self {
        let stream = &call.get_host().stream;
        let is_small = request.payload.len() <= MAX_STREAMED_PAYLOAD_BYTES;
        let streamed = is_small.then(|| stream.start_call(Message::Request(request.clone())).ok());
        let transport = match streamed.flatten() {
            Some(streamed) if request.awaits_lookup => Transport::Speculative(streamed),
            Some(streamed) => Transport::Streamed(streamed),
            None => Transport::Unary(request),
        };
        Self {
            route,
            call,
            transport,
        }
    }

    pub fn get_host(&self) -> &Arc<Host> {
        self.call.get_host()
    }
}

/// Lets the handler run, and sets `commit_time` if this gateway then starts the commit. Dropping the
/// future cancels the call.
pub async fn run_dispatch(
    dispatch: Dispatch,
    ledger: &LedgerAccess,
    key: &RequestKey,
    commit_time: &OnceLock<Instant>,
) -> DispatchResult {
    let Dispatch {
        route,
        call,
        transport,
    } = dispatch;
    let host = &Arc::clone(call.get_host());
    let start_time = Instant::now();
    let (response, streamed) = match invoke_host(host, transport).await {
        Ok(response) => response,
        Err(result) => {
            if matches!(result, DispatchResult::Unknown(_)) {
                route.record_refusal(host);
            } else {
                host.record_disconnection();
            }
            record_host_health(&route, host, &result);
            return result;
        }
    };
    host.record_response(response.is_ledger_unreachable);
    route.record_idle_workers(host, response.idle_worker_count);
    drop(call);
    let outcome = match (response.outcome, streamed) {
        (Some(HostOutcome::Execution(mut execution)), Some(streamed)) => {
            let item = CommitItem {
                key: Some(key.clone()),
                unique_fields: route.unique_fields.clone(),
                ..execution.item.take().unwrap_or_default()
            };
            let is_worker_reusable = execution.is_worker_reusable;
            commit_time.get_or_init(Instant::now);
            let outcome = commit_execution(ledger, host, streamed, item, execution).await;
            if is_worker_reusable {
                route.add_idle_worker(host);
            }
            Some(outcome)
        }
        (outcome, _) => {
            if matches!(
                outcome,
                None | Some(HostOutcome::Refused(_) | HostOutcome::Unknown(_))
            ) {
                route.record_refusal(host);
            }
            outcome
        }
    };
    let result = convert_outcome(
        outcome,
        response.log_tail,
        host.get_id(),
        route.get_version_id(),
    );
    if !(response.is_overloaded && matches!(result, DispatchResult::Refused(_))) {
        record_host_health(&route, host, &result);
    }
    match &result {
        DispatchResult::Acknowledged(acknowledgement) => {
            let (latency, timings) = (start_time.elapsed(), &acknowledgement.timings);
            route.record_latency(
                host,
                latency,
                timings,
                acknowledgement.response.is_cold_start,
            );
        }
        DispatchResult::RepeatedValue { pointer, .. } => route.metrics.record_repeat(pointer),
        _ => {}
    }
    match result {
        DispatchResult::Refused(cause) if response.is_overloaded && !route.has_accepting_host() => {
            DispatchResult::Overloaded(cause)
        }
        result => result,
    }
}

fn record_host_health(route: &Route, host: &Host, result: &DispatchResult) {
    use DispatchResult::*;
    match result {
        Acknowledged(_) | Conflict => route.record_success(host),
        FunctionError(_) => route.record_failure(host, "the handler returned an error"),
        RepeatedValue { .. } => route.record_failure(host, "the handler repeated a unique value"),
        Refused(cause) | Aborted(cause) | Unknown(cause) | Disconnected(cause) => {
            let prefix = format!("host {}: ", host.get_id());
            route.record_failure(host, cause.strip_prefix(&prefix).unwrap_or(cause));
        }
        Overloaded(_) | NotSent(_) => {}
    }
}

async fn commit_execution(
    ledger: &LedgerAccess,
    host: &Host,
    streamed: StreamedCall,
    item: CommitItem,
    mut execution: Execution,
) -> HostOutcome {
    let mut report = CommitReport(streamed, CommitResult::default());
    let (response, start_time) = (item.response.clone().unwrap_or_default(), Instant::now());
    let result = ledger.commit_item(host.get_id(), item).await;
    (report.1.status, report.1.message) = (result.status, result.message.clone());
    execution
        .timings
        .push(PhaseTiming::new(Phase::Commit, start_time.elapsed()));
    result.into_outcome(response, execution.timings)
}

async fn invoke_host(
    host: &Host,
    transport: Transport,
) -> Result<(InvokeResponse, Option<StreamedCall>), DispatchResult> {
    let mut streamed = match transport {
        Transport::Streamed(streamed) => streamed,
        Transport::Speculative(streamed) => {
            streamed.send_message(Message::LookupMissed(true));
            streamed
        }
        // Boxed, so that the state of the rare unary call does not enlarge every dispatch.
        Transport::Unary(request) => {
            return match Box::pin(host.create_client().invoke(request)).await {
                Ok(response) => Ok((response.into_inner(), None)),
                Err(status) => Err(convert_status(&status, host.get_id())),
            };
        }
    };
    match streamed.receive_response().await {
        Some(response) => Ok((response, Some(streamed))),
        None => Err(describe_disconnection(host.get_id())),
    }
}

fn describe_disconnection(host_id: &str) -> DispatchResult {
    DispatchResult::Disconnected(format!("the connection to host {host_id} failed"))
}

fn convert_outcome(
    outcome: Option<HostOutcome>,
    log_tail: String,
    host_id: &str,
    version_id: u64,
) -> DispatchResult {
    let describe = |cause: String| format!("host {host_id}: {cause}");
    match outcome {
        Some(HostOutcome::Acknowledgement(rpc::Acknowledgement {
            response: Some(response),
            is_replayed,
            timings,
        })) => DispatchResult::Acknowledged(Acknowledgement {
            response,
            is_replayed,
            timings,
            log_tail,
        }),
        Some(HostOutcome::FunctionError(body)) => DispatchResult::FunctionError(ErrorDocument {
            body,
            version_id,
            log_tail,
        }),
        Some(HostOutcome::RepeatedField(pointer)) => {
            let message = format!(
                "response field {pointer} is listed in unique_fields, and another request has \
                 committed the same value"
            );
            let document = ErrorDocument {
                body: encode_error_document("Function.RepeatedUniqueValue", message),
                version_id,
                log_tail,
            };
            DispatchResult::RepeatedValue { pointer, document }
        }
        Some(HostOutcome::Conflict(_)) => DispatchResult::Conflict,
        Some(HostOutcome::Refused(cause)) => DispatchResult::Refused(describe(cause)),
        Some(HostOutcome::Aborted(cause)) => DispatchResult::Aborted(describe(cause)),
        Some(HostOutcome::Unknown(cause)) => DispatchResult::Unknown(describe(cause)),
        Some(HostOutcome::Acknowledgement(_) | HostOutcome::Execution(_)) | None => {
            DispatchResult::Unknown(describe("the response has no outcome".to_owned()))
        }
    }
}

/// A status has a source only if the local transport produced it.
fn convert_status(status: &Status, host_id: &str) -> DispatchResult {
    let mut sources = std::iter::successors(status.source(), |&error| error.source());
    if status.source().is_none() {
        DispatchResult::Unknown(format!("host {host_id}: {}", status.message()))
    } else if sources.any(|error| error.is::<ConnectError>()) {
        DispatchResult::NotSent(format!("host {host_id} is unreachable"))
    } else {
        describe_disconnection(host_id)
    }
}

#[cfg(test)]
mod tests {
    use clonesafe_protocol::rpc::host_client::HostClient;
    use tokio::io::AsyncReadExt;
    use tokio::net::TcpSocket;
    use tonic::transport::Endpoint;

    use super::*;

    #[tokio::test]
    async fn only_a_failure_to_connect_proves_that_nothing_was_sent() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let url = format!("http://{}", socket.local_addr().unwrap());
        let mut client = HostClient::new(Endpoint::from_shared(url).unwrap().connect_lazy());
        let status = client.invoke(InvokeRequest::default()).await.unwrap_err();
        assert!(matches!(
            convert_status(&status, ""),
            DispatchResult::NotSent(_)
        ));

        let listener = socket.listen(1).unwrap();
        let request = InvokeRequest {
            payload: vec![0; 2048].into(),
            ..InvokeRequest::default()
        };
        let (result, ()) = tokio::join!(client.invoke(request), async {
            let (mut stream, _) = listener.accept().await.unwrap();
            stream.read_exact(&mut [0; 2048]).await.unwrap();
        });
        let result = convert_status(&result.unwrap_err(), "");
        assert!(
            matches!(result, DispatchResult::Disconnected(_)),
            "{result:?}"
        );
    }
}
