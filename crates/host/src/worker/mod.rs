//! One worker: its process, its Runtime API and its state machine, all owned by one task.
//!
//! Dropping a [`Worker`] kills the process and closes its listener and connections, so nothing that
//! it sent can be credited to another generation.

mod execution;
mod http_route;
mod http_status;
mod lifecycle;
mod outbox;

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use clonesafe_engine::{EngineError, ExitReason, GuestEndpoints};
use clonesafe_faults::is_injected;
use clonesafe_protocol::lambda::is_valid_trace_header;
use clonesafe_protocol::rpc::{RouteMode, StagedMessage};
use clonesafe_sql_endpoint::{ImageSessions, SqlClient, SqlEndpoint, UsedTransaction};
use execution::{Execution, StagingError};
use http_status::Effects;
pub use http_status::StatusRule;
pub use lifecycle::LifecycleLimits;
use lifecycle::{Input, Lifecycle, State, Termination};
pub use outbox::describe_calls;
use tokio::time::{Instant, Sleep, sleep_until, timeout_at};
use tokio_util::sync::WaitForCancellationFutureOwned;

use crate::convert_to_unix_ms;
use crate::guest::{Call, ConnectionId, HandlerResult, Response, ServerError, Session};
use crate::lease::{Grant, GrantError};
use crate::outbound::{OffsetUpdate, Outbound};
use crate::version::{PendingRoute, Version};

pub const SQL_ERROR_TYPE: &str = "Function.SqlTransactionFailed";

/// Why a worker is terminated. The messages contain no unsanitized guest text.
#[derive(Debug, thiserror::Error)]
pub enum WorkerError {
    #[error("cannot restore the worker: {0}")]
    Restore(#[from] EngineError),
    #[error("the restore did not finish within hook_timeout")]
    RestoreTimeout,
    #[error("the resume did not finish before the request's deadline")]
    ResumeDeadline,
    #[error("cannot obtain a generation: {0}")]
    Grant(#[from] GrantError),
    #[error("the host's lease has ended")]
    LeaseEnded,
    #[error("the version is revoked")]
    Revoked,
    #[error("the host cannot refresh the function's secrets")]
    StaleSecrets,
    #[error("the outbound bytes of earlier workers are still waiting for their destinations")]
    PendingDeliveries,
    #[error("a restore hook failed: {0}")]
    HookFailed(String),
    #[error("{0}; the running hook was {1}")]
    HookTimeout(Termination, String),
    #[error("the worker's process {0}")]
    Exited(ExitReason),
    #[error("the guest closed the connection of its invocation/next call")]
    PollAbandoned,
    #[error(transparent)]
    Server(#[from] ServerError),
    #[error(transparent)]
    Lifecycle(#[from] Termination),
}

impl WorkerError {
    /// Returns AWS Lambda's error type if the function has caused this end of its handler.
    pub fn get_function_error_type(&self) -> Option<&'static str> {
        match self {
            Self::Lifecycle(Termination::HandlerTimeout(_)) => Some("Sandbox.Timedout"),
            Self::Exited(_)
            | Self::PollAbandoned
            | Self::Server(_)
            | Self::HookFailed(_)
            | Self::Lifecycle(Termination::OutOfOrder) => Some("Runtime.ExitError"),
            _ => None,
        }
    }
}

/// The durations of the two concurrent steps before the guest runs.
#[derive(Clone, Copy)]
pub struct StartTimings {
    pub restore: Duration,
    pub lease: Duration,
    pub started_at: Instant,
}

/// What distinguishes a request from a plain invocation.
#[derive(Default)]
pub struct DeliveryOptions {
    pub is_probe: bool,
    pub traceparent: String,
    pub aws_trace_header: String,
    pub arn_suffix: String,
    pub route_mode: Option<RouteMode>,
}

impl DeliveryOptions {
    pub fn is_read_only(&self) -> bool {
        self.route_mode == Some(RouteMode::Read)
    }
}

pub struct HandlerOutput {
    pub result: HandlerResult,
    pub entries: Vec<String>,
    pub messages: Vec<StagedMessage>,
    /// Set if the handler has sent SQL. Dropping it rolls that back.
    pub transaction: Option<UsedTransaction>,
    /// Until it is dropped, a fence does not drop the outbound bytes that preceded `result`.
    pub offset_update: OffsetUpdate,
}

pub struct Worker {
    /// Dropped before `process`, whose death would end each connection in an orderly way.
    pub outbound: Outbound,
    pub sql: Option<SqlEndpoint>,
    pub process: clonesafe_engine::Worker,
    pub session: Session,
    version: Arc<Version>,
    lifecycle: Lifecycle,
    /// The connection that waits in `invocation/next`.
    pending_poll: Option<ConnectionId>,
    execution: Option<Execution>,
    /// The payload of `execution`.
    event: Bytes,
    route_mode: Option<RouteMode>,
    has_uncommitted_execution: bool,
    /// The last handler of a write has failed, or its status was discarded.
    has_failed_write: bool,
    has_background_work: bool,
    are_threads_held: bool,
    /// Fires no later than the lifecycle's deadline. A warm invocation does not have to move it.
    timer: Pin<Box<Sleep>>,
    epoch_end: Pin<Box<WaitForCancellationFutureOwned>>,
}

impl Worker {
    /// Restores the image while it waits for `grant`, and then lets the guest run its hooks.
    /// Calls `begin_grant_wait` if the restore finishes first.
    pub async fn resume(
        version: &Arc<Version>,
        sql_client: &Arc<SqlClient>,
        grant: impl Future<Output = Result<Grant, GrantError>>,
        begin_grant_wait: impl FnOnce(),
    ) -> Result<(Self, StartTimings), WorkerError> {
        if version.routes.deliveries.is_full() {
            return Err(WorkerError::PendingDeliveries);
        }
        if is_injected("cancel_restore") {
            let mut context = std::task::Context::from_waker(std::task::Waker::noop());
            drop(pin!(version.image.restore_worker()).poll(&mut context));
        }
        let begun_at = Instant::now();
        let lifecycle = Lifecycle::new(version.limits, begun_at);
        let is_granted = AtomicBool::new(false);
        let timed_grant = async {
            let grant = grant.await?;
            is_granted.store(true, Ordering::Relaxed);
            Ok::<_, WorkerError>((grant, begun_at.elapsed()))
        };
        let timed_restore = async {
            let restore = timeout_at(lifecycle.get_deadline(), version.image.restore_worker());
            let restored = restore.await.or(Err(WorkerError::RestoreTimeout))??;
            if !is_granted.load(Ordering::Relaxed) {
                begin_grant_wait();
            }
            Ok((restored, begun_at.elapsed()))
        };
        let ((grant, lease), ((process, mut endpoints, stream), restore)) =
            tokio::try_join!(biased; timed_grant, timed_restore)?;
        let mut worker = Self {
            outbound: Outbound::new(&version.routes, &mut endpoints, &grant.epoch),
            sql: start_sql_endpoint(
                &mut endpoints,
                version.guest.sql_sessions.clone(),
                sql_client,
                &version.function_name,
            ),
            process,
            epoch_end: Box::pin(grant.epoch.wait_for_end()),
            session: Session::new(endpoints, grant, version.log.clone()),
            version: version.clone(),
            timer: Box::pin(sleep_until(lifecycle.get_deadline())),
            lifecycle,
            pending_poll: None,
            execution: None,
            event: Bytes::new(),
            route_mode: None,
            has_uncommitted_execution: false,
            has_failed_write: false,
            has_background_work: false,
            are_threads_held: version.image.holds_threads(),
        };
        worker.outbound.exit_probe = Some(worker.process.create_exit_probe());
        let started_at = Instant::now();
        let pending_call = worker
            .session
            .server
            .adopt_pending_call(stream, version.guest.is_closing);
        worker.start_guest(pending_call)?;
        Ok((
            worker,
            StartTimings {
                restore,
                lease,
                started_at,
            },
        ))
    }

    /// Returns once the guest waits in `invocation/next`. Cancel-safe.
    pub async fn wait_until_ready(&mut self) -> Result<(), WorkerError> {
        while self.lifecycle.get_state() != State::Ready {
            self.handle_next_event().await?;
        }
        Ok(())
    }

    /// Hands a request to the guest. After an error, no handler has seen it.
    pub fn deliver_request(
        &mut self,
        request_id: &str,
        caller: &str,
        payload: Bytes,
        options: &DeliveryOptions,
        deadline: Instant,
    ) -> Result<(), WorkerError> {
        self.check_lease()?;
        self.apply_input(Input::Assigned { deadline })?;
        let connection = self.pending_poll.take().ok_or(WorkerError::PollAbandoned)?;
        let generation = self.get_grant().claims.generation;
        let execution = Execution::new(generation, self.lifecycle.get_invocation_count());
        let deadline_unix_ms = convert_to_unix_ms(self.lifecycle.get_deadline());
        let name = &self.version.function_name;
        let region = self.version.guest.region.as_deref().unwrap_or("local");
        // AWS's runtimes parse every payload as JSON.
        let payload = if payload.is_empty() {
            "{}".into()
        } else {
            payload
        };
        self.event = payload.clone();
        let mut response = Response::new("200 OK", payload)
            .add_header("Lambda-Runtime-Aws-Request-Id", &execution.id)
            .add_header("Lambda-Runtime-Deadline-Ms", deadline_unix_ms)
            .add_header(
                "Lambda-Runtime-Invoked-Function-Arn",
                format_args!(
                    "arn:aws:lambda:{region}:000000000000:function:{name}{}",
                    options.arn_suffix
                ),
            )
            .add_header("Clonesafe-Request-Id", request_id);
        if !caller.is_empty() {
            response = response.add_header("Clonesafe-Caller", caller);
        }
        if is_valid_trace_header(&options.aws_trace_header) {
            response = response.add_header("Lambda-Runtime-Trace-Id", &options.aws_trace_header);
        }
        if options.is_probe {
            response = response.add_header("Clonesafe-Probe", true);
        }
        if self.has_failed_write && !options.is_probe {
            response = response.add_header("Clonesafe-Previous-Failure", true);
        }
        if !options.traceparent.is_empty() {
            response = response.add_header("traceparent", &options.traceparent);
        }
        self.route_mode = options.route_mode;
        self.has_uncommitted_execution = true;
        if let Some(sql) = &self.sql {
            sql.begin_invocation(
                request_id,
                options.is_read_only(),
                deadline,
                self.lifecycle.get_deadline(),
            );
        }
        self.send_with_credential(connection, response);
        self.session.server.reset_event_budget();
        self.execution = Some(execution);
        Ok(())
    }

    pub async fn wait_for_output(&mut self) -> Result<HandlerOutput, WorkerError> {
        let result = self.receive_output().await;
        // A revocation resets the handler's connections, which can cause any result or failure.
        let routes = &self.version.routes;
        match !routes.is_empty() && routes.deliveries.revocation.is_cancelled() {
            true => Err(WorkerError::Revoked),
            false => result,
        }
    }

    async fn receive_output(&mut self) -> Result<HandlerOutput, WorkerError> {
        loop {
            if let Some(mut output) = self.handle_next_event().await? {
                // The kernel can kill only a child, whose failure the result may report.
                if let Some(violation) = self.process.find_violation() {
                    return Err(WorkerError::Exited(ExitReason::ExceededLimit(violation)));
                }
                if let Some(sql) = &self.sql {
                    output.transaction = sql.end_invocation().await;
                }
                self.apply_http_status(&mut output);
                self.has_failed_write = matches!(output.result, HandlerResult::Error(_))
                    && self.route_mode != Some(RouteMode::Read);
                return self.check_lease().map(|()| output);
            }
        }
    }

    /// Serves the guest until `future` completes. Cancel-safe.
    pub async fn serve_until<T>(
        &mut self,
        future: impl Future<Output = T>,
    ) -> Result<T, WorkerError> {
        let mut future = pin!(future);
        loop {
            tokio::select! {
                biased;
                output = &mut future => return Ok(output),
                result = self.handle_next_event() => result?,
            };
        }
    }

    /// Only for a clone under test, whose results are never committed.
    pub fn remove_invocation_limit(&mut self) {
        self.lifecycle.remove_invocation_limit();
    }

    pub fn is_terminated(&self) -> bool {
        matches!(self.lifecycle.get_state(), State::Terminated(_))
    }

    pub fn get_grant(&self) -> &Grant {
        &self.session.credentials.grant
    }

    /// Call it only if this worker's own execution has committed, or is a read that has succeeded.
    pub fn record_commit(&mut self) {
        self.has_uncommitted_execution = false;
    }

    /// SQL joins whichever invocation is running. So any thread, task or child process of an
    /// execution that did not commit could commit its writes with the worker's next request.
    /// Staged entries name their execution, and the runtimes check the use of a stored context.
    pub fn is_reusable(&self) -> bool {
        self.sql.as_ref().is_none_or(|sql| {
            let is_uncommitted =
                self.has_uncommitted_execution && !is_injected("reuse_uncommitted_worker");
            !(is_uncommitted || self.has_background_work || sql.is_worker_inconsistent())
        })
    }

    /// Work that a read has left behind could write during a later request, so a worker that has
    /// served a read serves only reads.
    pub fn is_reader(&self) -> bool {
        self.route_mode == Some(RouteMode::Read) && !is_injected("give_writes_to_readers")
    }

    fn start_guest(&mut self, pending_call: ConnectionId) -> Result<(), WorkerError> {
        self.check_lease()?;
        self.apply_input(Input::Started)?;
        let guards_outbound =
            self.version.guest.reports_reseeding && !self.version.routes.is_empty();
        if !guards_outbound {
            self.outbound.open_gate();
        }
        // The guest finds the response in its socket and does not block again.
        if self.version.guest.pending_route == PendingRoute::NextRestore {
            let mut response =
                Response::new("200 OK", "").add_header("Clonesafe-Report-Hooks", true);
            if self.are_threads_held || guards_outbound {
                response = response.add_header("Clonesafe-Report-Reseed", true);
            }
            self.send_with_credential(pending_call, response);
        }
        let identity = self.get_grant().create_identity();
        self.process.start_guest(&identity)?;
        if self.version.guest.pending_route == PendingRoute::NextInvocation {
            let call = Call::NextInvocation {
                has_background_work: false,
            };
            self.handle_call(pending_call, call)?;
        }
        Ok(())
    }

    /// Cancel-safe. A call goes before the process's exit, so that a last result is not lost.
    async fn handle_next_event(&mut self) -> Result<Option<HandlerOutput>, WorkerError> {
        if let State::Terminated(reason) = self.lifecycle.get_state() {
            return Err(reason.into());
        }
        let deadline = self.lifecycle.get_deadline();
        if deadline < self.timer.deadline() || self.timer.is_elapsed() {
            self.timer.as_mut().reset(deadline);
        }
        tokio::select! {
            biased;
            () = &mut self.epoch_end => Err(WorkerError::LeaseEnded),
            () = &mut self.timer => self.apply_input(Input::ClockAdvanced).map(|()| None),
            call = self.session.receive_call() => {
                let (connection, call) = call?;
                self.handle_call(connection, call)
            }
            never = self.outbound.serve_connections() => match never {},
            reason = self.process.wait_for_exit() => Err(WorkerError::Exited(reason)),
        }
    }

    fn handle_call(
        &mut self,
        connection: ConnectionId,
        call: Call,
    ) -> Result<Option<HandlerOutput>, WorkerError> {
        let mut output = None;
        let response = match call {
            Call::NextInvocation {
                has_background_work,
            } => {
                self.apply_input(Input::Polled)?;
                self.has_background_work |= has_background_work;
                self.finish_reseeding();
                self.pending_poll = Some(connection);
                return Ok(None);
            }
            Call::Closed if self.pending_poll == Some(connection) => {
                // A killed worker's sockets close before its exit is reported.
                let reason = self.process.find_violation().map(ExitReason::ExceededLimit);
                return Err(reason.map_or(WorkerError::PollAbandoned, WorkerError::Exited));
            }
            Call::Closed => return Ok(None),
            // An error response would become the handler's own error, which clients take as final.
            Call::GetSecret(_) if self.version.secrets.is_stale() => {
                return Err(WorkerError::StaleSecrets);
            }
            Call::GetSecret(name) => self.version.secrets.describe_secret(&name),
            Call::Failed(_) if is_injected("skip_hook_gate") => return Ok(None),
            Call::Failed(message) => return Err(WorkerError::HookFailed(message)),
            Call::NextRestore { .. } => return Err(Termination::OutOfOrder.into()),
            Call::Reseeded => {
                self.finish_reseeding();
                Response::create_no_content()
            }
            Call::StageEntries { execution_id, body } => match &mut self.execution {
                Some(execution) if execution.id == execution_id => {
                    describe_staging_result(execution.stage_entries(&body))
                }
                _ => Response::create_not_running(),
            },
            Call::StageMessage { execution_id, body } => match &mut self.execution {
                Some(execution) if execution.id == execution_id => outbox::stage_message(
                    &mut execution.messages,
                    &self.version.call_targets,
                    &body,
                )
                .map_or_else(
                    |error| error.create_response(),
                    |()| Response::create_accepted(),
                ),
                _ => Response::create_not_running(),
            },
            Call::Finished {
                execution_id,
                result,
                requests_next,
            } => match self.execution.take_if(|running| running.id == execution_id) {
                Some(Execution {
                    entries, messages, ..
                }) => {
                    self.apply_input(Input::Finished)?;
                    let offset_update = match result {
                        HandlerResult::Response(_) => self.outbound.advance_commit_offsets(),
                        HandlerResult::Error(_) => OffsetUpdate::default(),
                    };
                    if self.is_terminated() {
                        self.outbound.start_deliveries(false);
                    } else {
                        self.process.release_cpus();
                    }
                    if let Some(sql) = &self.sql {
                        sql.record_handler_return();
                    }
                    output = Some(HandlerOutput {
                        result,
                        entries,
                        messages,
                        transaction: None,
                        offset_update,
                    });
                    if requests_next && !self.is_terminated() {
                        self.apply_input(Input::Polled)?;
                        self.pending_poll = Some(connection);
                        return Ok(output);
                    }
                    Response::create_accepted()
                }
                None => Response::create_not_running(),
            },
        };
        // A guest that is about to be killed is not woken.
        if !self.is_terminated() {
            self.session.server.send_response(connection, response);
        }
        Ok(output)
    }

    fn apply_http_status(&mut self, output: &mut HandlerOutput) {
        if let Some(mode) = self.route_mode
            && let Some(document) = http_route::find_route_error(mode, output)
        {
            output.result = HandlerResult::Error(document);
        }
        let has_writes = !output.entries.is_empty()
            || !output.messages.is_empty()
            || output.transaction.is_some();
        let effects = match self.route_mode {
            Some(RouteMode::Read) => Effects::ReadOnly,
            _ if has_writes => Effects::Writes,
            _ => Effects::Empty,
        };
        let event = std::mem::take(&mut self.event);
        if let HandlerResult::Response(body) = &output.result
            && let Some(status) =
                (self.version.status_rule).find_error_status(effects, &event, body)
            && !is_injected("ignore_http_status")
        {
            if has_writes {
                let generation = self.get_grant().claims.generation;
                let text = format!("HTTP status {status} discarded a handler's entries and SQL");
                self.version.log.report_failure(Some(generation), text);
            }
            output.result = HandlerResult::Error(http_status::encode_status_error(status, body));
        }
    }

    fn apply_input(&mut self, input: Input) -> Result<(), WorkerError> {
        let result = self.lifecycle.apply_input(input, Instant::now());
        if let Err(timeout @ Termination::HookTimeout(_)) = result
            && let Some(hook_name) = self.session.describe_last_hook()
        {
            return Err(WorkerError::HookTimeout(timeout, hook_name));
        }
        Ok(result?)
    }

    fn check_lease(&self) -> Result<(), WorkerError> {
        match self.get_grant().epoch.is_live() {
            true => Ok(()),
            false => Err(WorkerError::LeaseEnded),
        }
    }

    fn finish_reseeding(&mut self) {
        self.outbound.open_gate();
        if std::mem::take(&mut self.are_threads_held) {
            self.process.release_threads();
        }
    }

    fn send_with_credential(&mut self, connection: ConnectionId, response: Response) {
        let credential = &self.session.credentials.issue_credential().text;
        let response = response.add_header("Clonesafe-Credential", credential);
        self.session.server.send_response(connection, response);
    }
}

/// Call it after the outbound listeners are taken. The SQL endpoint's is the one that remains.
pub fn start_sql_endpoint(
    endpoints: &mut GuestEndpoints,
    image_sessions: ImageSessions,
    client: &Arc<SqlClient>,
    function_name: &str,
) -> Option<SqlEndpoint> {
    let listener = endpoints.extra_listeners.pop()?;
    let connections = std::mem::take(&mut endpoints.replaced_connections);
    Some(SqlEndpoint::start(
        listener,
        connections,
        image_sessions,
        client.clone(),
        function_name,
    ))
}

fn describe_staging_result(result: Result<(), StagingError>) -> Response {
    match result {
        Ok(()) => Response::create_accepted(),
        Err(error @ StagingError::NotAnArray(..)) => {
            Response::create_error("400 Bad Request", "InvalidEntries", error)
        }
        Err(error @ StagingError::TooLarge) => {
            Response::create_error("413 Content Too Large", "EntriesTooLarge", error)
        }
    }
}
