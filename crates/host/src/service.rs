//! The gRPC service that gateways call.

use std::sync::Arc;

use clonesafe_protocol::SPECULATION_METADATA_KEY;
use clonesafe_protocol::deadline::TimeBudget;
use clonesafe_protocol::identifiers::{is_valid_function_name, is_valid_request_id};
use clonesafe_protocol::rpc::host_server::Host;
use clonesafe_protocol::rpc::invoke_response::Outcome;
use clonesafe_protocol::rpc::{
    BuildImageEvent, BuildImageRequest, FunctionVersion, InvokeCall, InvokeRequest, InvokeResponse,
    InvokeResult, LoadImageResponse, PingRequest, PingResponse, ReadLogsRequest, ReadLogsResponse,
};
use clonesafe_transport::{CallMessage, Confirmation, Role, authorize_peer, serve_calls};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;
use tokio_stream::StreamExt;
use tokio_stream::wrappers::ReceiverStream;
use tonic::codegen::BoxStream;
use tonic::{Request, Response, Status, Streaming};

use crate::build::Build;
use crate::drain::Drain;
use crate::guest::RECENT_LOGS;
use crate::images::{ImageCache, get_available_memory};
use crate::pool::{self, Pool};
use crate::worker::DeliveryOptions;

const MAX_CONCURRENT_BUILDS: usize = 8;
const DRAINING_MESSAGE: &str = "the host is draining";

#[derive(Clone)]
pub struct HostService {
    pool: Arc<Pool>,
    images: Arc<ImageCache>,
    drain: Arc<Drain>,
    build_permits: Arc<Semaphore>,
    has_zone: bool,
}

impl HostService {
    pub fn new(
        pool: Arc<Pool>,
        images: Arc<ImageCache>,
        drain: Arc<Drain>,
        has_zone: bool,
    ) -> Self {
        let build_permits = Arc::new(Semaphore::new(MAX_CONCURRENT_BUILDS));
        Self {
            pool,
            images,
            drain,
            build_permits,
            has_zone,
        }
    }

    fn get_queue_delay_us(&self) -> u32 {
        match self.has_zone {
            true => u32::try_from(self.pool.get_queue_delay().as_micros()).unwrap_or(u32::MAX),
            false => 0,
        }
    }

    async fn run_invocation(
        &self,
        message: InvokeRequest,
        lookup_miss: Confirmation,
    ) -> Result<InvokeResponse, Status> {
        let received_at = Instant::now();
        let version_id = message
            .route_call
            .map_or(message.version_id, |call| call.version_id);
        // The request ID becomes a header value.
        let key = message
            .key
            .filter(|key| is_valid_request_id(&key.request_id));
        let key = key.ok_or_else(|| Status::invalid_argument("the request ID is invalid"))?;
        let log_tail = message.requests_log_tail.then(Arc::default);
        let drain_guard = self.drain.admit_call();
        let result = match self.images.get_version(version_id) {
            _ if drain_guard.is_none() => Ok(Outcome::Refused(DRAINING_MESSAGE.to_owned())),
            Some(version) if version.function_name == key.function_name => {
                let request = pool::Request {
                    version,
                    key,
                    payload: message.payload,
                    options: DeliveryOptions {
                        is_probe: false,
                        traceparent: message.traceparent,
                        aws_trace_header: message.aws_trace_header,
                        arn_suffix: message
                            .qualifier
                            .map_or_else(String::new, |number| format!(":{number}")),
                        route_mode: message.route_call.map(|call| call.mode()),
                    },
                    requires_new_worker: message.requires_new_worker,
                    log_tail: log_tail.clone(),
                    received_at,
                    lookup_miss,
                    budget: TimeBudget::from_dispatch_timeout(message.timeout_ms),
                    deadline_unix_ms: message.deadline_unix_ms,
                };
                self.pool.run_request(request).await
            }
            _ => Ok(Outcome::Refused(format!(
                "the host has not loaded version {version_id}"
            ))),
        };
        let idle_worker_count = self.pool.count_idle_workers(version_id);
        let has_resume_failed = matches!(result, Err(pool::Refusal::ResumeFailed(_)));
        let is_overloaded = result.is_err() && !has_resume_failed;
        let outcome = result.unwrap_or_else(|refusal| Outcome::Refused(refusal.to_string()));
        crate::metrics::record_dispatch(&outcome);
        Ok(InvokeResponse {
            log_tail: log_tail
                .and_then(|tail| tail.get().cloned())
                .unwrap_or_default(),
            is_overloaded,
            has_resume_failed,
            is_ledger_unreachable: self.pool.commits.is_ledger_unreachable(),
            queue_delay_us: self.get_queue_delay_us(),
            outcome: Some(outcome),
            idle_worker_count: u32::try_from(idle_worker_count).unwrap_or(u32::MAX),
        })
    }
}

#[tonic::async_trait]
impl Host for HostService {
    type BuildImageStream = ReceiverStream<Result<BuildImageEvent, Status>>;
    type InvokeManyStream = BoxStream<InvokeResult>;

    async fn invoke(
        &self,
        call: Request<InvokeRequest>,
    ) -> Result<Response<InvokeResponse>, Status> {
        self.run_invocation(accept_call(call)?, Confirmation::default())
            .await
            .map(Response::new)
    }

    async fn invoke_many(
        &self,
        call: Request<Streaming<InvokeCall>>,
    ) -> Result<Response<Self::InvokeManyStream>, Status> {
        let calls = accept_call(call)?.map_while(|call| call.ok().map(decode_call));
        let service = self.clone();
        let results = serve_calls(calls, move |request, lookup_miss| {
            let service = service.clone();
            async move { service.run_invocation(request, lookup_miss).await.ok() }
        });
        let results = results.map(|(call_id, response)| Ok(InvokeResult { call_id, response }));
        let mut response = Response::<Self::InvokeManyStream>::new(Box::pin(results));
        (response.metadata_mut()).insert(SPECULATION_METADATA_KEY, 1.into());
        Ok(response)
    }

    async fn ping(&self, call: Request<PingRequest>) -> Result<Response<PingResponse>, Status> {
        let available_memory_bytes = accept_call(call)?
            .requests_memory
            .then(get_available_memory);
        Ok(Response::new(PingResponse {
            available_memory_bytes,
            is_ledger_unreachable: self.pool.commits.is_ledger_unreachable(),
            queue_delay_us: self.get_queue_delay_us(),
        }))
    }

    async fn read_logs(
        &self,
        call: Request<ReadLogsRequest>,
    ) -> Result<Response<ReadLogsResponse>, Status> {
        let request = accept_call(call)?;
        let records = RECENT_LOGS.lock().read_records(&request);
        Ok(Response::new(ReadLogsResponse { records }))
    }

    async fn build_image(
        &self,
        call: Request<BuildImageRequest>,
    ) -> Result<Response<Self::BuildImageStream>, Status> {
        let message = accept_call(call)?;
        let (true, Ok(root_id), Some(config), Some(settings)) = (
            is_valid_function_name(&message.function_name),
            message.root_id.parse(),
            message.config,
            message.build,
        ) else {
            let expected = "a build needs a valid function_name and root_id, config and build";
            return Err(Status::invalid_argument(expected));
        };
        let drain_guard =
            (self.drain.admit_call()).ok_or_else(|| Status::unavailable(DRAINING_MESSAGE))?;
        let permit = self.build_permits.clone().acquire_owned().await;
        let (events, receiver) = mpsc::channel(1);
        let build = Build {
            pool: self.pool.clone(),
            images: self.images.clone(),
            function_name: message.function_name,
            version_id: message.version_id,
            version_number: message.version_number,
            root_id,
            config,
            settings,
            events,
        };
        tokio::spawn(async move {
            build.run_to_end().await;
            drop((permit, drain_guard));
        });
        Ok(Response::new(receiver.into()))
    }

    async fn load_image(
        &self,
        call: Request<FunctionVersion>,
    ) -> Result<Response<LoadImageResponse>, Status> {
        self.images.load_version(accept_call(call)?).await?;
        Ok(Response::new(LoadImageResponse {}))
    }

    async fn replace_image(
        &self,
        call: Request<FunctionVersion>,
    ) -> Result<Response<LoadImageResponse>, Status> {
        self.images.replace_versions(accept_call(call)?).await?;
        Ok(Response::new(LoadImageResponse {}))
    }
}

fn decode_call(call: InvokeCall) -> (u64, CallMessage<InvokeRequest>) {
    let message = match (call.speculative_request, call.request) {
        (Some(request), _) => CallMessage::Speculate(request),
        (None, Some(request)) => CallMessage::Start(request),
        (None, None) if call.is_confirmation => CallMessage::Confirm,
        (None, None) => CallMessage::Cancel,
    };
    (call.call_id, message)
}

fn accept_call<Message>(call: Request<Message>) -> Result<Message, Status> {
    authorize_peer(&call, Role::Gateway)?;
    Ok(call.into_inner())
}
