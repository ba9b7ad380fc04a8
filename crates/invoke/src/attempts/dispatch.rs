//! One call of `Host.Invoke`, and what its result teaches the routing table.

use std::error::Error;
use std::sync::Arc;

use clonesafe_protocol::rpc::invoke_response::Outcome as HostOutcome;
use clonesafe_protocol::rpc::{self, InvokeRequest, InvokeResponse};
use clonesafe_transport::StreamedCall;
use serde_json::json;
use tokio::time::Instant;
use tonic::{ConnectError, Status};

use super::outcome::{Acknowledgement, DispatchResult, ErrorDocument};
use crate::routing::{Host, HostCall, Route};

/// A larger payload gets a unary call, so that it does not delay the other calls of the stream.
const MAX_STREAMED_PAYLOAD_BYTES: usize = 16 * 1024;

/// A call on the host's stream, or else the request for a unary call. That also connects, and can
/// prove that nothing was sent.
type Transport = Result<StreamedCall<InvokeRequest, InvokeResponse>, Box<InvokeRequest>>;

/// Dropping it cancels the call.
pub struct Dispatch {
    pub route: Arc<Route>,
    pub call: HostCall,
    transport: Transport,
}

impl Dispatch {
    /// If `is_speculative`, the host may resume a worker, but runs no handler before [`Self::confirm_miss`].
    pub fn start_call(
        route: &Arc<Route>,
        call: HostCall,
        request: InvokeRequest,
        is_speculative: bool,
    ) -> Self {
        let transport = match request.payload.len() {
            ..=MAX_STREAMED_PAYLOAD_BYTES => {
                call.get_host().stream.start_call(request, is_speculative)
            }
            _ => Err(request),
        };
        Self {
            route: Arc::clone(route),
            call,
            transport: transport.map_err(Box::new),
        }
    }

    /// Lets a speculative dispatch run its handler. If this returns false, it never does.
    pub fn confirm_miss(&self) -> bool {
        self.call.get_host().is_responsive()
            && self
                .transport
                .as_ref()
                .is_ok_and(StreamedCall::confirm_call)
    }
}

pub async fn finish_dispatch(dispatch: Dispatch) -> DispatchResult {
    let Dispatch {
        route,
        call,
        transport,
    } = dispatch;
    let host = call.get_host();
    let start_time = Instant::now();
    let response = match invoke_host(host, transport).await {
        Ok(response) => response,
        Err(result) => {
            if matches!(result, DispatchResult::Unknown(_)) {
                route.record_refusal(host);
            } else {
                host.record_disconnection();
            }
            return result;
        }
    };
    if response.is_ledger_unreachable {
        host.record_disconnection();
    } else {
        host.record_response();
    }
    host.record_queue_delay(response.queue_delay_us);
    route.record_idle_workers(host, response.idle_worker_count);
    let result = convert_outcome(
        response.outcome,
        response.log_tail,
        host.get_id(),
        route.get_version_id(),
    );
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
        DispatchResult::Refused(_) | DispatchResult::Unknown(_) => route.record_refusal(host),
        _ => {}
    }
    match result {
        DispatchResult::Refused(cause) if response.is_overloaded && !route.has_accepting_host() => {
            DispatchResult::Overloaded(cause)
        }
        DispatchResult::Refused(cause) if response.has_resume_failed => {
            DispatchResult::ResumeFailed(cause)
        }
        result => result,
    }
}

async fn invoke_host(host: &Host, transport: Transport) -> Result<InvokeResponse, DispatchResult> {
    let request = match transport {
        Ok(call) => {
            let response = call.receive_response().await;
            return response.ok_or_else(|| describe_disconnection(host.get_id()));
        }
        Err(request) => request,
    };
    // Boxed, so that the state of the rare unary call does not enlarge every dispatch.
    match Box::pin(host.create_client().invoke(*request)).await {
        Ok(response) => Ok(response.into_inner()),
        Err(status) => Err(convert_status(&status, host.get_id())),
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
            let cause = format!(
                "response field {pointer} is listed in unique_fields, and another request has \
                 committed the same value"
            );
            let body = json!({"errorType": "Function.RepeatedUniqueValue", "errorMessage": cause});
            DispatchResult::RepeatedValue {
                cause: describe(cause),
                document: ErrorDocument {
                    body: body.to_string().into(),
                    version_id,
                    log_tail,
                },
            }
        }
        Some(HostOutcome::Conflict(_)) => DispatchResult::Conflict,
        Some(HostOutcome::CallerConflict(_)) => DispatchResult::CallerConflict,
        Some(HostOutcome::Refused(cause)) => DispatchResult::Refused(describe(cause)),
        Some(HostOutcome::Aborted(cause)) => DispatchResult::Aborted(describe(cause)),
        Some(HostOutcome::Unknown(cause)) => DispatchResult::Unknown(describe(cause)),
        Some(HostOutcome::Acknowledgement(_)) | None => {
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
