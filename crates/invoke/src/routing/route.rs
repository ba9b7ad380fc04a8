//! What one gateway knows about one version: its hosts, its latency and its budgets.

use std::sync::Arc;
use std::time::Duration;

use clonesafe_protocol::deadline::{Stage, TimeBudget};
use clonesafe_protocol::phase::{Phase, find_duration};
use clonesafe_protocol::rpc::{FunctionVersion, PhaseTiming};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::budget::{Budget, BudgetKind};
use super::host::{Host, HostCall, HostKey};
use super::latency::LatencyEstimate;
use super::outliers::{OutlierDetector, PROBE_INTERVAL};
use super::selection::HostSelector;
use crate::invoke::{BacklogWindow, SpeculationBudget};
use crate::metrics::VersionMetrics;

/// A host that refuses at once has few calls in flight, and would otherwise attract all traffic.
const REFUSAL_PENALTY: Duration = Duration::from_millis(100);
const STALL_PENALTY: Duration = Duration::from_millis(500);
/// The phases whose duration depends on the function rather than on load.
const EXECUTION_PHASES: [Phase; 3] = [Phase::Restore, Phase::Hooks, Phase::Handler];
/// The phases in which a host waits for services that all hosts share.
const SHARED_PHASES: [Phase; 2] = [Phase::Lease, Phase::Commit];

pub struct Route {
    pub backlog: BacklogWindow,
    pub speculation: SpeculationBudget,
    pub unique_fields: Vec<String>,
    pub metrics: VersionMetrics,
    pub has_sql_endpoint: bool,
    version_id: u64,
    time_budget: TimeBudget,
    allows_hedging: bool,
    max_concurrent_requests: usize,
    selector: Mutex<HostSelector>,
    outliers: Mutex<OutlierDetector>,
    latency: Mutex<LatencyEstimate>,
    /// Indexed by [`BudgetKind`].
    budgets: Mutex<[Budget; 2]>,
}

impl Route {
    pub fn new(version: &FunctionVersion) -> Self {
        let time_budget = version
            .config
            .as_ref()
            .map_or(TimeBudget::DEFAULT, |config| {
                TimeBudget::from_function_timeouts(
                    config.hook_timeout_ms,
                    config.handler_timeout_ms,
                )
            });
        let now = Instant::now();
        Self {
            backlog: BacklogWindow::default(),
            speculation: SpeculationBudget::default(),
            unique_fields: (version.config.as_ref())
                .map_or_else(Vec::new, |config| config.unique_fields.clone()),
            metrics: VersionMetrics::new(version),
            has_sql_endpoint: (version.config.as_ref())
                .is_some_and(|config| config.has_sql_endpoint),
            version_id: version.version_id,
            time_budget,
            max_concurrent_requests: (version.config.as_ref())
                .map_or(0, |config| config.max_concurrent_requests as usize),
            allows_hedging: (version.config.as_ref()).is_some_and(|config| config.allows_hedging),
            selector: Mutex::default(),
            outliers: Mutex::default(),
            latency: Mutex::default(),
            budgets: Mutex::new([Budget::new(now), Budget::new(now)]),
        }
    }

    pub fn allows_hedging(&self) -> bool {
        self.allows_hedging
    }

    pub fn get_version_id(&self) -> u64 {
        self.version_id
    }

    pub fn get_max_concurrent_requests(&self) -> usize {
        self.max_concurrent_requests
    }

    pub fn get_time_budget(&self) -> TimeBudget {
        if clonesafe_faults::is_injected("extend_attempt_deadline") {
            return TimeBudget::from_function_timeouts(0, 14_500);
        }
        self.time_budget
    }

    pub fn add_host(&self, host: &Arc<Host>) {
        self.selector.lock().add_host(host, Instant::now());
    }

    pub fn remove_host(&self, host: &Host) {
        self.selector.lock().remove_host(host);
        self.outliers.lock().remove_host(host.get_key());
    }

    pub fn has_available_host(&self, needs_ledger: bool) -> bool {
        let selector = self.selector.lock();
        selector.has_available_host() || (!needs_ledger && selector.has_host_without_ledger())
    }

    pub fn has_idle_worker(&self) -> bool {
        self.selector.lock().has_idle_worker()
    }

    pub fn has_accepting_host(&self) -> bool {
        self.selector.lock().has_accepting_host(Instant::now())
    }

    /// Selects a host, and one for which `is_tried` holds only if there is no other. A host that
    /// reaches no ledger node comes last, because a large result is committed through one.
    pub fn start_call(
        &self,
        requires_new_worker: bool,
        needs_ledger: bool,
        is_tried: impl Fn(&Host) -> bool,
    ) -> Option<HostCall> {
        let now = Instant::now();
        let mut selector = self.selector.lock();
        let warm_host = (!requires_new_worker).then(|| selector.select_warm_host(now, &is_tried));
        let host = warm_host
            .flatten()
            .or_else(|| selector.select_any_host(now, &is_tried))
            .or_else(|| {
                (!needs_ledger).then(|| selector.select_host_without_ledger(now, &is_tried))?
            })?;
        if self.outliers.lock().is_failing(host.get_key(), now) {
            selector.avoid_host(&host, now + PROBE_INTERVAL);
        }
        drop(selector);
        Some(host.start_call())
    }

    pub fn record_idle_workers(&self, host: &Host, count: u32) {
        self.selector.lock().set_idle_worker_count(host, count);
    }

    pub fn add_idle_worker(&self, host: &Host) {
        self.selector.lock().add_idle_worker(host);
    }

    pub fn record_refusal(&self, host: &Host) {
        let time = Instant::now() + REFUSAL_PENALTY;
        self.selector.lock().avoid_host(host, time);
    }

    pub fn record_success(&self, host: &Host) {
        self.outliers.lock().record_success(host.get_key());
    }

    /// `cause` must hold nothing from a payload.
    pub fn record_failure(&self, host: &Host, cause: &str) {
        let now = Instant::now();
        let is_failing = !clonesafe_faults::is_injected("ignore_failing_hosts")
            && self
                .outliers
                .lock()
                .record_failure(host.get_key(), now, cause);
        if is_failing {
            self.selector.lock().avoid_host(host, now + PROBE_INTERVAL);
        }
    }

    /// Returns each with the cause of its last failure.
    pub fn list_failing_hosts(&self) -> Vec<(HostKey, String)> {
        self.outliers.lock().list_failing_hosts(Instant::now())
    }

    /// Records that a dispatch to `host` lost to its hedge.
    pub fn record_stall(&self, host: &Host) {
        self.record_failure(host, "a hedge finished before the execution");
        let now = Instant::now();
        let mut selector = self.selector.lock();
        selector.avoid_host(host, now + STALL_PENALTY);
        selector.record_slowdown(host, now, f64::INFINITY);
    }

    pub fn record_latency(
        &self,
        host: &Host,
        total: Duration,
        timings: &[PhaseTiming],
        is_cold_start: bool,
    ) {
        let sum_phases = |phases: &[Phase]| {
            phases
                .iter()
                .filter_map(|&phase| find_duration(timings, phase))
                .sum()
        };
        let now = Instant::now();
        self.latency
            .lock()
            .record_latency(now, total, sum_phases(&EXECUTION_PHASES));
        let host_latency = total.saturating_sub(sum_phases(&SHARED_PHASES));
        let mut selector = self.selector.lock();
        let log_ratio = selector
            .baseline
            .record_latency(host_latency, is_cold_start);
        selector.record_slowdown(host, now, log_ratio);
    }

    pub fn get_hedge_delay(&self) -> Duration {
        if clonesafe_faults::is_injected("skip_slow_dispatch_hedge") {
            return self.time_budget.get_timeout(Stage::Attempt);
        }
        self.latency.lock().get_hedge_delay(Instant::now())
    }

    pub fn record_attempt(&self) {
        let mut budgets = self.budgets.lock();
        budgets.iter_mut().for_each(Budget::record_attempt);
    }

    pub fn acquire_token(&self, kind: BudgetKind) -> bool {
        self.budgets.lock()[kind as usize].acquire_token(Instant::now())
    }

    pub fn refund_token(&self, kind: BudgetKind) {
        self.budgets.lock()[kind as usize].refund_token();
    }
}
