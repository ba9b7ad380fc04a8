//! Runs the actions of an [`Attempt`] against the ledger and the hosts.
//!
//! The first dispatch can start beside the first lookup. The [`Attempt`] learns of it only if it asks
//! for a dispatch directly after that lookup has missed. In any other case it is cancelled.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_protocol::deadline::{Stage, TimeBudget};
use clonesafe_protocol::messages::is_message_id;
use clonesafe_protocol::rpc::{InvokeRequest, RouteCall};
use futures::future::{Fuse, FusedFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep};

use super::attempt::{Action, Attempt, Conditions};
use super::backlog_entry::BacklogEntry;
use super::dispatch::{Dispatch, finish_dispatch};
use super::outcome::{AttemptResult, DispatchResult, LookupResult, MIN_STALL_DURATION};
use super::{Invocation, Invoker};
use crate::routing::{BudgetKind, Host, Route, RoutingTable, Selection};

const RESPONSE_MARGIN: Duration = TimeBudget::DEFAULT.get_gap(Stage::Dispatch, Stage::Attempt);

const MEMBERSHIP_POLL_INTERVAL: Duration = Duration::from_millis(200);

struct AttemptView<'a> {
    routing: &'a RoutingTable,
    route: Arc<Route>,
    /// The host of each dispatch, by dispatch index. `None` if no host was left to select.
    hosts: Vec<Option<Arc<Host>>>,
    backlog: BacklogEntry,
    is_delivery: bool,
}

impl AttemptView<'_> {
    fn is_tried(&self, host: &Host) -> bool {
        let mut tried_hosts = self.hosts.iter().flatten();
        tried_hosts.any(|tried_host| tried_host.get_key() == host.get_key())
    }
}

impl Conditions for AttemptView<'_> {
    fn has_available_host(&self) -> bool {
        !self.backlog.is_waiting() && self.route.has_available_host()
    }

    fn allows_hedging(&self) -> bool {
        self.route.allows_hedging() && !self.is_delivery
    }

    fn get_hedge_delay(&self) -> Duration {
        self.route.get_hedge_delay()
    }

    fn get_unresponsive_duration(&self, dispatch_index: usize) -> Option<Duration> {
        let host = self.hosts[dispatch_index].as_ref()?;
        // A replacement would exceed `max_concurrency` while that host can still run the handler.
        (host.get_unresponsive_duration())
            .filter(|_| !self.is_delivery || !self.routing.has_lease(host))
    }

    fn acquire_token(&self, kind: BudgetKind) -> bool {
        self.route.acquire_token(kind)
    }
}

pub async fn run_attempt(invoker: &Invoker, invocation: &Invocation) -> AttemptResult {
    let Invoker {
        routing,
        ledger,
        events,
        response_margin,
        database_clock,
        ..
    } = invoker;
    let Invocation { key, deadline, .. } = invocation;
    let start_time = Instant::now();
    let dispatch_deadline = *deadline - RESPONSE_MARGIN;
    let mut attempt = Attempt::new(*deadline - start_time, invocation.is_request_id_new);
    let mut has_host_stalled = false;
    let mut view = AttemptView {
        routing,
        route: Arc::clone(&invocation.route),
        hosts: Vec::new(),
        is_delivery: is_message_id(key.attempt_id),
        backlog: BacklogEntry::new(&invocation.route, &key.request_id),
    };
    view.route.record_attempt();
    let mut dispatches = FuturesUnordered::new();
    let mut lookup = pin!(Fuse::terminated());
    let mut timer = response_margin.create_timer(*deadline);
    let start_dispatch = |view: &AttemptView<'_>, requires_new_worker, is_speculative| {
        let call = (view.route).start_call(requires_new_worker, |host| view.is_tried(host))?;
        let timeout = dispatch_deadline - Instant::now();
        let mut version_id = view.route.get_version_id();
        let route_call = invocation.route_mode.map(|mode| RouteCall {
            version_id: std::mem::take(&mut version_id),
            mode: mode.into(),
        });
        let request = InvokeRequest {
            key: Some(key.clone()),
            version_id,
            route_call,
            traceparent: invocation.traceparent.clone(),
            aws_trace_header: invocation.aws_trace_header.clone(),
            qualifier: invocation.qualifier,
            payload: invocation.payload.clone(),
            timeout_ms: u32::try_from(timeout.as_millis()).unwrap_or(u32::MAX),
            deadline_unix_ms: database_clock.convert_to_unix_ms(dispatch_deadline),
            requires_new_worker,
            requests_log_tail: invocation.requests_log_tail,
        };
        Some(Dispatch::start_call(
            &view.route,
            call,
            request,
            is_speculative,
        ))
    };
    let budget = &invocation.route.speculation;
    // A host that refuses would otherwise have to refuse each request twice.
    let permit = (!invocation.is_request_id_new
        && !view.backlog.is_waiting()
        && view.route.has_accepting_host())
    .then(|| budget.acquire_permit());
    let mut speculation =
        (permit.flatten()).and_then(|permit| Some((start_dispatch(&view, false, true)?, permit)));
    loop {
        if timer.is_due() {
            attempt.expire_deadline();
        }
        let action = attempt.choose_action(start_time.elapsed(), &view);
        let speculative_dispatch = speculation
            .take_if(|_| lookup.is_terminated() && action != Action::LookUp)
            .map(|(dispatch, _)| dispatch)
            .filter(|dispatch| {
                matches!(action, Action::Dispatch { .. })
                    && Arc::ptr_eq(&dispatch.route, &view.route)
                    && dispatch.confirm_miss()
            });
        match action {
            Action::Respond(outcome) => {
                if let Some(kind) = attempt.get_refund() {
                    view.route.refund_token(kind);
                    if let (BudgetKind::Hedge, Some(Some(host))) = (kind, view.hosts.first()) {
                        view.route.record_stall(host);
                    }
                }
                view.backlog
                    .record_outcome(&view.route, &key.request_id, &outcome);
                let has_dispatched = !view.hosts.is_empty();
                return AttemptResult {
                    outcome: if has_host_stalled {
                        outcome.excuse_timeout()
                    } else {
                        outcome
                    },
                    has_dispatched,
                };
            }
            Action::LookUp => lookup.set(ledger.look_up_request(key.clone(), *deadline).fuse()),
            Action::Dispatch {
                requires_new_worker,
            } => {
                let index = view.hosts.len();
                let dispatch = speculative_dispatch
                    .or_else(|| start_dispatch(&view, requires_new_worker, false));
                let host = dispatch.as_ref().map(|dispatch| dispatch.call.get_host());
                view.hosts.push(host.cloned());
                let Some(dispatch) = dispatch else {
                    let result = DispatchResult::NotSent("no host is responsive".to_owned());
                    attempt.record_dispatch(start_time.elapsed(), index, result);
                    continue;
                };
                view.backlog.record_dispatch();
                let delivery_host = view
                    .is_delivery
                    .then(|| Arc::clone(dispatch.call.get_host()));
                dispatches.push(async move {
                    let result = finish_dispatch(dispatch).await;
                    if let (Some(host), DispatchResult::Disconnected(_)) = (delivery_host, &result)
                    {
                        // Its handler can run until the deadline, or until the host's lease ends.
                        while routing.has_lease(&host) {
                            Box::pin(sleep(MEMBERSHIP_POLL_INTERVAL)).await;
                        }
                    }
                    (index, result)
                });
            }
            Action::WaitUntil(time) => tokio::select! {
                biased;
                Some((index, result)) = dispatches.next() => {
                    if let Some(description) = result.describe_failure() {
                        events.record_event(&key.function_name, &key.request_id, description);
                    }
                    attempt.record_dispatch(start_time.elapsed(), index, result);
                }
                result = &mut lookup, if !lookup.is_terminated() => {
                    if view.hosts.is_empty() {
                        budget.record_lookup(matches!(result, LookupResult::NotCommitted));
                    }
                    attempt.record_lookup(start_time.elapsed(), result);
                }
                () = view.backlog.wait_for_admission() => attempt.request_poll(),
                () = timer.wait_for_tick(start_time + time) => {
                    let has_stalled = |host: &Arc<Host>| host.get_unresponsive_duration() >= Some(MIN_STALL_DURATION);
                    has_host_stalled |= view.is_delivery && view.hosts.last().into_iter().flatten().any(has_stalled);
                    // Hosts unload a version soon after a deploy supersedes it.
                    let selection = routing.get_cached_route(invocation.get_target());
                    if let Some(Selection::Route(route)) = selection {
                        view.route = route;
                    }
                    let has_available_host = view.route.has_available_host();
                    if dispatches.is_empty() || !has_available_host {
                        timer.mark_delayed();
                    }
                    if !dispatches.is_empty() {
                        view.backlog.expire_permit();
                    } else if !has_available_host {
                        view.backlog.join_queue(&view.route);
                    }
                }
            },
        }
    }
}
