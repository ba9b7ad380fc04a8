//! What one gateway knows about one version: its hosts, its latency and its budgets.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use clonesafe_protocol::phase::{Phase, find_duration};
use clonesafe_protocol::rpc::{FunctionVersion, HttpConfig, MessageConfig, PhaseTiming};
use clonesafe_protocol::versions::compute_attempt_timeout;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::backlog::BacklogWindow;
use super::budget::{Budget, BudgetKind};
use super::host::{Host, HostCall};
use super::latency::LatencyEstimate;
use super::speculation::SpeculationBudget;
use super::zones::ZoneSelector;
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
    pub metrics: Arc<VersionMetrics>,
    pub image_id: String,
    pub http: Option<HttpConfig>,
    /// Whether hosts refuse the image's checkpoint format. It is read only for a version without a host.
    pub has_obsolete_format: OnceLock<bool>,
    pub(crate) stages_messages: bool,
    pub(crate) has_sql_endpoint: bool,
    pub(crate) message_config: MessageConfig,
    version_id: u64,
    attempt_timeout: Duration,
    allows_hedging: bool,
    max_concurrent_requests: usize,
    selector: Mutex<ZoneSelector>,
    latency: Mutex<LatencyEstimate>,
    /// Indexed by [`BudgetKind`].
    budgets: Mutex<[Budget; 2]>,
}

impl Route {
    pub fn new(version: &FunctionVersion) -> Self {
        let now = Instant::now();
        Self {
            backlog: BacklogWindow::default(),
            speculation: SpeculationBudget::default(),
            metrics: Arc::new(VersionMetrics::new(version)),
            image_id: version.image_id.clone(),
            http: (version.config.as_ref()).and_then(|config| config.http.clone()),
            has_obsolete_format: OnceLock::new(),
            stages_messages: (version.config.iter()).any(|config| !config.call_targets.is_empty()),
            has_sql_endpoint: (version.config.iter()).any(|config| config.has_sql_endpoint),
            message_config: version.get_message_config(),
            version_id: version.version_id,
            attempt_timeout: compute_attempt_timeout(version),
            max_concurrent_requests: (version.config.as_ref())
                .map_or(0, |config| config.max_concurrent_requests as usize),
            allows_hedging: (version.config.as_ref()).is_some_and(|config| config.allows_hedging),
            selector: Mutex::default(),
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

    pub fn get_attempt_timeout(&self) -> Duration {
        if clonesafe_faults::is_injected("extend_attempt_deadline") {
            return self.attempt_timeout * 2;
        }
        self.attempt_timeout
    }

    pub fn add_host(&self, host: &Arc<Host>) {
        self.selector
            .lock()
            .get_selector(host)
            .add_host(host, Instant::now());
    }

    pub fn remove_host(&self, host: &Host) {
        self.selector.lock().get_selector(host).remove_host(host);
    }

    pub fn has_available_host(&self) -> bool {
        self.selector.lock().has_available_host()
    }

    /// During a rolling upgrade, the remaining hosts of the previous release still run the image.
    pub fn needs_new_deployment(&self) -> bool {
        self.has_obsolete_format.get() == Some(&true) && !self.has_available_host()
    }

    pub fn has_accepting_host(&self) -> bool {
        self.selector.lock().has_accepting_host(Instant::now())
    }

    /// Selects a host, and one for which `is_tried` holds only if there is no other.
    pub fn start_call(
        &self,
        requires_new_worker: bool,
        is_tried: impl Fn(&Host) -> bool,
    ) -> Option<HostCall> {
        let now = Instant::now();
        let host = (self.selector.lock()).select_host(now, requires_new_worker, is_tried)?;
        Some(host.start_call())
    }

    pub fn record_idle_workers(&self, host: &Host, count: u32) {
        self.selector
            .lock()
            .get_selector(host)
            .set_idle_worker_count(host, count);
    }

    pub fn record_refusal(&self, host: &Host) {
        let time = Instant::now() + REFUSAL_PENALTY;
        self.selector
            .lock()
            .get_selector(host)
            .avoid_host(host, time);
    }

    /// Records that a dispatch to `host` lost to its hedge.
    pub fn record_stall(&self, host: &Host) {
        let now = Instant::now();
        let mut zones = self.selector.lock();
        let selector = zones.get_selector(host);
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
        self.speculation.record_start(is_cold_start);
        let sum_phases = |phases: &[Phase]| {
            (phases.iter())
                .filter_map(|&phase| find_duration(timings, phase))
                .sum()
        };
        let now = Instant::now();
        self.latency
            .lock()
            .record_latency(now, total, sum_phases(&EXECUTION_PHASES));
        let host_latency = total.saturating_sub(sum_phases(&SHARED_PHASES));
        let mut zones = self.selector.lock();
        let selector = zones.get_selector(host);
        let log_ratio = selector
            .baseline
            .record_latency(host_latency, is_cold_start);
        selector.record_slowdown(host, now, log_ratio);
    }

    pub fn get_hedge_delay(&self) -> Duration {
        if clonesafe_faults::is_injected("skip_slow_dispatch_hedge") {
            return self.attempt_timeout;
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
