//! In-process implementations of the Host and Ledger services.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use clonesafe_database::{Database, parameters};
use clonesafe_protocol::limits::MAX_RPC_MESSAGE_BYTES;
use clonesafe_protocol::rpc::build_image_event::Event;
use clonesafe_protocol::rpc::invoke_response::Outcome;
use clonesafe_protocol::rpc::*;
use clonesafe_transport::{
    CallMessage, NodeIdentity, accept_connections, build_server, serve_calls,
};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tonic::service::Routes;
use tonic::{Request, Response, Status, Streaming};

pub type RpcResult<T> = Result<Response<T>, Status>;

/// A gRPC server on a thread of its own, which can be paused and killed as a process can.
pub struct Node {
    pub address: String,
    runtime: Mutex<Option<Runtime>>,
}

impl Node {
    pub fn start_server(identity: &NodeIdentity, routes: Routes) -> Self {
        let runtime = (Builder::new_multi_thread().worker_threads(1).enable_all())
            .build()
            .expect("a runtime");
        let listener = std::net::TcpListener::bind("127.0.0.1:0").expect("a free port");
        listener.set_nonblocking(true).expect("a valid socket");
        let address = listener.local_addr().expect("an address").to_string();
        let mut server = build_server();
        let identity = identity.clone();
        runtime.spawn(async move {
            let listener = TcpListener::from_std(listener).expect("a valid socket");
            let router = server.add_routes(routes);
            router
                .serve_with_incoming(accept_connections(&identity, listener))
                .await
        });
        let runtime = Mutex::new(Some(runtime));
        Self { address, runtime }
    }

    /// The node stays paused until the result is dropped.
    pub fn pause_server(&self) -> impl Drop + use<> {
        let (sender, receiver) = mpsc::sync_channel(0);
        let runtime = self.runtime.lock();
        let runtime = runtime.as_ref().expect("a running node");
        runtime.spawn(async move { while sender.send(()).is_ok() {} });
        receiver.recv().expect("a running node");
        Box::new(receiver)
    }

    pub fn kill_server(&self) {
        if let Some(runtime) = self.runtime.lock().take() {
            runtime.shutdown_background();
        }
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill_server();
    }
}

#[derive(Default)]
pub struct TestLedger {
    committed: Mutex<HashMap<(String, String), (RequestKey, StoredResponse)>>,
    pub is_unavailable: AtomicBool,
    pub looked_up_key_count: AtomicUsize,
    pub defers_once: AtomicBool,
    pub scanned_requests: Mutex<Vec<CommittedRequest>>,
    /// This many of `scanned_requests` expire after the next scan.
    pub expiring_request_count: AtomicUsize,
}

fn is_same_payload(left: &RequestKey, right: &RequestKey) -> bool {
    left.payload_digest == right.payload_digest
        || (!left.canonical_digest.is_empty() && left.canonical_digest == right.canonical_digest)
}

impl TestLedger {
    pub fn commit_response(&self, key: RequestKey, response: StoredResponse) -> Outcome {
        let mut committed = self.committed.lock();
        let (stored_key, stored) = committed
            .entry((key.function_name.clone(), key.request_id.clone()))
            .or_insert((key.clone(), response.clone()));
        if !is_same_payload(stored_key, &key) {
            return Outcome::Conflict(true);
        }
        Outcome::Acknowledgement(Acknowledgement {
            is_replayed: *stored != response,
            response: Some(stored.clone()),
            timings: vec![PhaseTiming {
                name: "resume".to_owned(),
                duration_us: 1050,
            }],
        })
    }
}

#[tonic::async_trait]
impl ledger_server::Ledger for TestLedger {
    type ScanRequestsStream = BoxStream<'static, Result<ScanRequestsResponse, Status>>;

    async fn commit(&self, _: Request<CommitRequest>) -> RpcResult<CommitResponse> {
        Err(Status::permission_denied("gateways do not commit"))
    }

    async fn lookup(&self, request: Request<LookupRequest>) -> RpcResult<LookupResponse> {
        if self.is_unavailable.load(SeqCst) {
            return Err(Status::unavailable("no primary"));
        }
        (self.looked_up_key_count).fetch_add(request.get_ref().keys.len(), SeqCst);
        let committed = self.committed.lock();
        let look_up = |key: RequestKey| {
            let stored = committed.get(&(key.function_name.clone(), key.request_id.clone()));
            let matching = stored.filter(|(stored_key, _)| is_same_payload(stored_key, &key));
            let is_deferred = matching.is_some() && self.defers_once.swap(false, SeqCst);
            LookupResult {
                is_deferred,
                is_caller_conflict: false,
                erased_attempt_id: None,
                is_conflict: stored.is_some() && matching.is_none(),
                stored_response: matching
                    .filter(|_| !is_deferred)
                    .map(|(_, response)| response.clone()),
            }
        };
        let results = request.into_inner().keys.into_iter().map(look_up).collect();
        Ok(Response::new(LookupResponse { results }))
    }

    async fn scan_requests(
        &self,
        _: Request<ScanRequestsRequest>,
    ) -> RpcResult<Self::ScanRequestsStream> {
        let requests = self.scanned_requests.lock().clone();
        let expired_count = self
            .expiring_request_count
            .swap(0, std::sync::atomic::Ordering::SeqCst);
        self.scanned_requests.lock().drain(..expired_count);
        let batches = stream::iter(requests).chunks(1000);
        let batches = batches.map(|requests| Ok(ScanRequestsResponse { requests }));
        Ok(Response::new(batches.boxed()))
    }
}

/// Echoes each payload, except `error`, `crash`, `refuse` and `overload`, which select those outcomes.
/// `lose-result` commits with an unknown outcome, and `lose-attempt-id` also stores no attempt ID.
#[derive(Clone)]
pub struct TestHost {
    pub id: String,
    pub ledger: Arc<TestLedger>,
    pub database: Database,
    pub state: Arc<HostState>,
}

#[derive(Default)]
pub struct HostState {
    pub dispatch_count: AtomicUsize,
    pub last_deadline_ms: AtomicU64,
    /// Every handler waits while this is true.
    pub is_blocked: watch::Sender<bool>,
    pub are_idle_workers_paused: AtomicBool,
    pub are_loads_blocked: watch::Sender<bool>,
    pub is_ledger_unreachable: AtomicBool,
    pub refuses_images: AtomicBool,
    /// The build leaves its image on the host, and reports a failure.
    pub abandons_next_build: AtomicBool,
}

impl TestHost {
    pub fn start_node(self: &Arc<Self>, identity: &NodeIdentity) -> Node {
        let service = host_server::HostServer::from_arc(Arc::clone(self))
            .max_decoding_message_size(MAX_RPC_MESSAGE_BYTES);
        Node::start_server(identity, Routes::new(service))
    }
}

#[tonic::async_trait]
impl host_server::Host for TestHost {
    type BuildImageStream = BoxStream<'static, Result<BuildImageEvent, Status>>;
    type InvokeManyStream = BoxStream<'static, Result<InvokeResult, Status>>;

    async fn invoke_many(
        &self,
        request: Request<Streaming<InvokeCall>>,
    ) -> RpcResult<Self::InvokeManyStream> {
        let calls = request
            .into_inner()
            .scan((), |(), call| std::future::ready(call.ok()));
        let host = self.clone();
        let start_call = move |request, _| {
            let host = host.clone();
            async move {
                host.invoke(Request::new(request))
                    .await
                    .ok()
                    .map(Response::into_inner)
            }
        };
        let results = serve_calls(
            calls.map(|call| (call.call_id, CallMessage::from_request(call.request))),
            start_call,
        );
        let results = results.map(|(call_id, response)| Ok(InvokeResult { call_id, response }));
        Ok(Response::new(results.boxed()))
    }

    async fn invoke(&self, request: Request<InvokeRequest>) -> RpcResult<InvokeResponse> {
        static NEXT_GENERATION: AtomicU64 = AtomicU64::new(1);
        let request = request.into_inner();
        self.state.dispatch_count.fetch_add(1, SeqCst);
        (self.state.last_deadline_ms).store(request.deadline_unix_ms(), SeqCst);
        if self.state.are_idle_workers_paused.load(SeqCst) && !request.requires_new_worker {
            std::future::pending::<()>().await;
        }
        let mut is_blocked = self.state.is_blocked.subscribe();
        let is_overloaded = request.payload == "overload";
        let _ = is_blocked
            .wait_for(|is_blocked| !is_blocked || is_overloaded)
            .await;
        let outcome = match &request.payload[..] {
            b"error" => Outcome::FunctionError("{}".into()),
            b"crash" => Outcome::Aborted("the worker exited".to_owned()),
            b"refuse" | b"overload" => Outcome::Refused("the queue is full".to_owned()),
            _ => {
                let key = request.key.unwrap_or_default();
                let is_lost = request.payload.starts_with(b"lose-");
                let response = StoredResponse {
                    generation: NEXT_GENERATION.fetch_add(1, SeqCst),
                    version_id: request.version_id,
                    is_cold_start: true,
                    attempt_id: key.attempt_id * u64::from(request.payload != "lose-attempt-id"),
                    body: request.payload,
                };
                match self.ledger.commit_response(key, response) {
                    _ if is_lost => Outcome::Unknown("the result is lost".to_owned()),
                    outcome => outcome,
                }
            }
        };
        Ok(Response::new(InvokeResponse {
            outcome: Some(outcome),
            idle_worker_count: 0,
            queue_delay_us: 0,
            is_overloaded,
            has_resume_failed: false,
            log_tail: "output".to_owned(),
            is_ledger_unreachable: self.state.is_ledger_unreachable.load(SeqCst),
        }))
    }

    async fn build_image(
        &self,
        request: Request<BuildImageRequest>,
    ) -> RpcResult<Self::BuildImageStream> {
        let request = request.into_inner();
        let last_event = match request.function_name.as_str() {
            _ if self.state.abandons_next_build.swap(false, SeqCst) => {
                let version = FunctionVersion {
                    version_id: request.version_id,
                    ..FunctionVersion::default()
                };
                self.load_image(Request::new(version)).await?;
                Err(Status::unavailable("the connection stalled"))
            }
            "broken" => Err(Status::failed_precondition("initialization failed")),
            _ => Ok(Event::ImageId(request.root_id)),
        };
        let events = [Ok(Event::Progress("Initializing".to_owned())), last_event];
        let events = events.map(|event| event.map(|event| BuildImageEvent { event: Some(event) }));
        Ok(Response::new(stream::iter(events).boxed()))
    }

    async fn replace_image(
        &self,
        request: Request<FunctionVersion>,
    ) -> RpcResult<LoadImageResponse> {
        self.load_image(request).await
    }

    async fn load_image(&self, request: Request<FunctionVersion>) -> RpcResult<LoadImageResponse> {
        let mut is_blocked = self.state.are_loads_blocked.subscribe();
        let _ = is_blocked.wait_for(|is_blocked| !is_blocked).await;
        if self.state.refuses_images.load(SeqCst) {
            return Err(Status::failed_precondition("the CPU lacks avx512f"));
        }
        let sql = "UPDATE clonesafe.hosts SET ready_version_ids = ready_version_ids || $1::bigint
            WHERE host_id = $2";
        let parameters = parameters![request.get_ref().version_id.cast_signed(), self.id.clone()];
        (self
            .database
            .query_rows(sql, parameters, Duration::from_secs(30)))
        .await?;
        Ok(Response::new(LoadImageResponse {}))
    }

    async fn read_logs(
        &self,
        _: Request<clonesafe_protocol::rpc::ReadLogsRequest>,
    ) -> RpcResult<clonesafe_protocol::rpc::ReadLogsResponse> {
        Ok(Response::new(Default::default()))
    }

    async fn ping(&self, _: Request<PingRequest>) -> RpcResult<PingResponse> {
        Ok(Response::new(PingResponse {
            is_ledger_unreachable: self.state.is_ledger_unreachable.load(SeqCst),
            ..PingResponse::default()
        }))
    }
}
