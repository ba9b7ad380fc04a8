//! What is wrong in a cluster's status, and what to do about it. It does no I/O.

use std::collections::{BTreeMap, BTreeSet};

use clonesafe_invoke::metrics::RequestOutcome::{FunctionError, Refused, TimedOut, Unavailable};
use clonesafe_protocol::rpc::{FunctionTraffic, GatewayActivity};
use clonesafe_protocol::status::{ClusterStatus, HostCondition, Problem};
use clonesafe_telemetry::Label;
use clonesafe_transport::Role;

use super::inventory::{Inventory, LoadFailure};
use super::version_activity::sum_versions;

const MAX_LISTED_NAME_COUNT: usize = 5;
/// The most problems of one kind.
const MAX_PROBLEM_COUNT: usize = 20;
const MAX_FAILURE_PERCENT: u64 = 1;
/// Fewer failures of one version are a problem only if they are one for the whole cluster.
const MIN_VERSION_FAILURE_COUNT: u64 = 5;
const MAX_CONNECTION_PERCENT: u64 = 90;
const MAX_TRANSACTION_ID_AGE: u64 = 1_000_000_000;
/// Autovacuum starts at 400 million. The 2^32 members can run out long before the 2^31 IDs.
const MAX_MULTIXACT_AGE: u64 = 600_000_000;

#[derive(Default)]
struct Problems(Vec<Problem>);

pub(super) fn list_problems(
    status: &ClusterStatus,
    inventory: &Inventory,
    activities: &[GatewayActivity],
) -> Vec<Problem> {
    let mut problems = Problems::default();
    problems.check_database(status);
    problems.check_nodes(status);
    problems.check_hosts(status);
    problems.check_functions(status, &inventory.functions);
    problems.check_loads(inventory);
    problems.check_failing_hosts(activities);
    let repeated_fields = BTreeSet::from_iter(
        activities
            .iter()
            .flat_map(|activity| &activity.repeated_fields),
    );
    if let Some(names) = collect_names(repeated_fields.into_iter().cloned()) {
        let summary = format!("Commits refused a repeated unique value in the last hour: {names}");
        let remedy = "Nothing was acknowledged twice, but the workers share a generator. Use an SDK ID, or reseed it in a restore hook.";
        problems.add_problem(false, summary, remedy);
    }
    problems.check_traffic(status, &inventory.functions, activities);
    problems.0.sort_by_key(|problem| !problem.is_critical);
    problems.0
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
            let remedy = "A failover takes seconds. After that, read the database's log and check the network to it.";
            return self.add_problem(true, "The database does not answer".into(), remedy);
        };
        if database.is_synchronous && database.standby_count == 0 {
            let summary = "The database has no standby, so no commit can finish";
            self.add_problem(true, summary.into(), "Start another database member.");
        }
        let (count, limit) = (database.connection_count, database.max_connection_count);
        if count * 100 > limit * MAX_CONNECTION_PERCENT {
            let summary = format!("The database uses {count} of {limit} connections");
            let remedy = "Raise max_connections, or lower --sql-connections on ledger nodes.";
            self.add_problem(false, summary, remedy);
        }
        let remedy = "End the oldest transaction in pg_stat_activity, then run VACUUM.";
        if database.transaction_id_age > MAX_TRANSACTION_ID_AGE {
            let summary = "The database has used half of its transaction IDs without a vacuum";
            self.add_problem(false, summary.into(), remedy);
        }
        if database.multixact_age > MAX_MULTIXACT_AGE {
            let summary = "The database needs a vacuum to avoid multixact wraparound";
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
            collect_names(hosts.map(|host| host.name.clone()))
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
            let remedy = &format!(
                "Start them and read their logs, or run {}.",
                names.format_command("hosts remove")
            );
            self.add_problem(false, format!("Hosts without a lease: {names}"), remedy);
        }
    }

    fn check_functions(&mut self, status: &ClusterStatus, functions: &[FunctionTraffic]) {
        let list_functions = |predicate: fn(&FunctionTraffic) -> bool| {
            let functions = functions.iter().filter(|function| predicate(function));
            collect_names(functions.map(|function| function.name.clone()))
        };
        if let Some(names) = list_functions(|function| function.is_current_version_revoked) {
            let summary = format!("Functions whose current version is revoked: {names}");
            let remedy = &format!(
                "Run {}, or deploy another version.",
                names.format_command("rollback")
            );
            self.add_problem(true, summary, remedy);
        }
        if let Some(names) = list_functions(|function| function.is_paused) {
            let remedy = &format!(
                "They refuse new requests until {}.",
                names.format_command("unpause")
            );
            self.add_problem(false, format!("Paused functions: {names}"), remedy);
        }
        for (is_critical, extent) in [(true, "no host has"), (false, "some hosts have not")] {
            let versions = status.versions.iter().filter(|version| {
                version.traffic_percent > 0.0
                    && version.ready_host_count < version.live_host_count
                    && (version.ready_host_count == 0) == is_critical
            });
            let names = versions.map(|item| format!("{} {}", item.function, item.version));
            if let Some(names) = collect_names(names) {
                let summary = format!("Versions with traffic that {extent} loaded: {names}");
                let remedy = "A new host needs time to load them. Otherwise its log has the cause, such as too little memory.";
                self.add_problem(is_critical, summary, remedy);
            }
        }
    }

    fn check_loads(&mut self, inventory: &Inventory) {
        for (failure, host_names) in inventory.load_failures.iter().take(MAX_PROBLEM_COUNT) {
            let LoadFailure {
                version_name,
                cause,
            } = failure;
            let names = collect_names(host_names.iter().cloned()).unwrap_or_default();
            let summary = format!("Hosts that cannot load {version_name}: {names} ({cause})");
            let remedy = "They get no requests for it. If their CPU or kernel is the cause, a new deploy builds the image that the most hosts can run.";
            self.add_problem(false, summary, remedy);
        }
    }

    fn check_failing_hosts(&mut self, activities: &[GatewayActivity]) {
        let mut host_names = BTreeMap::<_, BTreeSet<_>>::new();
        for host in activities
            .iter()
            .flat_map(|activity| &activity.failing_hosts)
        {
            let entry = host_names.entry((&host.version_name, &host.cause));
            entry.or_default().insert(host.host_id.clone());
        }
        for ((version_name, cause), names) in host_names.into_iter().take(MAX_PROBLEM_COUNT) {
            let names = collect_names(names.into_iter()).unwrap_or_default();
            let summary = format!(
                "Hosts that fail the requests of {version_name} while others serve them: {names} ({cause})"
            );
            let remedy = format!(
                "They get one request every few seconds, until one succeeds. Read their logs, or run {}.",
                names.format_command("hosts drain")
            );
            self.add_problem(false, summary, &remedy);
        }
    }

    fn check_traffic(
        &mut self,
        status: &ClusterStatus,
        functions: &[FunctionTraffic],
        activities: &[GatewayActivity],
    ) {
        let (counts, window_s) = (&status.traffic.outcome_counts, status.traffic.window_s);
        let cluster_count: u64 = counts.values().sum();
        let is_excessive =
            |count: u64, total_count: u64| count * 100 > total_count * MAX_FAILURE_PERCENT;
        let versions = sum_versions(activities);
        for (outcomes, description, general_remedy) in [
            (
                &[Unavailable, TimedOut][..],
                "had an unknown outcome",
                "Fix the problems above, if any. Clients can retry with the same ID.",
            ),
            (
                &[Refused],
                "were refused",
                "The message of a 429 names the cause. For overload, add hosts or raise the limit that it names.",
            ),
            (
                &[FunctionError],
                "ended in a function error",
                "The responses name the errors.",
            ),
        ] {
            let mut remaining_count: u64 =
                (outcomes.iter().filter_map(|item| counts.get(item.as_str()))).sum();
            let is_cluster_affected = is_excessive(remaining_count, cluster_count);
            let mut failures = Vec::from_iter(versions.iter().filter_map(|(&key, counts)| {
                let count = outcomes.iter().map(|item| counts[item.get_index()]).sum();
                let total_count = counts.iter().sum();
                let is_significant = is_cluster_affected || count >= MIN_VERSION_FAILURE_COUNT;
                (is_significant && is_excessive(count, total_count)).then_some((
                    count,
                    total_count,
                    key,
                ))
            }));
            failures.sort_by_key(|&(count, ..)| std::cmp::Reverse(count));
            let mut subject = "requests";
            for (count, total_count, (name, number)) in failures.into_iter().take(MAX_PROBLEM_COUNT)
            {
                let is_canary = functions
                    .iter()
                    .any(|item| item.name == name && item.canary_version == Some(number));
                let role = if is_canary { " (the canary)" } else { "" };
                let summary = format!(
                    "{count} of {total_count} requests to {name} version {number}{role} in the last {window_s} s {description}"
                );
                let remedy = match outcomes {
                    [Refused] => general_remedy,
                    _ => &format!(
                        "{general_remedy} Read `clonesafe logs {name}`. After a bad deploy, run `clonesafe rollback {name}`."
                    ),
                };
                self.add_problem(false, summary, remedy);
                remaining_count = remaining_count.saturating_sub(count);
                subject = "requests, apart from those above,";
            }
            // Requests without an active version, and those of gateways that report no versions.
            if is_excessive(remaining_count, cluster_count) {
                let summary = format!(
                    "{remaining_count} of {cluster_count} {subject} in the last {window_s} s {description}"
                );
                self.add_problem(false, summary, general_remedy);
            }
        }
    }
}

/// Sorted.
#[derive(Default)]
struct Names(Vec<String>);

/// Returns `None` if there are no names.
fn collect_names(names: impl Iterator<Item = String>) -> Option<Names> {
    let mut names = Vec::from_iter(names);
    names.sort_unstable();
    (!names.is_empty()).then_some(Names(names))
}

impl Names {
    fn format_command(&self, command: &str) -> String {
        let suffix = if self.0.len() > 1 {
            " (likewise for the others)"
        } else {
            ""
        };
        format!(
            "`clonesafe {command} {}`{suffix}",
            self.0.first().map_or("", String::as_str)
        )
    }
}

impl std::fmt::Display for Names {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (listed, omitted) = self.0.split_at(self.0.len().min(MAX_LISTED_NAME_COUNT));
        match omitted.len() {
            0 => formatter.write_str(&listed.join(", ")),
            count => write!(formatter, "{} and {count} more", listed.join(", ")),
        }
    }
}
