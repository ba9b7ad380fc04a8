//! Runs the actions of an [`Attempt`] against the ledger and the hosts.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use clonesafe_faults::is_injected;
use clonesafe_protocol::rpc::InvokeRequest;
use futures::future::{Fuse, FusedFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::Instant;

use super::attempt::{Action, Attempt, Conditions, MAX_DISPATCH_COUNT};
use super::backlog_entry::BacklogEntry;
use super::dispatch::{Dispatch, MAX_STREAMED_PAYLOAD_BYTES, run_dispatch};
use super::ledger::LedgerAccess;
use super::outcome::{DispatchResult, LookupResult, Outcome};
use super::{Invocation, Invoker};
use crate::routing::{BudgetKind, Host, Route, Selection};

struct AttemptView<'a> {
    ledger: &'a LedgerAccess,
    has_large_payload: bool,
    route: Arc<Route>,
    /// The host of each dispatch, by dispatch index. `None` if no host was left to select.
    hosts: Vec<Option<Arc<Host>>>,
    /// When this gateway began to commit each dispatch's execution.
    commit_times: &'a [OnceLock<Instant>; MAX_DISPATCH_COUNT],
    backlog: BacklogEntry,
}

impl AttemptView<'_> {
    /// Returns whether the host is certain to commit through a ledger node.
    fn needs_ledger(&self) -> bool {
        self.route.has_sql_endpoint
            || self.has_large_payload
            || !self.ledger.accepts_executions()
            || is_injected("require_ledger_node")
    }

    fn is_tried(&self, host: &Host) -> bool {
        let mut tried_hosts = self.hosts.iter().flatten();
        tried_hosts.any(|tried_host| tried_host.get_key() == host.get_key())
    }
}

impl Conditions for AttemptView<'_> {
    fn has_available_host(&self) -> bool {
        !self.backlog.is_waiting() && self.route.has_available_host(self.needs_ledger())
    }

    fn allows_hedging(&self) -> bool {
        self.route.allows_hedging()
    }

    fn get_hedge_delay(&self) -> Duration {
        self.route.get_hedge_delay()
    }

    fn get_unresponsive_duration(&self, dispatch_index: usize) -> Option<Duration> {
        let host = self.hosts[dispatch_index].as_ref()?;
        let is_best_available = host.lacks_only_ledger()
            && !self.needs_ledger()
            && !self.route.has_available_host(true);
        host.get_unresponsive_duration()
            .filter(|_| !is_best_available)
    }

    fn get_commit_duration(&self, dispatch_index: usize) -> Option<Duration> {
        Some(self.commit_times[dispatch_index].get()?.elapsed())
    }

    fn is_cut_off_from_database(&self) -> bool {
        self.ledger.is_cut_off_from_database()
    }

    fn acquire_token(&self, kind: BudgetKind) -> bool {
        self.route.acquire_token(kind)
    }
}

pub async fn run_attempt(invoker: &Invoker, invocation: &Invocation) -> Outcome {
    let Invoker {
        routing,
        ledger,
        events,
        response_margin,
        ..
    } = invoker;
    let Invocation { key, deadline, .. } = invocation;
    let start_time = Instant::now();
    let mut attempt = Attempt::new(
        invocation.idle_deadline - start_time,
        *deadline - start_time,
        invocation.is_request_id_new,
    );
    let commit_times = Default::default();
    let mut view = AttemptView {
        ledger,
        has_large_payload: invocation.payload.len() > MAX_STREAMED_PAYLOAD_BYTES,
        commit_times: &commit_times,
        route: Arc::clone(&invocation.route),
        hosts: Vec::new(),
        backlog: BacklogEntry::new(&invocation.route, &key.request_id),
    };
    view.route.record_attempt();
    let mut dispatches = FuturesUnordered::new();
    let mut lookup = pin!(Fuse::terminated());
    let mut timer = response_margin.create_timer(*deadline);
    let start_dispatch = |view: &AttemptView, requires_new_worker, awaits_lookup| {
        let call = (view.route).start_call(requires_new_worker, view.needs_ledger(), |host| {
            view.is_tried(host)
        })?;
        let timeout = invocation.dispatch_deadline - Instant::now();
        let request = InvokeRequest {
            key: Some(key.clone()),
            version_id: view.route.get_version_id(),
            payload: invocation.payload.clone(),
            timeout_ms: u32::try_from(timeout.as_millis()).unwrap_or(u32::MAX),
            requires_new_worker,
            awaits_lookup,
            accepts_execution: ledger.accepts_executions(),
            is_first_dispatch: view.hosts.is_empty(),
            requests_log_tail: invocation.requests_log_tail,
        };
        Some(Dispatch::start(Arc::clone(&view.route), call, request))
    };
    // A resume starts beside the first lookup. The attempt sees it only as the dispatch after a miss.
    let budget = &invocation.route.speculation;
    let mut is_first_lookup = !invocation.is_request_id_new;
    let expects_resume =
        is_first_lookup && !view.route.has_idle_worker() && !view.backlog.is_waiting();
    let permit = expects_resume.then(|| budget.acquire_permit()).flatten();
    let mut speculation =
        permit.and_then(|permit| Some((start_dispatch(&view, false, true)?, permit)));
    loop {
        if timer.is_due() {
            attempt.expire_deadline();
        }
        match attempt.choose_action(start_time.elapsed(), &view) {
            Action::Respond(outcome) => {
                if let Some(kind) = attempt.get_refund() {
                    view.route.refund_token(kind);
                    if let (BudgetKind::Hedge, Some(Some(host))) = (kind, view.hosts.first()) {
                        view.route.record_stall(host);
                    }
                }
                if let (Outcome::TimedOut, Some(Some(host))) = (&outcome, view.hosts.last()) {
                    view.route
                        .record_failure(host, "the execution outlasted its deadline");
                }
                view.backlog
                    .record_outcome(&view.route, &key.request_id, &outcome);
                return invocation.check_origin(outcome, !view.hosts.is_empty());
            }
            Action::LookUp => lookup.set(ledger.look_up_request(key.clone(), *deadline).fuse()),
            Action::Dispatch {
                requires_new_worker,
            } => {
                let index = view.hosts.len();
                let prepared = speculation.take().map(|(dispatch, _)| dispatch);
                let prepared = prepared.filter(|dispatch| dispatch.get_host().is_responsive());
                let dispatch =
                    prepared.or_else(|| start_dispatch(&view, requires_new_worker, false));
                view.hosts
                    .push(dispatch.as_ref().map(|item| Arc::clone(item.get_host())));
                let Some(dispatch) = dispatch else {
                    let result = DispatchResult::NotSent("no host is responsive".to_owned());
                    attempt.record_dispatch(start_time.elapsed(), index, result);
                    continue;
                };
                view.backlog.record_dispatch();
                let result = run_dispatch(dispatch, ledger, key, &commit_times[index]);
                dispatches.push(result.map(move |result| (index, result)));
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
                    if std::mem::take(&mut is_first_lookup) {
                        budget.record_lookup(&result);
                        speculation.take_if(|_| !matches!(result, LookupResult::NotCommitted));
                    }
                    attempt.record_lookup(start_time.elapsed(), result);
                }
                () = view.backlog.wait_for_admission() => attempt.request_poll(),
                () = timer.wait_for_tick(start_time + time) => {
                    // Hosts unload a version soon after a deploy supersedes it.
                    let selection = routing.get_cached_route(invocation.get_target());
                    if let Some(Selection::Route(route)) = selection {
                        view.route = route;
                    }
                    let has_available_host = view.route.has_available_host(view.needs_ledger());
                    if !has_available_host || attempt.is_stalled(&view) {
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
