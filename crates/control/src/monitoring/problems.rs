//! What is wrong in a cluster's status, and what to do about it. It does no I/O.

use std::cmp::Reverse;
use std::time::SystemTime;

use clonesafe_invoke::metrics::RequestOutcome::{Refused, TimedOut, Unavailable};
use clonesafe_protocol::messages::QueueStatus;
use clonesafe_protocol::rpc::FunctionTraffic;
use clonesafe_protocol::status::{ClusterStatus, HostCondition, Problem, Traffic};
use clonesafe_telemetry::Label;
use clonesafe_transport::Role;

use super::version_traffic::MAX_FAILURE_PERCENT;
use super::zones::list_zone_problems;
use crate::image_store::INCOMPLETE_STORE_REMEDY;

const MAX_LISTED_NAME_COUNT: usize = 5;
const MAX_CONNECTION_PERCENT: u64 = 90;
/// Longer than the default retries of a message.
const MAX_BACKLOG_AGE_S: u64 = 300;
const MIN_DAYS_UNTIL_FULL: f64 = 14.0;
/// A shorter period can consist of one burst.
const MIN_FORECAST_WINDOW_S: u64 = 3600;
const MAX_TRANSACTION_ID_AGE: u64 = 1_000_000_000;

#[derive(Default)]
struct Problems(Vec<Problem>);

/// What ends soon, as the answering gateway sees it.
pub(super) struct Expiries {
    pub credential_names: Vec<String>,
    pub certificate_time: Option<SystemTime>,
}

pub(super) fn list_problems(
    status: &ClusterStatus,
    functions: &[FunctionTraffic],
    expiries: Expiries,
    incomplete_functions: impl Iterator<Item = String>,
    obsolete_versions: &[(String, u32)],
    credentials_without_caller: Vec<String>,
) -> Vec<Problem> {
    let mut problems = Problems::default();
    problems.check_database(status);
    problems.check_nodes(status);
    problems.check_hosts(status);
    problems.0.extend(list_zone_problems(status));
    if let Some(names) = format_names(incomplete_functions) {
        let summary = format!("Functions whose images the store lacks: {names}");
        problems.add_problem(true, summary, INCOMPLETE_STORE_REMEDY);
    }
    problems.check_functions(functions);
    problems.check_versions(status, obsolete_versions);
    problems.check_traffic(status);
    problems.check_queues(status);
    problems.check_expiries(expiries);
    if let Some(names) = format_names(credentials_without_caller.into_iter()) {
        let summary = format!("Credentials without a caller: {names}");
        let remedy = "They share stored responses with every caller. Run `clonesafe credentials set-caller NAME CALLER`.";
        problems.add_problem(false, summary, remedy);
    }
    problems.0.sort_by_key(|problem| !problem.is_critical);
    problems.0
}

/// Names the failing versions with the most failures. They belong to no single cell.
pub(super) fn list_failing_versions(traffic: &Traffic) -> Vec<Problem> {
    let mut versions = Vec::from_iter(traffic.versions.iter().filter(|item| item.is_failing));
    versions.sort_by_key(|item| Reverse(item.failure_count));
    Vec::from_iter(versions.iter().take(MAX_LISTED_NAME_COUNT).map(|item| {
        let (name, number) = (&item.function, item.version);
        Problem {
            is_critical: false,
            summary: format!(
                "Version {number} of {name} failed in {} of {} requests in the last {} s",
                item.failure_count, item.request_count, traffic.window_s
            ),
            remedy: format!(
                "Read `clonesafe logs {name} --version {number}`. If the version is new and still has traffic, run `clonesafe rollback {name}`."
            ),
        }
    }))
}

impl Problems {
    fn add_problem(&mut self, is_critical: bool, summary: String, remedy: &str) {
        self.0.push(Problem {
            is_critical,
            summary,
            remedy: remedy.to_owned(),
        });
    }

    fn check_database(&mut self, status: &ClusterStatus) {
        let Some(database) = &status.database else {
            let remedy = "A failover takes seconds. After that, read this gateway's log: it names an unreachable member, or one that it refuses for lost commits or unsafe settings.";
            return self.add_problem(true, "The database does not answer".into(), remedy);
        };
        if database.is_synchronous && database.standby_count == 0 {
            let summary = "The database has no standby, so no commit can finish";
            self.add_problem(true, summary.into(), "Start another database member.");
        }
        if let Some(names) = format_names(database.exhausted_sequences.iter().cloned()) {
            let summary = format!("Sequences that a restore has exhausted: {names}");
            let remedy = "Set each beyond every value that it issued before the restore, with SELECT setval('NAME', VALUE).";
            self.add_problem(true, summary, remedy);
        }
        let (count, limit) = (database.connection_count, database.max_connection_count);
        if count * 100 > limit * MAX_CONNECTION_PERCENT {
            let summary = format!("The database uses {count} of {limit} connections");
            let remedy = "Raise max_connections, or lower --sql-connections on ledger nodes.";
            self.add_problem(false, summary, remedy);
        }
        if let Some(forecast) = &database.forecast
            && forecast.window_s >= MIN_FORECAST_WINDOW_S
            && let Some(day_count @ ..MIN_DAYS_UNTIL_FULL) = forecast.compute_days_until_full()
        {
            let summary =
                format!("At its recent growth, the database fills its disk in {day_count:.1} days");
            let remedy = "Enlarge each member's disk, or move old entries out with `clonesafe archive create`.";
            self.add_problem(false, summary, remedy);
        }
        if database.transaction_id_age > MAX_TRANSACTION_ID_AGE {
            let summary = "The database has used half of its transaction IDs without a vacuum";
            let remedy = "End the oldest transaction in pg_stat_activity, then run VACUUM.";
            self.add_problem(false, summary.into(), remedy);
        }
    }

    fn check_nodes(&mut self, status: &ClusterStatus) {
        for role in [Role::Gateway, Role::Lease, Role::Ledger] {
            let nodes = (status.nodes.iter()).filter(|node| node.role == role.as_str());
            let is_critical = nodes.clone().all(|node| node.problem.is_some());
            if nodes.clone().next().is_none() {
                let summary = format!("No {role} node is known");
                self.add_problem(true, summary, &format!("Run `clonesafe {role}`."));
            }
            for node in nodes {
                let Some(problem) = &node.problem else {
                    continue;
                };
                let remedy = match node.start_unix_ms {
                    Some(_) => {
                        "Restore that dependency, or the network to it. The node recovers by itself."
                    }
                    None => {
                        "Check that it runs, and read its log. If it was retired, it is forgotten after a minute."
                    }
                };
                let summary = format!("The {role} node at {} is unhealthy: {problem}", node.name);
                self.add_problem(is_critical, summary, remedy);
            }
        }
    }

    fn check_hosts(&mut self, status: &ClusterStatus) {
        let list_names = |condition| {
            let hosts = (status.hosts.iter()).filter(|host| host.condition == condition);
            format_names(hosts.map(|host| host.name.clone()))
        };
        if list_names(HostCondition::Live).is_none() {
            let remedy = "Start a host with `clonesafe host --join ADDRESS`, or undrain one.";
            self.add_problem(true, "No host is live".into(), remedy);
        }
        if let Some(names) = list_names(HostCondition::Unresponsive) {
            let remedy = "Check their load, and their network to gateways and ledger nodes.";
            self.add_problem(false, format!("Unresponsive hosts: {names}"), remedy);
        }
        if let Some(names) = list_names(HostCondition::Offline) {
            let remedy = "Start them and read their logs, or run `clonesafe hosts remove NAME`.";
            self.add_problem(false, format!("Hosts without a lease: {names}"), remedy);
        }
    }

    fn check_functions(&mut self, functions: &[FunctionTraffic]) {
        let list_functions = |predicate: fn(&FunctionTraffic) -> bool| {
            let functions = functions.iter().filter(|function| predicate(function));
            format_names(functions.map(|function| function.name.clone()))
        };
        if let Some(names) = list_functions(|function| function.is_current_version_revoked) {
            let summary = format!("Functions whose current version is revoked: {names}");
            let remedy = "Run `clonesafe rollback NAME`, or deploy another version.";
            self.add_problem(true, summary, remedy);
        }
        if let Some(names) = list_functions(|function| function.is_paused) {
            let remedy = "They refuse new requests until `clonesafe unpause NAME`.";
            self.add_problem(false, format!("Paused functions: {names}"), remedy);
        }
    }

    fn check_versions(&mut self, status: &ClusterStatus, obsolete_versions: &[(String, u32)]) {
        let names = obsolete_versions
            .iter()
            .map(|(name, number)| format!("{name} {number}"));
        if let Some(names) = format_names(names) {
            let summary = format!("Versions whose images have checkpoint format 1: {names}");
            let remedy = "Hosts refuse that format of release 0.1.0, so they serve only replays; deploy again.";
            self.add_problem(true, summary, remedy);
        }
        for (is_critical, extent) in [(true, "no host has"), (false, "some hosts have not")] {
            let versions = status.versions.iter().filter(|version| {
                version.traffic_percent > 0.0
                    && !obsolete_versions.contains(&(version.function.clone(), version.version))
                    && version.ready_host_count < version.live_host_count
                    && (version.ready_host_count == 0) == is_critical
            });
            let names = versions.map(|item| format!("{} {}", item.function, item.version));
            if let Some(names) = format_names(names) {
                let summary = format!("Versions with traffic that {extent} loaded: {names}");
                let remedy = "A new host needs time to load them. Otherwise its log has the cause, such as too little memory.";
                self.add_problem(is_critical, summary, remedy);
            }
        }
    }

    fn check_queues(&mut self, status: &ClusterStatus) {
        let list_functions = |predicate: fn(&&QueueStatus) -> bool| {
            format_names(
                status
                    .queues
                    .iter()
                    .filter(predicate)
                    .map(QueueStatus::format_name),
            )
        };
        if let Some(names) = list_functions(|queue| queue.is_suspended) {
            let summary = format!("Functions whose messages a restore has suspended: {names}");
            let remedy = "Cancel those that were delivered or cancelled after the restored time, and then run `clonesafe messages resume NAME`.";
            self.add_problem(false, summary, remedy);
        }
        if let Some(names) = list_functions(|queue| queue.dead_letter_count > 0) {
            let remedy = "`clonesafe messages list NAME --state dead` shows the causes. Fix them, and then redrive or cancel the messages.";
            self.add_problem(
                false,
                format!("Functions with dead letters: {names}"),
                remedy,
            );
        }
        if let Some(names) = list_functions(|queue| queue.backlog_age_s > MAX_BACKLOG_AGE_S) {
            let summary =
                format!("Functions with messages that have been due for over 5 minutes: {names}");
            let remedy = "`clonesafe messages list NAME` shows their errors. If they have none, read the gateways' logs, or raise max_concurrency.";
            self.add_problem(false, summary, remedy);
        }
    }

    fn check_expiries(&mut self, expiries: Expiries) {
        if let Some(names) = format_names(expiries.credential_names.into_iter()) {
            let summary = format!("Credentials that expire within 7 days: {names}");
            let remedy = "Replace them with `clonesafe credentials create`, and then revoke them.";
            self.add_problem(false, summary, remedy);
        }
        if let Some(time) = expiries.certificate_time {
            let time = humantime::format_rfc3339_seconds(time);
            let summary = format!("This gateway's TLS certificate is valid only until {time}");
            self.add_problem(
                false,
                summary,
                "Replace its files; the gateway reloads them.",
            );
        }
    }

    fn check_traffic(&mut self, status: &ClusterStatus) {
        let (counts, window_s) = (&status.traffic.outcome_counts, status.traffic.window_s);
        let total_count: u64 = counts.values().sum();
        for (outcomes, description, remedy) in [
            (
                &[Unavailable, TimedOut][..],
                "had an unknown outcome",
                "Fix the problems above, if any. `clonesafe logs NAME` shows crashes and timeouts. Clients can retry with the same ID.",
            ),
            (
                &[Refused],
                "were refused",
                "The message of a 429 names the cause. For overload, add hosts or raise the limit that it names.",
            ),
        ] {
            let count: u64 = (outcomes.iter().filter_map(|item| counts.get(item.as_str()))).sum();
            if count * 100 > total_count * MAX_FAILURE_PERCENT {
                let summary = format!(
                    "{count} of {total_count} requests in the last {window_s} s {description}"
                );
                self.add_problem(false, summary, remedy);
            }
        }
    }
}

/// Returns `None` if there are no names.
pub(super) fn format_names(names: impl Iterator<Item = String>) -> Option<String> {
    let mut names = Vec::from_iter(names);
    names.sort_unstable();
    let omitted_count = names.len().saturating_sub(MAX_LISTED_NAME_COUNT);
    names.truncate(MAX_LISTED_NAME_COUNT);
    match omitted_count {
        _ if names.is_empty() => None,
        0 => Some(names.join(", ")),
        _ => Some(format!("{} and {omitted_count} more", names.join(", "))),
    }
}
